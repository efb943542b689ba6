//! The base of a commit is checked by number, never by root or size.

use crate::rig::{Rig, commit, small_block, three_voters};
use anyhow::Result;
use forkwood_trees::{Code, Field, Op, TreeId, Write};
use futures::future::join_all;

fn one_note(value: u64) -> Vec<Op> {
    vec![Write::default().with(TreeId::NOTES, [Field::from(value)]).into()]
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_and_equal_blocks_race_across_a_rewind_and_one_wins() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let probe = &rig.probe;
    for (round, changes) in (0..).zip([vec![], one_note(7), vec![], one_note(7)]) {
        // `dropped` and `tip` agree in parent, height, roots and sizes; if empty, `parent` too.
        let parent = commit(probe, small_block(round)).await?;
        let dropped = commit(probe, changes.clone()).await?;
        probe.rewind(dropped.number, parent.number).await?;
        let tip = commit(probe, changes.clone()).await?;
        assert_eq!((&tip.trees, tip.height), (&dropped.trees, dropped.height));

        let mut forks = Vec::new();
        for server in probe.each_server() {
            for base in [&dropped, &parent, &tip, &tip] {
                let mut fork = server.fork(Some(base.number)).await?;
                assert!(fork.submit(changes.clone()).await);
                forks.push(fork);
            }
        }
        let verdicts = join_all(forks.iter_mut().map(|fork| fork.commit())).await;
        let winners: Vec<_> = verdicts.iter().flatten().map(|header| header.parent).collect();
        assert_eq!(winners, [tip.number]);
        // The probe asks about some attempts while they are under way, which may fence them.
        let mut refusals = verdicts.iter().filter_map(|verdict| verdict.as_ref().err());
        assert!(refusals.all(|error| matches!(error.code, Code::StaleBase | Code::NotCommitted)));
    }
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loser_wins_when_a_rewind_brings_its_base_back() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let mut loser = rig.probe.fork(None).await?;
    loser.submit(one_note(1)).await;
    let winner = commit(&rig.probe, one_note(2)).await?;
    assert!(loser.commit().await.is_err());
    rig.probe.rewind(winner.number, winner.parent).await?;
    let second = loser.commit().await?;
    assert_eq!((second.number.0, second.height), (winner.number.0 + 1, winner.height));
    rig.finish(None).await.map(drop)
}
