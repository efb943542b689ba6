//! Holds back a success until a majority of the voters has synced the news of its commit.
//!
//! An override keeps only entries that are known to be committed, since the missing voters may have
//! replaced any other. Without this, the leader alone might know that of an acknowledged block.

use crate::{
    consensus::{LogId, Voters, are_majority},
    peer::{Lane, Request},
    position::Position,
    raft::Host,
    watched,
};
use forkwood_trees::{Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Returns once all that this server's store holds may be acknowledged.
pub async fn wait(node: &Host) -> Result<()> {
    // The store shows a verdict a moment before the applier's position moves past it.
    let count = Position::from_stamp(&node.applier.store()?.stamp())?.applied();
    node.to_acknowledge.send_modify(|wanted| *wanted = count.max(*wanted));
    watched::until(&node.acknowledged, |noted| *noted >= count).await;
    Ok(())
}

/// One round serves all who wait, and goes on if they give up.
pub async fn run(node: Arc<Host>) {
    loop {
        let noted = *node.acknowledged.borrow();
        let wanted = watched::until(&node.to_acknowledge, |wanted| *wanted > noted).await;
        node.applier.reach(wanted).await;
        let position = node.applier.position();
        let Some(last) = position.last else { continue };
        tokio::select! {
            () = tell_a_majority(&node, &position.voters, last) => {
                node.acknowledged.send_replace(position.applied());
            }
            () = node.applier.until(|now| now.voters != position.voters) => {}
        }
    }
}

async fn tell_a_majority(node: &Host, voters: &Voters, committed: LogId) {
    let tell_in_the_end = async |voter| {
        while tell(node, voter, committed).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        voter
    };
    let mut telling: FuturesUnordered<_> = voters.voter_ids().map(tell_in_the_end).collect();
    let mut told = BTreeSet::new();
    while let Some(voter) = telling.next().await {
        told.insert(voter);
        if are_majority(voters, |id| told.contains(id)) {
            return;
        }
    }
}

async fn tell(node: &Host, voter: ServerId, committed: LogId) -> Result<()> {
    match voter == node.me.id {
        true => note(node, committed).await,
        false => {
            node.links
                .call(voter, Lane::Control, &Request::Committed(committed), CALL_TIMEOUT)
                .await
        }
    }
}

/// Answers [`Request::Committed`].
pub async fn note(node: &Host, committed: LogId) -> Result<()> {
    let run = node.run()?;
    // Until Raft runs, an override may yet cut the log by what it knew before.
    run.raft()?;
    if !run.log.index().continues(committed) {
        return Err(Code::Unavailable.because(format!("entry {committed} is not here yet")));
    }
    Ok(run.log.note_committed(committed).await?)
}
