//! A list of keys that is called public is sent and looked up once, and no other list is kept.

use forkwood_store::{Options, Store};
use forkwood_trees::seed::SeededTree;
use forkwood_trees::{
    Answer, Field, Genesis, Item, KeysDigest, LeafIndex, Read, Seed, SharedKeys, TreeId, Write,
};
use futures::future::join_all;
use std::sync::Arc;

const TREE: TreeId = TreeId::PUBLIC_DATA;

/// A store, with keys of which every other is absent, and their values.
fn seeded() -> (tempfile::TempDir, Store, Arc<[Field]>, Answer) {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 20_000 }), ..Genesis::default() };
    let (dir, options) = (tempfile::tempdir().unwrap(), Options::default());
    Store::create(dir.path(), &genesis, 8, &options, &|_| ()).unwrap();
    let (store, tree) =
        (Store::open(dir.path(), options), SeededTree::new(&genesis, TREE).unwrap());
    let pair = |index| {
        let leaf = tree.leaf(LeafIndex(index));
        [(leaf.key, Some(leaf.value)), (Field::from_noise(index), None)]
    };
    let (keys, values): (Vec<_>, Vec<_>) = (0..4000).flat_map(pair).unzip();
    (dir, store.unwrap(), keys.into(), Answer::Values(values.into()))
}

fn shared(keys: SharedKeys) -> Read {
    Read::SharedValues { tree: TREE, keys }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_list_is_answered_for_the_base_and_then_by_its_digest() {
    let (_dir, store, keys, right) = seeded();
    let (listed, digest) = (shared(SharedKeys::Listed(keys.clone())), KeysDigest::of(&keys));
    let named = shared(SharedKeys::Named(digest));
    let mut fork = store.fork(None).unwrap();
    let changed = Item { key: keys[1], value: Field::from(5) };
    fork.run_one(Write::default().with(TREE, [changed])).await.unwrap();
    assert_eq!(fork.run_one(named.clone()).await, Ok(Answer::KeysUnknown));
    let first = fork.run_one(listed.clone()).await.unwrap();
    assert_eq!(first, right);

    let ask = async |read: &Read| store.fork(None).unwrap().run_one(read.clone()).await.unwrap();
    for again in join_all([&named, &listed, &named].map(ask)).await {
        let (Answer::Values(first), Answer::Values(again)) = (&first, &again) else { panic!() };
        assert!(Arc::ptr_eq(first, again), "the keys were looked up again");
    }
    let miscounted = shared(SharedKeys::Named(KeysDigest { count: 1, ..digest }));
    assert_eq!(ask(&miscounted).await, Answer::KeysUnknown);

    store.commit(&mut fork, Vec::new()).await.unwrap();
    assert_eq!(ask(&named).await, Answer::KeysUnknown, "the next block has other values");
    let Answer::Values(next) = ask(&listed).await else { panic!() };
    assert_eq!(next[1], Some(changed.value));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_fork_reads_for_itself_cannot_be_named_by_another() {
    let (_dir, store, keys, right) = seeded();
    let private = Read::Values { tree: TREE, keys: keys.to_vec() };
    assert_eq!(store.fork(None).unwrap().run_one(private).await, Ok(right));
    let guess = shared(SharedKeys::Named(KeysDigest::of(&keys)));
    for _the_first_guess_is_awaited_in_vain in 0..2 {
        let answer = store.fork(None).unwrap().run_one(guess.clone()).await;
        assert_eq!(answer, Ok(Answer::KeysUnknown));
    }
}
