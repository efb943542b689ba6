//! What a witness of 8,000 transfers costs at any size of state, beside the least that it could.
//!
//! `cargo run --release --example costs -- 2000000000`. No such state is stored: the leaves are at
//! random places, the siblings are random, and the first roots are whatever those hash to.

use forkwood_trees::multiproof::{Row, Shape};
use forkwood_trees::{Field, Genesis, Item, Leaf, LeafIndex, Result, TreeHasher, TreeId, TreeKind};
use forkwood_trees::{TreeSpec, TreeState};
use forkwood_witness::{Claim, PartialState, Replay, TreeProof, encode};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample};
use std::collections::BTreeSet;
use std::f64::consts::LOG2_E;
use std::time::Instant;

/// For each tree: its share of the leaves, and the keys that are read, updated and added. These are
/// the counts of `bench`'s transfers, of which 2% are dropped and a tenth revert.
const TREES: [(f64, [usize; 3]); 3] =
    [(0.4, [0, 0, 14_100]), (0.4, [15_800, 0, 15_700]), (0.2, [15_700, 12_700, 1400])];
const FIELD_BITS: f64 = 253.597;

struct Part {
    before: TreeState,
    proof: TreeProof,
    items: Vec<Item>,
    /// For the old root and the new one, if each node and leaf is hashed once.
    permutations: usize,
}

fn part(spec: &TreeSpec, size: u64, [read, updated, added]: [usize; 3], rng: &mut StdRng) -> Part {
    let mut indices = Vec::from_iter(sample(rng, size as usize, read).iter().map(|at| at as u64));
    let mut field = || Field::from_noise(rng.random());
    let mut keys = Vec::from_iter((0..3 * read.max(added)).map(|_| field()));
    keys.sort_unstable();
    let mut value = || if spec.kind == TreeKind::IndexedMap { field() } else { Field::ZERO };
    let (mut leaves, mut items) = (Vec::new(), Vec::new());
    for (nth, &[key, new_key, next_key]) in keys.as_chunks().0.iter().enumerate() {
        let leaf = Leaf { key, value: value(), next_key, next_index: LeafIndex(size - 1) };
        leaves.extend(indices.get(nth).map(|index| (*index, leaf)));
        let key = if nth < updated { key } else { new_key };
        items.extend((nth < updated + added).then(|| Item { key, value: value() }));
    }
    items.sort_unstable_by_key(|item| item.key.word(3));
    let changed = indices.iter().copied().take(updated + added).chain(size..size + added as u64);
    let mut changed = BTreeSet::from_iter(changed);
    leaves.sort_unstable_by_key(|(index, _)| *index);
    indices.sort_unstable();
    indices.push(size);

    let (mut proof, mut siblings) = (TreeProof { leaves, siblings: Vec::new() }, Vec::new());
    proof.wanted_siblings(spec.height, size, |_, _| siblings.push(field()));
    let levels = Shape { lowest: 0, top: spec.height, size }.by_level(&indices, &siblings);
    proof.siblings = siblings;
    let hasher = TreeHasher::new(spec);
    let leaves = Vec::from_iter(proof.leaves.iter().map(|it| it.1).chain([Leaf::EMPTY]));
    let mut hashes = hasher.leaves(&leaves);
    let per_leaf = usize::from(spec.kind.is_indexed()) + usize::from(updated > 0);
    let mut permutations = per_leaf * (read + changed.len());
    for (siblings, level) in levels.expect("each was drawn").into_iter().zip(0..) {
        let row = Row::pair_up(&indices, &hashes, siblings, hasher.zero(level));
        (hashes, indices) = (hasher.nodes(&row.pairs), row.parents);
        changed = changed.iter().map(|position| position >> 1).collect();
        permutations += indices.len() + changed.len();
    }
    Part { before: TreeState { root: hashes[0], size }, proof, items, permutations }
}

/// The fewest bytes in which any encoding can give these siblings, and these leaves.
fn least_bytes(spec: &TreeSpec, Part { before, proof, .. }: &Part) -> [f64; 2] {
    let (count, index_bits) = (proof.leaves.len() as f64, (before.size as f64).log2());
    let fields = if spec.kind == TreeKind::IndexedMap { 3.0 } else { 2.0 };
    // The leaves may come in any order, and a next key is close to its key.
    let known_bits = count.max(1.0).log2() + index_bits - 2.0 * LOG2_E;
    let leaf_bits = fields * FIELD_BITS + 2.0 * index_bits - known_bits;
    [proof.siblings.len() as f64 * FIELD_BITS, count * leaf_bits].map(|bits| bits / 8.0)
}

/// The best of five, in seconds, since other work only ever adds time.
fn time<T>(mut work: impl FnMut() -> Result<T>) -> Result<f64> {
    let mut once = |best: f64, _| {
        let started = Instant::now();
        work().map(|_| best.min(started.elapsed().as_secs_f64()))
    };
    (0..5).try_fold(f64::MAX, &mut once)
}

fn main() -> Result<()> {
    let leaves: f64 = std::env::args().nth(1).map_or(8e6, |it| it.parse().expect("a number"));
    let (mut genesis, rng) = (Genesis::default(), &mut StdRng::seed_from_u64(1));
    genesis.trees.truncate(TREES.len());
    let trees = genesis.trees.iter().zip(TREES);
    let parts =
        trees.map(|(spec, (share, counts))| part(spec, (leaves * share) as u64, counts, rng));
    let parts = Vec::from_iter(parts);
    let before = Vec::from_iter(parts.iter().map(|part| part.before));
    let proofs = Vec::from_iter(parts.iter().map(|part| part.proof.clone()));

    let bare = encode(&genesis, [&before, &before], &proofs, None);
    let validate = || {
        let mut state = PartialState::verify(&bare, &genesis, &before)?;
        for (tree, part) in (0..).map(TreeId).zip(&parts) {
            part.proof.leaves.iter().try_for_each(|it| state.get(tree, it.1.key).map(drop))?;
            part.items.iter().try_for_each(|item| state.write(tree, *item))?;
        }
        state.roots()
    };
    let mut steps = Vec::new();
    for (spec, part) in genesis.trees.iter().zip(&parts) {
        steps.extend([1, part.items.len() as u32].map(u32::to_le_bytes).as_flattened());
        let fields = if spec.kind == TreeKind::IndexedMap { 2 } else { 1 };
        let fields = part.items.iter().flat_map(|it| [it.key, it.value].into_iter().take(fields));
        steps.extend(fields.flat_map(Field::to_bytes).chain([0; 4]));
    }
    let whole = encode(&genesis, [&before, &validate()?], &proofs, Some(&steps));
    let prove = || {
        let mut replay = Replay::start(&whole, &genesis, &before)?;
        for tree in [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
            while !replay.insert(tree, 1024)?.low_leaves.is_empty() {}
        }
        replay.finish()
    };

    let permutations: usize = parts.iter().map(|part| part.permutations).sum();
    let (hasher, pairs) = (TreeHasher::new(&genesis.trees[0]), [[before[0].root; 2]; 1024]);
    let hash_alone = || Ok((0..permutations / pairs.len()).map(|_| hasher.nodes(&pairs)[0]).max());
    let (roofline_s, validate_s) = (time(hash_alone)?, time(validate)?);
    let (Claim { siblings, memory_bytes, .. }, mb) = (Claim::read(&whole)?, |n| n as f64 / 1e6);
    let [bare_mb, whole_mb] = [&bare, &whole].map(|witness| mb(witness.len() as u64));
    println!(
        "{bare_mb:.2} MB, of which {:.2} are siblings; {whole_mb:.2} with writes",
        mb(32 * siblings)
    );
    let least = genesis.trees.iter().zip(&parts).map(|(spec, part)| least_bytes(spec, part));
    let [hashes, fields] = least.fold([0.0; 2], |[a, b], [c, d]| [a + c / 1e6, b + d / 1e6]);
    println!("no encoding takes under {:.2} MB, {hashes:.2} for the siblings", hashes + fields);
    println!("at most {:.0} MB of memory", mb(memory_bytes));
    println!("{permutations} permutations alone: {roofline_s:.3} s");
    println!(
        "checking and new roots: {validate_s:.3} s, {:.2} times that",
        validate_s / roofline_s
    );
    println!("checking and every insertion witness: {:.3} s", time(prove)?);
    Ok(())
}
