//! The batch answers whatever the staged pass fails at, so only a direct test notices such a
//! failure.

use super::{OPEN, is_open, staged};
use crate::testing::TestChain;
use forkwood_state::options::Options;
use forkwood_trees::{Field, Item, LeafIndex, Read, TreeId, Write};

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

fn write_of(block: u64) -> Write {
    let keys = || (0..50).map(|nth| Field::from_noise(100 * block + nth));
    let slots = keys().map(|key| Item { key, value: block.into() });
    Write::default().with(TREES[0], keys()).with(TREES[1], keys()).with(TREES[2], slots)
}

/// Leaves of the base, of layers, of proposals and of the fork, and keys that are present and
/// absent in each.
fn reads_of(tree: TreeId, size: u64, nth: u64) -> Vec<Read> {
    let (index, key) = (LeafIndex(size + 5 - nth), Field::from_noise(nth));
    let scattered = LeafIndex(nth * 7919 % size);
    let mut reads =
        vec![Read::Find { tree, values: vec![key], from: LeafIndex(nth % 3 * size / 2) }];
    reads.extend([index, scattered].map(|index| Read::Leaf { tree, index }));
    reads.extend([index, scattered, scattered].map(|index| Read::Path { tree, index }));
    reads.extend((tree != TreeId::NOTES).then_some(Read::LowLeaf { tree, key }));
    reads
}

#[tokio::test]
async fn the_staged_pass_answers_nearly_every_read_and_as_the_batch_does() {
    for (shortcut_bytes, committed) in [(32, 3), (1 << 20, 3), (1 << 20, 1)] {
        let chain = TestChain::seeded(3000, Options { shortcut_bytes, ..Options::default() });
        let (mut fork, mut sealed) = (chain.fork(), Vec::new());
        for block in 0..3 {
            fork.run_one(write_of(block)).await.unwrap();
            sealed.push(chain.proposals.get(fork.seal().await.unwrap().id).unwrap());
        }
        let mut tip = chain.start.clone();
        for proposal in &sealed[..committed] {
            tip = chain.commit(&tip, proposal.writes().unwrap().0).await;
            proposal.settle(tip.clone());
        }
        let mut view = if committed == 3 { tip } else { sealed[2].start() };
        view.write(&write_of(3).into()).await.unwrap();
        let states = view.roots().await.unwrap();

        let (mut asked, mut left_open) = (0, 0);
        for nth in 0..400 {
            let reads = TREES.map(|tree| reads_of(tree, states[tree.at()].size, nth)).concat();
            let reads = Vec::from_iter(&reads);
            let [mut answers, mut expected] = [(); 2].map(|()| vec![Ok(OPEN); reads.len()]);
            staged::answer(&view, &view.block.proposals_beneath(), &reads, &mut answers)
                .await
                .unwrap();
            view.answer_in_batch(&reads, &mut expected).await.unwrap();
            for ((answer, expected), read) in answers.iter().zip(&expected).zip(reads) {
                assert!(is_open(answer) || answer == expected, "{read:?} gave {answer:?}");
                asked += 1;
                left_open += usize::from(is_open(answer));
            }
        }
        assert!(left_open * 100 < asked, "{left_open} of {asked} were left to the batch");
    }
}
