//! A cluster of replicas in this process, each with its own directory, runtime and port.

mod wire;

use forkwood_replica::{
    AdminCommand, Member, PeerService, Phase, Replica, ReplicaConfig, ReplicaStatus, Role,
};
use forkwood_spread::connection::RoundSize;
use forkwood_store::{Command, Fork, Store, Verdict};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Field, Genesis, Header, LeafIndex, Read, ServerId, TreeId, Write,
};
use futures::TryStreamExt;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tonic::transport::server::TcpIncoming;
use wire::Wire;

/// Only so that a hung test ends. No test depends on being faster than this.
pub const HUNG_AFTER: Duration = Duration::from_secs(90);
/// Ids past the founders', for servers that join later.
const SPARE_IDS: u64 = 5;
pub const HISTORY_BLOCKS: u64 = 4;

pub struct Cluster {
    pub wire: Wire,
    pub configs: Mutex<BTreeMap<ServerId, ReplicaConfig>>,
    running: Mutex<BTreeMap<ServerId, Replica>>,
    next_leaf: AtomicU64,
    pub dir: TempDir,
}

pub fn genesis() -> Genesis {
    Genesis::profile("ledgerline").unwrap()
}

pub fn member(id: ServerId, role: Role) -> Member {
    // Never dialled: every pair of servers has its proxy.
    Member { id, address: format!("server-{id}.invalid:1"), role }
}

impl Cluster {
    /// Founds and starts the voters, and waits until they serve.
    pub async fn of(voters: u64) -> Self {
        let cluster = Self::founded(voters, 0, |_| {}).await;
        cluster.start_all(1..=voters).await;
        cluster
    }

    /// Starts nothing. Followers come after the voters, and then the spare ids, as empty voters.
    pub async fn founded(voters: u64, followers: u64, edit: impl Fn(&mut ReplicaConfig)) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (dir, wire, mut configs) = (TempDir::new().unwrap(), Wire::default(), BTreeMap::new());
        let (founders, ids) = (voters + followers, 1..=voters + followers + SPARE_IDS);
        for id in ids.clone() {
            let role = if id > voters && id <= founders { Role::Follower } else { Role::Voter };
            let others =
                (1..=voters).filter(|other| *other != id).map(|o| member(ServerId(o), Role::Voter));
            let members = others.chain([member(ServerId(id), role)]).collect();
            let data_dir = dir.path().join(id.to_string());
            let mut config = ReplicaConfig::new("test".into(), ServerId(id), data_dir, members);
            for to in ids.clone() {
                config.dial.insert(ServerId(to), wire.proxy(ServerId(id), ServerId(to)).await);
            }
            edit(&mut config);
            if id <= voters {
                forkwood_replica::found(&config, &genesis(), HISTORY_BLOCKS, &|_| {}).unwrap();
            }
            configs.insert(ServerId(id), config);
        }
        let (configs, running, next_leaf) = (configs.into(), Mutex::default(), 1000.into());
        Self { wire, configs, running, next_leaf, dir }
    }

    pub fn config(&self, id: ServerId) -> ReplicaConfig {
        self.configs.lock()[&id].clone()
    }

    pub fn edit(&self, id: ServerId, edit: impl FnOnce(&mut ReplicaConfig)) {
        edit(self.configs.lock().get_mut(&id).unwrap());
    }

    pub fn data_dir(&self, id: ServerId) -> PathBuf {
        self.config(id).data_dir
    }

    pub async fn start(&self, id: ServerId) {
        let replica = Replica::start(self.config(id)).await.unwrap();
        let _entered = replica.runtime().enter();
        self.listen(id, replica.peer_service());
        self.running.lock().insert(id, replica.clone());
    }

    /// Serves a server's peers on the current runtime.
    pub fn listen(&self, id: ServerId, converse: PeerService) {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        self.wire.listen(id, incoming.local_addr().unwrap());
        let server = tonic::transport::Server::builder().add_routes(converse.clone().routes());
        let (for_grpc, grpc) = futures::channel::mpsc::unbounded::<std::io::Result<_>>();
        tokio::spawn(server.serve_with_incoming(grpc));
        tokio::spawn(incoming.with_nodelay(Some(true)).try_for_each_concurrent(None, move |tcp| {
            let (converse, for_grpc) = (converse.clone(), for_grpc.clone());
            async move {
                let mut first = [0];
                match tcp.peek(&mut first).await {
                    Ok(_) if RoundSize::of_connection(&first).is_some() => {
                        drop(converse.serve_rpc(tcp).await)
                    }
                    _ => drop(for_grpc.unbounded_send(Ok(tcp))),
                }
                Ok(())
            }
        }));
    }

    /// Starts servers, and waits until they serve.
    pub async fn start_all(&self, ids: impl IntoIterator<Item = impl Into<ServerId>>) {
        let ids: Vec<ServerId> = ids.into_iter().map(Into::into).collect();
        for id in ids.clone() {
            self.start(id).await;
        }
        for id in ids {
            self.until_serving(id).await;
        }
    }

    /// Stops a server without a word to its peers.
    pub async fn kill(&self, id: ServerId) {
        self.wire.unplug(id);
        let (replica, dir) = (self.running.lock().remove(&id), self.data_dir(id));
        drop(replica);
        let unlocked = || std::fs::File::open(&dir).map_or(true, |dir| dir.try_lock().is_ok());
        self.until("the store is closed", unlocked).await;
    }

    pub async fn shut_down(&self, id: ServerId) {
        self.replica(id).shutdown().await;
        self.kill(id).await;
    }

    pub async fn wipe(&self, id: ServerId) {
        self.kill(id).await;
        std::fs::remove_dir_all(self.data_dir(id)).unwrap();
    }

    pub fn replica(&self, id: ServerId) -> Replica {
        self.running.lock()[&id].clone()
    }

    /// Gives a command under a new attempt.
    pub async fn admin(&self, id: ServerId, command: AdminCommand) -> forkwood_trees::Result<()> {
        self.replica(id).admin(AttemptId(rand::random()), command).await
    }

    pub fn status(&self, id: ServerId) -> ReplicaStatus {
        self.replica(id).status()
    }

    pub fn ids(&self) -> Vec<ServerId> {
        self.running.lock().keys().copied().collect()
    }

    pub async fn until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let start = Instant::now();
        while !holds() {
            self.check_not_hung(what, start);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    fn check_not_hung(&self, what: &str, start: Instant) {
        let statuses = || self.ids().into_iter().map(|id| self.status(id)).collect::<Vec<_>>();
        assert!(start.elapsed() < HUNG_AFTER, "never: {what}\n{:#?}", statuses());
    }

    pub async fn until_serving(&self, id: ServerId) {
        self.until("the server serves", || self.status(id).phase == Phase::Serving).await;
    }

    /// Waits until the server's status gives a reason that contains `words`.
    pub async fn until_says(&self, id: ServerId, words: &str) {
        self.until(words, || self.status(id).reason.contains(words)).await;
    }

    /// The leader, and the other running servers.
    pub async fn leader(&self) -> (ServerId, Vec<ServerId>) {
        let mut found = None;
        let agreed = || {
            let mut leaders = self.ids().into_iter().map(|id| self.status(id).leader);
            found = leaders.next().flatten().filter(|id| self.ids().contains(id));
            found.is_some() && leaders.all(|leader| leader == found)
        };
        self.until("all agree on a leader", agreed).await;
        (found.unwrap(), self.ids().into_iter().filter(|id| Some(*id) != found).collect())
    }

    pub async fn current(&self, id: ServerId) -> Store {
        let start = Instant::now();
        loop {
            match self.replica(id).current().await {
                Ok(store) => return store,
                Err(error) => self.check_not_hung(&error.message, start),
            }
        }
    }

    /// A fork of the tip with new leaves, and the command that commits it.
    pub async fn propose(&self, id: ServerId, leaves: u64) -> (Fork, Command) {
        let first = self.next_leaf.fetch_add(leaves + 1, Ordering::Relaxed);
        let values = || (first..first + leaves).map(Field::from);
        let write = Write::default().with(TreeId::NOTES, values());
        let mut fork = self.current(id).await.fork(None).unwrap();
        fork.run_one(write.with(TreeId::NULLIFIERS, values())).await.unwrap();
        let proposal = fork.propose(AttemptId(first.into()), Vec::new()).await.unwrap();
        (fork, Command::Commit(proposal))
    }

    /// Submits until the outcome is known.
    pub async fn settle(&self, id: ServerId, command: Command) -> Verdict {
        let start = Instant::now();
        loop {
            match self.replica(id).submit(command.clone()).await {
                Err(error) if error.code == Code::OutcomeUnknown => {
                    self.check_not_hung(&error.message, start);
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                verdict => return verdict,
            }
        }
    }

    pub async fn commit(&self, id: ServerId) -> Arc<Header> {
        self.commit_leaves(id, 20).await
    }

    pub async fn commit_leaves(&self, id: ServerId, leaves: u64) -> Arc<Header> {
        let (_fork, command) = self.propose(id, leaves).await;
        self.settle(id, command).await.unwrap()
    }

    /// Commits a block, with a new attempt after each refusal for lack of room.
    pub async fn commit_when_there_is_room(&self, id: ServerId, leaves: u64) -> Arc<Header> {
        let start = Instant::now();
        loop {
            let (_fork, command) = self.propose(id, leaves).await;
            match self.settle(id, command).await {
                Err(error) if error.code == Code::Storage => {
                    self.check_not_hung(&error.message, start);
                }
                verdict => return verdict.unwrap(),
            }
        }
    }

    /// Commits blocks through one server until `work` is done, and returns the last.
    pub async fn under_load(&self, id: ServerId, work: impl Future<Output = ()>) -> Arc<Header> {
        let done = std::cell::Cell::new(false);
        let load = async {
            loop {
                let (last_one, header) = (done.get(), self.commit(id).await);
                if last_one {
                    return header;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let work = async {
            work.await;
            done.set(true);
        };
        tokio::join!(load, work).0
    }

    /// Every running server has this tip, with the same headers, leaves and paths.
    pub async fn assert_all_at(&self, tip: &Header) {
        let mut seen = Vec::new();
        for id in self.ids() {
            let store = self.current(id).await;
            assert_eq!(*store.tip(), *tip, "server {id}");
            let headers = Vec::from_iter((0..).map_while(|n| store.header(BlockNumber(n)).ok()));
            let answers = store.snapshot(tip.number).unwrap().read(&sample(tip)).await;
            assert!(answers.iter().all(Result::is_ok), "server {id}: {answers:?}");
            seen.push((headers, answers));
        }
        assert!(seen.windows(2).all(|pair| pair[0] == pair[1]));
    }
}

/// Leaves and paths from all over two trees.
pub fn sample(header: &Header) -> Vec<Read> {
    let of_tree = |tree: TreeId| {
        let size = header.trees[tree.at()].size;
        let indices = (0..size).step_by(1 + size as usize / 200).map(LeafIndex);
        indices.flat_map(move |index| [Read::Leaf { tree, index }, Read::Path { tree, index }])
    };
    of_tree(TreeId::NOTES).chain(of_tree(TreeId::NULLIFIERS)).collect()
}

/// Without running `cp`: a child process would briefly hold other tests' directory locks.
pub fn copy_dir(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        match from.is_dir() {
            true => copy_dir(&from, &to),
            false => drop(std::fs::copy(from, to).unwrap()),
        }
    }
}

/// The files at or under `path`, each with its length first.
pub fn files_in(path: &Path) -> Vec<(u64, PathBuf)> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => path.metadata().iter().map(|file| (file.len(), path.to_owned())).collect(),
    }
}

pub fn dir_bytes(path: &Path) -> u64 {
    files_in(path).iter().map(|(bytes, _)| bytes).sum()
}
