//! A block's requests, all at once or in steps with reads between them.

use super::Suite;
use crate::Blocks;
use forkwood_bench::data::{Origin, SeededRng};
use forkwood_trees::{BlockNumber, Field, LeafIndex, Op, Read, TreeId};

const TXS_PER_WRITE: u64 = 20;

impl Suite<'_> {
    pub(super) fn block_at_once(&mut self, base: BlockNumber) -> Vec<Op> {
        vec![self.blocks.next_write(base, self.setup.txs), Read::Roots.into()]
    }

    pub(super) fn block_in_steps(&mut self, base: BlockNumber) -> Vec<Vec<Op>> {
        let recipe = self.blocks.next(base, self.setup.txs);
        let Blocks { origin, rng, .. } = &mut self.blocks;
        let step = |first: u64| {
            let write = recipe.write(origin, first..recipe.txs.min(first + TXS_PER_WRITE));
            [write.into()].into_iter().chain(ten_reads(origin, rng).map(Op::Read)).collect()
        };
        let steps = (0..recipe.txs).step_by(TXS_PER_WRITE as usize).map(step);
        steps.chain([vec![Read::Roots.into()]]).collect()
    }
}

fn ten_reads(origin: &Origin, rng: &mut SeededRng) -> impl Iterator<Item = Read> + use<> {
    const NOTES: TreeId = TreeId::NOTES;
    const NULLIFIERS: TreeId = TreeId::NULLIFIERS;
    const PUBLIC_DATA: TreeId = TreeId::PUBLIC_DATA;
    let lows = [NULLIFIERS, NULLIFIERS, PUBLIC_DATA, PUBLIC_DATA]
        .map(|tree| Read::LowLeaf { tree, key: Field::from_noise(rng.word()) });
    let mut index = |tree| LeafIndex(rng.below(origin.seeded(tree).size()));
    let leaves =
        [NOTES, NULLIFIERS, PUBLIC_DATA].map(|tree| Read::Leaf { tree, index: index(tree) });
    let paths = [NOTES, NULLIFIERS].map(|tree| Read::Path { tree, index: index(tree) });
    let values = vec![origin.seeded(NOTES).key(index(NOTES))];
    let find = Read::Find { tree: NOTES, values, from: LeafIndex(0) };
    lows.into_iter().chain(leaves).chain(paths).chain([find])
}
