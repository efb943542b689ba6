//! One run of a voter, from opening its log until Raft stops: the gate in front of Raft.

use super::{
    Files, Raft,
    backlog::MOST_UNAPPLIED_COMMANDS,
    deliveries::Deliveries,
    evidence::Told,
    intake::Intake,
    probe, stopped,
    survey::{Floor, Heard, Standing},
    tally::Tally,
    voters_file::{self, Recorded},
};
use crate::{
    ReplicaConfig,
    durable::{applier::Digest, log::Log},
    peer::Ballot,
    schema::{
        consensus::{self, Entry, Leadership, LogId, Types, Vote, Voters},
        position::Position,
    },
    state::node::Node,
};
use forkwood_trees::{Code, Result, ServerId};
use openraft::{
    LogIdOptionExt, ReadPolicy, Snapshot,
    alias::SnapshotMetaOf,
    async_runtime::WatchReceiver,
    raft::{
        AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest,
    },
    storage::RaftLogStorage,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::{Notify, RwLock, Semaphore, watch};

/// A voter that is further behind than this is no use as a relay, or as the next leader.
pub const CLOSE_BEHIND_ENTRIES: u64 = 32;
const TROUBLE_CHECK_EVERY: Duration = Duration::from_millis(100);

pub struct Incarnation {
    /// Below 2^53, since a status has it, and JavaScript can read no larger number.
    pub id: u64,
    pub files: Files,
    pub log: Log,
    pub answers: Mutex<probe::Answers>,
    /// Has the voters that answer probed again at once.
    pub answers_wanted: Notify,
    /// Who has probed this voter before it caught up. They may be all that is left of the voters.
    pub callers: Mutex<BTreeSet<ServerId>>,
    pub told: Told,
    pub(super) tally: watch::Sender<Tally>,
    /// What the voters file holds.
    pub recorded: Mutex<Recorded>,
    /// Held by the leader from its check of a change of members to the verdict.
    pub change_turn: tokio::sync::Mutex<()>,
    /// When a command on this leader last waited for each server that is being added.
    pub awaited: Mutex<HashMap<ServerId, Instant>>,
    /// Alive while a command on this leader is adding that server.
    pub being_added: Mutex<HashMap<ServerId, Weak<()>>>,
    /// The log's first this many entries are known to be committed.
    pub committed: AtomicU64,
    /// The first this many entries must be purged now, even if a voter has yet to get them.
    pub overdue: watch::Sender<u64>,
    pub deliveries: Mutex<Deliveries>,
    /// Write-locked while the leader logs no new blocks, so that its successor can catch up.
    pub block_gate: RwLock<()>,
    /// Held by the commit that has waited longest to be taken, so that later ones do not starve it.
    pub(super) block_turn: tokio::sync::Mutex<()>,
    /// Write-locked while a change of members is on its way into the log.
    pub(super) members_gate: RwLock<()>,
    /// Held while a vote is saved past Raft, and while Raft starts and reads its vote.
    pub(super) vote_turn: tokio::sync::Mutex<()>,
    /// Of this voter's latest leadership. It is locked before the log's index.
    pub(super) intake: Mutex<Option<Intake>>,
    /// The room that the next probe asks each voter to reserve.
    pub(super) to_reserve: Mutex<HashMap<ServerId, u64>>,
    pub(super) unapplied_commands: Arc<Semaphore>,
    /// The answers with which its survey ended.
    pub(super) surveyed: OnceLock<Heard>,
    raft: OnceLock<Raft>,
    floor: Mutex<Option<Floor>>,
    intact: bool,
    caught_up: AtomicBool,
    /// Read-locked while a vote is cast, so that a survey sees every vote with the old ticket.
    ticket: RwLock<Ticket>,
    tickets: Mutex<PeerTickets>,
}

/// A starting peer may have voted in an election that is still being counted, and forgotten it.
/// This voter changes its ticket when surveyed, and so takes no part in such an election.
struct Ticket {
    value: u64,
    /// The run of each peer that it was last changed for.
    surveyors: HashMap<ServerId, u64>,
}

#[derive(Default)]
struct PeerTickets {
    newest: HashMap<ServerId, u64>,
    /// As they were when this voter's latest election began.
    election: (Option<Leadership>, HashMap<ServerId, u64>),
}

impl Incarnation {
    pub fn open(config: &ReplicaConfig) -> Result<Self> {
        let files = Files::new(config);
        let log = files.open_log()?;
        let recorded = voters_file::read(config, &files).inspect_err(|error| {
            tracing::error!(%error, file = %config.voters_file.display(), "the voters file is lost");
        });
        let has_record = recorded.is_ok();
        Ok(Self {
            id: rand::random_range(0..1 << 53),
            log,
            intact: files.is_intact()? && has_record,
            tally: watch::Sender::default(),
            told: Told::new(&config.cluster, files.receipt_key()),
            files,
            answers: Mutex::default(),
            answers_wanted: Notify::new(),
            callers: Mutex::default(),
            awaited: Mutex::default(),
            being_added: Mutex::default(),
            recorded: Mutex::new(recorded.unwrap_or_default()),
            change_turn: tokio::sync::Mutex::default(),
            committed: AtomicU64::new(0),
            overdue: watch::Sender::default(),
            deliveries: Mutex::default(),
            block_gate: RwLock::default(),
            members_gate: RwLock::default(),
            block_turn: tokio::sync::Mutex::default(),
            vote_turn: tokio::sync::Mutex::default(),
            intake: Mutex::default(),
            to_reserve: Mutex::default(),
            unapplied_commands: Arc::new(Semaphore::new(MOST_UNAPPLIED_COMMANDS)),
            surveyed: OnceLock::new(),
            raft: OnceLock::new(),
            floor: Mutex::default(),
            caught_up: AtomicBool::new(false),
            ticket: RwLock::new(Ticket { value: rand::random(), surveyors: HashMap::new() }),
            tickets: Mutex::default(),
        })
    }

    pub async fn close(&self) {
        self.log.abandon();
        if let Some(raft) = self.raft.get() {
            // An error only repeats why Raft has stopped already.
            let _ = raft.shutdown().await;
        }
        self.log.close().await;
    }

    pub fn floor(&self) -> Option<Floor> {
        *self.floor.lock()
    }

    /// Every survey's floor is high enough, so the lowest stands.
    pub fn set_floor(&self, found: Floor) {
        let mut floor = self.floor.lock();
        let floor = floor.get_or_insert(found);
        floor.last = floor.last.min(found.last);
        floor.chosen = floor.chosen.min(found.chosen);
    }

    pub(super) fn started(&self, raft: Raft) -> &Raft {
        self.raft.get_or_init(|| raft)
    }

    pub fn raft(&self) -> Result<&Raft> {
        self.raft.get().ok_or_else(|| stopped("this voter is still catching up"))
    }

    /// Makes this voter's vote at least `vote`, whatever its log, and whoever leads.
    pub(super) async fn raise_vote(&self, vote: Vote) -> Result<()> {
        let _turn = self.vote_turn.lock().await;
        let mut own = self.log.index().vote;
        while own < Some(vote) {
            let Some(raft) = self.raft.get() else {
                return Ok(self.log.clone().save_vote(&vote).await?);
            };
            // Raft takes a vote only from a candidate with a full log and its leader's consent.
            let last_log_id = Some(LogId::new(Leadership { term: u64::MAX, ..vote.leader_id }, 0));
            let request = VoteRequest { vote, last_log_id, leadership_transfer_from: own };
            own = Some(raft.vote(request).await.map_err(stopped)?.vote);
        }
        Ok(())
    }

    /// Takes no further part in any election that has begun.
    pub(super) async fn change_ticket(&self) {
        self.ticket.write().await.value = rand::random();
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::SeqCst)
    }

    pub fn set_caught_up(&self) {
        self.caught_up.store(true, Ordering::SeqCst);
    }

    /// The newest that this voter knows of, committed or not.
    pub fn voters(&self, node: &Node) -> Voters {
        let position = node.applier.position();
        let index = self.log.index();
        unapplied(index.voters(), &position).last().unwrap_or(&position.voters).clone()
    }

    /// The newest that are committed. A store that lags may not have applied them.
    pub fn committed_voters(&self, node: &Node) -> Voters {
        let position = node.applier.position();
        let index = self.log.index();
        let mut logged = unapplied(index.voters(), &position).iter();
        logged
            .rfind(|voters| *voters.log_id() <= index.committed)
            .unwrap_or(&position.voters)
            .clone()
    }

    /// Whether this voter leads, and its entries get to no majority.
    pub fn cannot_send(&self, node: &Node) -> bool {
        let voters = self.voters(node);
        let (vote, is_committed) = {
            let index = self.log.index();
            (index.vote, index.committed >= index.last())
        };
        !is_committed && self.deliveries.lock().fail(vote, &voters)
    }

    pub fn standing(&self, node: &Node, ticket: u64) -> Standing {
        // Read first, so that it is true of the vote and the log below.
        let caught_up = self.is_caught_up();
        let Recorded { voters: recorded, reached } = self.recorded.lock().clone();
        let floor = self.floor();
        let leaving = node.progress.lock().leaving;
        let (can_write, room) = (node.trouble().is_none() && !node.hangs(), node.room());
        let (job_time, pile) = (node.job_time(), node.pile());
        let is_repairing = node.applier.store().is_ok_and(|store| store.is_repairing());
        let is_damaged = is_repairing || node.damage().is_some();
        let is_willing = !leaving && !self.deliveries.lock().has_just_stood_aside();
        let fit = caught_up && is_willing && can_write && node.in_touch();
        let cannot_send = self.cannot_send(node);
        let unreachable = node.links.suspects().into_keys().collect();
        let position = node.applier.position();
        let index = self.log.index();
        let state_reaches_log = position.applied() >= index.purged.next_index();
        let applied = if state_reaches_log { position.voters.clone() } else { Voters::default() };
        let mut known = [&[applied], unapplied(index.voters(), &position)].concat();
        Standing {
            run: self.id,
            ticket,
            caught_up,
            intact: self.intact || caught_up,
            fit,
            can_write,
            cannot_send,
            job_time,
            room,
            pile,
            is_damaged,
            applied: position.applied(),
            vote: index.vote,
            last: match position.last {
                Some(applied) if !index.continues(applied) => Some(applied),
                _ => index.last(),
            },
            chosen: index.chosen().max(position.last),
            purged: index.purged,
            voters: known.pop().expect("it has the applied ones"),
            previous_voters: known.pop(),
            recorded,
            reached,
            floor,
            unreachable,
        }
    }

    pub async fn probed(
        &self,
        node: &Node,
        from: ServerId,
        address: &str,
        surveyor: Option<u64>,
    ) -> Standing {
        if !self.is_caught_up() {
            node.links.learn_address(from, address);
            self.callers.lock().insert(from);
        }
        if let Some(run) = surveyor {
            let mut ticket = self.ticket.write().await;
            if ticket.surveyors.insert(from, run) != Some(run) {
                ticket.value = rand::random();
            }
        }
        self.standing(node, self.ticket.read().await.value)
    }

    pub fn learn_ticket(&self, of: ServerId, ticket: u64) {
        self.tickets.lock().newest.insert(of, ticket);
    }

    pub fn ticket_to_quote(&self, of: ServerId, election: Leadership) -> Option<u64> {
        let mut tickets = self.tickets.lock();
        if tickets.election.0 < Some(election) {
            tickets.election = (Some(election), tickets.newest.clone());
        }
        tickets.election.1.get(&of).copied().filter(|_| tickets.election.0 == Some(election))
    }

    fn may_vote_for(&self, request: &VoteRequest<Types>) -> bool {
        self.is_caught_up() || self.floor().is_some_and(|floor| request.last_log_id >= floor.last)
    }

    /// The request as Raft is to judge it, which compares the logs whatever this server's part is.
    fn as_judged(&self, node: &Node, request: VoteRequest<Types>) -> VoteRequest<Types> {
        let own = self.standing(node, 0);
        let waived = own.last.filter(|_| own.waives_its_log(node.me.id, request.last_log_id));
        VoteRequest { last_log_id: request.last_log_id.max(waived), ..request }
    }

    pub async fn pre_vote(&self, node: &Node, request: VoteRequest<Types>) -> Result<Ballot> {
        let request = self.as_judged(node, request);
        let response = match self.may_vote_for(&request) {
            true => Some(self.raft()?.pre_vote(request).await.map_err(stopped)?),
            false => None,
        };
        Ok(Ballot { response, ticket: self.ticket.read().await.value })
    }

    pub async fn vote(
        &self,
        node: &Node,
        request: VoteRequest<Types>,
        quoted: Option<u64>,
    ) -> Result<Ballot> {
        let ticket = self.ticket.read().await;
        let request = self.as_judged(node, request);
        let response = match quoted == Some(ticket.value) && self.may_vote_for(&request) {
            true => Some(self.raft()?.vote(request).await.map_err(stopped)?),
            false => None,
        };
        Ok(Ballot { response, ticket: ticket.value })
    }

    pub async fn take_over(
        &self,
        request: TransferLeaderRequest<Types>,
    ) -> Result<TransferLeaderResponse<Types>> {
        if !self.is_caught_up() {
            return Err(stopped("this voter is still catching up"));
        }
        self.raft()?.handle_transfer_leader(request).await.map_err(stopped)
    }

    pub async fn append(
        &self,
        node: &Node,
        request: AppendEntriesRequest<Types>,
    ) -> Result<StreamAppendResult<Types>> {
        let raft = self.raft()?;
        let applied = node.applier.applied();
        let committed = request.leader_commit.next_index();
        let has_tip = consensus::has_a_tip(request.vote, request.leader_commit);
        let has_entries = !request.entries.is_empty();
        // A voter that is copying a state must go on counting towards the majority.
        if applied > 0 && has_entries {
            // Not by the leader's count: Raft may need this very request to learn of that.
            let known = raft.metrics().borrow_watched().local_committed.next_index();
            let backlog: u64 = self.log.index().slots(applied..known).map(|s| s.bytes).sum();
            if backlog > node.config.most_backlog_bytes
                && known > applied + 1
                && self.is_spare(node)
            {
                return Err(Code::Overloaded.because("it must apply what it has first"));
            }
        }
        for submission in request.entries.iter().filter_map(consensus::submission) {
            node.applier.prepare(&submission.action);
        }
        let result = tokio::select! {
            biased;
            // The leader purges nothing that is on its way to a voter.
            why = self.until_log_is_stuck(), if has_entries => return Err(Code::Storage.because(why)),
            result = raft.append_entries(request) => result.map_err(stopped)?,
        };
        if result.is_ok() && has_tip && committed <= applied + CLOSE_BEHIND_ENTRIES {
            node.touch();
        }
        Ok(result.map_err(Into::into))
    }

    /// Whether the other voters can commit without this one.
    fn is_spare(&self, node: &Node) -> bool {
        let (voters, answers) = (self.voters(node), self.answers.lock());
        consensus::are_majority(&voters, |id| {
            answers.get(id).is_some_and(|it| it.standing.caught_up && it.standing.can_write)
        })
    }

    pub(super) async fn until_log_is_stuck(&self) -> String {
        loop {
            if let Some(trouble) = self.log.trouble() {
                return trouble;
            }
            tokio::time::sleep(TROUBLE_CHECK_EVERY).await;
        }
    }

    /// Raft's snapshot carries no data here. The feed gets the state, from whichever peer suits.
    /// It has no deadline: the next try would name a later position, and so need another sync.
    pub async fn skip_to(
        &self,
        node: &Node,
        vote: Vote,
        meta: SnapshotMetaOf<Types>,
    ) -> Result<SnapshotResponse<Types>> {
        let (raft, count) = (self.raft()?, meta.last_log_id.next_index());
        node.applier.want(count);
        node.applier.make_durable(count).await;
        raft.install_full_snapshot(vote, Snapshot { meta, snapshot: () }).await.map_err(stopped)
    }

    /// Whether a peer's state is of this voter's history, as far as it can tell without waiting. A
    /// block names its base by number, and one that was built on another might fail on every voter.
    pub fn shares_history(&self, node: &Node, theirs: Digest) -> bool {
        let own = node.applier.digest_up_to(theirs.applied);
        own.is_none_or(|own| own.applied != theirs.applied || own == theirs)
            && theirs.last.is_none_or(|last| self.log.index().continues(last))
    }

    /// On the leader: the committed entries, once a majority has confirmed that it still leads.
    pub async fn confirmed_count(&self) -> Result<u64> {
        Ok(self.confirmed_entry().await?.index + 1)
    }

    /// The last of those.
    pub async fn confirmed_entry(&self) -> Result<LogId> {
        let confirmed = self.raft()?.get_read_linearizer(ReadPolicy::ReadIndex).await;
        let unconfirmed = |error| Code::Unavailable.because(format!("no leader confirms: {error}"));
        Ok(*confirmed.map_err(unconfirmed)?.read_log_id().log_id())
    }

    /// This voter's leadership, once that is confirmed and its store has all that it has logged. What
    /// it checks next holds only under that leadership.
    pub async fn settled_leadership(&self, node: &Node) -> Result<Leadership> {
        let leader = self.confirmed_entry().await?.leader_id;
        // A command whose sender has gone gives up its turn, though its entry may be in the log.
        let logged = self.log.index().last().next_index();
        node.applier.reach(logged).await;
        Ok(leader)
    }

    /// `None` if the log no longer reaches back to `from`.
    pub async fn committed_entries(&self, from: u64) -> Result<Option<Vec<Entry>>> {
        let entries = self.log.message(from..self.committed.load(Ordering::SeqCst)).await?;
        if entries.first().is_some_and(|first| first.log_id.index == from) {
            return Ok(Some(entries));
        }
        let purged = from < self.log.index().purged.next_index();
        if purged { Ok(None) } else { Err(stopped("this voter is still catching up")) }
    }
}

/// The changes of voters in `logged` that come after `position`.
fn unapplied<'a>(logged: &'a [Voters], position: &Position) -> &'a [Voters] {
    &logged[logged.partition_point(|voters| voters.log_id().index() < Some(position.applied()))..]
}
