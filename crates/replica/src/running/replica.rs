//! The handle through which a server uses its replica.

use crate::{
    AdminCommand, Credential, LoadReport, Losses, Member, ReplicaConfig, ReplicaStatus, Revoked,
    Role, StatusSource,
    peer::{PeerService, ToLeader},
    raft::{Host, lost},
    roles::{
        admin, backup_service,
        control::{obeying::ask_leader, overview},
        held_heads,
        holder::Holding,
        lasting, mirror, revoke, stopping, submit,
    },
    running::{lifecycle, service::Roles},
    schema::consensus::Action,
    state::node::{Node, joined},
};
use forkwood_control::{Custody, Entry, Fate, Health, Map};
use forkwood_proto::proto::{ClusterOverview, HeldHead, ServerStatus};
use forkwood_store::{Claim, Command, Store, Verdict, Workers};
use forkwood_trees::{
    AttemptId, BlockNumber, ChainMarks, Code, Denials, Error, HeadHold, ProposalId, Result,
    ServerId,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::watch};
use tokio_util::task::AbortOnDropHandle;

/// How long a read waits for a leader: several elections' worth.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// One server's copy of the cluster's state. Dropping the last clone stops it as a crash would.
#[derive(Clone)]
pub struct Replica {
    node: Arc<Host>,
    owner: Arc<Owner>,
    /// See [`Replica::on_behalf_of`].
    client: Option<Arc<Credential>>,
}

/// Replication has threads of its own, so that busy forks cannot delay a heartbeat or a commit.
/// The forks' messages to the holders have others.
struct Owner {
    node: Arc<Host>,
    roles: Option<Arc<Roles>>,
    holding: Mutex<Option<Holding>>,
    runtimes: Vec<Workers>,
    /// Held from before the first look at the directory until nothing more is done there.
    claim: Mutex<Option<Arc<Claim>>>,
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.node.halt(Code::Unavailable.because("it was dropped"));
        self.node.replace_run(None).inspect(|run| run.log.abandon());
        self.node.applier.discard();
        self.holding.get_mut().take();
        self.runtimes.clear();
    }
}

impl Replica {
    /// Returns before the replica has caught up, which needs [`Replica::peer_service`] to be
    /// served. On an empty directory it joins the cluster, and never founds one.
    pub async fn start(mut config: ReplicaConfig) -> Result<Self> {
        config.me()?;
        let unclaimed = config.clone();
        let claim = Mutex::new(Some(config.store.claim(&config.data_dir)?));
        config.first_holders.archives = crate::durable::first_archives::read(&config)?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let start = |name, fewest| Workers::start(name, (cores / 2).clamp(fewest, 4));
        let (raft, large) = (start("replica", 2)?, start("transfers", 1)?);
        // A round's replies come together, and one thread takes them in one waking.
        let reads = Workers::start("reads", 1)?;
        let mut node = Node::new(config, raft.handle().clone())?;
        node.links.reads_runtimes = [&reads, &large].map(|it| it.handle().clone());
        let node = Arc::new(Host::new(node));
        let (runtimes, holding) = (vec![raft, reads, large], Mutex::default());
        let mut owner = Owner { node: node.clone(), roles: None, holding, runtimes, claim };
        let holding = joined(node.runtime.spawn(lifecycle::start(node.clone(), unclaimed)).await)??;
        owner.roles = holding.as_ref().map(|holding| Roles::join(&node, &holding.0));
        owner.holding = holding.into();
        Ok(Self { node, owner: owner.into(), client: None })
    }

    /// A handle whose commands fail once `identity` is revoked, however far behind this server is.
    pub fn on_behalf_of(&self, identity: impl Into<Credential>) -> Self {
        Self { client: Some(Arc::new(identity.into())), ..self.clone() }
    }

    fn client_name(&self) -> Option<&str> {
        self.client.as_ref().map(|it| &*it.name)
    }

    /// Returns once a majority has the revocation, and this server enforces it.
    pub async fn revoke(&self, name: Revoked) -> Result<()> {
        drop(self.current().await?);
        Box::pin(revoke::revoke(&self.node, name, self.client_name())).await
    }

    /// Whether it has the revocations and limits that it may have missed while it was down.
    pub fn has_caught_up(&self) -> bool {
        self.node.config.revocations.borrow().is_caught_up
    }

    /// Whether its cluster was founded on the data of another.
    pub fn is_restored(&self) -> bool {
        !self.node.applier.position().registry.inherited.is_empty()
    }

    /// Returns once it is catching up after an absence, when its clients should go elsewhere.
    pub async fn until_returning(&self) -> Error {
        self.node.until_returning().await
    }

    /// For peers only: whoever reaches it can rewrite the log.
    pub fn peer_service(&self) -> PeerService {
        match &self.owner.roles {
            Some(both) => PeerService::new(both.clone()),
            None => PeerService::new(self.node.clone()),
        }
    }

    /// Answers the body of a `Pull` from the mirror with this identity. It is safe for anyone.
    pub async fn answer_mirror(&self, identity: &str, body: &[u8]) -> Result<bytes::Bytes> {
        mirror::answer(&self.node, identity, body).await
    }

    /// On a mirror, which can log nothing: asks a member for a proposal, as any reader may. If that
    /// gives `fork_not_found`, the member has had the log make sure of it.
    pub async fn have_denied(&self, id: ProposalId) -> Error {
        let found = || Code::Unavailable.because(format!("proposal {id} has turned up"));
        self.node
            .within(READ_TIMEOUT, mirror::ask_as_reader(&self.node, id))
            .await
            .err()
            .unwrap_or_else(found)
    }

    /// Where peers' connections should be served, out of the way of forks.
    pub fn runtime(&self) -> &Handle {
        &self.node.runtime
    }

    /// The store as it is, which may be behind the cluster.
    pub fn store(&self) -> Result<Store> {
        self.node.applier.store()
    }

    /// The store is absent during a state copy, and a new one after it. The copy starts when
    /// every handle and fork of the old one is dropped.
    pub fn watch_store(&self) -> watch::Receiver<Option<Store>> {
        self.node.applier.store.subscribe()
    }

    /// The store, once it has everything that was acknowledged before this call.
    pub async fn current(&self) -> Result<Store> {
        self.node.within(READ_TIMEOUT, self.reach_read_index()).await
    }

    /// The store, once it has had `block`. Asks no peer if it has already.
    pub async fn with_block(&self, block: BlockNumber) -> Result<Store> {
        let holder = || self.store().ok().filter(|store| store.check_has_had(block).is_ok());
        if let Some(store) = holder() {
            return Ok(store);
        }
        let arrived = async {
            tokio::select! {
                () = self.node.applier.until(|_| holder().is_some()) => self.store(),
                current = self.reach_read_index() => current,
            }
        };
        let store = self.node.within(READ_TIMEOUT, arrived).await?;
        store.check_has_had(block).map(|()| store)
    }

    /// Waits until this server has a store of which `holds` is true. Asks no peer.
    pub async fn until(&self, holds: impl Fn(&Store) -> bool) {
        self.node.applier.until(|_| self.store().is_ok_and(|store| holds(&store))).await;
    }

    async fn reach_read_index(&self) -> Result<Store> {
        let count = self.node.read_index.count().await;
        self.node.applier.reach(count).await;
        self.node.applier.store_with(count)
    }

    /// Returns once the command is on a majority's disks, and applied here unless that takes
    /// seconds. After `outcome_unknown`, submit it again or fence its attempt.
    pub async fn submit(&self, command: Command) -> Verdict {
        if !matches!(command, Command::GiveUp { .. }) {
            command.attempt().map_or(Ok(()), Command::check_is_free)?;
        }
        if matches!(command, Command::Rewind { .. } | Command::RewindIf { .. }) {
            self.check_holders_are_known().await?;
        }
        let (node, by) = (self.node.clone(), self.client_name().map(String::from));
        let guarded = match command {
            Command::RewindIf { from, to, .. } => Some((from, to)),
            _ => None,
        };
        let submitted = async move {
            match (submit::submit_for_client(&node, command, by.as_deref()).await, guarded) {
                (Err(refusal), Some((from, to))) if refusal.code == Code::NotCommitted => {
                    Err(held_heads::explain(&node, refusal, from, to).await)
                }
                (verdict, _) => verdict,
            }
        };
        let task = AbortOnDropHandle::new(self.runtime().spawn(submitted));
        joined(task.await).map_err(|error| Code::OutcomeUnknown.because(error.message))?
    }

    /// After a restore, the old holders may have folded blocks that are not final here yet.
    async fn check_holders_are_known(&self) -> Result<()> {
        if self.map().is_unassigned() {
            // This server may only lag, and the attempt have succeeded through another.
            self.current().await.map_err(|error| Code::OutcomeUnknown.because(error.message))?;
        }
        let why = "this restored cluster takes no rewind until its holders have all started, or \
                   `dead_after_ms` has passed, since they may have folded those blocks";
        if self.map().is_unassigned() { Err(Code::InvalidArgument.because(why)) } else { Ok(()) }
    }

    /// Returns once the log has the hold, which `identity` takes under `name`. The marks are
    /// linearizable.
    pub async fn hold_head(
        &self,
        identity: &str,
        name: &str,
        hold: HeadHold,
    ) -> Result<ChainMarks> {
        let current = self.current().await?;
        held_heads::hold(&self.node, current, (identity, name), hold, self.client_name()).await
    }

    /// The holds that have not ended, as far as this server knows.
    pub fn held_heads(&self) -> Vec<HeldHead> {
        held_heads::list(&self.node)
    }

    /// The voters, then the followers, as far as this server knows. A mirror's clients have only it.
    pub fn members(&self) -> Vec<Member> {
        if self.node.config.store.mirror {
            return vec![self.node.me.clone()];
        }
        self.node.roster.members(&self.node.applier.position(), &self.node.config)
    }

    /// The index of the entry that named this server's newest voters.
    pub fn membership(&self) -> u64 {
        self.node.applier.position.borrow().membership()
    }

    /// Waits until [`Self::membership`] is at least this. Asks no peer.
    pub async fn reach_membership(&self, membership: u64) {
        self.node.applier.until(|position| position.membership() >= membership).await;
    }

    /// That of [`Self::members`], which a server that gets no more entries learns from its peers.
    pub fn listed_membership(&self) -> u64 {
        self.node.roster.membership(&self.node.applier.position())
    }

    /// The members that may keep an archive, whether they run or not.
    pub fn archives(&self) -> impl Iterator<Item = ServerId> {
        let archives = self.node.roster.archives(&self.node.applier.position(), &self.node.config);
        archives.into_iter().filter(|_| !self.node.config.store.mirror)
    }

    /// Reaches the other servers within a few seconds.
    pub fn report_load(&self, load_report: LoadReport) {
        let applied_term = self.node.applier.position().last.map_or(0, |it| it.leader_id.term);
        let lacks_room =
            self.node.room().is_some_and(|room| !room.can_keep_pins(&self.node.config));
        let load_report = LoadReport { applied_term, lacks_room, ..load_report };
        self.node.load_reports.post(self.node.me.id, load_report);
    }

    /// For [`LoadReport::copy`].
    pub fn own_copy(&self) -> Option<u16> {
        let position = self.node.applier.position();
        let copy = crate::roles::control::routes::own_copy(self.node.me.id, &position);
        position.map.is_spread().then_some(copy as u16)
    }

    /// What this server's round trips have lately taken beyond their best.
    pub fn network_delay(&self) -> Duration {
        self.node.round_trips.lock().delay
    }

    /// Says that a peer has begun to send an entry of this size.
    pub fn expect_entry(&self, bytes: u64) {
        self.node.applier.allowance.expect(bytes);
    }

    /// Whether an entry is on its way that may keep the cores, links and disk busy for many seconds.
    pub fn has_a_large_entry(&self) -> bool {
        self.node.has_a_large_entry()
    }

    /// For [`LoadReport::next_entry`]. A follower that cannot apply entries has no use for them.
    pub fn next_entry(&self) -> Option<u64> {
        let Node { me, applier, .. } = &*self.node.shared;
        let can_follow = me.role == Role::Follower && applier.trouble().is_none();
        Some(applier.applied()).filter(|&applied| can_follow && applied > 0)
    }

    /// The last load report of each member that this server has heard anew within `max_age`.
    pub fn load_reports(&self, max_age: Duration) -> BTreeMap<ServerId, LoadReport> {
        let load_report =
            |member: Member| Some((member.id, self.node.load_reports.of(member.id, max_age)?));
        self.members().into_iter().filter_map(load_report).collect()
    }

    /// The cluster's, as far as this server knows.
    pub fn version(&self) -> forkwood_store::ClusterVersion {
        self.node.config.store.version.get()
    }

    pub fn status(&self) -> ReplicaStatus {
        self.node.status()
    }

    /// The present runs of this voter and of the peers that it hears, for [`AdminCommand::Lost`].
    pub fn runs(&self) -> Vec<u64> {
        self.node.run().map(|run| lost::runs_heard(&run)).unwrap_or_default()
    }

    /// Whether a job on this server's disk is long overdue.
    pub fn hangs(&self) -> bool {
        self.node.hangs()
    }

    /// However often and wherever it is repeated with the same `attempt`, it takes effect once.
    pub async fn admin(&self, attempt: AttemptId, command: AdminCommand) -> Result<()> {
        self.admin_accepting(attempt, command, Losses::default()).await
    }

    /// [`Replica::admin`] of a removal that may shed data.
    pub async fn admin_accepting(
        &self,
        attempt: AttemptId,
        command: AdminCommand,
        losses: Losses,
    ) -> Result<()> {
        Command::check_is_free(attempt)?;
        let run = admin::run(&self.node, attempt, command, losses, self.client.as_deref());
        // It is large enough for a few to overflow a stack.
        let done = self.node.stop.run_until_cancelled(Box::pin(run));
        done.await.ok_or_else(|| Code::OutcomeUnknown.because("the server has stopped"))?
    }

    /// The holders and their extents, as far as this server has applied the log.
    pub fn map(&self) -> Arc<Map> {
        self.node.applier.position().map.clone()
    }

    /// Who has the published proposals, as far as this server has applied the log.
    pub fn custody(&self) -> Arc<Custody> {
        self.node.applier.position().custody.clone()
    }

    /// Waits until [`Self::custody`] is newer than `seen`. Asks no peer.
    pub async fn custody_after(&self, seen: &Custody) {
        self.node.applier.until(|position| position.custody.version() > seen.version()).await;
    }

    /// The log's verdict on a proposal that no server has offered. It holds only if this server has
    /// been [current](Self::current) since the `denials` came.
    pub fn fate(&self, id: ProposalId, denials: &Denials) -> Fate {
        let position = self.node.applier.position();
        position.custody.fate(id, &position.member_ids(), denials)
    }

    /// Logs an operator's change of the map. It takes effect once for each `attempt`.
    pub async fn change_map(&self, attempt: AttemptId, entry: Entry) -> Result<()> {
        Command::check_is_free(attempt)?;
        let action = Action::Control { attempt: Some(attempt), entry };
        Box::pin(submit::submit_by(&self.node, action, self.client_name())).await.map(drop)
    }

    /// Has its heartbeats say whether it may be stopped, if it keeps extents.
    pub fn set_draining(&self, is_draining: bool) {
        let holding = self.owner.holding.lock();
        holding.iter().for_each(|holding| holding.0.drains.lock().is_draining = is_draining);
    }

    /// The holders as the leader sees them.
    pub async fn holders_health(&self) -> Result<Health> {
        ask_leader(&self.node, ToLeader::Health).await
    }

    /// The cluster as the leader sees it, or else as this server does.
    pub async fn overview(&self) -> Result<ClusterOverview> {
        match ask_leader(&self.node, ToLeader::Overview).await {
            Ok(answer) => overview::decode(answer),
            Err(_) => overview::decode(overview::shared(&self.node).await?),
        }
    }

    /// Answers an encoded [`crate::durable::backup::BackupRequest`].
    pub async fn answer_backup(&self, request: &[u8]) -> Result<bytes::Bytes> {
        backup_service::answer(&self.node, request, self.client.as_deref()).await
    }

    /// For each backup that has followed the log since this voter started, how old it may be.
    pub fn backup_lags(&self) -> Vec<(String, Duration)> {
        self.node.backups.lags()
    }

    /// That of its other role, if it has both, as of its last heartbeat.
    pub fn holder_status(&self) -> Option<ServerStatus> {
        Some(self.owner.holding.lock().as_ref()?.0.last_status.lock().clone())
    }

    /// Why the cluster cannot count on this server for all that it is meant to keep, in any role.
    pub fn lack(&self) -> Option<String> {
        lasting::lack(&self.node).or_else(|| self.holders_lack())
    }

    /// Why its other role is not ready, if it has both and is still a holder.
    fn holders_lack(&self) -> Option<String> {
        let holding = self.owner.holding.lock();
        let status = holding.as_ref()?.0.last_status.lock();
        // The server itself knows sooner whether it drains.
        let is_sound = status.ready || status.draining && status.waiting_for.is_empty();
        let is_excused = is_sound || self.map().removed.contains(&self.node.me.id);
        (!is_excused).then(|| status.waiting_for.clone())
    }

    /// Says where the status comes from that the leader asks this server for.
    pub fn set_status_source(&self, source: StatusSource) {
        *self.node.process.lock() = source;
    }

    /// Waits until the replica has stopped, by [`Replica::shutdown`] or because its disk failed.
    pub async fn stopped(&self) -> Error {
        self.node.stop.cancelled().await;
        self.node.stopped_by().cloned().expect("a node stops only by `halt`, which gives a reason")
    }

    /// From now on no leader hands over to it. It votes as before.
    pub fn begin_to_stop(&self) {
        self.node.progress.lock().leaving = true;
    }

    pub fn is_stopping(&self) -> bool {
        self.node.progress.lock().leaving
    }

    /// Hands over the leadership, if it has that and some voter is fit for it.
    pub async fn make_way(&self) {
        stopping::make_way(&self.node).await;
    }

    /// Whether some other fork server runs, and is not about to stop.
    pub async fn another_stays(&self) -> bool {
        let others = self.members().into_iter().map(|it| it.id).filter(|&id| id != self.node.me.id);
        stopping::any_stays(&self.node, others.collect()).await
    }

    /// Whether the chain would halt without its vote, only because another has yet to catch up.
    pub async fn stands_in(&self) -> bool {
        self.node.applier.position().is_voter(self.node.me.id)
            && stopping::stands_in(&self.node).await
    }

    /// Hands over the leadership and closes the store. Serve the peer routes until it returns.
    pub async fn shutdown(&self) {
        lifecycle::shut_down(&self.node).await;
        self.owner.holding.lock().take();
        self.owner.claim.lock().take();
    }
}
