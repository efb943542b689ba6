//! What the tasks of one replica share.

use crate::{
    Member, Phase, ReplicaConfig, ReplicaStatus, Role, StatusSource,
    durable::{
        applier::Applier,
        backup::board::Board,
        log::Log,
        pace::{HANG, Pace, time_for},
        version, watched,
    },
    peer::{Health, Links},
    schema::{consensus::Leadership, load_reports::LoadReports},
    state::{
        last_words::LastWords,
        oversight::Oversight,
        presence::Presence,
        read_index::ReadIndex,
        room::Room,
        roster::{HeardRoster, Roster},
        round_trips::RoundTrips,
        strangers::Strangers,
        unsettled::Unsettled,
    },
};
use forkwood_trees::{BlockNumber, Code, Error, Result, ServerId};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock, atomic::Ordering},
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, sync::watch};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub const HANGS: &str = "it has been saving one change for seconds; its disk may hang";
const RETURNING: &str = "it is catching up on what it has missed";
const MIRRORS_TURNS: usize = 4;

pub struct Node {
    pub config: Arc<ReplicaConfig>,
    pub me: Member,
    pub applier: Applier,
    pub links: Links,
    pub read_index: ReadIndex,
    /// Read it by [`Node::presence`].
    pub presence: watch::Sender<Presence>,
    pub load_reports: LoadReports,
    pub last_words: LastWords,
    pub round_trips: Mutex<RoundTrips>,
    pub roster: HeardRoster,
    pub oversight: Mutex<Oversight>,
    /// Has the leader plan for the table of proposals: at each tick, and on news.
    pub roll_has_news: tokio::sync::Notify,
    pub strangers: Strangers,
    pub backups: Board,
    /// The last overview that it made as the leader, and when it began to.
    pub overview: tokio::sync::Mutex<Option<(Instant, bytes::Bytes)>>,
    pub process: Mutex<StatusSource>,
    /// On a voter: the newest voters in its own log or a peer's. Its state may lack them.
    pub surveyed_voters: Mutex<BTreeSet<ServerId>>,
    /// A hint: the newest leader heard of.
    pub leader: watch::Sender<Option<Leadership>>,
    /// A voter's, while it is open.
    pub log: Mutex<Option<Log>>,
    pub progress: Mutex<Progress>,
    pub unsettled: Unsettled,
    /// As last measured.
    pub room: Mutex<Option<Room>>,
    /// The most that the leader has asked to have reserved since then.
    pub to_reserve: watch::Sender<u64>,
    /// The requests of all mirrors that read the disk take turns.
    pub mirrors_turns: tokio::sync::Semaphore,
    pub runtime: Handle,
    pub tasks: TaskTracker,
    pub stop: CancellationToken,
    stopped_by: OnceLock<Error>,
}

#[derive(Default)]
pub struct Progress {
    /// Why a voter may not start Raft yet, or a follower its feed.
    pub waiting: Option<String>,
    /// How a state copy is going.
    pub copying: Option<String>,
    pub copied_bytes: u64,
    /// Whether some holder of each extent answered when last tried.
    pub reaches_holders: bool,
    /// Why this server cannot read all of a spread base, while others can.
    pub cut_off_from_holders: Option<String>,
    /// What it lacks of the other archives' histories, once the present store has been compared.
    pub lacked_history: Option<Option<String>>,
    /// No voter has the next entry any more.
    pub too_far_behind: bool,
    /// The newest block whose layer a peer has refused as pruned.
    pub pruned_by_a_peer: Option<BlockNumber>,
    /// A voter's log has reached its floor.
    pub may_vote: bool,
    /// The store has been current once.
    pub current: bool,
    /// Whether any store has caught up since this process started.
    pub has_joined: bool,
    /// Whether it has been the leader since this process started.
    pub has_led: bool,
    /// The server is about to shut down, and must not be handed the leadership.
    pub leaving: bool,
    pub relay: Option<ServerId>,
    /// When news last came from the leader, directly or through relays.
    pub touched: Option<Instant>,
}

impl Node {
    pub fn new(config: ReplicaConfig, runtime: Handle) -> Result<Self> {
        let (me, config) = (config.me()?.clone(), Arc::new(config));
        let applier = Applier::new(&config);
        let presence = if config.store.mirror { Presence::Unwatched } else { Presence::Away };
        Ok(Self {
            presence: watch::Sender::new(presence),
            links: Links::new(config.clone(), applier.position.subscribe(), runtime.clone()),
            config,
            me,
            applier,
            read_index: ReadIndex::default(),
            load_reports: LoadReports::default(),
            last_words: LastWords::default(),
            round_trips: Mutex::default(),
            roster: HeardRoster::default(),
            oversight: Mutex::default(),
            roll_has_news: Default::default(),
            strangers: Strangers::default(),
            backups: Board::default(),
            overview: tokio::sync::Mutex::default(),
            process: Mutex::default(),
            surveyed_voters: Mutex::default(),
            leader: watch::Sender::default(),
            log: Mutex::default(),
            progress: Mutex::default(),
            unsettled: Unsettled::default(),
            room: Mutex::default(),
            to_reserve: watch::Sender::default(),
            mirrors_turns: tokio::sync::Semaphore::new(MIRRORS_TURNS),
            runtime,
            tasks: TaskTracker::new(),
            stop: CancellationToken::new(),
            stopped_by: OnceLock::new(),
        })
    }

    pub fn leader_id(&self) -> Option<ServerId> {
        self.leader.borrow().map(|leader| leader.node_id)
    }

    /// The first leader heard of that is not `stale`.
    pub async fn leader_other_than(&self, stale: Option<Leadership>) -> Leadership {
        let found = watched::until(&self.leader, |leader| leader.is_some() && *leader != stale);
        found.await.expect("it has waited for one")
    }

    /// Whether a block that is committed now would soon be applied here.
    pub fn in_touch(&self) -> bool {
        self.follows_leader()
            && self.applier.applying.busy_for() < self.touch_limit()
            && !self.holds_up_entries()
    }

    /// Whether followers would get both blocks and the tip from this server.
    pub fn can_relay(&self) -> bool {
        self.in_touch() && !self.is_cut_off() && !self.has_been_away()
    }

    /// Whether it has yet to make up for an absence.
    pub fn has_been_away(&self) -> bool {
        matches!(self.presence(), Presence::Away | Presence::Returning)
    }

    fn is_cut_off(&self) -> bool {
        !self.hears_leader()
            || self.why_leader_is_uncallable().is_some()
            || self.read_index.lasting_failure(self.touch_limit()).is_some()
    }

    fn why_leader_is_uncallable(&self) -> Option<String> {
        let leader = self.leader_id().filter(|_| self.me.role == Role::Voter)?;
        self.links.suspects().remove(&leader)
    }

    /// Whether this server hears a leader and has a state, however long its present entry takes.
    fn follows_leader(&self) -> bool {
        self.hears_leader() && self.applier.applied() > 0
    }

    fn hears_leader(&self) -> bool {
        self.progress.lock().touched.is_some_and(|at| at.elapsed() < self.touch_limit())
    }

    /// How long a server may be out of touch. It is longer than an election, or every follower
    /// would change relay during one.
    fn touch_limit(&self) -> Duration {
        self.config.leader_lease * 3
    }

    pub fn presence(&self) -> Presence {
        self.presence.borrow().now(self.config.leader_lease)
    }

    /// Returns once it is known to have missed blocks while it was away.
    pub async fn until_returning(&self) -> Error {
        watched::until(&self.presence, |it| *it == Presence::Returning).await;
        Code::Unavailable.because(format!("server {}: {RETURNING}", self.me.id))
    }

    pub fn touch(&self) {
        self.progress.lock().touched = Some(Instant::now());
    }

    /// Takes in a peer's roster. A server that gets no entries learns of revocations only so.
    pub fn note_roster(&self, roster: Roster) {
        roster.enforce(&self.config);
        self.roster.note(roster, &self.links);
    }

    /// Why the disk takes no writes, while that lasts.
    pub fn trouble(&self) -> Option<String> {
        let of_log = self.log.lock().as_ref().and_then(Log::trouble);
        of_log.or_else(|| self.applier.trouble().map(|error| error.message))
    }

    /// As last measured, but there is none on a disk that refuses writes, whatever it reports.
    pub fn room(&self) -> Option<Room> {
        let is_refused = self.log.lock().as_ref().and_then(Log::trouble).is_some()
            || self.applier.trouble().is_some_and(|error| error.code == Code::Storage);
        let room = (*self.room.lock())?;
        Some(if is_refused { Room { for_blocks: 0, for_log: 0, ..room } } else { room })
    }

    pub fn reserve_for(&self, bytes: u64) {
        self.to_reserve.send_modify(|most| *most = bytes.max(*most));
    }

    /// Why the store wants no more blocks, while too many layers wait to be folded.
    pub fn pile(&self) -> Option<Error> {
        self.applier.store().ok()?.check_takes_blocks().err()
    }

    /// How long a write of the log, an entry or a sync of the store has been under way, at most,
    /// beyond what a large entry explains.
    pub fn stuck_for(&self) -> Duration {
        self.slowest(Pace::busy_for).saturating_sub(self.applier.allowance.now())
    }

    /// How long the slowest of those takes of late.
    pub fn job_time(&self) -> Duration {
        self.slowest(Pace::lately)
    }

    /// From the first byte of such an entry until its layer has had its time, however slow the links.
    pub fn has_a_large_entry(&self) -> bool {
        let (log, applied) = (self.log.lock().clone(), self.applier.applied());
        let waiting = log.and_then(|log| log.index().slots(applied..).map(|it| it.bytes).max());
        self.applier.allowance.now().max(time_for(waiting.unwrap_or(0))) >= HANG
    }

    fn slowest(&self, time: fn(&Pace) -> Duration) -> Duration {
        self.slowest_for_entries(time).max(time(&self.applier.syncing))
    }

    fn slowest_for_entries(&self, time: fn(&Pace) -> Duration) -> Duration {
        let of_log = self.log.lock().as_ref().map(|log| time(log.pace())).unwrap_or_default();
        of_log.max(time(&self.applier.applying))
    }

    /// Unlike [`Self::trouble`], this is no reason to refuse a command: the disk may only be slow.
    pub fn hangs(&self) -> bool {
        self.is_a_hang(self.slowest(Pace::busy_for))
    }

    /// Whether it [hangs](Self::hangs) in a job that entries wait for. None waits for a sync of the
    /// store, so a server that is slow only in that still serves.
    fn holds_up_entries(&self) -> bool {
        self.is_a_hang(self.slowest_for_entries(Pace::busy_for))
    }

    fn is_a_hang(&self, busy_for: Duration) -> bool {
        busy_for >= HANG + self.applier.allowance.now() && self.trouble().is_none()
    }

    /// Damage to the store that is not repaired yet.
    pub fn damage(&self) -> Option<Error> {
        let met_in_applying = self.applier.trouble().filter(|error| error.code == Code::Corrupt);
        met_in_applying.or_else(|| self.applier.store().ok()?.damage())
    }

    pub fn health(&self) -> Health {
        let (in_touch, applied) = (self.can_relay(), self.applier.applied());
        Health { in_touch, applied, damaged: self.damage().is_some() }
    }

    /// Runs `task` on the replica's runtime until the replica stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.stop.clone().run_until_cancelled_owned(task), &self.runtime);
    }

    pub fn halt(&self, reason: Error) {
        self.stopped_by.get_or_init(|| reason);
        self.stop.cancel();
    }

    pub fn stopped_by(&self) -> Option<&Error> {
        self.stopped_by.get()
    }

    pub async fn unless_stopped<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let stopped = || Code::Unavailable.because(format!("server {} has stopped", self.me.id));
        self.stop.run_until_cancelled(work).await.ok_or_else(stopped)?
    }

    /// Gives up on `work` after `timeout`, saying what this server is waiting for.
    pub async fn within<T>(
        &self,
        timeout: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let late = |_| {
            let ReplicaStatus { id, reason, .. } = self.status();
            let reason = if reason.is_empty() { "no majority answered in time" } else { &reason };
            Code::Unavailable.because(format!("server {id}: {reason}"))
        };
        tokio::time::timeout(timeout, self.unless_stopped(work)).await.map_err(late)?
    }

    pub fn status(&self) -> ReplicaStatus {
        let leader = *self.leader.borrow();
        let log = self.log.lock().clone();
        let (phase, reason) = self.phase();
        let (relay, copied_bytes, has_joined) = {
            let progress = self.progress.lock();
            (progress.relay, progress.copied_bytes, progress.has_joined)
        };
        ReplicaStatus {
            id: self.me.id,
            role: self.me.role,
            is_member: !self.roster.leaves_out(self.me.id, &self.applier.position()),
            phase,
            reason,
            is_joining: !has_joined,
            is_returning: self.presence() == Presence::Returning,
            leader: leader.map(|leader| leader.node_id).filter(|_| self.follows_leader()),
            term: leader.map_or(0, |leader| crate::schema::leaps::elections_of(leader.term)),
            applied_entries: self.applier.applied(),
            log_bytes: log.as_ref().map_or(0, |log| log.index().bytes()),
            room_bytes: self.room.lock().map(|room| room.until_refusal()),
            purged_entries: log.map_or(0, |log| log.index().purged.map_or(0, |id| id.index + 1)),
            relay: relay.filter(|_| self.me.role == Role::Follower),
            peer_bytes_sent: self.links.sent_bytes.load(Ordering::Relaxed),
            copied_bytes,
        }
    }

    fn phase(&self) -> (Phase, String) {
        let position = self.applier.position();
        let is_voter = self.me.role == Role::Voter;
        let stranger = is_voter
            && (!position.is_voter(self.me.id) || self.roster.leaves_out(self.me.id, &position));
        // It still gets entries, but no client learns of it, and it commits no proposal.
        let has_left = !is_voter
            && !self.config.store.mirror
            && self.progress.lock().current
            && self.roster.leaves_out(self.me.id, &position);
        let (uncallable, hangs) = (self.why_leader_is_uncallable(), self.holds_up_entries());
        let problem = (self.trouble())
            .or_else(|| self.damage().map(|error| error.message))
            .or_else(|| hangs.then(|| HANGS.into()))
            .or_else(|| stranger.then(|| "it is not one of the cluster's voters".into()))
            .or_else(|| {
                has_left.then(|| "it has been removed, and joins again if it is restarted".into())
            })
            .or_else(|| (!self.in_touch()).then(|| self.out_of_touch()))
            .or_else(|| uncallable.as_ref().map(|why| format!("it cannot call the leader: {why}")));
        let problem = problem.or_else(|| self.read_index.lasting_failure(self.touch_limit()));
        let without_holders = self.progress.lock().cut_off_from_holders.clone();
        let presence = self.presence();
        let is_away = presence == Presence::Away;
        let is_cut_off = self.is_cut_off() || without_holders.is_some() || has_left || is_away;
        let problem = problem.or(without_holders);
        let problem = problem.or_else(|| is_away.then(|| "no leader has confirmed its tip".into()));
        let is_short = self.room().is_some_and(|room| room.is_short());
        let problem = problem.or_else(|| is_short.then(|| "its disk is nearly full".into()));
        let problem = problem.or_else(|| self.hangs().then(|| HANGS.into()));
        let can_apply = position.last.is_some() && self.applier.trouble().is_none() && !hangs;
        let once_caught_up = if is_cut_off { Phase::CutOff } else { Phase::Serving };
        let progress = self.progress.lock();
        if let Some(error) = self.stopped_by().cloned().or(version::check(&self.config).err()) {
            (Phase::Stopped, error.message)
        } else if let Some(how) = &progress.copying {
            (Phase::Copying, how.clone())
        } else if let Some(why) = &progress.waiting {
            (Phase::Waiting, why.clone())
        } else if presence == Presence::Returning {
            (Phase::CatchingUp, problem.unwrap_or_else(|| RETURNING.into()))
        } else if progress.current && can_apply && (progress.may_vote || !is_voter) {
            (once_caught_up, problem.unwrap_or_default())
        } else {
            (Phase::CatchingUp, problem.unwrap_or_else(|| "it is applying the log".into()))
        }
    }

    fn out_of_touch(&self) -> String {
        let mut suspects = self.links.suspects();
        self.applier.position().removed_voters().for_each(|id| _ = suspects.remove(&id));
        let suspects = suspects.into_values().take(5).map(|why| format!("; {why}"));
        format!("it is not in touch with a leader{}", suspects.collect::<String>())
    }
}

/// Runs `work` on a thread that may block.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    joined(tokio::task::spawn_blocking(work).await)
}

/// Passes a task's panic on. Otherwise a task fails only because its runtime is gone.
pub fn joined<T>(result: Result<T, tokio::task::JoinError>) -> Result<T> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Code::Unavailable.because("the server has stopped"),
    })
}
