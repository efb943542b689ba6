//! One run of Raft on a voter: the survey before it, the gate in front of it, and its adapters.

pub mod admission;
mod backlog;
pub mod chosen;
mod deliveries;
pub mod evidence;
mod files;
mod incarnation;
mod intake;
pub mod lost;
#[cfg(test)]
mod model;
mod network;
pub mod probe;
mod propose;
mod state_machine;
mod survey;
pub mod tail;
mod tally;
pub mod tenure;
pub mod to_leader;
mod verifying;
pub mod voters_file;
mod witnesses;

pub use files::{Files, RECEIPTS};
pub use incarnation::{CLOSE_BEHIND_ENTRIES, Incarnation};
pub use intake::MOST_BLOCKS_BEHIND;
pub use propose::FULL_DISK_PATIENCE;
pub use survey::{Floor, Standing};
pub use verifying::{notes_in, verify_log};
pub use witnesses::Witnesses;

use crate::{ReplicaConfig, Role, schema::consensus::Types, state::node::Node};
use admission::Admission;
use forkwood_trees::{Code, Error, Result, ServerId};
use network::Network;
use openraft::{LogIdOptionExt, SnapshotPolicy};
use parking_lot::Mutex;
use state_machine::StateMachine;
use std::{fmt::Display, ops::Deref, sync::Arc};

pub type Raft = openraft::Raft<Types, StateMachine>;

/// A node, with the run of Raft that it has while it is a voter. Raft itself sees only the node.
pub struct Host {
    pub shared: Arc<Node>,
    pub admission: Arc<Admission>,
    run: Mutex<Option<Arc<Incarnation>>>,
}

impl Host {
    pub fn new(node: Node) -> Self {
        Self { shared: Arc::new(node), admission: Arc::default(), run: Mutex::default() }
    }

    /// [`Admission::check`]. A voter counts its own log too, and what its survey has heard: those
    /// voters may have died since, and left it a majority only with one that needs its state.
    pub fn admit(&self, caller: ServerId) -> Result<()> {
        if self.admission.is_open() || caller == self.me.id {
            return Ok(());
        }
        let run = self.run();
        if let Ok(run) = &run {
            self.admission.note(self.me.id, run.standing(self, 0));
            run.surveyed.get().inspect(|heard| self.admission.fill_in(heard));
        }
        // A log that does not open is the cause that an operator can act on.
        let cause = run.err().filter(|_| self.me.role == Role::Voter);
        self.admission.check(caller).map_err(|refusal| cause.unwrap_or(refusal))
    }

    pub fn run(&self) -> Result<Arc<Incarnation>> {
        let absent = || format!("server {} is not running as a voter", self.me.id);
        self.run.lock().clone().ok_or_else(|| Code::Unavailable.because(absent()))
    }

    /// Returns the run before.
    pub fn replace_run(&self, run: Option<Arc<Incarnation>>) -> Option<Arc<Incarnation>> {
        self.progress.lock().may_vote = false;
        *self.log.lock() = run.as_ref().map(|run| run.log.clone());
        std::mem::replace(&mut self.run.lock(), run)
    }
}

impl Deref for Host {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.shared
    }
}

/// Until this returns, the voter neither votes nor acknowledges.
pub async fn start<'a>(node: &Arc<Node>, run: &'a Arc<Incarnation>) -> Result<&'a Raft> {
    let (floor, heard) = probe::survey(node, run).await;
    let heard = run.surveyed.get_or_init(|| heard);
    let log = run.log.clone();
    // A log that was opened on a full disk is not yet known to be durable.
    log.flush().await?;
    if let Some(vote) = floor.vote {
        run.raise_vote(vote).await?;
    }

    let is_below = log.index().last() < floor.last;
    let holder = if is_below { tail::source(node, run, floor, heard).await } else { None };
    // Raft needs a state that reaches its log.
    let needed = log.index().purged.next_index().max(1);
    node.applier.want(needed);
    node.applier.reach(needed).await;
    let position = node.applier.position();
    node.applier.make_durable(position.applied()).await;
    log.skip_to(position.last.ok_or_else(|| stopped("the state was just discarded"))?).await?;
    if let Some((holder, last)) = holder.zip(floor.last)
        && let Err(error) = tail::copy(node, run, holder, position.applied(), last).await
    {
        tracing::warn!(%error, holder = holder.0, "the longest log could not be copied");
    }

    let network = Network { node: node.clone(), run: run.clone(), target: ServerId(0) };
    let applier = StateMachine::new(node.clone(), run.clone(), &position);
    let _turn = run.vote_turn.lock().await;
    let raft = Raft::new(node.me.id, raft_config(&node.config)?, network, log, applier).await;
    Ok(run.started(raft.map_err(stopped)?))
}

fn raft_config(config: &ReplicaConfig) -> Result<Arc<openraft::Config>> {
    let lease_ms = config.leader_lease.as_millis() as u64;
    let config = openraft::Config {
        cluster_name: config.cluster.clone(),
        heartbeat_interval: lease_ms / 6,
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        enable_pre_vote: Some(true),
        backoff: Some("50ms 100ms ...200ms".into()),
        // A voter campaigns only once it has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Safe only because such a voter learns what it forgot before it answers.
        allow_log_reversion: Some(true),
        // Upkeep purges the log by size.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Heartbeats go on while the store is stuck. The commands hold no entries, only ranges.
        enable_unbounded_state_machine_buffer: Some(true),
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    };
    Ok(Arc::new(config.validate().map_err(|e| Code::InvalidArgument.because(e.to_string()))?))
}

pub fn stopped(error: impl Display) -> Error {
    Code::Unavailable.because(format!("Raft is not running: {error}"))
}

#[tokio::test]
async fn a_newcomer_with_the_longest_log_votes_for_any_that_has_its_voters() {
    use crate::schema::{
        consensus::{self, Vote},
        position::Position,
    };
    use crate::{Member, durable::log::tests::entry};
    use openraft::{EntryPayload, Membership, raft::VoteRequest, storage::RaftLogStorageExt};
    let (dir, id) = (tempfile::tempdir().unwrap(), ServerId(4));
    let members = vec![Member { id, address: "a.invalid:1".into(), role: Role::Voter }];
    let config = ReplicaConfig::new("test".into(), id, dir.path().join("data"), members);
    let run = Arc::new(Incarnation::open(&config).unwrap());
    let node = Arc::new(Node::new(config, tokio::runtime::Handle::current()).unwrap());
    let mut naming = entry(1, 1);
    let named = Membership::new_with_defaults(vec![[1, 2, 3].map(ServerId).into()], [id]);
    naming.payload = EntryPayload::Membership(named);
    let mut position = Position::default();
    (position.last, position.voters) = (Some(naming.log_id), consensus::voters(&naming).unwrap());
    run.raise_vote(Vote::new(2, ServerId(1))).await.unwrap();
    run.log.clone().blocking_append([entry(1, 0), naming, entry(2, 2)]).await.unwrap();
    let network = Network { node: node.clone(), run: run.clone(), target: id };
    let applier = StateMachine::new(node.clone(), run.clone(), &position);
    node.applier.position.send_replace(position.into());
    let config = raft_config(&node.config).unwrap();
    run.started(Raft::new(id, config, network, run.log.clone(), applier).await.unwrap());
    run.set_caught_up();

    for (last, is_granted) in [(entry(1, 0), false), (entry(1, 2), true)] {
        let request = VoteRequest::new(Vote::new(3, ServerId(2)), Some(last.log_id));
        let trial = run.pre_vote(&node, request.clone()).await.unwrap();
        let ballot = run.vote(&node, request, Some(trial.ticket)).await.unwrap();
        assert_eq!([trial, ballot].map(|it| it.response.unwrap().vote_granted), [is_granted; 2]);
    }
}
