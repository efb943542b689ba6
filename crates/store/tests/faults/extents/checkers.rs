//! A published block is checked in shares by other servers, and nothing rests on its origin before.
//!
//! The damage is that of [`crate::proofs`]: records of a twin block, which pass their checksums.

use super::Site;
use super::publishing::fork_as;
use crate::history::History;
use crate::net::eventually;
use crate::proofs::{Offer, disguised_where, with_digest_of};
use bytes::Bytes;
use forkwood_store::peers::publication::{Content, SliceId};
use forkwood_store::peers::{Lane, Request, decode};
use forkwood_store::record::{NodeAt, Record};
use forkwood_store::{Command, Fork, LayerSource, NoPeers, Owner, Share, Store};
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, Code, Field, ForkHasher, Item, Op, Read, Result, ServerId,
    SharedKeys, TreeId, WitnessOf, WitnessRequest, Write,
};
use futures::future::{BoxFuture, FutureExt, join_all, pending};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;

pub const TREE: TreeId = TreeId::PUBLIC_DATA;
pub const ORIGIN: u64 = 1;
/// It holds no extent, so it can be lost with no harm to any read.
pub const BARE: u64 = 7;
/// The first block adds so many slots, from a whole group on.
pub const SLOTS: u64 = 8 * 800;
pub const SECOND: BlockNumber = BlockNumber(2);

pub fn slot(nth: u64) -> Field {
    Field::from_noise(7_000_000 + nth)
}

pub fn set(slots: impl Iterator<Item = u64>, value: u64) -> Write {
    Write::default().with(TREE, slots.map(|nth| Item { key: slot(nth), value: value.into() }))
}

/// It changes the first leaf of every other group, which are enough for a share on each relay.
pub fn second_block() -> Vec<Op> {
    vec![set((0..SLOTS).step_by(8), 5).into(), Read::Roots.into()]
}

async fn first_block(store: &Store, value: u64) -> (Command, Bytes) {
    let mut fork = store.fork(None).unwrap();
    fork.run_one(set(0..SLOTS, value)).await.unwrap();
    let commit = Command::Commit(fork.propose(AttemptId(1), vec![]).await.unwrap());
    let header = store.apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
    (commit, store.layer_bytes(header.number).unwrap())
}

type Log = Arc<Mutex<Vec<(ServerId, Request, usize)>>>;

impl Site {
    /// Every server has the first block, and the `damaged` have the twin's version of one record:
    /// that which `stale` gives for the first group of that block's slots.
    async fn with_first_block(seed: u64, damaged: &[u64], stale: impl Fn(u64) -> Record) -> Self {
        let history = async || History::new(seed, 20_000, 0, 1, Field::from_noise).await;
        let (site, twin) = (Self::spread(history().await).await, history().await);
        let first = site.history.reference.tip().trees[TREE.at()].size;
        assert_eq!(first % 8, 0);
        let (commit, layer) = first_block(&site.history.reference, 7).await;
        let twin = first_block(&twin.reference, 100).await.1;
        let spoiled = disguised_where(&twin, &layer, |record| record == stale(first / 4));
        assert!(spoiled != layer);
        for (&id, store) in &site.stores {
            let layer = if damaged.contains(&id) { &spoiled } else { &layer };
            let commit = with_digest_of(&commit, layer);
            store.apply(vec![1], &commit, &Offer(layer.clone())).await.unwrap().unwrap();
        }
        site
    }

    pub async fn sound(seed: u64) -> Self {
        Self::with_first_block(seed, &[], Record::Group).await
    }

    /// Each request that has been answered, with its server and the length of its reply.
    fn log_requests(&self) -> Log {
        let requests = Log::default();
        let log = requests.clone();
        *self.fleet.net.tap.lock() = Some(Arc::new(move |server, request, reply| {
            log.lock().extend(decode(request).map(|request| (server, request, reply.len())));
            reply
        }));
        requests
    }

    pub async fn expected(&self, ops: &[Op]) -> Vec<Result<Answer>> {
        self.history.reference.fork(None).unwrap().run(ops).await
    }

    pub async fn publish_second(&self) -> Fork {
        let mut builder = fork_as(&self.stores[&ORIGIN], "builder");
        builder.run(&second_block()).await;
        let _a_damaged_one_may_be_lost_already = builder.publish().await;
        let heard = async || !self.stores[&BARE].publications_for_mirror(&[]).await.is_empty();
        eventually("it has heard of it", heard).await;
        builder
    }

    /// Each of `servers` must get the layer that a sound one hashes for itself.
    pub async fn commit_second(&self, commit: &Command, servers: impl Iterator<Item = u64>) {
        self.commit_second_with(commit, servers, &NoPeers).await;
    }

    async fn commit_second_with(
        &self,
        commit: &Command,
        servers: impl Iterator<Item = u64>,
        peers: &dyn LayerSource,
    ) {
        let reference = &self.history.reference;
        reference.apply(vec![2], commit, &NoPeers).await.unwrap().unwrap();
        assert_eq!(reference.stats().blocks_rehashed, 1);
        for store in servers.map(|id| &self.stores[&id]) {
            store.apply(vec![2], commit, peers).await.unwrap().unwrap();
            assert!(store.layer_bytes(SECOND) == reference.layer_bytes(SECOND));
        }
    }

    pub async fn stop_unverified(self) {
        self.fleet.net.dissolve().await;
    }
}

/// Peers that are all waiting for a layer themselves.
struct Waiting;

impl LayerSource for Waiting {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async {
            tokio::time::sleep(Duration::from_secs(30)).await;
            panic!("the commit has sat out its pull")
        })
    }
}

pub fn reader(store: &Store, name: u64) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.set_owner(Owner::Reader(name.to_string())).unwrap();
    fork
}

/// The second block in short requests, each with a path.
pub fn in_short_requests() -> Vec<Vec<Op>> {
    let request = |first: u64| {
        let path = Read::Get { tree: TREE, keys: vec![slot(first)], paths: true };
        vec![set((first..first + 800).step_by(8), 5).into(), path.into(), Read::Roots.into()]
    };
    (0..SLOTS).step_by(800).map(request).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn validators_that_want_only_a_block_s_roots_get_them_with_no_siblings_sent() {
    let site = Site::sound(110).await;
    let (requests, store) = (site.log_requests(), &site.stores[&BARE]);
    let mut builder = site.publish_second().await;
    let expected = site.expected(&second_block()).await;
    assert_eq!(reader(store, 1).run(&second_block()).await, expected);
    let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());

    let is_proof = |it: &Request| matches!(it, Request::Offer(_, Content::Opening));
    assert!(!requests.lock().iter().any(|it| is_proof(&it.1)));
    // A fork that is sealed there, or goes on, hashes what it needs.
    let (mut sealed, path) = (reader(store, 3), &in_short_requests()[3][1..]);
    sealed.run(&second_block()).await;
    sealed.seal().await.unwrap();
    let expected = site.expected(&[&second_block()[..], path].concat()).await;
    assert_eq!(sealed.run(path).await, expected[2..]);
    drop(sealed);
    let more = [&second_block()[..], &in_short_requests()[3][1..], &[set(1..9, 6).into()]].concat();
    let more = [&more[..], &[Read::Roots.into()]].concat();
    assert_eq!(reader(store, 2).run(&more).await, site.expected(&more).await);

    site.commit_second(&commit, 1..=7).await;
    assert!(site.stores.values().all(|store| store.stats().blocks_adopted == 1));
    let checks = async || {
        requests.lock().iter().filter(|it| matches!(it.1, Request::Check(..))).count() == 6
    };
    eventually("the relays have checked its shares", checks).await;
    // Its groups are in the newest layer, so each server is sent a quarter of their leaves.
    let part = |it: &(_, Request, usize)| match it.1 {
        Request::Slice(SliceId { content: Content::Layer, number, .. }) => Some((number, it.2)),
        _ => None,
    };
    let parts = BTreeMap::from_iter(requests.lock().iter().filter_map(part));
    let (sent, layer) = (parts.values().sum::<usize>(), store.layer_bytes(SECOND).unwrap().len());
    assert!(parts.len() == 6 && sent < layer, "{sent} of {layer}");
    // For all six, the origin sends less than one layer: the claims, and any shares that are late.
    let of_origin = |it: &(ServerId, Request, usize)| match &it.1 {
        Request::Check(_, claims) => claims.len(),
        Request::Slice(slice) if it.0.0 == ORIGIN && slice.content.is_in_shares() => it.2,
        _ => 0,
    };
    let from_origin = requests.lock().iter().map(of_origin).sum::<usize>();
    assert!(from_origin > 0 && from_origin < layer, "{from_origin} of {layer}");
    let times = BTreeMap::from_iter(site.stores[&ORIGIN].publication_times());
    assert_eq!(times["published.origin.proof_checked.count"], 1);
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn validators_that_read_paths_get_the_siblings_from_the_relays_or_else_from_the_origin() {
    for are_checkers_silent in [false, true] {
        let site = Site::sound(111).await;
        *site.fleet.net.hook.lock() = Some(Arc::new(move |to, lane| match (to.0, lane) {
            (2..=4, Lane::Bulk) if are_checkers_silent => pending().boxed(),
            (5 | 6, Lane::Bulk) if are_checkers_silent => {
                async { Err(Code::Unavailable.because("no")) }.boxed()
            }
            _ => async { Ok(()) }.boxed(),
        }));
        let (requests, mut builder) = (site.log_requests(), site.publish_second().await);
        let expected = site.expected(&in_short_requests().concat()).await;
        let validate = async |name| {
            let (mut fork, mut answers) = (reader(&site.stores[&BARE], name), Vec::new());
            for request in in_short_requests() {
                answers.extend(fork.run(&request).await);
            }
            assert_eq!(answers, expected);
        };
        join_all((0..4).map(validate)).await;
        eventually("it has been run", async || site.stores[&BARE].stats().previews == 1).await;
        let has_sent_a_slice = |is_origin: bool| {
            let is_slice = |it: &Request| {
                matches!(it, Request::Slice(SliceId { content: Content::Opening, .. }))
            };
            requests.lock().iter().any(|it| (it.0.0 == ORIGIN) == is_origin && is_slice(&it.1))
        };
        assert!(has_sent_a_slice(are_checkers_silent));
        let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
        site.commit_second(&commit, [ORIGIN, BARE].into_iter()).await;
        drop(builder);
        site.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_list_of_keys_is_searched_for_only_where_the_proved_block_has_no_leaf() {
    for damaged in [0, ORIGIN] {
        let site = Site::with_first_block(115, &[damaged], Record::Group).await;
        let (store, unwritten) = (&site.stores[&BARE], [3, 11, SLOTS + 1]);
        // New keys, whose low leaves are with the holders, and all the slots that may be stale.
        let write = set((0..SLOTS).step_by(8).chain(2 * SLOTS..2 * SLOTS + 500), 5);
        let mut builder = fork_as(&site.stores[&ORIGIN], "builder");
        builder.run_one(write.clone()).await.unwrap();
        let _a_damaged_one_may_be_lost_already = builder.publish().await;
        eventually("it has heard of it", async || {
            !store.publications_for_mirror(&[]).await.is_empty()
        })
        .await;
        // The first validator has its server run the block.
        let named =
            ForkHasher::new(store.genesis(), &store.tip().trees).match_for([&write].into_iter());
        assert_eq!(reader(store, 2).run_one(named.unwrap()).await.is_ok(), damaged != ORIGIN);
        let keys =
            Vec::from_iter(write.trees[0].1.iter().map(|it| it.key).chain(unwritten.map(slot)));
        let list =
            [Read::SharedValues { tree: TREE, keys: SharedKeys::Listed(keys.into()) }.into()];
        let searched = site.sum(|it| it.keys_searched);
        assert_eq!(reader(store, 1).run(&list).await, site.expected(&list).await);
        let searched = site.sum(|it| it.keys_searched) - searched;
        assert!(damaged == ORIGIN || searched <= 2 * unwritten.len() as u64, "{searched}");
        drop(builder);
        site.stop_unverified().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_stale_record_on_the_origin_reaches_no_answer_and_no_block() {
    let node =
        |level: u8, group: u64| Record::Node(NodeAt { level, position: group >> (level - 2) });
    // A group that the block changes, and a sibling, in its first share and in a later one.
    let stale: [&dyn Fn(u64) -> Record; 4] = [
        &Record::Group,
        &|first| Record::Group(first + 1200),
        &|first| node(2, first + 1),
        &|first| node(2, first + 1599),
    ];
    for stale in stale {
        let site = Site::with_first_block(112, &[ORIGIN], stale).await;
        let (mut builder, store) = (site.publish_second().await, &site.stores[&BARE]);
        let expected = site.expected(&second_block()).await;
        let hasher = ForkHasher::new(store.genesis(), &store.tip().trees);
        let named = hasher.match_for(second_block().iter().filter_map(Op::as_write)).unwrap();
        let (mut first, mut second, mut third) =
            (reader(store, 1), reader(store, 2), reader(&site.stores[&2], 3));
        let (block, short) = (second_block(), in_short_requests());
        let (matched, written, with_paths) =
            tokio::join!(first.run_one(named), second.run(&block), third.run(&short[0]));
        assert_eq!(matched.unwrap_err().code, Code::InvalidArgument);
        assert_eq!((written, with_paths), (expected, site.expected(&short[0]).await));

        assert_eq!(
            builder.propose(AttemptId(2), vec![]).await.unwrap_err().code,
            Code::ForkNotFound
        );
        let failed = site.stores.iter().filter(|(_, store)| store.stats().proofs_failed > 0);
        assert_eq!(Vec::from_iter(failed.map(|(id, _)| *id)), [ORIGIN]);
        // The same writes make the right block on another server.
        let mut other = fork_as(store, "other");
        other.run(&block).await;
        let commit = Command::Commit(other.propose(AttemptId(3), vec![]).await.unwrap());
        site.commit_second(&commit, 2..=7).await;
        drop((builder, first, second, third, other));
        site.stop_unverified().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_copy_of_a_proposal_that_rests_on_its_origin_s_stale_record_is_not_committed() {
    let site = Site::with_first_block(118, &[ORIGIN, BARE], Record::Group).await;
    let (origin, store, net) = (&site.stores[&ORIGIN], &site.stores[&BARE], &site.fleet.net);
    *net.unwell.lock() = Some(ServerId(BARE));
    // The first slot keeps its stale value, and the rest of its group is written. So no sibling is
    // stale, and the checkers hash their shares to the announced root.
    let mut next_key = slot(0).to_bytes();
    next_key[31] += 1;
    let link = Write::default().with(TREE, [Item { key: Field::new(next_key), value: 5.into() }]);
    let ops = [link, set((1..4).chain(2 * SLOTS..2 * SLOTS + 500), 5)].map(Op::from);
    let mut builder = fork_as(origin, "builder");
    builder.run(&ops).await;
    let sealed = builder.seal().await.unwrap();
    let right = site.expected(&[&ops[..], &[Read::Roots.into()]].concat()).await.remove(2);
    assert_ne!(right, Ok(Answer::Roots(sealed.trees)));

    // The origin's proof waits for its holders, until the proposal has been offered.
    let (offered, requests) = (Arc::new(SetOnce::new()), site.log_requests());
    let gate = offered.clone();
    *net.hook.lock() = Some(Arc::new(move |to, _| match (to.0, gate.clone()) {
        (ORIGIN | BARE, _) => async { Ok(()) }.boxed(),
        (_, gate) => async move { gate.wait().map(|()| Ok(())).await }.boxed(),
    }));
    let until_answered = async |server, is_it: fn(&Request) -> bool| {
        let has = async || requests.lock().iter().any(|it| it.0.0 == server && is_it(&it.1));
        eventually("it has been asked", has).await
    };
    let (owner, share) = (Owner::Builder("builder".into()), Share::default());
    let at_home = origin.proposal_for(sealed.id, owner.clone(), &share).await.unwrap();
    let copying = async {
        until_answered(BARE, |it| matches!(it, Request::Announce(_))).await;
        store
            .proposal_for(sealed.id, owner, &share)
            .await?
            .commit_command(AttemptId(2), vec![])
            .await
    };
    let opening = async {
        until_answered(ORIGIN, |it| matches!(it, Request::FindProposal(_))).await;
        offered.set(())
    };
    let (_, commit, _) = tokio::join!(at_home.publish(&share), copying, opening);
    assert!(commit.is_err(), "a block that does not follow from its parent");
    drop((builder, at_home));
    site.stop_unverified().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_stale_record_on_another_server_stops_no_block_and_gets_into_no_layer() {
    let site = Site::with_first_block(113, &[BARE], |first| Record::Group(first + 600)).await;
    let mut builder = site.publish_second().await;
    let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
    site.commit_second(&commit, 1..=6).await;
    let (damaged, layer) = (&site.stores[&BARE], site.stores[&ORIGIN].layer_bytes(SECOND).unwrap());
    damaged.apply(vec![2], &commit, &Offer(layer.clone())).await.unwrap().unwrap();
    assert!(damaged.layer_bytes(SECOND) == Some(layer));
    assert_eq!((damaged.stats().blocks_pulled, site.stores[&ORIGIN].stats().proofs_failed), (2, 0));
    drop(builder);
    site.stop_unverified().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_origin_that_freezes_at_any_request_holds_up_no_validator_and_no_commit_for_long() {
    for answered in [0, 3, 12, 30] {
        let site = Site::sound(114).await;
        let mut builder = fork_as(&site.stores[&BARE], "builder");
        builder.run(&second_block()).await;
        let left = Mutex::new(answered);
        *site.fleet.net.hook.lock() = Some(Arc::new(move |to, _| {
            let mut left = left.lock();
            *left -= i32::from(to.0 == BARE);
            if to.0 == BARE && *left < 0 { pending().boxed() } else { async { Ok(()) }.boxed() }
        }));
        builder.publish().await.unwrap();
        let store = &site.stores[&2];
        eventually("it has heard of it", async || {
            !store.publications_for_mirror(&[]).await.is_empty()
        })
        .await;
        let (expected, asked) = (site.expected(&second_block()).await, Instant::now());
        assert_eq!(reader(store, 1).run(&second_block()).await, expected);
        // It takes a second to find the origin silent, and a publication lives for twelve.
        assert!(asked.elapsed() < Duration::from_secs(6), "{:?}", asked.elapsed());
        let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
        site.commit_second_with(&commit, 1..=7, &Waiting).await;
        drop(builder);
        site.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_witness_does_not_wait_for_the_steps_of_a_frozen_origin() {
    let site = Site::sound(117).await;
    *site.fleet.net.hook.lock() = Some(Arc::new(|to, _| match to.0 {
        BARE => pending().boxed(),
        _ => async { Ok(()) }.boxed(),
    }));
    let (store, mut builder) = (&site.stores[&2], fork_as(&site.stores[&BARE], "builder"));
    builder.run(&second_block()).await;
    let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
    let base = store.tip().number.into();
    builder.publish().await.unwrap();
    store.publications_for_mirror(&[]).await;
    site.commit_second_with(&commit, 1..=7, &Waiting).await;

    // The commit has found the origin silent.
    let (of, asked) =
        (WitnessOf::Published { base, trees: store.tip().trees.clone() }, Instant::now());
    let witness = store.witness(WitnessRequest { of, reads: Vec::new(), with_writes: true }).await;
    assert!(asked.elapsed() < Duration::from_millis(1500), "{:?}", asked.elapsed());
    let of = WitnessOf::Block(SECOND);
    assert!(
        witness == store.witness(WitnessRequest { of, reads: Vec::new(), with_writes: true }).await
    );
    assert!(witness.is_ok());
    drop(builder);
    site.end().await;
}

/// Peers that have no layer, and note when they are asked for one.
#[derive(Default)]
struct Asked(OnceLock<Instant>);

impl LayerSource for Asked {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        self.0.get_or_init(Instant::now);
        Box::pin(async { None })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_commit_does_not_wait_again_for_an_origin_that_a_validator_has_found_silent() {
    let site = Site::sound(116).await;
    *site.fleet.net.hook.lock() = Some(Arc::new(|to, _| match to.0 {
        BARE => pending().boxed(),
        _ => async { Ok(()) }.boxed(),
    }));
    let (store, mut builder) = (&site.stores[&2], fork_as(&site.stores[&BARE], "builder"));
    builder.run(&second_block()).await;
    let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
    builder.publish().await.unwrap();
    store.publications_for_mirror(&[]).await;
    // It has its server run the block, but leaves no fork there that could be adopted.
    reader(store, 1).run_one(set((0..SLOTS - 8).step_by(8), 5)).await.unwrap();

    let (peers, began) = (Asked::default(), Instant::now());
    store.apply(vec![2], &commit, &peers).await.unwrap().unwrap();
    let waited = *peers.0.get().unwrap() - began;
    assert!(waited < Duration::from_millis(1500), "{waited:?}");
    site.commit_second(&commit, [1, 3, 4, 5, 6, 7].into_iter()).await;
    drop(builder);
    site.end().await;
}
