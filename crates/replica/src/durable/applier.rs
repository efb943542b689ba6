//! Applies committed entries to the store, each once and in order, whoever brings them.
//!
//! On a voter that is mostly Raft. The feed brings them to a follower, and fills any gap that
//! Raft cannot: after a state copy, or when the leader's log no longer reaches back.

use crate::{
    ReplicaConfig, TakeLimits,
    durable::{
        effect::effect,
        pace::{Allowance, Pace, Timed},
        recent::Recent,
        version, watched,
    },
    schema::{
        consensus::{self, Action, Entry, LogId},
        known_revocations::{KnownRevocations, Past},
        position::Position,
    },
};
use forkwood_control::Version;
use forkwood_store::{Command, LayerSource, Store, Verdict};
use forkwood_trees::{AttemptId, Code, Error, Result, ServerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::{oneshot, watch};

/// Peers that are further apart compare again when the one behind has caught up.
const MOST_DIGESTS: usize = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Applies the log's entries to the store. `turn` is taken before any other lock.
#[derive(Default)]
pub struct Applier {
    me: ServerId,
    config: Option<Arc<ReplicaConfig>>,
    pub store: watch::Sender<Option<Store>>,
    pub position: watch::Sender<Arc<Position>>,
    pub recent: watch::Sender<Recent>,
    /// Never behind `position`, so that no later block is shown to a revoked identity.
    revocations: watch::Sender<KnownRevocations>,
    take_limits: Option<TakeLimits>,
    /// No more is kept in memory than of the log on disk.
    log_keep_bytes: u64,
    /// The feed runs until this many entries are applied.
    pub wanted: watch::Sender<u64>,
    /// Held while the store changes or is replaced.
    pub turn: tokio::sync::Mutex<()>,
    /// Of the entries, each from its first try.
    pub applying: Pace,
    pub syncing: Pace,
    pub allowance: Allowance,
    /// This many entries would survive a power loss.
    durable: AtomicU64,
    /// By nonce. Bounded by the submissions that this server has in flight.
    waiters: Mutex<HashMap<u128, oneshot::Sender<Verdict>>>,
    trouble: Mutex<Option<Error>>,
    /// The digests of the newest positions, oldest first.
    digests: Mutex<VecDeque<Digest>>,
    joints: Mutex<Vec<LogId>>,
}

/// What a store holds after a count of entries. Sound replicas agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub applied: u64,
    pub last: Option<LogId>,
    chain: u128,
    /// A restore by release 0.4.0 could skip the map's entries. Such a map never catches up.
    map: Version,
}

impl Applier {
    pub fn new(config: &Arc<ReplicaConfig>) -> Self {
        let (log_keep_bytes, revocations) = (config.log_keep_bytes, config.revocations.clone());
        let take_limits = config.take_limits.clone();
        let (me, config) = (config.id, Some(config.clone()));
        Self { me, config, log_keep_bytes, revocations, take_limits, ..Self::default() }
    }

    pub fn position(&self) -> Arc<Position> {
        self.position.borrow().clone()
    }

    pub fn applied(&self) -> u64 {
        self.position.borrow().applied()
    }

    /// The entries after which the present store may have gone on in another history: its last when
    /// it was opened, and that before each leap since.
    pub fn joints(&self) -> Vec<LogId> {
        self.joints.lock().clone()
    }

    pub fn store(&self) -> Result<Store> {
        self.store.borrow().clone().ok_or_else(Self::no_store)
    }

    pub fn no_store() -> Error {
        Code::Unavailable.because("this server has no state at present")
    }

    /// The store, if it has applied `count` entries. One that replaced it may not have.
    pub fn store_with(&self, count: u64) -> Result<Store> {
        let store = self.store()?;
        let behind = || Code::Unavailable.because("this server's state was just replaced");
        (self.applied() >= count).then_some(store).ok_or_else(behind)
    }

    /// Why the store cannot be written, while that lasts.
    pub fn trouble(&self) -> Option<Error> {
        self.trouble.lock().clone()
    }

    /// Takes a store that has just been opened, so that all of it is durable.
    pub fn install(&self, store: Store, position: Position) {
        self.durable.store(position.applied(), Ordering::SeqCst);
        *self.trouble.lock() = None;
        self.recent.send_replace(Recent::after(position.last));
        *self.joints.lock() = Vec::from_iter(position.last);
        self.digests.lock().clear();
        self.note_digest(&store, &position);
        self.enforce(&position);
        self.store.send_replace(Some(store));
        self.position.send_replace(Arc::new(position));
    }

    /// Call it before the position is shown.
    fn enforce(&self, Position { registry, .. }: &Position) {
        KnownRevocations::learn(&self.revocations, &registry.revoked);
        KnownRevocations::inherit(&self.revocations, &Past::of(registry));
        self.take_limits.iter().for_each(|take| take(&registry.limits));
    }

    /// Gives up the store, with the turn held. The feed gets another that is at least as far.
    pub fn discard(&self) -> Option<Store> {
        self.want(self.applied());
        self.durable.store(0, Ordering::SeqCst);
        self.joints.lock().clear();
        *self.trouble.lock() = None;
        self.digests.lock().clear();
        self.position.send_modify(|position| Arc::make_mut(position).last = None);
        self.store.send_replace(None)
    }

    /// The newest that is kept for at most `applied` entries.
    pub fn digest_up_to(&self, applied: u64) -> Option<Digest> {
        self.digests.lock().iter().rfind(|digest| digest.applied <= applied).copied()
    }

    fn note_digest(&self, store: &Store, position: &Position) {
        let applied = position.applied();
        let last = position.last;
        let chain = store.chain_digest();
        let mut digests = self.digests.lock();
        if digests.len() == MOST_DIGESTS {
            digests.pop_front();
        }
        digests.push_back(Digest { applied, last, chain, map: position.map.version });
    }

    pub fn want(&self, count: u64) {
        self.wanted
            .send_if_modified(|wanted| std::mem::replace(wanted, count.max(*wanted)) < count);
    }

    pub async fn reach(&self, count: u64) {
        self.until(|position| position.applied() >= count).await;
    }

    pub async fn until(&self, mut done: impl FnMut(&Position) -> bool) {
        watched::until(&self.position, |position| done(position)).await;
    }

    /// The attempt's verdict, once `count` entries are applied.
    pub async fn verdict_after(&self, attempt: AttemptId, count: u64) -> Result<Option<Verdict>> {
        self.reach(count).await;
        self.store_with(count)?.verdict(attempt).await
    }

    /// The verdict of the entry with this nonce, sent as the position moves past it.
    pub fn expect_verdict(&self, nonce: u128) -> oneshot::Receiver<Verdict> {
        let (sender, verdict) = oneshot::channel();
        let mut waiters = self.waiters.lock();
        waiters.retain(|_, waiter| !waiter.is_closed());
        waiters.insert(nonce, sender);
        verdict
    }

    /// Lets the store start on a block's layer while the voters write its entry.
    pub fn prepare(&self, action: &Action) {
        self.allowance.expect(consensus::weight_with(action.candidate()));
        if let (Action::Chain(command), Ok(store)) = (action, self.store()) {
            store.prepare(command);
        }
    }

    /// Returns once `entry` is applied, however long the disk refuses.
    pub async fn apply(&self, entry: &Entry, peers: &dyn LayerSource) {
        let index = entry.log_id.index;
        let mut timed = None;
        let _applying = self.allowance.hold(consensus::weight_bytes(entry));
        loop {
            self.want(index);
            self.reach(index).await;
            let tried = self.try_apply(entry, peers, &mut timed).await;
            if self.note(tried).await && self.applied() > index {
                return;
            }
        }
    }

    async fn try_apply<'a>(
        &'a self,
        entry: &Entry,
        peers: &dyn LayerSource,
        timed: &mut Option<Timed<'a>>,
    ) -> Result<()> {
        let _turn = self.turn.lock().await;
        let position = self.position();
        if position.applied() != entry.log_id.index {
            return Ok(());
        }
        if position.last >= Some(entry.log_id) {
            let (id, last) = (entry.log_id, position.last);
            return Err(Code::Corrupt.because(format!("entry {id} cannot follow entry {last:?}")));
        }
        if timed.is_none() && position.numbers_skipped_by(entry.log_id) > 0 {
            self.joints.lock().extend(position.last);
        }
        timed.get_or_insert_with(|| self.applying.begin());
        let (store, submission) = (self.store()?, consensus::submission(entry));
        // Followers further out start on the entry while this server is still applying it.
        if self.recent.borrow().committed() != entry.log_id.index + 1 {
            let mut relayed = entry.clone();
            // A race leaves a whole block's steps in the log for each loser.
            if let Some(Action::Chain(Command::Commit(candidate))) = submission.map(|it| &it.action)
                && candidate.base != store.tip().number
            {
                consensus::drop_steps(&mut relayed);
            }
            let keep_bytes = position.log_keep_bytes(self.log_keep_bytes);
            self.recent.send_modify(|recent| recent.push(relayed, keep_bytes));
        }
        let is_repeat = consensus::is_repeat(entry, &store).await?;
        let (next, command) = effect(&position, entry, is_repeat, &store).await?;
        if let Some(config) = &self.config {
            version::hear(config, next.registry.version).await?;
        }
        let verdict = store.apply(next.stamp(), &command, peers).await?;
        if next.admits(self.me, &position) {
            store.end_proposals("its server had it while it was no member of the cluster");
        }
        self.note_digest(&store, &next);
        self.enforce(&next);
        let waiter = submission.and_then(|s| self.waiters.lock().remove(&s.nonce));
        // In one step, so that whoever sees either the verdict or the position finds the other.
        self.position.send_modify(|position| {
            *position = Arc::new(next);
            // An error means that the submitter gave up.
            let _ = waiter.map(|waiter| waiter.send(verdict));
        });
        Ok(())
    }

    /// Returns once `count` entries are applied and on disk, however long that takes.
    pub async fn make_durable(&self, count: u64) {
        while self.durable.load(Ordering::SeqCst) < count {
            self.reach(count).await;
            self.note(self.sync().await).await;
        }
    }

    pub async fn sync(&self) -> Result<()> {
        let mut stores = self.store.subscribe();
        let (store, applied) = (self.store()?, self.applied());
        let _timed = self.syncing.begin();
        store.sync().await?;
        // The count says nothing about a store that has replaced this one.
        if !stores.borrow_and_update().has_changed() {
            self.durable.fetch_max(applied, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Records how a write to the store went, and pauses after a failure.
    async fn note(&self, result: Result<()>) -> bool {
        let before = std::mem::replace(&mut *self.trouble.lock(), result.clone().err());
        let Err(error) = result else { return true };
        if before.is_none() {
            tracing::error!(%error, "the store cannot be written; trying again");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
        false
    }
}

#[test]
fn a_state_whose_map_has_missed_an_entry_agrees_with_no_other() {
    let (dir, options) = (tempfile::tempdir().unwrap(), forkwood_store::Options::default());
    Store::create(dir.path(), &Default::default(), 2, &options, &|_| ()).unwrap();
    let (store, applier) = (Store::open(dir.path(), options).unwrap(), Applier::default());
    let digest = |version| {
        let mut position = Position::default();
        Arc::make_mut(&mut position.map).version = Version(version);
        applier.install(store.clone(), position);
        applier.digest_up_to(0)
    };
    assert!(digest(2) == digest(2) && digest(1) != digest(2));
}

#[tokio::test]
async fn a_program_that_is_too_old_stops_before_the_raise_unless_that_was_refused() {
    use crate::schema::consensus::{Leadership, Submission};
    let (dir, options) = (tempfile::tempdir().unwrap(), forkwood_store::Options::default());
    Store::create(dir.path(), &Default::default(), 2, &options, &|_| ()).unwrap();
    let config = ReplicaConfig::new("test".into(), ServerId(1), dir.path().into(), Vec::new());
    let applier = Applier::new(&config.into());
    applier.install(Store::open(dir.path(), options).unwrap(), Position::default());
    let apply = async |index, action| {
        let submission = Submission { origin: ServerId(1), nonce: 0, action };
        let log_id = LogId::new(Leadership { term: 1, node_id: ServerId(1) }, index);
        let entry = Entry { log_id, payload: openraft::EntryPayload::Normal(submission) };
        applier.try_apply(&entry, &forkwood_store::NoPeers, &mut None).await
    };
    let version = forkwood_store::ClusterVersion(99);
    let raise = |id| Action::RaiseClusterVersion { attempt: AttemptId(id), version };
    apply(0, Action::Chain(Command::Fence { attempt: AttemptId(1) })).await.unwrap();
    apply(1, raise(1)).await.unwrap();
    let refusal = apply(2, raise(2)).await.unwrap_err();
    assert!(refusal.message.contains("needs Forkwood 0.99") && refusal.code != Code::Corrupt);
    assert_eq!(applier.applied(), 2);
    assert!(
        Position::from_stamp(&applier.store().unwrap().stamp())
            .unwrap()
            .registry
            .version
            .is_first()
    );
}
