//! Counts what each client's forks and proposals hold, and takes memory back from the client that
//! must give way.

use super::{
    Account, Admission, EVICTION_REASON, Holder, Level, kept,
    leases::{self, Charged},
    ledger::{ClientId, Shortage, Wanted},
};
use crate::gauges::memory::Memory;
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
    admission.is_overdue.store(admission.ledger.lock().is_overdue(Instant::now()), Relaxed);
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
    let kept_by_forks = |client| {
        let own_forks = forks.iter().filter(|(fork, _)| fork.account().id == client);
        own_forks.flat_map(|(_, holdings)| holdings).map(|(id, _)| *id).collect()
    };
    store.iter().for_each(|store| leases::release_outrun(store, &leases, kept_by_forks));
    let shortages = admission.ledger.lock().review(Instant::now());
    for mut shortage in shortages {
        let Some(account) = admission.find(shortage.client) else { continue };
        // Proposals that nothing builds on go before any fork.
        if let Some(store) = store.as_ref().filter(|_| shortage.of == Wanted::WhatLasts) {
            let kept = kept_by_forks(account.id);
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
            return holder.transit_bytes();
        }
        let holdings = fork_of.get(&Arc::as_ptr(holder)).into_iter().flat_map(|entry| &entry.1);
        let changes_bytes: u64 = holdings.map(|(id, bytes)| bytes / sharers[id]).sum();
        changes_bytes + holder.seat_bytes.load(Relaxed)
    };

    let mut holders: Vec<_> = account.holders().into_iter().map(|it| (bytes_of(&it), it)).collect();
    let timeout = if is_of_messages { MESSAGE_EVICTION_TIMEOUT } else { EVICTION_TIMEOUT };
    let lingers =
        |holder: &Holder| holder.evicted_at.get().is_some_and(|at| at.elapsed() > timeout);
    holders
        .retain(|(bytes, holder)| *bytes > 0 && (!lingers(holder) || holder.transit_bytes() > 0));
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
        // An upload goes as soon as its task has run, however long that takes.
        if lingers(&holder) && holder.message_bytes.load(Relaxed) > 0 {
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
            (account.id, stuck.map(|holder| holder.transit_bytes()).sum())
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
    use crate::{
        Limits,
        admission::{Seat, Use, ledger::WAYS_BACK},
        settings::config::Sizes,
    };
    use forkwood_store::{Fork, Options, Owner};
    use forkwood_trees::{AttemptId, Field, ProposalId, TreeId, Write};
    use tempfile::TempDir;

    struct EmptyFork(Seat, ForkWatcher);

    impl Evictable for EmptyFork {
        fn account(&self) -> &Account {
            &self.holder().account
        }
        fn holder(&self) -> &Arc<Holder> {
            self.0.holder()
        }
        fn watcher(&self) -> &ForkWatcher {
            &self.1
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
            fork.set_owner(Owner::Builder(committer.into())).unwrap();
            let notes = (0..notes).map(|_| Field::from_noise(rand::random()));
            fork.run_one(Write::default().with(TreeId::NOTES, notes)).await.unwrap();
            fork
        }

        async fn seal(&self, committer: &str, notes: u64) -> ProposalId {
            self.fork(committer, notes).await.seal().await.unwrap().id
        }

        fn leased(&self) -> HashSet<ProposalId> {
            self.store.proposal_leases().iter().map(|lease| lease.id).collect()
        }

        /// Gives those for whom work is kept afterwards.
        fn round(&self) -> Vec<String> {
            let (memory, store) = (Memory::new(1 << 50, None), Some(self.store.clone()));
            round(&self.admission, &memory, store, Vec::<Arc<EmptyFork>>::new);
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

    /// All that the account gets of one kind.
    fn take_all(account: &Arc<Account>, usage: Use) -> Vec<Seat> {
        std::iter::from_fn(|| account.admit(usage).ok()).collect()
    }

    fn assert_has_its_ways_back(account: &Arc<Account>) {
        let seats = [Use::Connection, Use::Call].map(|usage| take_all(account, usage));
        assert_eq!(seats.each_ref().map(|seats| seats.len() as u64), [WAYS_BACK; 2]);
        assert!(account.admit(Use::Fork).is_err());
    }

    #[test]
    fn a_client_whose_forks_fill_its_share_gets_a_few_connections_to_resume_them() {
        let admission = Admission::new(Sizes::new(&Limits::default(), 1 << 30, u64::MAX));
        let account = admission.account_named("cut off", true);
        let _forks = take_all(&account, Use::Fork);
        assert_has_its_ways_back(&account);
    }

    #[tokio::test]
    async fn a_committer_whose_proposals_pass_its_share_keeps_them_and_can_call_to_commit_them() {
        let server = Server::new(50 << 20, 1);
        let account = server.admission.account_named("ahead", false);
        let place = account.admit(Use::Fork).unwrap();
        let proposal = server.seal("ahead", 30_000).await;
        drop(place);
        server.round();
        assert_has_its_ways_back(&account);
        assert_eq!(server.leased(), [proposal].into());
    }

    #[tokio::test]
    async fn leases_on_proposals_that_have_lost_go_before_a_write_is_refused() {
        let server = Server::new(50 << 20, 1);
        let place = server.admission.account_named("full", false).admit(Use::Fork).unwrap();
        let _lost = server.seal("full", 30_000).await;
        let lost_by_another = server.seal("modest", 10).await;
        let mut winner = server.fork("winner", 1).await;
        server.store.commit(&mut winner, Vec::new()).await.unwrap();
        let live = server.seal("full", 10).await;
        // The count first, so that the write waits for the round.
        let past_share = HashMap::from([(Level::Client(place.holder().account.id), 1 << 20)]);
        server.admission.ledger.lock().set_changes(&past_share);
        let mut write = std::pin::pin!(place.holder().reserve_work(1000, 1000));
        assert!(futures::poll!(&mut write).is_pending());
        server.round();
        assert_eq!(server.leased(), [lost_by_another, live].into());
        server.round();
        write.await.unwrap();
    }

    #[tokio::test]
    async fn a_client_that_gives_way_loses_its_forks_before_a_connection_that_holds_more() {
        let server = Server::new(50 << 20, 100);
        let account = server.admission.account_named("largest", false);
        let (connection, fork) =
            (account.admit(Use::Connection).unwrap(), server.fork("a", 1).await);
        let fork = Arc::new(EmptyFork(account.admit(Use::Fork).unwrap(), fork.watcher()));
        let holders = [connection.holder(), fork.holder()];
        assert!(holders[0].seat_bytes.load(Relaxed) > holders[1].seat_bytes.load(Relaxed));
        let evicted_for = |bytes| {
            let shortage = Shortage { client: account.id, bytes, of: Wanted::WhatLasts };
            evict(&account, shortage, &[(fork.clone(), Vec::new())]);
            holders.map(|holder| holder.evicted_at.get().is_some())
        };
        assert_eq!(evicted_for(1), [false, true]);
        assert_eq!(evicted_for(1 << 20), [true, true]);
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
            evict(&account, shortage, &[] as &Forks<EmptyFork>);
            holders.map(|holder| holder.evicted_at.get().is_some())
        };
        assert_eq!(evicted_by_a_round(), [false, false, true, false]);
        std::thread::sleep(2 * MESSAGE_EVICTION_TIMEOUT);
        assert_eq!(evicted_by_a_round(), [true, false, true, false]);
    }
}
