//! What makes a run count: its model, its record, and that something happened.

use crate::story::{Story, refused};
use forkwood_chaos::{
    check::Promise,
    history::{Call, Caller, Ending, Event, Recorder},
};
use forkwood_trees::{BlockNumber, Code, Result};
use std::time::Duration;

#[test]
fn the_model_has_the_genesis_roots_of_aztec() {
    let roots = &Story::new().headers[0].trees;
    let nullifiers = "0x0c499b373a1f0fe1b510a63563546d2d39e206895056a5af0143c5f30d639073";
    let public_data = "0x23c08a6b1297210c5e24c76b9a936250a1ce2721576c26ea797c7ec35f9e46a9";
    assert_eq!([roots[1].root.to_string(), roots[2].root.to_string()], [nullifiers, public_data]);
}

#[test]
fn a_history_in_which_nothing_happened_fails() {
    assert!(Story::new().report(0).breaks(Promise::Coverage));
    assert!(Story::new().commit(0).report(0).passed());
}

#[test]
fn a_required_counter_that_stayed_at_zero_fails_the_run() {
    for (repairs, passes) in [(0, false), (1, true)] {
        let counters = [("repairs".to_string(), repairs)].into();
        let reached = Call::Reached { counters, required: vec!["repairs".into()] };
        assert_eq!(Story::new().commit(0).then(reached).report(0).passed(), passes);
    }
}

#[tokio::test]
async fn every_call_ends_as_answered_refused_or_abandoned() -> anyhow::Result<()> {
    let caller = Caller { recorder: Recorder::in_memory(0)?.into(), server: None };
    let describe = |got: Result<()>| Call::Finalize { block: BlockNumber(0), got };
    caller.track(async { Ok(()) }, describe).await?;
    caller.track(async { refused(Code::Storage) }, describe).await.unwrap_err();
    let never = caller.track(std::future::pending(), describe);
    tokio::time::timeout(Duration::from_millis(1), never).await.unwrap_err();

    let lines = String::from_utf8(caller.recorder.take())?;
    let events = lines.lines().map(serde_json::from_str::<Event>).collect::<Result<Vec<_>, _>>()?;
    let endings: Vec<_> = events.iter().filter_map(Event::ending).collect();
    assert_eq!(endings, [Ending::Answered, Ending::Refused(Code::Storage), Ending::Abandoned]);
    Ok(())
}
