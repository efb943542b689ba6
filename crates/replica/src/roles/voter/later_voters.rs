//! A voter that is told of later voters finds out whether it has gone back in time, and gives way.

use crate::{
    durable::applier::Digest,
    raft::{
        Host, Incarnation,
        probe::{self, probe},
        voters_file::{self, Recorded},
    },
    schema::consensus::Voters,
    state::node::blocking,
    upkeep::{
        agreement::{self, Finding},
        learning::learn_members,
    },
};
use forkwood_trees::{Code, Header, Result};
use futures::future::join_all;
use std::sync::Arc;

pub async fn give_way_to_later_voters(node: Arc<Host>) {
    if let Some(finding) = node.stop.run_until_cancelled(watch(&node)).await {
        agreement::stop(&node, finding).await;
    }
}

/// Returns the finding on which this server must stop.
async fn watch(node: &Host) -> Finding {
    let mut news = node.strangers.news.subscribe();
    loop {
        news.changed().await.expect("the sender is part of this node");
        let later = news.borrow_and_update().clone();
        let Ok(run) = node.run() else { continue };
        if has_gone_back(node, &run, &later).await {
            survey_again(node, &run, &later).await;
            // Even the empty entry of its election has the place of another.
            if node.progress.lock().has_led {
                return agreement::outvoted_by(node, &later);
            }
        }
        node.links.learn(&later);
        // One that only lags may need entries or a state that only the later voters can give it.
        let learned = learn_members(node, later.voter_ids().filter(|id| *id != node.me.id));
        match tokio::join!(agreement::compare_with_later(node, &later), learned).0 {
            Finding::Agrees => {
                let mut checked = node.strangers.checked.lock();
                *checked = (*checked).max(*later.log_id());
            }
            finding => return finding,
        }
    }
}

/// The change after this server's voters was committed by a majority of them, before `later` was
/// told of. So that majority has it now, unless voters that have lost it count as caught up.
async fn has_gone_back(node: &Host, run: &Incarnation, later: &Voters) -> bool {
    let own = &node.applier.position().voters.clone();
    if own.log_id() >= later.log_id() {
        return false;
    }
    let lacks_it = |id| async move {
        let standing = match id == node.me.id {
            true => run.standing(node, 0),
            false => probe(node, run, id, probe::TIMEOUT).await.ok()?,
        };
        (standing.caught_up && standing.voters == *own).then_some(id)
    };
    // The last step of a change needs only the new voters.
    let Some(set) = own.get_joint_config().last() else { return false };
    let lacking = join_all(set.iter().copied().map(lacks_it)).await;
    2 * lacking.iter().flatten().count() >= set.len()
}

/// Whether an earlier voter's state and tip are of this voter's history. A no can stop that voter, so
/// one that cannot be sure gives an error.
pub async fn has_had(node: &Host, state: Digest, tip: Header) -> Result<bool> {
    // The asker's store may have been one entry ahead of `state`.
    let store = node.applier.store_with(state.applied.saturating_add(1))?;
    let (run, applied) = (node.run()?, node.applier.position().last);
    if !applied.is_some_and(|applied| run.log.index().continues(applied)) {
        return Err(Code::Unavailable.because("its log has yet to reach its state"));
    }
    Ok(run.shares_history(node, state)
        && store.check_has_had(tip.number).is_ok()
        && blocking(move || store.header(tip.number).map(|own| *own == tip)).await??)
}

/// Ends this run of Raft. With the later voters on record, the next survey waits for them.
async fn survey_again(node: &Host, run: &Incarnation, later: &Voters) {
    tracing::warn!(%later, "this voter has gone back to before a change of the voters");
    if let Ok(raft) = run.raft() {
        let _it_has_stopped_already = raft.shutdown().await;
    }
    // How far it has got since it went back says nothing of the true chain.
    let recorded = Recorded { voters: later.clone(), reached: None };
    run.recorded.lock().clone_from(&recorded);
    let (config, files) = (node.config.clone(), run.files.clone());
    if let Ok(Err(error)) = blocking(move || voters_file::write(&config, &files, &recorded)).await {
        tracing::error!(%error, "the voters file cannot be written, so it must be told again");
    }
}
