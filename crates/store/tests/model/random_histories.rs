//! Any mix of operations, commits, rewinds, folds and restarts gives the model's answers.

use crate::draw::Draw;
use crate::world::{Pair, World, agree};
use crate::{seeds, seeds_of_every_hash};
use forkwood_trees::{BlockNumber, Code, Genesis, Op, Read};

const MAX_FORKS: usize = 8;

async fn live(draw: &mut Draw, genesis: &Genesis, history: usize, steps: usize) {
    let (mut world, mut forks) = (World::new(genesis, history), Vec::<Pair>::new());
    for _ in 0..steps {
        // Mostly a recent block, and sometimes a pruned one or one that does not exist.
        let back = if draw.chance(90) { draw.below(5) } else { draw.below(world.blocks.len()) };
        let block = BlockNumber(world.blocks.len().saturating_sub(back) as u64);
        let at = draw.below(forks.len().max(1));
        match draw.below(100) {
            0..45 if !forks.is_empty() => run_some(draw, &mut forks[at]).await,
            45..50 if !forks.is_empty() => {
                if world.commit(&mut forks[at]).await {
                    forks.swap_remove(at);
                }
            }
            50..64 => {
                let mut pair = world.fork_tip();
                run_some(draw, &mut pair).await;
                assert!(world.commit(&mut pair).await);
            }
            64..72 => forks.extend(world.fork(block)),
            72..80 => {
                let reads = draw.reads(&world.block(world.tip()).state, 40);
                world.read(block, &reads).await;
            }
            80..85 => world.rewind(if draw.chance(90) { world.tip() } else { block }, block).await,
            85 => world.finalize(block).await,
            86 => world.set_history(1 + draw.below(2 * history)).await,
            87 => {
                world.restart();
                for mut pair in forks.drain(..) {
                    let lost = pair.fork.run_one(Read::Roots).await.unwrap_err();
                    assert_eq!(lost.code, Code::ForkNotFound);
                }
            }
            88..94 => world.store().prune().await.unwrap(),
            _ => forks.push(world.fork_tip()),
        }
        if forks.len() > MAX_FORKS {
            forks.swap_remove(at);
        }
    }
    for mut pair in forks {
        pair.read_all().await;
    }
    world.store().prune().await.unwrap();
    world.read_all_blocks().await;
    world.restart();
    world.read_all_blocks().await;
}

/// One batch of operations, each drawn for the state that those before it lead to.
async fn run_some(draw: &mut Draw, pair: &mut Pair) {
    let (mut ops, mut expected) = (Vec::<Op>::new(), Vec::new());
    for at in 0..1 + draw.below(12) {
        ops.push(draw.op(&pair.state));
        expected.push(pair.state.run(&ops[at]));
    }
    agree(&ops, pair.fork.run(&ops).await, &expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_geneses_with_a_tiny_window() {
    for seed in seeds_of_every_hash(0..18) {
        let mut draw = Draw::new(seed);
        let (genesis, history) = (draw.genesis(), draw.pick(&[1, 2, 3, 5]));
        live(&mut draw, &genesis, history, 300).await;
    }
}

#[tokio::test]
async fn both_profiles_on_one_thread() {
    for seed in seeds(18..24) {
        let mut draw = Draw::new(seed);
        let genesis = Genesis::profile(draw.pick(&Genesis::PROFILES)).unwrap();
        live(&mut draw, &genesis, 2 + seed as usize % 8, 300).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_that_are_mostly_padding() {
    for seed in seeds_of_every_hash(24..32) {
        let mut draw = Draw::new(seed);
        draw.padded = true;
        let (genesis, history) = (draw.genesis(), draw.pick(&[1, 2, 3, 5]));
        live(&mut draw, &genesis, history, 150).await;
    }
}
