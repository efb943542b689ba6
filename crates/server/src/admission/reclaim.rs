//! Counts what each client's forks and proposals hold, and takes memory back from the client that
//! must give way.

use super::{
    Account, Admission, EVICTION_REASON, Holder, Level, kept,
    leases::{self, Charged},
    ledger::{ClientId, Shortage, Wanted},
};
use crate::memory::Memory;
use forkwood_store::{ForkWatcher, Store, WINDOW_KEY_BYTES};
use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

/// What an evicted holder still has after this long is stuck in its connection.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);
/// The same when its messages are wanted, since their time is up already.
const MESSAGE_EVICTION_TIMEOUT: Duration = Duration::from_millis(20);

/// A leaf that the genesis lists: twice in the store, and in the text that clients get.
const GENESIS_LEAF_BYTES: u64 = 300;

/// A fork, as far as charging and evicting it goes.
pub(crate) trait Evictable {
    fn account(&self) -> &Account;
    fn holder(&self) -> &Arc<Holder>;
    fn watcher(&self) -> &ForkWatcher;
    /// Ends the fork, and tells its task.
    fn evict(&self, reason: &str);
}

/// Each fork with its holdings: their ids, which forks may share, and their bytes.
type Forks<F> = [(Arc<F>, Vec<(usize, u64)>)];

/// One round of counting and evicting. It gives the leases that it charged, whose accounts must
/// stay open until the next round. It blocks.
pub(crate) fn round<F: Evictable>(
    admission: &Arc<Admission>,
    memory: &Memory,
    store: Option<Store>,
    live_forks: impl FnOnce() -> Vec<Arc<F>>,
) -> Vec<Charged> {
    memory.sample();
    admission.ledger.lock().begin_count();
    let with_holdings = |fork: Arc<F>| {
        let holdings = fork.watcher().holdings().iter().map(|it| (it.id, it.bytes)).collect();
        (fork, holdings)
    };
    let forks: Vec<_> = live_forks().into_iter().map(with_holdings).collect();
    let leases = store.as_ref().map_or_else(Vec::new, |it| leases::charged(admission, it));
    let mut seen = HashSet::new();
    let mut changes = count(&forks, &leases, &mut seen);
    changes.insert(Level::Everyone, store.as_ref().map_or(0, |store| store.fork_bytes()));
    let server_bytes = store.as_ref().map_or(0, server_bytes);
    let is_congested = admission.ledger.lock().is_congested(Instant::now());
    let stuck_bytes = if is_congested { admission.find_stuck() } else { HashMap::new() };

    let mut ledger = admission.ledger.lock();
    ledger.set_stuck(stuck_bytes);
    ledger.set_changes(&changes);
    ledger.server_bytes = server_bytes;
    if let Some(excess_bytes) = memory.excess_bytes() {
        ledger.squeeze(excess_bytes);
    }
    drop(ledger);
    if store.as_ref().is_some_and(|store| kept::trim(admission, store, seen)) {
        return leases;
    }
    let shortages = admission.ledger.lock().review(Instant::now());
    for mut shortage in shortages {
        let Some(account) = admission.find(shortage.client) else { continue };
        // Proposals that nothing builds on go before any fork.
        if let Some(store) = store.as_ref().filter(|_| shortage.of == Wanted::WhatLasts) {
            let own_forks = forks.iter().filter(|(fork, _)| fork.account().id == account.id);
            let kept = own_forks.flat_map(|(_, holdings)| holdings).map(|(id, _)| *id).collect();
            let covered_bytes = leases::release(store, &leases, &account, shortage.bytes, kept);
            shortage.bytes = shortage.bytes.saturating_sub(covered_bytes);
        }
        evict(&account, shortage, &forks);
    }
    leases
}

/// What the chain takes from the account.
fn server_bytes(store: &Store) -> u64 {
    let genesis_leaves: usize = store.genesis().trees.iter().map(|tree| tree.leaves.len()).sum();
    store.window_keys() * WINDOW_KEY_BYTES + genesis_leaves as u64 * GENESIS_LEAF_BYTES
}

/// The bytes of changes that each client, and all readers, keep alive.
fn count(
    forks: &Forks<impl Evictable>,
    leases: &[Charged],
    seen: &mut HashSet<(Level, usize)>,
) -> HashMap<Level, u64> {
    let mut bytes = HashMap::new();
    let of_lease = |Charged { account, lease }: &Charged| {
        (account.id, Vec::from_iter(lease.holdings.iter().map(|it| (it.id, it.bytes))))
    };
    let leases: Vec<_> = leases.iter().map(of_lease).collect();
    let forks = forks.iter().map(|(fork, holdings)| (fork.account().id, holdings));
    for (client, holdings) in forks.chain(leases.iter().map(|(id, holdings)| (*id, holdings))) {
        let levels = [Some(Level::Client(client)), client.is_reader.then_some(Level::Readers)];
        for level in levels.into_iter().flatten() {
            let new = holdings.iter().filter(|(id, _)| seen.insert((level, *id)));
            *bytes.entry(level).or_default() += new.map(|(_, bytes)| bytes).sum::<u64>();
        }
    }
    bytes
}

/// Evicts the account's largest holders, until they and those just evicted cover the shortage.
fn evict(account: &Account, shortage: Shortage, forks: &Forks<impl Evictable>) {
    let own_forks = || forks.iter().filter(|(fork, _)| fork.account().id == account.id);
    let mut sharers = HashMap::<_, u64>::new();
    for (id, _) in own_forks().flat_map(|(_, holdings)| holdings) {
        *sharers.entry(id).or_default() += 1;
    }
    let fork_of: HashMap<_, _> =
        own_forks().map(|entry| (Arc::as_ptr(entry.0.holder()), entry)).collect();
    let (is_of_messages, now) = (shortage.of != Wanted::WhatLasts, Instant::now());
    let bytes_of = |holder: &Arc<Holder>| {
        if is_of_messages {
            return holder.message_bytes.load(Relaxed);
        }
        let holdings = fork_of.get(&Arc::as_ptr(holder)).into_iter().flat_map(|entry| &entry.1);
        let changes_bytes: u64 = holdings.map(|(id, bytes)| bytes / sharers[id]).sum();
        changes_bytes + holder.seat_bytes.load(Relaxed)
    };

    let mut holders: Vec<_> = account.holders().into_iter().map(|it| (bytes_of(&it), it)).collect();
    let timeout = if is_of_messages { MESSAGE_EVICTION_TIMEOUT } else { EVICTION_TIMEOUT };
    let lingers =
        |holder: &Holder| holder.evicted_at.get().is_some_and(|at| at.elapsed() > timeout);
    holders.retain(|(bytes, holder)| {
        *bytes > 0 && (!lingers(holder) || holder.message_bytes.load(Relaxed) > 0)
    });
    holders.retain(|(_, holder)| shortage.of != Wanted::StuckMessages || holder.is_stuck(now));
    holders.sort_by_cached_key(|(bytes, holder)| {
        let may_move = is_of_messages && !holder.is_stuck(now);
        // Forks go first, or they would hold their memory with no client to close them.
        let outlasts_forks = !is_of_messages && !fork_of.contains_key(&Arc::as_ptr(holder));
        (holder.evicted_at.get().is_none(), may_move, outlasts_forks, Reverse(*bytes))
    });

    let mut covered_bytes = 0;
    for (bytes, holder) in holders {
        if covered_bytes >= shortage.bytes {
            break;
        }
        if lingers(&holder) {
            // Only closing a connection frees what is stuck in it, and its forks can resume.
            let connections = holder.connections.lock().clone();
            let open: Vec<_> =
                connections.iter().filter_map(Weak::upgrade).filter(|it| !lingers(it)).collect();
            open.iter().for_each(|connection| connection.evict());
            covered_bytes += if open.is_empty() { 0 } else { bytes };
        } else {
            covered_bytes += bytes;
            holder.evict();
            if let Some((fork, _)) = fork_of.get(&Arc::as_ptr(&holder)) {
                fork.evict(EVICTION_REASON);
            }
        }
    }
}

impl Account {
    fn holders(&self) -> Vec<Arc<Holder>> {
        self.holders.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Admission {
    /// Has every connection pinged, and counts the messages that are stuck by what is known so far.
    fn find_stuck(&self) -> HashMap<ClientId, u64> {
        let accounts: Vec<_> = self.accounts.lock().values().filter_map(Weak::upgrade).collect();
        let now = Instant::now();
        let stuck_of = |account: &Arc<Account>| {
            let holders = account.holders();
            holders.iter().for_each(|holder| holder.pulse.wanted.notify_one());
            let stuck = holders.iter().filter(|holder| holder.is_stuck(now));
            (account.id, stuck.map(|holder| holder.message_bytes.load(Relaxed)).sum())
        };
        accounts.iter().map(stuck_of).collect()
    }

    fn find(&self, client: ClientId) -> Option<Arc<Account>> {
        self.accounts.lock().values().filter_map(Weak::upgrade).find(|it| it.id == client)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, admission::Use, config::Sizes};
    use forkwood_store::{Fork, Options, Owner};
    use forkwood_trees::{AttemptId, Field, TreeId, Write};
    use tempfile::TempDir;

    enum NoFork {}

    impl Evictable for NoFork {
        fn account(&self) -> &Account {
            match *self {}
        }
        fn holder(&self) -> &Arc<Holder> {
            match *self {}
        }
        fn watcher(&self) -> &ForkWatcher {
            match *self {}
        }
        fn evict(&self, _: &str) {}
    }

    struct Server {
        admission: Arc<Admission>,
        store: Store,
        _dir: TempDir,
    }

    impl Server {
        fn new(lasting_bytes: u64, share_percent: u64) -> Self {
            let (dir, options) = (TempDir::new().unwrap(), Options::for_memory(8 << 30));
            Store::create(dir.path(), &<_>::default(), 2, &options, &|_| ()).unwrap();
            let sizes = Sizes::new(&Limits::default(), 8 << 30, u64::MAX);
            let admission = Admission::new(Sizes { lasting_bytes, share_percent, ..sizes });
            Self { admission, store: Store::open(dir.path(), options).unwrap(), _dir: dir }
        }

        async fn fork(&self, committer: &str, notes: u64) -> Fork {
            let mut fork = self.store.fork(None).unwrap();
            fork.set_owner(Owner::Committer(committer.into())).unwrap();
            let notes = (0..notes).map(|_| Field::from_noise(rand::random()));
            fork.run_one(Write::default().with(TreeId::NOTES, notes)).await.unwrap();
            fork
        }

        /// Gives those for whom work is kept afterwards.
        fn round(&self) -> Vec<String> {
            let (memory, store) = (Memory::new(1 << 50, None), Some(self.store.clone()));
            round(&self.admission, &memory, store, Vec::<Arc<NoFork>>::new);
            self.store.kept_work().into_iter().map(|work| work.committer).collect()
        }
    }

    #[tokio::test]
    async fn publications_and_the_layers_of_commits_that_did_not_win_count_against_a_share() {
        let server = Server::new(50 << 20, 1);
        for (committer, notes) in [("greedy", 30_000), ("modest", 10)] {
            let mut refused = server.fork(committer, notes).await;
            refused.commit_command(AttemptId(1), vec![]).await.unwrap();
            server.fork(committer, notes).await.publish().await.unwrap();
        }
        while server.store.kept_work().len() < 4 {
            assert!(!server.store.kept_work().is_empty(), "the layers were never listed");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(server.round(), ["modest", "modest"]);
    }

    #[tokio::test]
    async fn publications_that_fill_the_account_cost_no_other_identity_its_connection() {
        let server = Server::new(8 << 20, 100);
        let bystander = server.admission.account_named("bystander", false);
        let connection = bystander.admit(Use::Connection).unwrap();
        for publisher in 0..8 {
            server.fork(&publisher.to_string(), 7000).await.publish().await.unwrap();
        }
        assert!(server.round().len() < 8);
        assert!(connection.holder().evicted_at.get().is_none());
    }

    #[test]
    fn a_client_whose_forks_fill_its_share_gets_one_connection_to_resume_them() {
        let admission = Admission::new(Sizes::new(&Limits::default(), 1 << 30, u64::MAX));
        let account = admission.account_named("cut off", true);
        let _forks = Vec::from_iter(std::iter::from_fn(|| account.admit(Use::Fork).ok()));
        let way_back = account.admit(Use::Connection).unwrap();
        let _call = way_back.holder().admit(Use::Call).unwrap();
        assert!([Use::Connection, Use::Call].iter().all(|it| account.admit(*it).is_err()));
        way_back.holder().admit_as_message().unwrap();
    }

    #[test]
    fn a_response_that_is_stuck_in_a_connection_closes_that_one_and_ends_nothing_else() {
        let admission = Admission::new(Sizes::new(&Limits::default(), 8 << 30, u64::MAX));
        let account = admission.account_named("frozen", true);
        let seats = [Use::Connection, Use::Connection, Use::Fork, Use::Fork];
        let seats = seats.map(|usage| account.admit(usage).unwrap());
        let holders @ [deaf, _, larger, smaller] = seats.each_ref().map(|seat| seat.holder());
        let _responses = [(larger, 2 << 20), (smaller, 1 << 20)].map(|(read, bytes)| {
            read.responds_on(deaf);
            let mut memory = read.for_messages();
            memory.resize(bytes).map(|()| memory).unwrap()
        });
        let evicted_by_a_round = || {
            let shortage = Shortage { client: account.id, bytes: 1 << 20, of: Wanted::AnyMessages };
            evict(&account, shortage, &[] as &Forks<NoFork>);
            holders.map(|holder| holder.evicted_at.get().is_some())
        };
        assert_eq!(evicted_by_a_round(), [false, false, true, false]);
        std::thread::sleep(2 * MESSAGE_EVICTION_TIMEOUT);
        assert_eq!(evicted_by_a_round(), [true, false, true, false]);
    }
}
