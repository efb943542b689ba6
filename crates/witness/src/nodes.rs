//! The hashes of a partial tree, and bringing them up to date a level at a time, so that the hash
//! kernel always has a full batch.

use crate::format::TreeProof;
use forkwood_trees::multiproof::{Row, Shape};
use forkwood_trees::{Field, Leaf, TreeHasher, TreeSpec, TreeState};

/// Leaves are copied out to be hashed, this many at a time.
const LEAVES_PER_BATCH: usize = 1024;

/// Every node on or beside the paths of some leaves and of the first free position.
#[derive(Clone)]
pub(crate) struct Nodes {
    pub hasher: TreeHasher,
    /// By level, from the leaves up. A parent that is missing to the right of the proof is empty.
    rows: Vec<Row>,
    pub root: Field,
}

impl Nodes {
    /// `None` unless `proof` hashes to the root of `state`.
    pub fn verify(spec: &TreeSpec, state: TreeState, proof: &TreeProof) -> Option<Self> {
        let (hasher, TreeState { root, size }) = (TreeHasher::new(spec), state);
        let mut below = proof.positions(spec.height, size);
        let is_well_formed = below.is_sorted_by(|a, b| a < b)
            && proof.leaves.last().is_none_or(|(index, _)| *index < size);
        let shape = Shape { lowest: 0, top: spec.height, size };
        let siblings = is_well_formed.then(|| shape.by_level(&below, &proof.siblings))??;
        let mut hashes = hash_leaves(&hasher, &proof.leaves);
        hashes.resize(below.len(), Field::ZERO);
        let mut rows = Vec::with_capacity(siblings.len());
        for (siblings, level) in siblings.into_iter().zip(0..) {
            let row = Row::pair_up(&below, &hashes, siblings, hasher.zero(level));
            hashes = hasher.nodes(&row.pairs);
            below.clone_from(&row.parents);
            rows.push(row);
        }
        // Nothing is proved of a full tree of which no leaf is given.
        hashes.iter().all(|top| *top == root).then_some(Self { hasher, rows, root })
    }

    /// The siblings of a leaf that is proved, or is past the proved tree's size.
    pub fn path(&self, index: u64) -> Vec<Field> {
        let sibling = |(row, level): (&Row, u8)| {
            row.node(index >> level ^ 1).unwrap_or(self.hasher.zero(level))
        };
        self.rows.iter().zip(0..).map(sibling).collect()
    }

    /// Makes `edits` in turn, hashing each node once.
    pub fn edit(&mut self, edits: &[(u64, Leaf)]) {
        let mut order: Vec<(u64, usize)> = edits.iter().map(|edit| edit.0).zip(0..).collect();
        order.sort_unstable();
        let last = order.chunk_by(|a, b| a.0 == b.0).map(|same| edits[same[same.len() - 1].1]);
        self.rehash(&last.collect::<Vec<_>>(), &mut []);
    }

    /// Makes `edits` in turn, and gives the path that each had just before it.
    pub fn edit_with_paths(&mut self, edits: &[(u64, Leaf)]) -> Vec<Vec<Field>> {
        let mut paths = Vec::from_iter(edits.iter().map(|_| Vec::with_capacity(self.rows.len())));
        self.rehash(edits, &mut paths);
        paths
    }

    /// With `paths`, every version of every node is hashed, up to where all the edits meet.
    fn rehash(&mut self, edits: &[(u64, Leaf)], paths: &mut [Vec<Field>]) {
        let mut positions: Vec<u64> = edits.iter().map(|(index, _)| *index).collect();
        let Some(&first) = positions.first() else { return };
        let spread = positions.iter().fold(0, |bits, position| bits | (position ^ first));
        let (mut hashes, mut pairs) = (hash_leaves(&self.hasher, edits), Vec::new());
        for (row, level) in self.rows.iter_mut().zip(0..) {
            let (empty, have_met) = (self.hasher.zero(level), positions.len() == 1);
            let keeps_versions = !paths.is_empty() && spread >> level > 1;
            let mut place = 0;
            for (at, (&position, hash)) in positions.iter().zip(hashes).enumerate() {
                place = place_of(row, position >> 1, place, empty);
                let (pair, side) = (&mut row.pairs[place], (position & 1) as usize);
                pair[side] = hash;
                let own = if have_met { 0..paths.len() } else { at..at + 1 };
                paths.get_mut(own).into_iter().flatten().for_each(|path| path.push(pair[side ^ 1]));
                let next = positions.get(at + 1);
                if keeps_versions || next.is_none_or(|next| next >> 1 != position >> 1) {
                    pairs.push(*pair);
                }
            }
            positions.iter_mut().for_each(|position| *position >>= 1);
            if !keeps_versions {
                positions.dedup();
            }
            hashes = self.hasher.nodes(&pairs);
            pairs.clear();
        }
        self.root = hashes[0];
    }
}

/// Where `parent` is in the row, which gets it if it is new. It is often at `near` or just after.
#[inline]
fn place_of(row: &mut Row, parent: u64, near: usize, empty: Field) -> usize {
    let guess = row.parents.iter().skip(near).take(2).position(|it| *it == parent);
    let found = guess.map_or_else(|| row.parents.binary_search(&parent), |step| Ok(near + step));
    found.unwrap_or_else(|place| {
        row.parents.insert(place, parent);
        row.pairs.insert(place, [empty; 2]);
        place
    })
}

fn hash_leaves(hasher: &TreeHasher, leaves: &[(u64, Leaf)]) -> Vec<Field> {
    let hash = |some: &[(u64, Leaf)]| hasher.leaves(&Vec::from_iter(some.iter().map(|it| it.1)));
    leaves.chunks(LEAVES_PER_BATCH).flat_map(hash).collect()
}
