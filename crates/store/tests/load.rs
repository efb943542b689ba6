//! The bulk loader writes the trees that plain hashing of the same leaves gives.

use forkwood_disk::Disk;
use forkwood_store::base::Base;
use forkwood_store::load::{Seeded, StripeRoots, load_top};
use forkwood_store::record::{NodeAt, group_level, top_level};
use forkwood_trees::{Genesis, LeafIndex, Seed, TreeHasher, TreeId, seed::SeededTree};
use tempfile::tempdir;

#[test]
fn an_unseeded_base_has_the_roots_of_aztec() {
    let (dir, genesis) = (tempdir().unwrap(), Genesis::profile("aztec").unwrap());
    let states = Base::create(&Disk::default(), dir.path(), &genesis, &|_| ()).unwrap();
    let expected = [
        "0x2ac5dda169f6bb3b9ca09bbac34e14c94d1654597db740153a1288d859a8a30a",
        "0x1ec3788cd1c32e54d889d67fe29e481114f9d4afe9b44b229aa29d8ad528dd31",
        "0x23c08a6b1297210c5e24c76b9a936250a1ce2721576c26ea797c7ec35f9e46a9",
        "0x0d582c10ff8115413aa5b70564fdd2f3cefe1f33a1e43a47bc495081e91e73e5",
        "0x15684c8c3d2106918d3860f777e50555b7166adff47df13cc652e2e5a50bf5c7",
    ];
    assert_eq!(states.iter().map(|state| state.root.to_string()).collect::<Vec<_>>(), expected);
}

#[tokio::test]
async fn a_seeded_base_holds_every_leaf_node_and_key() {
    // 10,240 makes the notes exactly one stripe.
    for leaves in [7, 10_240, 55_001] {
        let (disk, dir) = (Disk::default(), tempdir().unwrap());
        let genesis = Genesis { seed: Some(Seed { seed: 5, leaves }), ..Genesis::default() };
        let states = Base::create(&disk, dir.path(), &genesis, &|_| ()).unwrap();
        let base = Base::open(&disk, dir.path(), &genesis).unwrap();
        for tree in [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
            let seeded = SeededTree::new(&genesis, tree).unwrap();
            let expected: Vec<_> = seeded.leaves(0..u64::MAX).collect();
            let lowest = group_level(genesis.tree(tree).unwrap().kind);
            let groups: Vec<_> = (0..seeded.size().div_ceil(1 << lowest)).collect();
            let mut stored = vec![Default::default(); groups.len() << lowest];
            base.groups(tree, &groups, |at, group| group.copy_to(&mut stored, at)).await.unwrap();
            assert_eq!(stored[..expected.len()], expected);

            let hasher = TreeHasher::new(genesis.tree(tree).unwrap());
            let mut row = hasher.leaves(&expected);
            for level in 0..hasher.height() {
                if (lowest..=top_level(seeded.size())).contains(&level) {
                    let at = (0..row.len() as u64).map(|position| NodeAt { level, position });
                    assert_eq!(base.nodes(tree, &at.collect::<Vec<_>>()).await.unwrap(), row);
                }
                row.resize(row.len().next_multiple_of(2), hasher.zero(level));
                row = hasher.nodes(row.as_chunks().0);
            }
            assert_eq!(states[tree.at()].root, row[0]);

            let keys: Vec<_> = expected.iter().map(|leaf| leaf.key).collect();
            let found = base.find_candidates(tree, &keys, LeafIndex(0)).await.unwrap();
            assert!((0..).zip(found).all(|(index, found)| found.contains(&LeafIndex(index))));
        }
    }
}

#[test]
fn a_top_alone_gets_the_roots_of_the_whole() {
    let (disk, dir) = (Disk::default(), tempdir().unwrap());
    let genesis = Genesis { seed: Some(Seed { seed: 5, leaves: 55_001 }), ..Genesis::default() };
    let whole = Base::create(&disk, dir.path(), &genesis, &|_| ()).unwrap();
    let plain = Seeded::new(&genesis).unwrap();
    let told =
        Seeded::new(&genesis).unwrap().knowing(StripeRoots::of_seed(&genesis, &|_| ()).unwrap());
    for source in [&plain, &told] {
        assert_eq!(load_top(&disk, dir.path(), &genesis, source, &|_| ()).unwrap(), whole);
    }
}
