//! A witness proves what its tree holds or lacks, and a changed one proves nothing.

use forkwood_trees::{Field, Item, Leaf, LeafIndex, TreeHasher, TreeKind, TreeSpec, Witness};
use forkwood_trees::{HashFunction, Multiproof};

const KINDS: [TreeKind; 3] = [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap];

/// Eight places, of which the first four hold 0, 10, 20 and 30.
struct Tree {
    hasher: TreeHasher,
    root: Field,
    witnesses: Vec<Witness>,
}

fn tree(kind: TreeKind) -> Tree {
    tree_with(HashFunction::Poseidon2, kind)
}

fn tree_with(hash: HashFunction, kind: TreeKind) -> Tree {
    let spec = TreeSpec {
        name: "tree".into(),
        kind,
        height: 3,
        hash,
        node_separator: None,
        leaf_separator: None,
        prefill: 4,
        leaves: [10, 20, 30].map(|key| Item::from(Field::from(key))).into(),
    };
    let (hasher, mut leaves) = (TreeHasher::new(&spec), spec.prefilled_leaves());
    leaves.resize(8, Leaf::EMPTY);
    let mut rows = vec![hasher.leaves(&leaves)];
    (0..3).for_each(|level| rows.push(hasher.nodes(rows[level].as_chunks().0)));
    let witness = |at: usize| Witness {
        index: LeafIndex(at as u64),
        leaf: leaves[at],
        path: (0..3).map(|level| rows[level][at >> level ^ 1]).collect(),
    };
    Tree { hasher, root: rows[3][0], witnesses: (0..8).map(witness).collect() }
}

#[test]
fn each_key_has_exactly_one_proof_and_it_is_of_the_right_kind() {
    for kind in KINDS {
        let Tree { hasher, root, witnesses } = tree(kind);
        assert!(witnesses.iter().all(|witness| witness.proves_leaf(&hasher, root)));
        for key in 0..50 {
            let proving = |proves: fn(&Witness, &TreeHasher, Field, Field) -> bool| -> Vec<u64> {
                let sound = witnesses.iter().filter(|w| proves(w, &hasher, root, Field::from(key)));
                sound.map(|witness| witness.index.0).collect()
            };
            let (low, stored) = (vec![(key / 10).min(3)], key % 10 == 0 && key < 40);
            // In an append-only tree a zero is padding, and nothing can be proved absent.
            let expected = match (stored, kind.is_indexed()) {
                (true, indexed) if indexed || key > 0 => (low, vec![]),
                (false, true) => (vec![], low),
                _ => (vec![], vec![]),
            };
            let got =
                (proving(Witness::proves_membership), proving(Witness::proves_non_membership));
            assert_eq!(got, expected, "{kind:?}, key {key}");
        }
    }
}

#[test]
fn a_witness_changed_in_any_part_proves_nothing() {
    let changes: [fn(&mut Witness); 10] = [
        |w| w.index.0 ^= 1,
        |w| w.index.0 += 8,
        |w| w.leaf.key = Field::from(11),
        |w| w.leaf.value = Field::from(1),
        |w| w.leaf.next_key = Field::from(25),
        |w| w.leaf.next_index.0 += 1,
        |w| w.path[2] = Field::ZERO,
        |w| w.path.swap(0, 1),
        |w| w.path.truncate(2),
        |w| w.path.push(Field::ZERO),
    ];
    for kind in KINDS {
        let Tree { hasher, root, witnesses } = tree(kind);
        for (number, change) in changes.iter().enumerate() {
            let mut witness = witnesses[1].clone();
            change(&mut witness);
            assert!(!witness.proves_leaf(&hasher, root), "{kind:?}, change {number}");
        }
        assert!(!Witness::blank(3).proves_leaf(&hasher, root));
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_leaf() {
    let Tree { hasher, root, witnesses } = tree(TreeKind::AppendOnly);
    let (node, path) = (witnesses[2].path[1], witnesses[0].path[1..].to_vec());
    let forged = Witness { index: LeafIndex(0), leaf: Item::from(node).into(), path };
    assert!(!forged.proves_membership(&hasher, root, node));
}

#[test]
fn a_multiproof_without_leaves_holds_only_for_the_root_that_it_gives() {
    for kind in KINDS {
        let Tree { hasher, root, .. } = tree(kind);
        for siblings in [vec![root], vec![], vec![Field::from(5)], vec![root, root]] {
            let proof = Multiproof { size: 4, leaves: vec![], siblings };
            assert_eq!(proof.verify(&hasher, root).is_some(), proof.siblings == [root]);
        }
    }
}

/// `x + p`, which Poseidon2's kernels read as `x`.
fn alias(x: Field) -> Field {
    let p = "0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001".parse::<Field>();
    let (mut sum, mut carry) = (x.to_bytes(), false);
    for (byte, other) in sum.iter_mut().zip(p.unwrap().to_bytes()).rev() {
        (*byte, carry) = byte.carrying_add(other, carry);
    }
    Field::new(sum)
}

fn as_multiproof(Witness { index, leaf, path }: &Witness) -> Multiproof {
    Multiproof { size: 4, leaves: vec![(*index, *leaf)], siblings: path[..2].to_vec() }
}

#[test]
fn no_word_plus_the_modulus_passes_for_that_word() {
    let changes: [fn(&mut Witness); 4] = [
        |w| w.leaf.next_key = alias(w.leaf.next_key),
        |w| w.leaf.key = alias(w.leaf.key),
        |w| w.leaf.value = alias(w.leaf.value),
        |w| w.path[1] = alias(w.path[1]),
    ];
    for (hash, kind) in HashFunction::ALL.into_iter().flat_map(|it| KINDS.map(|kind| (it, kind))) {
        let Tree { hasher, root, witnesses } = tree_with(hash, kind);
        assert!(as_multiproof(&witnesses[1]).verify(&hasher, root).is_some());
        for (number, change) in changes.iter().enumerate() {
            let mut forged = witnesses[1].clone();
            change(&mut forged);
            // Nor does it lead to what Poseidon2 gives in place of a hash.
            for root in [root, Field::new([0xff; 32])] {
                assert!(!forged.proves_non_membership(&hasher, root, Field::from(20)));
                assert!(!forged.proves_leaf(&hasher, root), "{hash}, {kind:?}, change {number}");
                assert!(as_multiproof(&forged).verify(&hasher, root).is_none());
            }
        }
    }
}

#[test]
fn a_key_outside_the_field_is_absent_only_where_it_could_be_present() {
    for hash in HashFunction::ALL {
        let Tree { hasher, root, witnesses } = tree_with(hash, TreeKind::IndexedSet);
        let proved = as_multiproof(&witnesses[3]).verify(&hasher, root).unwrap();
        for key in [alias(Field::from(20)), Field::new([0xff; 32])] {
            let can_be_key = hash != HashFunction::Poseidon2;
            assert_eq!(witnesses[3].proves_non_membership(&hasher, root, key), can_be_key);
            assert_eq!(proved.proves_non_membership(key), can_be_key);
        }
    }
}

#[test]
fn a_proof_holds_only_with_its_own_hash() {
    let trees = HashFunction::ALL.map(|hash| tree_with(hash, TreeKind::IndexedMap));
    for (own, Tree { root, witnesses, .. }) in trees.iter().enumerate() {
        let holds = trees.each_ref().map(|it| witnesses[1].proves_leaf(&it.hasher, *root));
        assert_eq!(holds, std::array::from_fn(|other| other == own));
    }
}
