//! The digest of a tree's steps since its base, as docs/reference/protocol.md specifies it.
//!
//! A *step* is an item to put in a tree, or the empty item for one position of padding. A tree's
//! state is a function of its base and its steps, so equal digests mean equal roots.

use crate::{Genesis, Item, Op, TreeDigest, TreeId, TreeKind, TreeState, WitnessKind, Write};

const TAG: &[u8; 16] = b"forkwood steps 1";
/// BLAKE3 is several times faster on long inputs.
const STEPS_PER_UPDATE: usize = 1024;

/// Makes a [`TreeDigest`] from steps.
#[derive(Clone)]
pub struct StepsHasher {
    tree: TreeId,
    steps: u64,
    hasher: blake3::Hasher,
}

impl StepsHasher {
    /// Starts at the state that `tree` has in the fork's base.
    pub fn new(tree: TreeId, base: TreeState) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(TAG).update(&u64::from(tree.0).to_be_bytes());
        hasher.update(&base.size.to_be_bytes()).update(base.root.as_bytes());
        Self { tree, steps: 0, hasher }
    }

    /// How many steps it has taken.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// The digest of the steps so far.
    pub fn digest(&self) -> TreeDigest {
        TreeDigest { tree: self.tree, steps: self.steps, hash: self.hasher.finalize().into() }
    }
}

impl Extend<Item> for StepsHasher {
    fn extend<I: IntoIterator<Item = Item>>(&mut self, steps: I) {
        let steps = steps.into_iter();
        let most = steps.size_hint().1.unwrap_or(usize::MAX);
        let mut gathered = Vec::with_capacity(most.min(STEPS_PER_UPDATE));
        for step in steps {
            gathered.push([step.key.to_bytes(), step.value.to_bytes()]);
            self.steps += 1;
            // The base takes the room of one step, and BLAKE3 is quickest on aligned pieces.
            if (self.steps + 1).is_multiple_of(STEPS_PER_UPDATE as u64) {
                self.hasher.update(gathered.as_flattened().as_flattened());
                gathered.clear();
            }
        }
        self.hasher.update(gathered.as_flattened().as_flattened());
    }
}

/// Follows a fork's changes, to give the [`Op::Match`] that stands for its next writes.
pub struct ForkHasher {
    kinds: Vec<TreeKind>,
    aztec_padding: bool,
    trees: Vec<StepsHasher>,
    checkpoints: Vec<Vec<StepsHasher>>,
}

impl ForkHasher {
    /// `base` has the trees of the block or proposal that the fork builds on.
    pub fn new(genesis: &Genesis, base: &[TreeState]) -> Self {
        let trees = base.iter().zip(0..).map(|(it, tree)| StepsHasher::new(TreeId(tree), *it));
        let kinds = genesis.trees.iter().map(|spec| spec.kind).collect();
        Self {
            kinds,
            aztec_padding: genesis.aztec_padding,
            trees: trees.collect(),
            checkpoints: Vec::new(),
        }
    }

    /// Takes an op that has succeeded on the fork. For a match, give the writes that it stood for.
    ///
    /// It cannot see the padding that a batch insert leaves for an update. That tree's digests then
    /// have less padding than the fork, and so match nothing.
    pub fn note(&mut self, op: &Op) {
        match op {
            Op::Write(write) => take_write(&self.kinds, &mut self.trees, write),
            Op::Insert { tree, items, witness } => {
                self.trees[tree.at()].extend(steps(items, *witness != WitnessKind::Sequential));
            }
            Op::Checkpoint => self.checkpoints.push(self.trees.clone()),
            Op::Revert => self.trees = self.checkpoints.pop().expect("the revert has succeeded"),
            Op::Keep => drop(self.checkpoints.pop()),
            Op::Read(_) | Op::Publish | Op::Match(_) => {}
        }
    }

    /// The match for `writes`, if they came next. `None` if one may be refused for what no digest
    /// shows.
    pub fn match_for<'a>(&self, writes: impl IntoIterator<Item = &'a Write>) -> Option<Op> {
        let mut trees = self.trees.clone();
        let is_refused = |(tree, items): &(TreeId, Vec<Item>)| {
            let refuses_padding = |tree: TreeId| match self.kinds[tree.at()] {
                TreeKind::AppendOnly => false,
                TreeKind::IndexedSet => !self.aztec_padding,
                TreeKind::IndexedMap => true,
            };
            tree.at() >= self.trees.len() || refuses_padding(*tree) && items.contains(&Item::EMPTY)
        };
        for write in writes {
            if write.trees.iter().any(is_refused) {
                return None;
            }
            take_write(&self.kinds, &mut trees, write);
        }
        let changed = trees.iter().zip(&self.trees).filter(|(new, old)| new.steps > old.steps);
        Some(Op::Match(changed.map(|(new, _)| new.digest()).collect()))
    }
}

fn take_write(kinds: &[TreeKind], trees: &mut [StepsHasher], write: &Write) {
    for (tree, items) in &write.trees {
        trees[tree.at()].extend(steps(items, kinds[tree.at()] != TreeKind::IndexedMap));
    }
}

fn steps(items: &[Item], empty_items_pad: bool) -> impl Iterator<Item = Item> {
    items.iter().copied().filter(move |item| empty_items_pad || !item.is_empty())
}
