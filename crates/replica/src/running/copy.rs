//! Replaces the store with a copy of a peer's, when it is missing, too far behind, beyond repair or too
//! large for its disk.

use crate::{
    durable::directory::mark_as_own,
    peer::{Health, LOG_HOLD, Lane, Request},
    roles::mirror,
    running::{
        missed_blocks, outgrown,
        store_peers::{StorePeers, open_store},
    },
    state::node::{Node, blocking},
    upkeep::{learning::learn_members, relay},
};
use forkwood_store::{
    NeedsCopy, OpenError, Options, Store, abandon_copy, copy_proved_state, copy_state,
    is_being_copied, make_room_for_copy, repair_store,
};
use forkwood_trees::{Code, Error, Genesis, Result, ServerId};
use futures::future::join_all;
use itertools::Itertools;
use std::{
    cmp::Reverse,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// The store gets this long to repair damage in place, which is far cheaper.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(15);
/// A disk that stays full is compared with the voters' this often, and no sooner.
const FULL_PATIENCE: Duration = Duration::from_secs(10);
/// This many of the servers with the fewest clients are asked before the nearest.
const IDLE_DONORS: usize = 2;
const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// After a try that its own disk refused, the next has the logs kept only once it has lasted this long.
const HOPEFUL_AFTER: Duration = Duration::from_secs(5);
/// How long after its copy a server may go on asking, if it cannot catch up.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(600);

/// What is known of a store that is on the disk and not open.
#[derive(Clone, Copy, PartialEq)]
pub enum Shut {
    /// It may well be sound, so no copy replaces it.
    Untried,
    /// It did not open because of damage.
    Damaged,
    /// It was open until it was closed for a copy.
    Sound,
}

/// Why a try did not end with an open store.
enum CopyError {
    /// Only an operator can repair the settings or the directory.
    Misfit(Error),
    Failed(Error),
}

impl From<Error> for CopyError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub async fn run(node: Arc<Node>, shut: Shut, had_a_state: bool) {
    let mut copier = Copier {
        node: node.clone(),
        failed_donors: Vec::new(),
        shut,
        had_donor_at: Instant::now(),
        had_a_state,
        full_since: None,
        outgrown_at: None,
    };
    let mut last_failure = None;
    let mut needed_since = None;
    loop {
        sleep(CHECK_EVERY).await;
        let store = node.applier.store().ok();
        let need = store.as_ref().and_then(Store::needs_copy);
        needed_since = need.as_ref().and(needed_since.or(Some(Instant::now())));
        if need.is_some() && !copier.may_replace() && !mirror::reaches_a_server(&node).await {
            needed_since = None;
        }
        let is_overdue = needed_since.is_some_and(|since| since.elapsed() > REPAIR_TIMEOUT);
        let has_store = store.is_some();
        if has_store {
            copier.weigh_store().await;
        }
        let is_needed = match (store, &need) {
            (None, _) => *node.applier.wanted.borrow() > 0,
            (Some(store), Some(need)) if is_passed_over(&node, &store, need) => true,
            _ if copier.outgrown_at.is_some() => true,
            _ if is_overdue => true,
            _ => std::mem::take(&mut node.progress.lock().too_far_behind),
        };
        if !is_needed {
            if need.is_none() && node.progress.lock().current && node.in_touch() {
                abandon_unfinished_copy(&node).await;
            }
            continue;
        }
        if has_store && !copier.may_replace() {
            if is_overdue {
                return node.halt(no_second_copy(cause(need.as_ref())));
            } else if !mirror::is_left_behind(&node).await {
                continue;
            } else if missed_blocks::archives(&node).is_empty() {
                return node.halt(no_second_copy(cause(None)));
            }
        }
        if has_store && last_failure.is_none() {
            let outgrown =
                copier.outgrown_at.map(|_| "its disk is full, and the voters' is smaller");
            tracing::warn!(
                why = outgrown.unwrap_or_else(|| cause(need.as_ref())),
                "this server must copy the state from a peer"
            );
        }
        // A copy that lacks the same block would not help.
        let must_be_ahead = matches!(need, Some(NeedsCopy::NoLayer(_)));
        let lacked_room = last_failure.as_ref().is_some_and(|it: &Error| it.code == Code::Storage);
        let hold = async {
            sleep(if lacked_room { HOPEFUL_AFTER } else { Duration::ZERO }).await;
            hold_logs(&node).await
        };
        let result = tokio::select! {
            result = copier.replace_store(must_be_ahead) => result,
            never = hold => never,
        };
        match result {
            Ok(()) => {
                needed_since = None;
                last_failure = None;
                let node = node.clone();
                node.clone().spawn(async move { hold_logs_until_current(&node).await });
            }
            Err(CopyError::Misfit(error)) => return node.halt(error),
            Err(CopyError::Failed(error)) => {
                if node.applier.store().is_err() {
                    let how = format!("it must copy the state, but cannot yet: {}", error.message);
                    node.progress.lock().copying = Some(how);
                }
                if last_failure.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(%error, "the state copy will be tried again");
                }
            }
        }
    }
}

/// Whether the holders have not given the leaves for the next block, and a peer has deleted its layer.
/// A layer goes only once most holders have folded it, so no wait brings either back.
fn is_passed_over(node: &Node, store: &Store, need: &NeedsCopy) -> bool {
    let pruned = node.progress.lock().pruned_by_a_peer;
    matches!(need, NeedsCopy::NoLayer(Error { code: Code::Unavailable | Code::BlockPruned, .. }))
        && store.is_top_only()
        && pruned >= Some(store.chain().next_number)
}

/// A copy takes its roots on the donor's word. So a cluster that could make a mirror copy again could
/// make it accept any state.
fn no_second_copy(why: &str) -> Error {
    Code::Corrupt.because(format!(
        "this mirror cannot go on from the blocks that it has proved: {why}; to start from the \
         cluster's present state, which it then takes on trust, move its data directory aside"
    ))
}

/// Why a server that has a store gives it up.
fn cause(need: Option<&NeedsCopy>) -> &str {
    use NeedsCopy::*;
    match need {
        Some(Chain(why) | PeersMovedOn(why) | NoLayer(why)) => &why.message,
        None => "it is further behind than the voters' logs reach, which `log_keep_bytes` sets",
    }
}

/// Deletes a copy that a restart interrupted, after which the old store caught up or was repaired.
async fn abandon_unfinished_copy(node: &Node) {
    let config = node.config.clone();
    if is_being_copied(&config.data_dir) {
        let abandoned = blocking(move || abandon_copy(&config.data_dir, &config.store.disk)).await;
        if let Err(error) = abandoned.flatten() {
            tracing::debug!(%error, "an unfinished copy could not be deleted");
        }
    }
}

struct Copier {
    node: Arc<Node>,
    /// The donors that have failed since the last copy that ended, oldest first.
    failed_donors: Vec<ServerId>,
    shut: Shut,
    /// When a try last ended that had found a donor.
    had_donor_at: Instant,
    /// Whether the directory had a store, or what was left of one, when this process started.
    had_a_state: bool,
    full_since: Option<Instant>,
    /// The old store is to go before the copy begins, for one with at least this many entries.
    outgrown_at: Option<u64>,
}

impl Copier {
    /// A mirror's first copy may be overtaken by the log. Nobody relies on it until it is ready.
    fn may_replace(&self) -> bool {
        !self.node.config.store.mirror || !self.had_a_state && !self.node.progress.lock().has_joined
    }

    async fn weigh_store(&mut self) {
        let since = self.full_since.unwrap_or_else(Instant::now);
        self.full_since = outgrown::is_full(&self.node).then_some(since);
        self.outgrown_at = match self.full_since.take_if(|since| since.elapsed() > FULL_PATIENCE) {
            Some(_) => outgrown::smaller_states(&self.node).await,
            None => None,
        };
    }

    async fn replace_store(&mut self, must_be_ahead: bool) -> Result<(), CopyError> {
        let (node, config) = (self.node.clone(), self.node.config.clone());
        let is_shut = node.applier.store().is_err() && Store::exists(&config.data_dir);
        if is_shut && self.shut != Shut::Sound {
            let repaired =
                repair_store(&config.data_dir, &config.store, StorePeers::new(&node)).await;
            if repaired.is_ok() || self.shut == Shut::Untried {
                let opened = self.open().await;
                if self.shut != Shut::Damaged {
                    return opened;
                }
            }
            if !self.may_replace() {
                return Err(CopyError::Misfit(no_second_copy("its store is damaged")));
            }
        }
        let is_on_trust = self.may_replace();
        if !is_on_trust && !Store::exists(&config.data_dir) {
            return Err(CopyError::Misfit(no_second_copy("its file `chain` is missing")));
        }
        let least_applied = node.applier.applied().max(1) + u64::from(must_be_ahead);
        let least_applied = least_applied.max(self.outgrown_at.unwrap_or(0));
        let donor = match choose_donor(&node, least_applied, &self.failed_donors).await {
            Ok(donor) => donor,
            Err(error) => {
                // The old store may now be the best that the cluster has.
                if is_shut
                    && self.shut == Shut::Sound
                    && self.had_donor_at.elapsed() > REPAIR_TIMEOUT
                {
                    self.open().await?;
                }
                return Err(error.into());
            }
        };
        node.progress.lock().copying = Some(format!("it is copying the state from server {donor}"));
        let old = {
            let _turn = node.applier.turn.lock().await;
            node.applier.discard()
        };
        if old.is_some() {
            self.shut = Shut::Sound;
        }
        blocking(move || drop(old)).await?;
        let own = config.clone();
        blocking(move || mark_as_own(&own)).await??;
        if self.outgrown_at.is_some() {
            let own = config.clone();
            blocking(move || make_room_for_copy(&own.data_dir, &own.store)).await??;
            self.outgrown_at = None;
        }

        self.failed_donors.retain(|&failed| failed != donor);
        self.failed_donors.push(donor);
        let counter = node.clone();
        let fetched = move |bytes| counter.progress.lock().copied_bytes += bytes;
        // The donor may lack parts of the base, which then come from holders that do not vote.
        learn_members(&node, [donor]).await;
        let peers = StorePeers::new(&node);
        let migrates = config.migration.is_some() && config.holder.is_some();
        let top_only = node.roster.is_spread(&node.applier.position());
        let options = Options { top_only, migrates, ..config.store.clone() };
        let copied = if is_on_trust {
            copy_state(&config.data_dir, &options, peers, donor, fetched).await
        } else {
            let node = node.clone();
            let prove = move |genesis: &Genesis, blocks| {
                missed_blocks::prove(node.clone(), genesis.clone().into(), blocks)
            };
            copy_proved_state(&config.data_dir, &options, (peers, donor), prove).await
        };
        self.had_donor_at = Instant::now();
        if let (false, Err(Error { code: Code::StaleBase, message })) = (is_on_trust, &copied) {
            abandon_unfinished_copy(&node).await;
            return Err(CopyError::Misfit(no_second_copy(&format!(
                "{}, and {message}",
                cause(None)
            ))));
        }
        copied?;
        self.open().await?;
        self.failed_donors.clear();
        tracing::info!(donor = donor.0, applied = node.applier.applied(), "copied the state");
        Ok(())
    }

    async fn open(&mut self) -> Result<(), CopyError> {
        let opened = open_store(&self.node).await;
        let is_damaged = matches!(opened, Err(OpenError::Damaged(_)));
        self.shut = if is_damaged { Shut::Damaged } else { Shut::Untried };
        opened.map_err(|error| match error {
            // A full disk may pass.
            OpenError::Refused(error) if error.code == Code::InvalidArgument => {
                CopyError::Misfit(error)
            }
            error => CopyError::Failed(error.into_error()),
        })?;
        let mut progress = self.node.progress.lock();
        (progress.copying, progress.too_far_behind) = (None, false);
        Ok(())
    }
}

/// An idle or near peer that is current, or else the one that is furthest. One that has failed
/// comes after those that have not, and a damaged one never: two servers might each close their
/// store for the other's.
async fn choose_donor(node: &Node, least_applied: u64, failed: &[ServerId]) -> Result<ServerId> {
    let ask = |id| async move {
        let health = node.links.call(id, Lane::Control, &Request::Ping, PING_TIMEOUT).await;
        health.map(|health: Health| (id, health))
    };
    let idle = relay::idlest(node).into_iter().filter(|id| Some(*id) != node.leader_id());
    let peers = Vec::from_iter(idle.take(IDLE_DONORS).chain(relay::upstream(node)).unique());
    let answers = join_all(peers.into_iter().map(ask)).await;
    let sound = answers.iter().flatten().filter(|(_, h)| !h.damaged && h.applied >= least_applied);
    let donor = sound.min_by_key(|(id, health)| {
        let lag = (!health.in_touch).then_some(Reverse(health.applied));
        (failed.iter().position(|failed| failed == id), lag)
    });
    donor.map(|(id, _)| *id).ok_or_else(|| {
        let refusal = answers.iter().find_map(|answer| answer.as_ref().err());
        let refusal = refusal.map_or(String::new(), |error| format!("; {}", error.message));
        Code::Unavailable.because(format!("no peer offers a sound state{refusal}"))
    })
}

/// By the store, a newer roster or the config, since a server may have any one of them alone.
fn is_voter(node: &Node, id: ServerId) -> bool {
    let position = node.applier.position();
    let mut others = node.config.voter_ids().chain(node.roster.voters_ahead_of(&position));
    position.is_voter(id) || others.any(|voter| voter == id)
}

/// Keeps asking the voters to keep their logs. Without this, a copy that took longer than the log
/// lasts would be followed by another.
async fn hold_logs<T>(node: &Node) -> T {
    let mut before = None;
    loop {
        let copied_bytes = node.progress.lock().copied_bytes;
        let now = (copied_bytes, node.applier.applied());
        let request =
            Request::HoldLog { is_advancing: before.replace(now).is_some_and(|it| it != now) };
        // A voter that does not answer is not one to get entries from.
        let hold = |id| node.links.call::<()>(id, Lane::Control, &request, PING_TIMEOUT);
        let voters = relay::upstream(node).into_iter().filter(|&id| is_voter(node, id));
        join_all(voters.map(hold)).await;
        sleep(LOG_HOLD / 10).await;
    }
}

async fn hold_logs_until_current(node: &Node) {
    let current = async { node.applier.reach(node.read_index.count().await).await };
    tokio::select! {
        _ = tokio::time::timeout(LONGEST_CATCH_UP, current) => {}
        never = hold_logs(node) => never,
    }
}
