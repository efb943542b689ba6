//! A request whose inserts, roots and paths are hashed together answers as if each had run alone.

use crate::draw::Draw;
use crate::seeds;
use crate::world::{World, agree};
use forkwood_trees::{Genesis, LeafIndex, Op, Read, TreeId, WitnessKind, Write};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn long_requests_without_checkpoints_agree_with_the_model_and_can_be_committed() {
    for seed in seeds(0..12) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 3 == 0;
        let mut world = World::new(&draw.genesis(), 2);
        for _ in 0..3 {
            let mut pair = world.fork_tip();
            for length in [3, 60, 10] {
                let (mut ops, mut expected) = (Vec::new(), Vec::new());
                for _ in 0..length {
                    let op = match draw.below(10) {
                        0..2 => draw.write(&pair.state, 4).into(),
                        2..5 => draw.insert(&pair.state, 4),
                        5..7 => Read::Roots.into(),
                        _ => draw.read(&pair.state).into(),
                    };
                    expected.push(pair.state.run(&op));
                    ops.push(op);
                }
                agree(&ops, pair.fork.run(&ops).await, &expected);
            }
            assert!(world.commit(&mut pair).await);
        }
        world.read_all_blocks().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_prover_gets_every_transaction_s_witnesses_from_one_request() {
    let (mut draw, mut genesis) = (Draw::new(0), Genesis::default());
    genesis.trees.iter_mut().for_each(|tree| tree.height = 13);
    let mut world = World::new(&genesis, 2);
    let mut pair = world.fork_tip();
    let (mut ops, mut expected) = (Vec::new(), Vec::new());
    // Enough for levels that are hashed on several cores.
    for _ in 0..600 {
        let mut items = |tree: TreeId| draw.sound_items(&pair.state.trees[tree.at()], 2, false);
        let index = LeafIndex(pair.state.trees[TreeId::NOTES.at()].leaves.len() as u64);
        let batch = WitnessKind::Batch { subtree_height: 1 };
        let transaction = [
            Read::Roots.into(),
            Read::Path { tree: TreeId::NOTES, index }.into(),
            Write::default().with(TreeId::NOTES, items(TreeId::NOTES)).into(),
            Op::Insert {
                tree: TreeId::NULLIFIERS,
                items: items(TreeId::NULLIFIERS),
                witness: batch,
            },
            Op::Insert {
                tree: TreeId::PUBLIC_DATA,
                items: items(TreeId::PUBLIC_DATA),
                witness: WitnessKind::Sequential,
            },
        ];
        expected.extend(transaction.iter().map(|op| pair.state.run(op)));
        ops.extend(transaction);
    }
    agree(&ops, pair.fork.run(&ops).await, &expected);
    assert!(world.commit(&mut pair).await);
    world.read_all_blocks().await;
}
