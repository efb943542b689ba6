//! A seeded tree, generated leaf by leaf, is one well-linked tree.

use forkwood_trees::{Code, Field, Genesis, LeafIndex, Seed, TreeId, seed::SeededTree};
use std::collections::BTreeMap;

fn seeded(seed: u64, leaves: u64, tree: TreeId) -> forkwood_trees::Result<SeededTree> {
    SeededTree::new(&Genesis { seed: Some(Seed { seed, leaves }), ..Genesis::default() }, tree)
}

fn by_key(tree: &SeededTree) -> BTreeMap<Field, LeafIndex> {
    tree.leaves(0..u64::MAX).zip(0..).map(|(leaf, at)| (leaf.key, LeafIndex(at))).collect()
}

#[test]
fn leaves_are_distinct_and_linked_in_key_order() {
    for leaves in (0..40).chain([1000, 25_001]) {
        for id in [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
            let tree = seeded(7, leaves, id).unwrap();
            let sorted: Vec<_> = by_key(&tree).into_iter().collect();
            assert_eq!(sorted.len() as u64, tree.size());
            assert_eq!(tree.sorted(0..u64::MAX).collect::<Vec<_>>(), sorted);
            for (place, &(key, index)) in sorted.iter().enumerate() {
                let leaf = tree.leaf(index);
                assert_eq!(tree.key(index), key);
                let next = sorted.get(place + 1).copied().unwrap_or_default();
                assert_eq!((leaf.next_key, leaf.next_index), next);
            }
        }
    }
}

#[test]
fn low_leaves_match_a_search_of_all_keys() {
    for id in [TreeId::NOTES, TreeId::NULLIFIERS] {
        let tree = seeded(3, 5000, id).unwrap();
        let keys = by_key(&tree);
        let absent = (0..5000).map(Field::from_noise).chain([Field::from(500)]);
        for key in absent.chain(keys.keys().copied()) {
            let expected = keys.range(..=key).next_back().map(|(key, index)| (*key, *index));
            assert_eq!(tree.low_leaf(&key), expected);
        }
    }
}

#[test]
fn leaves_are_split_two_two_one_and_scattered() {
    let generated = |id| seeded(1, 10_003, TreeId(id)).map(|t| t.size() - t.prefill()).unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(generated), [4001, 4001, 2001, 0, 0]);

    let tree = seeded(1, 100_000, TreeId::NULLIFIERS).unwrap();
    let near = |(leaf, at): &(forkwood_trees::Leaf, u64)| leaf.next_index.0.abs_diff(*at) < 400;
    let near_links = tree.leaves(128..u64::MAX).zip(128..).filter(near).count();
    assert!((600..1000).contains(&near_links), "2% of 40,000 links by chance, not {near_links}");
    let other = seeded(2, 100_000, TreeId::NULLIFIERS).unwrap();
    assert_ne!(tree.key(LeafIndex(200)), other.key(LeafIndex(200)));
}

#[test]
fn a_seed_too_large_for_its_tree_is_refused() {
    assert_eq!(seeded(1, u64::MAX, TreeId::NOTES).unwrap_err().code, Code::InvalidArgument);
}
