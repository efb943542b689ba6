//! Batches large enough to be cut into slices and parallel jobs give the model's answers, and let
//! other forks run.

use crate::draw::Draw;
use crate::seeds;
use crate::world::World;
use forkwood_trees::{BlockNumber, Field, Genesis, Op, Read, TreeId, WitnessKind, Write};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_writes_and_inserts_of_every_key_shape_survive_commit_and_fold() {
    for seed in seeds(0..6) {
        let (mut draw, mut genesis) = (Draw::new(seed), Genesis::default());
        // Low enough for the model to keep up with the witnesses.
        genesis.trees.iter_mut().for_each(|tree| tree.height = 17);
        let mut world = World::new(&genesis, 2);
        for round in 0..3 {
            let mut pair = world.fork_tip();
            let mut write = Write::default();
            for tree in [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
                let count = if (seed + round) % 3 == u64::from(tree.0) { 17_000 } else { 1500 };
                write =
                    write.with(tree, draw.sound_items(&pair.state.trees[tree.at()], count, true));
            }
            // The same again with a spent nullifier at the very end must leave no trace.
            let spent = write.clone().with(TreeId::NULLIFIERS, [Field::from(1)]);
            pair.run(&[spent.into(), write.into()]).await;
            // Enough paths to be read on several cores, each of which finds the trees unhashed.
            let reads = draw.reads(&pair.state, 600).into_iter();
            let paths = reads.filter(|read| matches!(read, Read::Path { .. }));
            pair.run(&paths.map(Op::Read).collect::<Vec<_>>()).await;

            let tree = draw.pick(&[TreeId::NULLIFIERS, TreeId::PUBLIC_DATA]);
            let batch = WitnessKind::Batch { subtree_height: 6 };
            let witness = if round == 1 { WitnessKind::Sequential } else { batch };
            let items = draw.sound_items(&pair.state.trees[tree.at()], 1200, round == 1);
            let mut ops = vec![Op::Insert { tree, items, witness }];
            ops.extend(draw.reads(&pair.state, 500).into_iter().map(Op::Read));
            pair.run(&ops).await;
            assert!(world.commit(&mut pair).await);
        }
        world.store().prune().await.unwrap();
        world.restart();
        for &block in &world.canonical.clone()[2..] {
            let reads = draw.reads(&world.block(block).state, 3000);
            world.read(block, &reads).await;
        }
    }
}

#[tokio::test]
async fn a_tree_that_was_far_larger_in_a_dropped_block_reads_true_once_that_is_pruned() {
    let (mut world, mut notes) = (World::new(&Genesis::default(), 3), (1..).map(Field::from));
    for count in [1, 1000, 1, 1, 1, 1, 1] {
        let mut pair = world.fork_tip();
        pair.run(&[Write::default().with(TreeId::NOTES, notes.by_ref().take(count)).into()]).await;
        assert!(world.commit(&mut pair).await);
        if count > 1 {
            world.rewind(BlockNumber(2), BlockNumber(1)).await;
        }
        drop(pair);
        world.store().prune().await.unwrap();
        world.read_all_blocks().await;
    }
}

#[tokio::test(flavor = "current_thread")]
async fn a_fork_on_the_same_block_and_thread_goes_on_during_a_large_write() {
    let world = World::new(&Genesis::default(), 2);
    let (mut large, mut small) = (world.fork_tip().fork, world.fork_tip());
    let keys = (0..400_000).map(Field::from_noise);
    let ops = [Write::default().with(TreeId::NULLIFIERS, keys).into(), Read::Roots.into()];
    let mut writing = std::pin::pin!(large.run(&ops));
    for round in 0..10 {
        assert!(futures::poll!(&mut writing).is_pending(), "round {round} waited for the write");
        let write = Write::default().with(TreeId::NULLIFIERS, [Field::from(1000 + round)]);
        let others = [write.into(), Read::Roots.into()];
        tokio::select! {
            biased;
            () = small.run(&others) => {}
            _ = &mut writing => panic!("round {round} waited for the write"),
        }
    }
    assert!(writing.await.iter().all(Result::is_ok));
}
