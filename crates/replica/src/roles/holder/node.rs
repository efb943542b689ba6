//! What a holder's tasks share.

use super::{stall::Stall, stamp::Stamp};
use crate::{
    HolderConfig, ReplicaConfig, Role,
    peer::{Links, Request},
    raft::{
        admission::{Admission, Contact},
        evidence::Furthest,
    },
    schema::{codec, consensus::LogId, known_revocations::KnownRevocations, position::Position},
    state::roster::HeardRoster,
};
use bytes::Bytes;
use forkwood_control::{Dues, Orders};
use forkwood_proto::proto::ServerStatus;
use forkwood_store::{
    Holder,
    peers::{Lane, Peers},
};
use forkwood_trees::{AttemptId, Code, Error, Result, ServerId};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashSet},
    sync::{Arc, OnceLock, Weak, atomic::AtomicBool},
    time::{Duration, Instant},
};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

const PING_PERIOD: Duration = Duration::from_millis(500);
/// A holder gives up on a server that answers no ping for this long, and pulls from another.
const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether the operator is about to stop the holder.
#[derive(Default)]
pub struct Drains {
    pub is_draining: bool,
    /// The commands that have said so or taken it back. A late copy of one does nothing.
    pub attempts: HashSet<AttemptId>,
}

pub struct HolderNode {
    pub config: Arc<ReplicaConfig>,
    pub own: HolderConfig,
    pub links: Links,
    pub roster: HeardRoster,
    /// One for both roles, if it has both.
    pub admission: Arc<Admission>,
    /// A hint: the last leader that answered or hailed it.
    pub leader: Mutex<Option<ServerId>>,
    /// The fork servers that the leader has said to ask last.
    pub unwell: Mutex<BTreeSet<ServerId>>,
    /// `None` until a new holder has learned the trees.
    pub store: watch::Sender<Option<Holder>>,
    /// As it is on the disk.
    pub stamp: Mutex<Stamp>,
    /// The newest.
    pub orders: watch::Sender<Option<Orders>>,
    /// The last entry that a leader has said is committed.
    pub seen: Mutex<Option<LogId>>,
    /// When a leader last gave it orders.
    pub briefed: Mutex<Option<Instant>>,
    /// What it must have to be ready, as of then.
    pub dues: Mutex<Dues>,
    /// Whether a voter has reached this very process, and the leader has not complained since.
    pub is_called: AtomicBool,
    pub drains: Mutex<Drains>,
    /// That of its last heartbeat.
    pub last_status: Mutex<ServerStatus>,
    /// Whether the leader answers, and has never had orders for it.
    pub is_unlisted: AtomicBool,
    pub folding: Mutex<Stall>,
    pub fetching: Mutex<Stall>,
    pub releasing: Mutex<Stall>,
    /// Empty but for the founding, which the links put on each message.
    position: watch::Sender<Arc<Position>>,
    saving: tokio::sync::Mutex<()>,
    pub stop: CancellationToken,
    stopped_by: OnceLock<Error>,
}

impl HolderNode {
    pub fn new(config: ReplicaConfig, own: HolderConfig, admission: Arc<Admission>) -> Self {
        let (config, position) = (Arc::new(config), watch::Sender::default());
        let stamp = Stamp::new(&config);
        Self {
            links: Links::new(config.clone(), position.subscribe(), Handle::current()),
            config,
            own,
            roster: HeardRoster::default(),
            admission,
            leader: Mutex::default(),
            unwell: Mutex::default(),
            store: watch::Sender::default(),
            stamp: Mutex::new(stamp),
            orders: watch::Sender::default(),
            seen: Mutex::default(),
            briefed: Mutex::default(),
            dues: Mutex::default(),
            is_called: AtomicBool::default(),
            last_status: Mutex::new(ServerStatus {
                waiting_for: "it has yet to report its extents".into(),
                ..ServerStatus::default()
            }),
            drains: Mutex::default(),
            is_unlisted: AtomicBool::default(),
            folding: Mutex::default(),
            fetching: Mutex::default(),
            releasing: Mutex::default(),
            position,
            saving: tokio::sync::Mutex::default(),
            stop: CancellationToken::new(),
            stopped_by: OnceLock::new(),
        }
    }

    pub fn store(&self) -> Result<Holder> {
        let none = || Code::Unavailable.because("this holder has yet to join");
        self.store.borrow().clone().ok_or_else(none)
    }

    pub fn furthest(&self) -> Furthest {
        Furthest::of_server(self.config.id, *self.seen.lock())
    }

    /// Takes a store that has just been opened, unless it is another server's.
    pub fn install(self: &Arc<Self>, store: Holder) -> Result<()> {
        if let Some(stamp) = Stamp::of(&store)? {
            stamp.check_is_own(&self.config)?;
            *self.seen.lock() = stamp.obeyed;
            self.note_saved(stamp);
        }
        store.connect(Arc::new(ForkServers(Arc::downgrade(self))));
        self.store.send_replace(Some(store));
        Ok(())
    }

    /// Changes the stamp on the disk, and only then the one that others see.
    pub async fn save(&self, change: impl Fn(&mut Stamp)) -> Result<()> {
        let changed = || {
            let before = self.stamp.lock().clone();
            let mut stamp = before.clone();
            change(&mut stamp);
            (stamp != before).then_some(stamp)
        };
        // A heartbeat with no news does not wait for the disk.
        if changed().is_none() {
            return Ok(());
        }
        let _alone = self.saving.lock().await;
        if let Some(stamp) = changed() {
            self.store()?.save_stamp(codec::encode(&stamp)).await?;
            self.note_saved(stamp);
        }
        Ok(())
    }

    fn note_saved(&self, stamp: Stamp) {
        KnownRevocations::learn(&self.config.revocations, &stamp.revoked);
        KnownRevocations::inherit(&self.config.revocations, &stamp.past());
        self.position.send_modify(|it| Arc::make_mut(it).founding = stamp.founding.clone());
        *self.stamp.lock() = stamp;
    }

    pub fn voters(&self) -> Vec<ServerId> {
        self.contacts().into_iter().map(|(id, _)| id).collect()
    }

    pub fn contacts(&self) -> Vec<Contact> {
        let members = self.roster.members(&self.position.borrow().clone(), &self.config);
        members
            .into_iter()
            .filter(|it| it.role == Role::Voter)
            .map(|it| (it.id, it.address))
            .collect()
    }

    /// Each holder starts at its own process or else at another, which shares out the cutting of
    /// slices.
    pub fn fork_servers(&self) -> Vec<ServerId> {
        let (position, me) = (self.position.borrow().clone(), self.config.id);
        let archives = self.roster.archives(&position, &self.config);
        let mut members = self.roster.members(&position, &self.config);
        members.retain(|it| {
            it.role == Role::Voter || it.role == Role::Follower && !archives.contains(&it.id)
        });
        let own = members.iter().position(|it| it.id == me);
        let first = own.or((me.0 as usize).checked_rem(members.len())).unwrap_or(0);
        members.rotate_left(first);
        members.into_iter().map(|it| it.id).collect()
    }

    /// Returns once a peer answers no ping. A large reply may rightly take long, so its deadline
    /// cannot tell a peer that is paused.
    async fn falls_silent(&self, peer: ServerId) -> Error {
        loop {
            sleep(PING_PERIOD).await;
            let ping = timeout(PING_TIMEOUT, self.links.ask(peer, &Request::Ping));
            if peer != self.config.id && !matches!(ping.await, Ok(Ok(_))) {
                return Code::Unavailable.because(format!("server {peer} has fallen silent"));
            }
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub fn halt(&self, reason: Error) {
        self.stopped_by.get_or_init(|| reason);
        self.stop.cancel();
    }

    pub async fn stopped(&self) -> Error {
        self.stop.cancelled().await;
        self.stopped_by.get().cloned().expect("it stops only by `halt`, which gives a reason")
    }
}

/// The pointer is weak, because the node owns the store that owns this.
struct ForkServers(Weak<HolderNode>);

impl Peers for ForkServers {
    fn ids(&self) -> Vec<ServerId> {
        self.0.upgrade().map_or(Vec::new(), |node| node.fork_servers())
    }

    fn is_unwell(&self, peer: ServerId) -> bool {
        let says_so =
            |it: Arc<HolderNode>| peer != it.config.id && it.unwell.lock().contains(&peer);
        self.0.upgrade().is_some_and(says_so)
    }

    fn ask(&self, to: ServerId, lane: Lane, body: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let node = self.0.upgrade();
        Box::pin(async move {
            let stopped = || Code::Unavailable.because("this server has stopped");
            let node = node.ok_or_else(stopped)?;
            tokio::select! {
                biased;
                () = node.stop.cancelled() => Err(stopped()),
                answer = node.links.ask_store(to, lane, body) => answer,
                silent = node.falls_silent(to), if lane == Lane::Bulk => Err(silent),
            }
        })
    }
}
