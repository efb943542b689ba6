//! One partial tree: the leaves that are known, the steps that change them, and undoing those.

use crate::format::{TreeProof, bad};
use crate::nodes::Nodes;
use forkwood_trees::{Code, Entry, Field, Item, Leaf, LeafIndex, Result};
use forkwood_trees::{TreeKind, TreeSpec, TreeState, Witness};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

#[derive(Clone)]
pub(crate) struct Tree {
    pub spec: TreeSpec,
    pub size: u64,
    proved_size: u64,
    /// Those that were proved or added, by ascending index. Padding is left out.
    leaves: Vec<(u64, Leaf)>,
    /// Each key's place among `leaves`.
    places: BTreeMap<Field, usize>,
    /// What was at each place before it was overwritten, while a [`Mark`] may need that.
    overwritten: Vec<(usize, Leaf)>,
    nodes: Nodes,
    /// The edits that `nodes` lack, in order.
    unhashed: Vec<(u64, Leaf)>,
    /// Those among them whose paths are wanted.
    observed: Vec<usize>,
    /// Those paths, once they are hashed.
    paths: VecDeque<Vec<Field>>,
}

/// A moment that a tree can go back to.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    size: u64,
    leaves: usize,
    overwritten: usize,
    observed: usize,
}

impl Tree {
    pub fn verify(spec: TreeSpec, state: TreeState, proof: TreeProof) -> Result<Self> {
        let nodes = Nodes::verify(&spec, state, &proof);
        let name = &spec.name;
        let nodes = nodes.ok_or_else(|| bad(format!("does not hash to the root of {name}")))?;
        let filled = proof.leaves.iter().zip(0..).filter(|((_, leaf), _)| !leaf.is_empty());
        let places = BTreeMap::from_iter(filled.map(|((_, leaf), place)| (leaf.key, place)));
        if places.len() < proof.leaves.len() {
            return Err(bad(format!("has padding, or one key twice, in {name}")));
        }
        let (overwritten, unhashed, observed, paths) = Default::default();
        let (size, proved_size, leaves) = (state.size, state.size, proof.leaves);
        Ok(Self {
            spec,
            size,
            proved_size,
            leaves,
            places,
            overwritten,
            nodes,
            unhashed,
            observed,
            paths,
        })
    }

    /// The place of the leaf that holds `key`, or whose link passes over it.
    #[inline]
    pub fn low_place(&self, key: Field) -> Result<usize> {
        let nearest = self.places.range(..=key).next_back().map(|(_, place)| *place);
        nearest.filter(|place| self.leaves[*place].1.is_low_leaf_of(&key)).ok_or_else(|| {
            Code::Unavailable.because(format!("the witness lacks key {key} of {}", self.spec.name))
        })
    }

    pub fn at(&self, place: usize) -> (u64, Leaf) {
        self.leaves[place]
    }

    #[inline]
    pub fn entry(&self, key: Field) -> Result<Entry> {
        let (index, leaf) = self.leaves[self.low_place(key)?];
        Ok(Entry { index: LeafIndex(index), present: leaf.key == key, leaf, path: Vec::new() })
    }

    pub fn leaf(&self, LeafIndex(index): LeafIndex) -> Result<Option<Leaf>> {
        let name = &self.spec.name;
        match self.leaves.binary_search_by_key(&index, |(index, _)| *index) {
            Ok(place) => Ok(Some(self.leaves[place].1)),
            Err(_) if index >> self.spec.height > 0 => {
                Err(Code::InvalidArgument.because(format!("{name} has no position {index}")))
            }
            Err(_) if index >= self.proved_size => Ok((index < self.size).then_some(Leaf::EMPTY)),
            Err(_) => {
                Err(Code::Unavailable.because(format!("the witness lacks leaf {index} of {name}")))
            }
        }
    }

    pub fn path(&mut self, index: LeafIndex) -> Result<Vec<Field>> {
        self.leaf(index)?;
        self.hash();
        Ok(self.nodes.path(index.0))
    }

    pub fn state(&mut self) -> TreeState {
        self.hash();
        TreeState { root: self.nodes.root, size: self.size }
    }

    pub fn check_room(&self, positions: u64) -> Result<()> {
        self.spec.check_room(self.size, positions)
    }

    pub fn pad(&mut self, positions: u64) -> Result<()> {
        self.check_room(positions).map(|()| self.size += positions)
    }

    /// Takes a step that is not padding, or changes nothing. It tells `witness` the place of each
    /// leaf just before that changes: first the low leaf's, and then any new one's.
    #[inline]
    pub fn take(&mut self, item: Item, mut witness: impl FnMut(&mut Self, usize)) -> Result<()> {
        let mut new = Leaf::from(item);
        if self.spec.kind.is_indexed() {
            let place = self.low_place(item.key)?;
            let low = self.leaves[place].1;
            let is_new = self.spec.adds_key(&low, item.key)?;
            self.check_room(is_new.into())?;
            witness(self, place);
            self.overwrite(place, low.after(item, LeafIndex(self.size)));
            if !is_new {
                return Ok(());
            }
            new = Leaf { key: item.key, value: item.value, ..low };
        }
        self.check_room(1)?;
        witness(self, self.leaves.len());
        self.add(new);
        Ok(())
    }

    /// Applies a list of a write, in which a map skips empty items and other trees pad.
    pub fn write(&mut self, items: &[Item]) -> Result<()> {
        self.spec.check_items(items).and_then(|()| self.check_slot_zero(items))?;
        items.iter().try_for_each(|item| match item.is_empty() {
            true => self.pad((self.spec.kind != TreeKind::IndexedMap).into()),
            false => self.take(*item, |_, _| ()),
        })
    }

    /// A witness lacks slot 0 only if the block has not changed it, nor its builder's view been
    /// refused for it. Such a block may well be padded.
    pub fn check_slot_zero(&self, items: &[Item]) -> Result<()> {
        if !self.spec.may_clear_slot_zero(items) {
            return Ok(());
        }
        let slot = self.leaves.first().filter(|(index, _)| *index == 0);
        self.spec.check_slot_zero(slot.map_or(Field::ZERO, |(_, leaf)| leaf.value), items)
    }

    pub fn overwrite(&mut self, place: usize, leaf: Leaf) {
        let (index, old) = &mut self.leaves[place];
        self.overwritten.push((place, std::mem::replace(old, leaf)));
        self.unhashed.push((*index, leaf));
    }

    /// Fills the next position, for which there must be room.
    pub fn add(&mut self, leaf: Leaf) {
        if self.spec.kind.is_indexed() {
            self.places.insert(leaf.key, self.leaves.len());
        }
        self.leaves.push((self.size, leaf));
        self.unhashed.push((self.size, leaf));
        self.size += 1;
    }

    /// The witness of the leaf that the next edit changes: the one at `place`, or past them all the
    /// next free position. [`Tree::next_path`] gives its path later.
    pub fn observe(&mut self, place: usize) -> Witness {
        let (index, leaf) = self.leaves.get(place).copied().unwrap_or((self.size, Leaf::EMPTY));
        self.observed.push(self.unhashed.len());
        Witness { index: LeafIndex(index), leaf, path: Vec::new() }
    }

    /// Has the path of the next free position follow those that were observed so far.
    pub fn observe_free_position(&mut self) {
        self.observed.push(self.unhashed.len());
        self.unhashed.push((self.size, Leaf::EMPTY));
    }

    /// The path of the oldest observed edit that has not been asked for.
    pub fn next_path(&mut self) -> Vec<Field> {
        if self.paths.is_empty() {
            self.hash();
        }
        self.paths.pop_front().expect("each open witness was observed")
    }

    fn hash(&mut self) {
        let (edits, observed) = (std::mem::take(&mut self.unhashed), &mut self.observed);
        let ends = observed.first().zip(observed.last());
        let Range { start, end } = ends.map_or(0..0, |(first, last)| *first..last + 1);
        self.nodes.edit(&edits[..start]);
        let mut paths = self.nodes.edit_with_paths(&edits[start..end]);
        self.paths.extend(observed.drain(..).map(|at| std::mem::take(&mut paths[at - start])));
        self.nodes.edit(&edits[end..]);
    }

    pub fn mark(&self) -> Mark {
        let (leaves, overwritten) = (self.leaves.len(), self.overwritten.len());
        Mark { size: self.size, leaves, overwritten, observed: self.observed.len() }
    }

    /// No mark will be gone back to.
    pub fn forget_marks(&mut self) {
        self.overwritten.clear();
    }

    /// Undoes all steps since `mark`, by further edits, since some may have been hashed.
    pub fn go_back(&mut self, mark: Mark) {
        for (place, old) in self.overwritten.drain(mark.overwritten..).rev() {
            self.leaves[place].1 = old;
            self.unhashed.push(self.leaves[place]);
        }
        for (index, leaf) in self.leaves.drain(mark.leaves..) {
            self.places.remove(&leaf.key);
            self.unhashed.push((index, Leaf::EMPTY));
        }
        self.size = mark.size;
    }

    /// [`Tree::go_back`] over an op that was refused, and whose paths nobody will ask for.
    pub fn abandon(&mut self, mark: Mark) {
        self.observed.truncate(mark.observed);
        self.go_back(mark);
    }
}
