//! A voter below its floor waits for the one with the longest log to lead, and hand that log out. If
//! that one can save no vote, or send no entry, the others copy the log's tail from it.
//!
//! That is safe, as the longer log has every committed entry that the shorter one has, and the copy
//! is acknowledged to nobody.
//!
//! Voters that are caught up fetch the entries of a leader that cannot send them, too. They may need
//! its vote, which it gives to no shorter log.

use super::{
    Incarnation, stopped,
    survey::{Floor, Heard, Standing},
};
use crate::{
    peer::{Lane, Request},
    schema::consensus::{Entry, LogId, Vote},
    state::node::Node,
};
use forkwood_trees::{Result, ServerId};
use openraft::{
    LogIdOptionExt,
    raft::AppendEntriesRequest,
    storage::{IOFlushed, RaftLogStorage},
};
use std::time::Duration;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// A peer whose log ends at the floor, if nobody that reaches the floor can hand it out. As
/// from a leader, a server gets no log of which it is no member.
pub fn stuck_holder(me: ServerId, floor: Floor, heard: &Heard) -> Option<(ServerId, &Standing)> {
    let mut holders = heard.iter().filter(|(_, standing)| standing.last >= floor.last);
    let are_all_stuck =
        holders.clone().all(|(_, standing)| !standing.can_write || standing.cannot_send);
    let is_source = |it: &Standing| it.last == floor.last && !it.leaves_out(me);
    holders.find(|(_, it)| are_all_stuck && is_source(it)).map(|(id, standing)| (*id, standing))
}

/// The stuck holder in `heard`, once this voter's state reaches its log. `None` if it stops being
/// that first: then perhaps nobody has such a state.
pub async fn source(
    node: &Node,
    run: &Incarnation,
    floor: Floor,
    heard: &Heard,
) -> Option<ServerId> {
    let (holder, standing) = stuck_holder(node.me.id, floor, heard)?;
    let needed = standing.purged.next_index();
    node.applier.want(needed);
    while timeout(CHECK_EVERY, node.applier.reach(needed)).await.is_err() {
        let now = run.answers.lock().get(&holder).map(|it| (holder, it.standing.clone()));
        stuck_holder(node.me.id, floor, &Heard::from_iter(now))?;
    }
    Some(holder)
}

/// Makes the log end with `last`, while Raft is not running. The store has the first `next` entries.
pub async fn copy(
    node: &Node,
    run: &Incarnation,
    holder: ServerId,
    mut next: u64,
    last: LogId,
) -> Result<()> {
    let mut log = run.log.clone();
    while log.index().last() < Some(last) {
        let mut entries = fetch(node, holder, next, last).await?;
        next += entries.len() as u64;
        entries.retain(|entry| !log.index().continues(entry.log_id));
        // An entry takes the place of any other at its index, and of all that follow.
        log.append(entries, IOFlushed::noop()).await?;
        log.flush().await?;
    }
    Ok(())
}

/// Never returns.
pub async fn fetch_from_mute_leaders(node: &Node, run: &Incarnation) -> Result<()> {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let mute = {
            let answers = run.answers.lock();
            let mute = answers.values().map(|it| &it.standing).filter(|it| it.cannot_send);
            mute.max_by_key(|it| it.last).cloned()
        };
        if let Some(leader) = mute.filter(|it| run.is_caught_up() && !it.leaves_out(node.me.id))
            && let Err(error) = append_for(node, run, &leader).await
        {
            tracing::debug!(%error, "the entries of a leader that cannot send were not fetched");
        }
    }
}

/// Gives Raft the very requests that the `leader` fails to send.
async fn append_for(node: &Node, run: &Incarnation, leader: &Standing) -> Result<()> {
    let Some(last) = leader.last else { return Ok(()) };
    let (id, vote) = (last.leader_id.node_id, Vote { leader_id: last.leader_id, committed: true });
    let (is_news, committed) = {
        let own = run.log.index();
        (own.last() < leader.last && own.vote <= Some(vote), own.committed.max(own.purged))
    };
    if !is_news || leader.vote != Some(vote) {
        return Ok(());
    }
    let mut prev_log_id = match committed.filter(|own| Some(own.index) > leader.purged.index()) {
        Some(own) => Some(fetch(node, id, own.index, last).await?[0].log_id),
        None => leader.purged,
    };
    while prev_log_id < leader.last {
        let entries = fetch(node, id, prev_log_id.next_index(), last).await?;
        let end = entries.last().map(|entry| entry.log_id);
        let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
        run.append(node, request).await?.map_err(stopped)?;
        prev_log_id = end;
    }
    Ok(())
}

/// At least one entry, beginning with the one at `from`.
async fn fetch(node: &Node, holder: ServerId, from: u64, last: LogId) -> Result<Vec<Entry>> {
    let request = Request::LogTail { from, last };
    let entries: Vec<Entry> = node.links.call(holder, Lane::Log, &request, TIMEOUT).await?;
    let purged = || stopped(format!("server {holder} has purged entry {from}"));
    entries.first().filter(|first| first.log_id.index == from).ok_or_else(purged)?;
    Ok(entries)
}

/// The first entries from `from` on, of a log that has `last`.
pub async fn answer(run: &Incarnation, from: u64, last: LogId) -> Result<Vec<Entry>> {
    let had_it = run.log.index().continues(last);
    let entries = run.log.message(from..last.index.saturating_add(1)).await?;
    let is_that_log = had_it && run.log.index().continues(last);
    is_that_log.then_some(entries).ok_or_else(|| stopped(format!("the log lacks entry {last}")))
}
