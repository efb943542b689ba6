//! Applying the writes that a witness carries: to check the block's roots, and for a prover.

use crate::format::{Parts, bad};
use crate::state::PartialState;
use crate::steps::{Step, StepReader};
use crate::tree::Tree;
use forkwood_trees::{Code, Error, Genesis, Item, Result, SequentialWitness, TreeId, TreeState};

/// A verified witness, part of the way through its own writes. Each tree goes at its own pace.
pub struct Replay {
    state: PartialState,
    after: Vec<TreeState>,
    trees: Vec<Remaining>,
    /// A step that failed has been read, so no later call may go on without it.
    failure: Option<Error>,
}

struct Remaining {
    reader: StepReader,
    bytes: Vec<u8>,
    read_bytes: usize,
}

impl Replay {
    /// [`PartialState::verify`] for a witness that has the block's writes.
    pub fn start(witness: &[u8], genesis: &Genesis, parent: &[TreeState]) -> Result<Self> {
        Self::start_within(witness, genesis, parent, crate::MAX_MEMORY_BYTES)
    }

    /// [`PartialState::verify_within`] for a witness that has the block's writes.
    pub fn start_within(
        witness: &[u8],
        genesis: &Genesis,
        parent: &[TreeState],
        memory_bytes: u64,
    ) -> Result<Self> {
        let parts = Parts::of(witness)?;
        if parts.claim.items.is_none() {
            return Err(Code::Unavailable.because("the witness was made without the writes"));
        }
        let state = PartialState::of(&parts, genesis, parent, memory_bytes)?;
        let mut trees = Vec::new();
        for (spec, mut bytes) in genesis.trees.iter().zip(parts.steps) {
            let reader = StepReader::start(spec, &mut bytes)?;
            trees.push(Remaining { reader, bytes: bytes.into(), read_bytes: 0 });
        }
        Ok(Self { state, after: parts.claim.after, trees, failure: None })
    }

    /// The tree's steps that are still to be applied, in the order of writing.
    pub fn steps(&self, tree: TreeId) -> impl Iterator<Item = Step> {
        self.trees.get(tree.at()).into_iter().flat_map(|tree| {
            let (mut reader, mut rest) = (tree.reader, &tree.bytes[tree.read_bytes..]);
            let steps = std::iter::from_fn(move || reader.next(&mut rest).ok()?);
            steps.filter(|step| *step != Step::Padding(0))
        })
    }

    /// Applies the next `count` items of an indexed tree, or all that are left, and gives the
    /// witnesses that a sequential insert would. Padding is applied too, and does not count.
    ///
    /// An item's witnesses take 64 bytes a level and 300 more. A few hundred items a call fill the
    /// hash kernel. They are proved only once [`Replay::finish`] has given the roots that you trust.
    pub fn insert(&mut self, tree: TreeId, count: usize) -> Result<SequentialWitness> {
        self.state.tree_mut(tree)?.spec.check_indexed()?;
        let mut witness = SequentialWitness::default();
        self.apply(tree, count, |tree, item| tree.insert_next(item, &mut witness))?;
        self.state.tree_mut(tree)?.complete_in_turn(&mut witness);
        Ok(witness)
    }

    /// Applies the rest of the writes, and gives the roots and sizes that they lead to. It fails
    /// unless those are what the witness says. **Compare them with the block's.**
    pub fn finish(mut self) -> Result<Vec<TreeState>> {
        for tree in (0..self.trees.len() as u8).map(TreeId) {
            self.apply(tree, usize::MAX, |tree, item| tree.take(item, |_, _| ()))?;
            let (claimed, tree) = (self.after[tree.at()], self.state.tree_mut(tree)?);
            if tree.state() != claimed {
                return Err(bad(format!("has writes that do not give its {}", tree.spec.name)));
            }
        }
        Ok(self.after)
    }

    fn apply(
        &mut self,
        tree: TreeId,
        mut count: usize,
        mut take: impl FnMut(&mut Tree, Item) -> Result<()>,
    ) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let Remaining { reader, bytes, read_bytes } = &mut self.trees[tree.at()];
        let (tree, mut rest) = (self.state.tree_mut(tree)?, &bytes[*read_bytes..]);
        while count > 0
            && let Some(step) = reader.next(&mut rest)?
        {
            let taken = match step {
                Step::Item(item) => take(tree, item).map(|()| count -= 1),
                Step::Padding(positions) => tree.pad(positions.into()),
            };
            if let Err(error) = taken {
                let failure = bad(format!("has a write that fails: {}", error.message));
                return Err(self.failure.insert(failure).clone());
            }
            tree.forget_marks();
        }
        *read_bytes = bytes.len() - rest.len();
        Ok(())
    }
}
