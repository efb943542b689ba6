//! Committed entries from a peer: a follower's only source, and a voter's way over a gap.

use crate::{
    Role,
    durable::watched,
    peer::{Feed, Lane, Request},
    raft::Host,
    schema::{
        codec,
        consensus::{self, Entry},
        position::Position,
    },
    upkeep::{abridge, pulls::Pulls, relay},
};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A relay answers at least this often, with or without entries, and at least once in a lease.
pub const POLL: Duration = Duration::from_millis(250);
/// After this, a follower turns to a neighbour of its relay, and then up the tree.
const TIMEOUT: Duration = Duration::from_millis(650);
/// How long a follower waits for a silent voter whose log may reach back, before it copies the state.
/// That ends its forks, and leaves a gap in an archive for good.
const PATIENCE: Duration = Duration::from_secs(2);
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub async fn run(node: Arc<Host>) {
    let mut short_since = None;
    loop {
        watched::until(&node.applier.wanted, |wanted| *wanted > node.applier.applied()).await;
        node.applier.reach(1).await;
        // A store that replaces this one may be at another position.
        let mut stores = node.applier.store.subscribe();
        let stalled = tokio::select! {
            moving = step(&node, &mut short_since), if node.applier.applied() > 0 => !moving,
            _ = stores.changed() => false,
        };
        if stalled {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Gets the next entries from the best peer that has them. False if there is none. `short_since` is
/// since when voters that have a leader have said that their logs do not reach back.
async fn step(node: &Arc<Host>, short_since: &mut Option<Instant>) -> bool {
    let position = node.applier.position();
    let (mut is_short, mut has_leader, mut all_answer) = (false, false, true);
    for relay in relay::upstream(node) {
        match ask(node, relay, &position).await {
            Ok(Feed { entries: None, .. }) if position.followers.contains_key(&relay) => {}
            Ok(Feed { entries: None, in_touch, .. }) => {
                (is_short, has_leader) = (true, has_leader || in_touch);
            }
            // A peer that is just as far behind must not end the search, or each waits for the
            // other.
            Ok(feed) => {
                if take(node, relay, feed).await {
                    node.progress.lock().too_far_behind = false;
                    *short_since = None;
                    return true;
                }
            }
            Err(error) => {
                all_answer &= !position.is_voter(relay);
                node.links.suspect(relay, &error);
                // Reads and layers that wait on the same relay turn elsewhere at once too.
                if node.me.role == Role::Follower {
                    node.links.cut(relay);
                }
            }
        }
    }
    *short_since = has_leader.then(|| short_since.unwrap_or_else(Instant::now));
    // A store that has a history keeps it up, whatever the config says.
    let is_archive = node.applier.store().is_ok_and(|store| store.is_archive());
    let patience = if is_archive { ARCHIVE_PATIENCE } else { PATIENCE };
    let has_waited = short_since.is_some_and(|since| since.elapsed() > patience);
    // The cluster may need a voter's state before it can have a leader.
    let is_urgent = node.me.role == Role::Voter;
    node.progress.lock().too_far_behind = is_short && (all_answer || has_waited || is_urgent);
    false
}

/// Entries of another history must not be applied to this one, whichever of the two was given up.
async fn ask(node: &Host, relay: ServerId, own: &Position) -> Result<Feed> {
    let fetch = async |may_restore| {
        let request = Request::Entries { from: own.applied(), may_restore };
        let reply = node.links.fetch(relay, Lane::Log, &request, TIMEOUT).await?;
        let feed = codec::decode("a relay's entries", &reply.bytes().await?)?;
        Ok::<_, Error>(abridge::restore_feed(node, feed))
    };
    let malformed = || Code::Unavailable.because(format!("server {relay} has left out steps"));
    let feed = match fetch(true).await? {
        Some(feed) => feed,
        None => fetch(false).await?.ok_or_else(malformed)?,
    };
    // A relay hands an entry on while it is still applying it.
    let lacks_voters = node.me.role == Role::Follower
        && feed.membership < own.membership()
        && feed.committed != own.membership() + 1;
    if lacks_voters || feed.previous.zip(own.last).is_some_and(|(theirs, own)| theirs != own) {
        return Err(Code::Unavailable
            .because(format!("server {relay} has another history, or earlier voters")));
    }
    Ok(feed)
}

/// True unless the relay had nothing to offer and cannot expect to.
async fn take(node: &Arc<Host>, relay: ServerId, feed: Feed) -> bool {
    let entries = feed.entries.unwrap_or_default();
    let reaches = entries.last().map_or(node.applier.applied(), |entry| entry.log_id.index + 1);
    if node.me.role == Role::Follower {
        node.leader.send_if_modified(|leader| {
            std::mem::replace(leader, feed.leader.max(*leader)) < feed.leader
        });
        node.progress.lock().relay = Some(relay);
        if feed.in_touch && reaches >= feed.committed {
            node.touch();
        }
    }
    if feed.in_touch {
        node.links.trust(relay);
    } else {
        let why = format!("server {relay} has lost the leader, or its disk holds it up");
        node.links.suspect(relay, &Code::Unavailable.because(why));
    }
    let pulls = Pulls::new(&node.shared, Some(relay));
    for (at, entry) in entries.iter().enumerate() {
        match node.config.store.mirror {
            // With no layer from another, it hashes the block's steps, which must give its roots.
            true => node.applier.apply(entry, &forkwood_store::NoPeers).await,
            false => pulls.apply(entry, &entries[at + 1..]).await,
        }
    }
    // A voter asks only for entries that are committed already, so a peer without them lags too.
    !entries.is_empty() || (feed.in_touch && node.me.role == Role::Follower)
}

pub async fn answer(node: &Host, from: u64) -> Result<Feed> {
    node.applier.store()?;
    let mut recent = node.applier.recent.subscribe();
    if node.in_touch() {
        // Running out of time is the usual end: the reply then says only that all is well.
        let news = recent.wait_for(|recent| recent.committed() > from);
        let _ = tokio::time::timeout(POLL.min(node.config.leader_lease), news).await;
    }
    answer_at_once(node, from).await
}

pub async fn answer_at_once(node: &Host, from: u64) -> Result<Feed> {
    let (mut entries, mut previous, committed) = {
        let recent = node.applier.recent.borrow();
        (recent.message(from), recent.before(from), recent.committed())
    };
    // A voter's `None` makes the asker give up its state, so only the log itself may say it.
    if entries.is_none() && node.me.role == Role::Voter {
        let run = node.run()?;
        entries = run.committed_entries(from).await?;
        previous = run.log.index().before(from);
        drop_refused_steps(node, entries.as_deref_mut().unwrap_or_default()).await?;
    }
    let (membership, in_touch) = (node.applier.position().membership(), node.can_relay());
    let (leader, publications) = (*node.leader.borrow(), Vec::new());
    Ok(Feed { entries, previous, membership, committed, in_touch, leader, publications })
}

/// An attempt keeps its first verdict, so one that this server has refused makes no block anywhere.
async fn drop_refused_steps(node: &Host, entries: &mut [Entry]) -> Result<()> {
    let store = node.applier.store()?;
    for entry in entries {
        let candidate = consensus::submission(entry).and_then(|it| it.action.candidate());
        if let Some(attempt) = candidate.map(|candidate| candidate.attempt)
            && let Ok(Some(Err(_refusal))) = store.verdict(attempt).await
        {
            consensus::drop_steps(entry);
        }
    }
    Ok(())
}
