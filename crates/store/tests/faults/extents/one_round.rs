//! Every kind of read waits for the holders once at most, wherever its leaves are.

use super::Site;
use super::rounds::key_at;
use crate::history::History;
use forkwood_store::Store;
use forkwood_trees::{Field, LeafIndex, Op, Read, SharedKeys, TreeId, Write};
use std::collections::BTreeMap;

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

/// A new kind of read does not compile until it is here.
fn kind_of(read: &Read) -> &'static str {
    match read {
        Read::Roots | Read::Sizes | Read::LeafBlock { .. } => "of the chain",
        Read::Leaf { .. } => "leaf",
        Read::Path { .. } => "path",
        Read::LowLeaf { .. } => "low leaf",
        Read::Find { .. } => "find",
        Read::Get { paths: false, .. } => "get",
        Read::Get { paths: true, .. } => "get with paths",
        Read::Values { .. } => "values",
        Read::SharedValues { .. } => "shared values",
        Read::Fingerprints { .. } => "of a list in memory",
        Read::Multiproof { .. } => "multiproof",
    }
}

/// Of the leaves from the oldest to the newest, each beside an absent key, and past the end.
async fn reads(reference: &Store, tree: TreeId) -> Vec<Read> {
    let size = reference.tip().trees[tree.at()].size;
    let mut reads = vec![Read::Roots, Read::Sizes, Read::Path { tree, index: LeafIndex(size + 9) }];
    for index in (0..=16).map(|nth| LeafIndex((size - 1) * nth / 16)) {
        let (present, absent) =
            (key_at(reference, tree, index.0).await, Field::from_noise(!index.0));
        let keys = || vec![present, absent];
        reads.extend([
            Read::Leaf { tree, index },
            Read::Path { tree, index },
            Read::LeafBlock { tree, indices: vec![index] },
            Read::Find { tree, values: keys(), from: LeafIndex(0) },
            Read::Find { tree, values: keys(), from: LeafIndex(index.0 + 1) },
            Read::Get { tree, keys: keys(), paths: false },
            Read::Get { tree, keys: keys(), paths: true },
            Read::Multiproof { tree, keys: keys() },
        ]);
        if tree != TreeId::NOTES {
            reads.extend(keys().into_iter().map(|key| Read::LowLeaf { tree, key }));
            reads.push(Read::Values { tree, keys: keys() });
            reads.push(Read::SharedValues { tree, keys: SharedKeys::Listed(keys().into()) });
        }
    }
    reads
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_read_takes_one_round_of_a_block_and_of_a_fork() {
    let mut site = Site::spread(History::new(65, 30_000, 8, 500, Field::from_noise).await).await;
    site.run_to(8).await;
    let (store, reference) = (&site.stores[&7], &site.history.reference);
    let tip = reference.tip().number;
    let keys = || (5_000_000..5_000_040).map(Field::from_noise);
    let write = TREES.iter().fold(Write::default(), |write, &tree| write.with(tree, keys()));
    let mut forks = [store, reference].map(|it| it.fork(None).unwrap());
    for fork in &mut forks {
        fork.run_one(Op::from(write.clone())).await.unwrap();
    }

    let mut most = BTreeMap::<_, u64>::new();
    for tree in TREES {
        for read in reads(reference, tree).await {
            let mut before = store.stats().holder_rounds;
            let mut note = |of| {
                let now = store.stats().holder_rounds;
                let most = most.entry((kind_of(&read), of)).or_default();
                *most = (now - std::mem::replace(&mut before, now)).max(*most);
            };
            let (reads, ops) = ([read.clone()], [Op::from(read.clone())]);
            let expected = reference.snapshot(tip).unwrap().read(&reads).await;
            assert_eq!(store.snapshot(tip).unwrap().read(&reads).await, expected);
            note("block");
            let expected = forks[1].run(&ops).await;
            assert!(expected[0].is_ok(), "{read:?}: {expected:?}");
            assert_eq!(forks[0].run(&ops).await, expected);
            note("fork");
        }
    }
    most.retain(|&(kind, _), rounds| *rounds != u64::from(kind != "of the chain"));
    assert_eq!(most, BTreeMap::new());
    drop(forks);
    site.end().await;
}
