//! A published block spares its validators the holders, and costs the other servers only its layer.

use super::Site;
use crate::history::History;
use crate::net::eventually;
use forkwood_store::layer::Layer;
use forkwood_store::peers::publication::Content;
use forkwood_store::peers::{Lane, Request, decode};
use forkwood_store::{Command, Fork, NoPeers, Options, Owner, Store};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Field, ForkHasher, Item, Op, Read, ServerId, TreeId, Write,
};
use futures::future::{FutureExt, join_all};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Enough for its payloads and its layer to travel in slices.
const WRITES: u64 = 4;

fn block(number: u64) -> Vec<Op> {
    let write = |write: u64| {
        let first = 5_000_000 + 100_000 * number + 2000 * write;
        let keys = |range: std::ops::Range<u64>| range.map(move |n| Field::from_noise(first + n));
        let slots = keys(1400..2000).map(|key| Item { key, value: key });
        let write = Write::default().with(TreeId::NOTES, keys(0..400));
        Op::from(write.with(TreeId::NULLIFIERS, keys(400..1400)).with(TreeId::PUBLIC_DATA, slots))
    };
    (0..WRITES).map(write).chain([Read::Roots.into()]).collect()
}

pub fn fork_as(store: &Store, name: &str) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.set_owner(Owner::Builder(name.into())).unwrap();
    fork
}

impl Site {
    /// Every server must have the block's layer without pulling it or hashing its steps again.
    async fn commit(&self, builder: &mut Fork, number: u64) {
        let candidate = builder.propose(AttemptId(number.into()), vec![]).await.unwrap();
        let commit = Command::Commit(candidate);
        for store in self.stores.values() {
            store.apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
            assert_eq!(store.stats().blocks_adopted, number);
        }
        let layer = |store: &Store| store.layer_bytes(store.tip().number).unwrap();
        assert!(self.stores.values().all(|store| layer(store) == layer(&self.stores[&1])));
    }

    pub fn has_staged(&self, id: u64) -> bool {
        let is_whole = |bytes: Vec<u8>| Layer::parse_checked(bytes.into()).is_ok();
        let is_staged = |name: std::fs::DirEntry| {
            name.path().extension().is_some() && std::fs::read(name.path()).is_ok_and(is_whole)
        };
        std::fs::read_dir(self.dirs[&id].path().join("layers")).unwrap().flatten().any(is_staged)
    }

    async fn until_all_have_staged(&self) {
        for &id in self.stores.keys() {
            eventually("it has staged the layer", async || self.has_staged(id)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn validators_that_come_before_the_block_ask_no_holder_and_only_their_server_runs_it() {
    validate_before_the_block_comes(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_a_key_searched_for_if_their_server_checks_a_share_of_the_proof() {
    validate_before_the_block_comes(true).await;
}

/// A relay asks the holders for its share of the proof, but by position. The unwell relay nothing.
async fn validate_before_the_block_comes(is_relay: bool) {
    let history = History::new(70, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    *site.fleet.net.unwell.lock() = (!is_relay).then_some(ServerId(7));
    let delay = move |_, lane| {
        let delay = Duration::from_millis(if lane == Lane::Reads { 0 } else { 50 });
        tokio::time::sleep(delay).map(Ok).boxed()
    };
    *site.fleet.net.hook.lock() = Some(Arc::new(delay));
    for number in 1..=2 {
        let (mut builder, ops) = (fork_as(&site.stores[&1], "builder"), block(number));
        let built = builder.run(&ops).await;
        let store = &site.stores[&7];
        let (rounds, searched) = (store.stats().holder_rounds, site.sum(|it| it.keys_searched));
        builder.publish().await.unwrap();
        let heard = async || store.publications_for_mirror(&[]).await.len() == number as usize;
        eventually("it has heard of it", heard).await;
        let validate = async |number: u32| {
            let mut fork = fork_as(store, &format!("validator {number}"));
            if number.is_multiple_of(2) {
                let hasher = ForkHasher::new(store.genesis(), &fork.base().trees);
                let named = hasher.match_for(ops.iter().filter_map(Op::as_write)).unwrap();
                return assert_eq!(
                    fork.run(&[named, Read::Roots.into()]).await.last(),
                    built.last()
                );
            }
            let mut answers = fork.run(&ops[..1]).await;
            answers.extend(fork.run(&ops[1..]).await);
            assert_eq!(answers, built);
        };
        join_all((0..8).map(validate)).await;
        match is_relay {
            true => assert_eq!(site.sum(|it| it.keys_searched) - searched, 0),
            false => assert_eq!(store.stats().holder_rounds - rounds, 0),
        }
        site.until_all_have_staged().await;
        eventually("it has been run", async || store.stats().previews == number).await;
        site.commit(&mut builder, number).await;
    }
    let runs = Vec::from_iter(site.stores.values().map(|store| store.stats().previews));
    assert_eq!(runs, [0, 0, 0, 0, 0, 0, 2]);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn validators_on_the_publisher_s_server_ask_no_holder_once_it_has_its_proof() {
    let history = History::new(72, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let (store, ops) = (&site.stores[&1], block(1));
    let mut builder = fork_as(store, "builder");
    builder.run(&ops).await;
    builder.publish().await.unwrap();
    builder.propose(AttemptId(1), vec![]).await.unwrap();
    let mut validator = fork_as(store, "validator");
    let rounds = store.stats().holder_rounds;
    let answers = validator.run(&[ops[0].clone(), Read::Roots.into()]).await;
    assert!(answers.iter().all(Result::is_ok));
    assert_eq!(store.stats().holder_rounds, rounds);
    drop((builder, validator));
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_layer_reaches_every_server_though_its_relays_hang_or_refuse() {
    let history = History::new(71, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    *site.fleet.net.hook.lock() = Some(Arc::new(|to, lane| match (to.0, lane) {
        (_, Lane::Reads) => async { Ok(()) }.boxed(),
        (2 | 3, _) => std::future::pending().boxed(),
        (4..=6, _) => async { Err(Code::Unavailable.because("it refuses")) }.boxed(),
        _ => async { Ok(()) }.boxed(),
    }));
    let mut builder = fork_as(&site.stores[&1], "builder");
    builder.run(&block(1)).await;
    builder.publish().await.unwrap();
    site.until_all_have_staged().await;
    site.commit(&mut builder, 1).await;
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_server_that_is_unwell_gets_a_block_and_passes_none_of_it_on() {
    let history = History::new(73, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let asked = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = asked.clone();
    *site.fleet.net.unwell.lock() = Some(ServerId(4));
    *site.fleet.net.hook.lock() = Some(Arc::new(move |to, lane| {
        noted.lock().extend((lane == Lane::Bulk).then_some(to.0));
        async { Ok(()) }.boxed()
    }));
    let mut builder = fork_as(&site.stores[&1], "builder");
    builder.run(&block(1)).await;
    builder.publish().await.unwrap();
    site.until_all_have_staged().await;
    site.commit(&mut builder, 1).await;
    assert_eq!(*asked.lock(), [1, 2, 3, 5, 6, 7].into());
    drop(builder);
    site.end().await;
}

/// Eight validators that may commit, and so share nothing but the publication. Gives their rounds.
async fn validate(store: &Store, base: Option<BlockNumber>, ops: &[Op]) -> (u64, Vec<Fork>) {
    let rounds = store.stats().holder_rounds;
    let validate = async |number: u32| {
        let mut fork = store.fork(base).unwrap();
        fork.set_owner(Owner::Builder(format!("validator {number}"))).unwrap();
        assert!(fork.run(ops).await.iter().all(Result::is_ok));
        fork
    };
    let forks = join_all((0..8).map(validate)).await;
    (store.stats().holder_rounds - rounds, forks)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_server_that_is_short_of_memory_still_shares_a_block_and_its_proof() {
    let history = History::new(72, 60_000, 0, 1, Field::from_noise).await;
    let mut site = Site::spread(history).await;
    let spare_bytes = 64 << 20;
    site.restart_with(7, Options { forks_spare_bytes: spare_bytes, ..site.options(7) }).await;
    site.check_all().await;
    *site.fleet.net.unwell.lock() = Some(ServerId(7));
    let (store, mut strays) = (&site.stores[&7], Vec::new());
    while store.fork_bytes() <= spare_bytes {
        let mut stray = store.fork(None).unwrap();
        stray.run(&block(2 + strays.len() as u64)).await;
        strays.push(stray);
    }
    let (mut builder, ops) = (fork_as(&site.stores[&1], "builder"), &block(1)[3..]);
    builder.run(ops).await;
    builder.publish().await.unwrap();
    site.until_all_have_staged().await;
    let (rounds, mut forks) = validate(store, None, ops).await;
    assert_eq!(rounds, 0);

    eventually("it has been run", async || store.stats().previews == 1).await;
    let rounds = store.stats().holder_rounds;
    site.commit(&mut forks[0], 1).await;
    assert_eq!(store.stats().holder_rounds, rounds, "a racer's commit was proved again");
    drop((strays, forks, builder));
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn validators_wait_for_a_slow_publication_also_after_its_commit() {
    let history = History::new(73, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let (mut builder, ops) = (fork_as(&site.stores[&1], "builder"), &block(1)[3..]);
    builder.run(ops).await;
    builder.publish().await.unwrap();
    site.until_all_have_staged().await;
    *site.fleet.net.hook.lock() = Some(Arc::new(|_, lane| {
        let delay = Duration::from_millis(if lane == Lane::Reads { 0 } else { 2500 });
        tokio::time::sleep(delay).map(Ok).boxed()
    }));
    // A short write starts the run and does not wait for it, so the commit ends it.
    let Op::Write(write) = &ops[0] else { unreachable!() };
    let short = Write::default().with(TreeId::NULLIFIERS, write.trees[1].1[..10].to_vec());
    site.stores[&7].fork(None).unwrap().run_one(short).await.unwrap();
    site.commit(&mut builder, 1).await;

    assert_eq!(validate(&site.stores[&7], Some(BlockNumber(0)), ops).await.0, 0);
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_server_hashes_four_more_blocks_once_its_validators_want_only_the_last_roots() {
    let history = History::new(75, 60_000, 0, 1, Field::from_noise).await;
    let site = Site::spread(history).await;
    site.check_all().await;
    let hashed = Arc::new(Mutex::new(BTreeSet::new()));
    let (noted, store) = (hashed.clone(), &site.stores[&7]);
    *site.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        if let Ok(Request::Offer(publication, Content::Opening)) = decode(request) {
            noted.lock().insert(publication);
        }
        reply
    }));
    let mut known = Vec::new();
    for number in 1..=7 {
        let (mut builder, ops) = (fork_as(&site.stores[&1], "builder"), &block(number)[2..]);
        let built = builder.run(ops).await;
        builder.publish().await.unwrap();
        known.extend(store.publications_for_mirror(&known).await.into_iter().map(|(id, _)| id));
        let mut validator = fork_as(store, "validator");
        validator.run(&ops[..1]).await;
        if number == 1 {
            validator.run_one(Read::Roots).await.unwrap();
        }
        assert_eq!(validator.run(&ops[1..]).await, built[1..]);
        site.until_all_have_staged().await;
        site.commit(&mut builder, number).await;
    }
    assert_eq!(hashed.lock().len(), 4);
    site.end().await;
}
