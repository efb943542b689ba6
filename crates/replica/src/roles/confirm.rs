//! Asks how far the log is committed, for reads of the tip.
//!
//! The leader confirms that it still leads with a round of heartbeats, so no clock is trusted.
//! A voter asks the leader, and a follower its relay, which batches it with its own askers.

use crate::{
    Role,
    peer::{Asker, Lane, Request},
    raft::Host,
    schema::consensus::LogId,
    upkeep::relay,
};
use forkwood_trees::{Code, Error, Result};
use std::{sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<Host>) {
    node.read_index.serve(|| ask(&node)).await;
}

/// A count says nothing of a store whose entries are of another history, as after a lost majority.
async fn ask(node: &Host) -> Result<LogId> {
    let applied = node.applier.position().last;
    let entry = ask_upstream(node).await?;
    match applied.is_none_or(|it| it == entry || it < entry && it.index < entry.index) {
        true => Ok(entry),
        false => Err(another_history()),
    }
}

async fn ask_upstream(node: &Host) -> Result<LogId> {
    let call = async |to, asker| {
        node.links.call(to, Lane::Control, &Request::ReadIndex(asker), TIMEOUT * 2).await
    };
    if node.me.role == Role::Follower {
        let membership = node.applier.position().membership();
        return call(relay::choose(node)?, Asker::Follower { membership }).await;
    }
    let leader = node.leader_other_than(None).await;
    if leader.node_id == node.me.id {
        return node.run()?.confirmed_entry().await;
    }
    // The last comes first, since a leap may follow it at any moment.
    let last = node.applier.position().last;
    let asker = Asker::Voter { joints: node.applier.joints().into_iter().chain(last).collect() };
    tokio::select! {
        entry = call(leader.node_id, asker) => entry,
        _ = node.leader_other_than(Some(leader)) => Err(Code::Unavailable.because("a new leader")),
    }
}

pub async fn answer(node: &Host, asker: Asker) -> Result<LogId> {
    let refuse = |why| Err(Code::Unavailable.because(format!("server {} {why}", node.me.id)));
    match asker {
        // Two voters that each took the other for the leader would otherwise wait on each other.
        Asker::Voter { .. } if node.leader_id() != Some(node.me.id) => {
            return refuse("does not lead");
        }
        // Raft compares no entry that a voter has applied, and goes on from there.
        Asker::Voter { joints } => {
            let run = node.run()?;
            if !joints.into_iter().all(|entry| run.log.index().continues(entry)) {
                return Err(another_history());
            }
        }
        Asker::Follower { membership } if membership > node.applier.position().membership() => {
            return refuse("has earlier voters than the asker");
        }
        _ => {}
    }
    node.within(TIMEOUT, async { Ok(node.read_index.entry().await) }).await
}

fn another_history() -> Error {
    Code::Unavailable.because("it has applied entries that the leader's log lacks")
}
