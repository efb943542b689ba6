//! An entry is *chosen* once a majority has synced it in its leader's term. It is committed only once
//! a majority has also synced a note of that, and until then Raft hears of no peer's copy.
//!
//! `admin lost` needs the notes. Without them, a block that was acknowledged looks the same as one
//! that a minority had logged, and whose number the others have given away and then forgotten.

use super::{Incarnation, stopped, tally::Tally};
use crate::{
    durable::watched,
    peer::{Lane, Request},
    schema::consensus::LogId,
    state::node::Node,
};
use forkwood_trees::{Code, Result, ServerId};
use std::time::Duration;

/// Keeps the tally of this voter's leaderships, and writes its own notes. Never returns, unless the
/// log fails.
pub async fn keep_tally(node: &Node, run: &Incarnation) -> Result<()> {
    let (mut own_log, mut peers) = (run.log.synced(), run.tally.subscribe());
    loop {
        let own = *own_log.borrow_and_update();
        let mut tally = peers.borrow_and_update().clone();
        tally.logged.raise(node.me.id, own.last);
        tally.noted.raise(node.me.id, own.chosen);
        let voters = run.voters(node);
        let leader = run.log.index().vote.map(|vote| vote.leader_id);
        let [chosen, settled] = [&tally.logged, &tally.noted].map(|round| {
            round.on_a_majority(&voters, leader.filter(|it| it.node_id == node.me.id)?)
        });
        // Before any peer is told. One that forgets its note then gets it back by its survey.
        if let Some(entry) = chosen.filter(|_| chosen > tally.chosen && voters.nodes().count() > 1)
        {
            run.log.note_chosen(entry).await?;
        }
        run.tally.send_if_modified(|it| {
            let before = (it.leader, it.chosen, it.settled);
            let after = (leader, chosen.max(it.chosen), settled.max(it.settled));
            (it.leader, it.chosen, it.settled) = after;
            before != after
        });
        tokio::select! {
            changed = own_log.changed() => changed.map_err(stopped)?,
            changed = peers.changed() => changed.map_err(stopped)?,
        }
    }
}

/// Returns once Raft may hear that `peer` has the log up to `last`, an entry of this leader's.
pub(super) async fn settle(
    node: &Node,
    run: &Incarnation,
    peer: ServerId,
    last: LogId,
    timeout: Duration,
) -> Result<()> {
    let is_settled = |tally: &Tally| tally.settled >= Some(last);
    if is_settled(&run.tally.borrow()) {
        return Ok(());
    }
    run.tally.send_modify(|tally| tally.logged.raise(peer, Some(last)));
    let news = |tally: &Tally| {
        let chosen = tally.chosen.filter(|it| it.leader_id == last.leader_id)?.min(last);
        (Some(chosen) > tally.noted.of(peer)).then_some(chosen)
    };
    loop {
        let is_due =
            |it: &Tally| is_settled(it) || news(it).is_some() || it.leader > Some(last.leader_id);
        let tally = tokio::time::timeout(timeout, watched::until(&run.tally, is_due)).await.ok();
        if tally.as_ref().is_some_and(is_settled) {
            return Ok(());
        }
        let in_vain = || Code::Unavailable.because("no majority has followed this leader");
        let entry = tally.as_ref().and_then(news).ok_or_else(in_vain)?;
        node.links.call::<()>(peer, Lane::Control, &Request::Chosen(entry), timeout).await?;
        run.tally.send_modify(|tally| tally.noted.raise(peer, Some(entry)));
    }
}

/// Answers [`Request::Chosen`].
pub async fn note(run: &Incarnation, entry: LogId) -> Result<()> {
    // Until its survey has ended, it may have forgotten a fence.
    run.raft()?;
    if !run.log.index().continues(entry) {
        return Err(Code::Unavailable.because(format!("the log lacks entry {entry}")));
    }
    tokio::select! {
        biased;
        why = run.until_log_is_stuck() => return Err(Code::Storage.because(why)),
        noted = run.log.note_chosen_durably(entry) => noted?,
    }
    // Looked at last, so that the answer to a fence has every note that was acknowledged.
    let follows = run.log.index().vote.is_some_and(|vote| vote.leader_id == entry.leader_id);
    follows.then_some(()).ok_or_else(|| Code::Unavailable.because("it has a later vote"))
}
