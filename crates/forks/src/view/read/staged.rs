//! Answering a few reads in one pass over all their trees and kinds, from what is at hand.
//!
//! Each stage runs for every read before the next begins, so their cache misses overlap: the
//! trails, the key indexes, and then the records. The pass answers what the likeliest candidates
//! prove, and leaves any other read to [`super::batch`].

use crate::block::{Block, Content, Want, low_of};
use crate::forest::group_hashes::Needed;
use crate::trail::{Beneath, Logs};
use crate::view::View;
use crate::view::tree::Tree;
use forkwood_state::base::Record;
use forkwood_state::keys::Search;
use forkwood_state::record::{NodeAt, group_leaves, top_level};
use forkwood_trees::{Answer, Field, LeafIndex, LowLeaf, Read, Result, TreeId};
use smallvec::SmallVec;
use std::sync::Arc;

/// What a record is read for. `key` and `path` are places in the pass's lists.
#[derive(Clone, Copy)]
enum Purpose {
    Leaf { place: usize, index: u64 },
    Candidate { key: usize, index: u64 },
    Sibling { path: usize, level: u8 },
    GroupOfPath { path: usize },
    RootOfGroup { path: usize },
}

/// A read by key that the trail could not settle.
struct KeyRead<'a> {
    place: usize,
    tree: TreeId,
    key: &'a Field,
    search: Search,
    /// For a `find` in an indexed tree, its first index.
    find_from: Option<LeafIndex>,
    /// The low leaf once one is proved, or the lowest index so far that holds the value.
    found: Option<LowLeaf>,
}

struct PathRead {
    place: usize,
    tree: TreeId,
    index: u64,
    hashes: Vec<Field>,
    /// One bit for each level whose sibling is inside the block's group, and so is not stored.
    unstored_levels: u8,
    needed: Option<Needed>,
    /// The hashes of that group's leaves.
    leaves: Vec<Field>,
}

struct Pass<'a> {
    view: &'a View,
    proposals: &'a [Arc<dyn Beneath>],
    /// The committed block under the view and its `proposals`.
    block: &'a Block,
    answers: &'a mut [Result<Answer>],
    keys: SmallVec<[KeyRead<'a>; 8]>,
    paths: SmallVec<[PathRead; 2]>,
    wants: Vec<Want<Purpose>>,
}

/// Replaces some of the `answers` that are still [`super::OPEN`]. The trees with paths must be
/// hashed. After an error those that it has replaced still hold.
pub(super) async fn answer(
    view: &View,
    proposals: &[Arc<dyn Beneath>],
    reads: &[&Read],
    answers: &mut [Result<Answer>],
) -> Result<()> {
    let (keys, paths) = Default::default();
    let wants = Vec::with_capacity(48);
    let block = proposals.last().map_or(&*view.block, |lowest| lowest.block());
    let mut pass = Pass { view, proposals, block, answers, keys, paths, wants };
    pass.ask_trails(reads);
    pass.search_indexes().await?;
    pass.read_records().await?;
    // Most keys are old, so the window is asked only for the low leaves that the base lacked.
    pass.search_window().await?;
    pass.read_records().await?;
    pass.finish_keys();
    pass.finish_paths()
}

impl<'a> Pass<'a> {
    /// The view's changes to a tree, and then those of each proposal under it.
    fn trees(&self, tree: TreeId) -> impl Iterator<Item = Tree<'a>> + use<'a> {
        let proposals = self.proposals.iter();
        let older = proposals.map(move |it| Tree { block: it.block(), cursor: it.cursor(tree) });
        std::iter::once(self.view.tree(tree)).chain(older)
    }

    /// Goes tree by tree. All validators share a trail's lock, so taking it is a cache miss.
    fn ask_trails(&mut self, reads: &[&'a Read]) {
        for tree in self.view.cursors.iter().map(|cursor| cursor.tree) {
            let is_own = |place: &usize| tree_of(reads[*place]) == Some(tree);
            let is_open = |place: &usize| super::is_open(&self.answers[*place]);
            let places: SmallVec<[_; 16]> =
                (0..reads.len()).filter(is_own).filter(is_open).collect();
            if places.is_empty() {
                continue;
            }
            let trails: SmallVec<[_; 1]> =
                self.trees(tree).map(|it| (it, it.cursor.logs())).collect();
            for key in places.iter().filter_map(|&place| key_of(reads[place])) {
                trails.iter().for_each(|(_, logs)| logs.prefetch(key));
            }
            places.into_iter().for_each(|place| self.ask_trail(&trails, place, reads[place]));
        }
    }

    fn ask_trail(&mut self, trails: &[(Tree, Logs)], place: usize, read: &'a Read) {
        match *read {
            Read::Leaf { tree, index: LeafIndex(index) } => {
                match trails.iter().find_map(|(it, logs)| it.own_leaf(logs, index)) {
                    Some(leaf) => self.answers[place] = Ok(Answer::Leaf(leaf)),
                    None => self.want_leaf(tree, index, Purpose::Leaf { place, index }),
                }
            }
            Read::Path { tree, index } => self.start_path(place, tree, index.0),
            Read::LowLeaf { tree, ref key } => self.start_key(trails, place, tree, key, None),
            Read::Find { tree, ref values, from } if values.len() == 1 && !values[0].is_zero() => {
                self.start_key(trails, place, tree, &values[0], Some(from));
            }
            _ => {}
        }
    }

    fn start_key(
        &mut self,
        trails: &[(Tree, Logs)],
        place: usize,
        tree: TreeId,
        key: &'a Field,
        from: Option<LeafIndex>,
    ) {
        let mut logs = trails.iter().map(|(_, logs)| logs);
        let mut read =
            KeyRead { place, tree, key, search: Search::Low, find_from: from, found: None };
        if let Some(from) = from.filter(|_| !self.block.hasher(tree).kind().is_indexed()) {
            read.search = Search::Find { from };
            read.found = logs.filter_map(|logs| logs.find(*key, from.0)).min().map(present_at);
        } else if let Some((index, leaf)) = logs.find_map(|logs| logs.low_leaf(*key)) {
            read.found = Some(low_of(key, index, &leaf));
            return read.finish(self.answers);
        }
        self.keys.push(read);
    }

    fn start_path(&mut self, place: usize, tree: TreeId, index: u64) {
        let (block, path) = (self.block, self.paths.len());
        // Past its top the block has only siblings that must be lifted.
        if index >> top_level(block.size(tree)) != 0 {
            return;
        }
        let (lowest, mut unstored_levels) = (block.group_level(tree), 0);
        let hashes = Tree::path_through(self.trees(tree), block, index, |at| {
            if at.level < lowest {
                unstored_levels |= 1 << at.level;
            } else {
                let purpose = Purpose::Sibling { path, level: at.level };
                self.wants.push(Want { tree, record: Record::Node(at), purpose });
            }
        });
        let mut read =
            PathRead { place, tree, index, hashes, unstored_levels, needed: None, leaves: vec![] };
        if unstored_levels != 0 {
            let (kind, group) = (block.hasher(tree).kind(), index >> lowest);
            let needed = Needed::new(kind, group, read.unstored());
            self.want_leaf(tree, index, Purpose::GroupOfPath { path });
            if block.forest.group_hashes.load().is_repeat(tree, kind, group) {
                let record = Record::Node(NodeAt { level: lowest, position: group });
                self.wants.push(Want { tree, record, purpose: Purpose::RootOfGroup { path } });
            }
            (read.needed, read.leaves) = (Some(needed), vec![Field::ZERO; group_leaves(kind)]);
        }
        self.paths.push(read);
    }

    async fn search_indexes(&mut self) -> Result<()> {
        if self.keys.is_empty() {
            return Ok(());
        }
        // The window goes first, since a fold adds to the base before it takes from the window.
        for key in 0..self.keys.len() {
            if let KeyRead { tree, key: value, search: search @ Search::Find { .. }, .. } =
                self.keys[key]
            {
                let recent = self.block.recent(tree, search, value).await?;
                recent.into_iter().for_each(|index| self.want_candidate(key, index));
            }
        }
        let asked = self.keys.iter().map(|read| (read.tree, read.search, read.key));
        let found = self.block.forest.base.search_trees(asked).await?;
        for (key, candidates) in found.iter().enumerate() {
            // Any candidate may be the first to hold a value, but only one is a key's low leaf.
            let count = if self.keys[key].search == Search::Low { 1 } else { usize::MAX };
            candidates.iter().take(count).for_each(|index| self.want_candidate(key, *index));
        }
        Ok(())
    }

    async fn search_window(&mut self) -> Result<()> {
        for at in 0..self.keys.len() {
            if let KeyRead { tree, key, search: Search::Low, found: None, .. } = self.keys[at] {
                let recent = self.block.recent(tree, Search::Low, key).await?;
                recent.into_iter().for_each(|index| self.want_candidate(at, index));
            }
        }
        Ok(())
    }

    fn want_candidate(&mut self, key: usize, LeafIndex(index): LeafIndex) {
        let tree = self.keys[key].tree;
        if index < self.block.size(tree) {
            self.want_leaf(tree, index, Purpose::Candidate { key, index });
        }
    }

    fn want_leaf(&mut self, tree: TreeId, index: u64, purpose: Purpose) {
        let record = Record::Group(index >> self.block.group_level(tree));
        self.wants.push(Want { tree, record, purpose });
    }

    async fn read_records(&mut self) -> Result<()> {
        let Self { block, answers, keys, paths, wants, .. } = self;
        if wants.is_empty() {
            return Ok(());
        }
        let visit = |want: &Want<Purpose>, content: Content| match (want.purpose, content) {
            (Purpose::Leaf { place, index }, Content::Group(group)) => {
                answers[place] = Ok(Answer::Leaf(Some(group.leaf(index))));
            }
            (Purpose::Candidate { key, index }, Content::Group(group)) => {
                keys[key].consider(index, &group.leaf(index));
            }
            (Purpose::Sibling { path, level }, Content::Node(hash)) => {
                paths[path].hashes[usize::from(level)] = hash;
            }
            (Purpose::GroupOfPath { path }, Content::Group(group)) => {
                group.copy_hashes_to(&mut paths[path].leaves, 0);
            }
            (Purpose::RootOfGroup { path }, Content::Node(root)) => {
                paths[path].needed.iter_mut().for_each(|needed| needed.root = Some(root));
            }
            _ => unreachable!("each purpose wants one kind of record"),
        };
        block.read_scattered(wants, visit).await?;
        wants.clear();
        Ok(())
    }

    fn finish_keys(&mut self) {
        self.keys.iter().for_each(|read| read.finish(self.answers));
    }

    /// Hashes the levels inside groups. The paths of one tree share the vector lanes.
    fn finish_paths(&mut self) -> Result<()> {
        // Other blocks use the cache too, so nothing doubtful may enter it.
        self.block.if_still_valid(Ok(()))?;
        self.paths.sort_unstable_by_key(|path| (path.tree, path.needed.is_none()));
        for paths in self.paths.chunk_by_mut(|a, b| a.tree == b.tree) {
            let needed: SmallVec<[_; 2]> = paths.iter().map_while(|path| path.needed).collect();
            let mut leaves = std::mem::take(&mut paths[0].leaves);
            paths[1..].iter().for_each(|path| leaves.extend_from_slice(&path.leaves));
            self.block.below_read_groups(paths[0].tree, &needed, &leaves, |at, below| {
                for sibling in paths[at].unstored() {
                    paths[at].hashes[usize::from(sibling.level)] = below.get(sibling);
                }
            });
        }
        for path in self.paths.drain(..) {
            self.answers[path.place] = Ok(Answer::Path(path.hashes));
        }
        Ok(())
    }
}

impl KeyRead<'_> {
    fn consider(&mut self, index: u64, leaf: &forkwood_trees::Leaf) {
        match self.search {
            Search::Low if leaf.is_low_leaf_of(self.key) => {
                self.found = Some(low_of(self.key, index, leaf));
            }
            Search::Find { from } if leaf.key == *self.key && index >= from.0 => {
                let first = self.found.map_or(index, |other| other.index.0.min(index));
                self.found = Some(present_at(first));
            }
            _ => {}
        }
    }

    /// Leaves the answer open if it needs a low leaf, and none is proved.
    fn finish(&self, answers: &mut [Result<Answer>]) {
        answers[self.place] = Ok(match (self.found, self.search) {
            (Some(low), _) => super::batch::answer_from(low, self.find_from),
            (None, Search::Find { .. }) => Answer::Find(vec![None]),
            (None, Search::Low) => return,
        });
    }
}

impl PathRead {
    fn unstored(&self) -> impl Iterator<Item = NodeAt> + use<> {
        let (levels, index) = (self.unstored_levels, self.index);
        let sibling = move |level| NodeAt { level, position: index >> level ^ 1 };
        (0..8).filter(move |level| levels >> level & 1 == 1).map(sibling)
    }
}

fn tree_of(read: &Read) -> Option<TreeId> {
    match *read {
        Read::Leaf { tree, .. }
        | Read::Path { tree, .. }
        | Read::LowLeaf { tree, .. }
        | Read::Find { tree, .. } => Some(tree),
        _ => None,
    }
}

fn key_of(read: &Read) -> Option<&Field> {
    match read {
        Read::LowLeaf { key, .. } => Some(key),
        Read::Find { values, .. } => values.first(),
        _ => None,
    }
}

fn present_at(index: u64) -> LowLeaf {
    LowLeaf { index: LeafIndex(index), present: true }
}
