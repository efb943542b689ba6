//! A fork gives its own view's answers until a lease, a pin or a budget ends it, and then none.

use crate::draw::Draw;
use crate::world::{Pair, World, agree, every_read};
use forkwood_store::Options;
use forkwood_trees::{BlockNumber, Code, Field, Genesis, Item, Op, Read, TreeId, Write};
use std::time::Duration;

/// Waits for the store's upkeep to bring something about. The limit only keeps a failure finite.
async fn eventually(what: &str, holds: impl Fn() -> bool) {
    for _ in 0..12_000 {
        if holds() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("it never happened that {what}");
}

/// Commits a block that overwrites every prefilled slot and adds to every tree.
async fn rewrite(world: &mut World, draw: &mut Draw) {
    let (mut pair, value) = (world.fork_tip(), Field::from(world.blocks.len() as u64));
    let slots = (0..128).map(|slot| Item { key: Field::from(slot), value });
    let mut write = Write::default().with(TreeId::PUBLIC_DATA, slots);
    for (tree, id) in pair.state.trees.iter().zip((0..).map(TreeId)) {
        write = write.with(id, draw.sound_items(tree, 10, true));
    }
    let write = Genesis::default().without_skipped_padding(write.into());
    assert!(pair.state.clone().run(&write).is_ok());
    pair.run(&[write]).await;
    assert!(world.commit(&mut pair).await);
}

async fn assert_lost(pair: &mut Pair, reason: &str) {
    for answer in pair.fork.run(&[Read::Roots.into(), Write::default().into(), Op::Keep]).await {
        let error = answer.unwrap_err();
        assert!(error.code == Code::ForkNotFound && error.message.contains(reason), "{error}");
    }
}

fn notes(count: u64, first: u64) -> Op {
    Write::default().with(TreeId::NOTES, (first..first + count).map(Field::from)).into()
}

#[tokio::test]
async fn pins_keep_pruned_and_dropped_blocks_and_all_is_freed_when_they_go() {
    let (mut world, mut draw) = (World::new(&Genesis::default(), 2), Draw::new(0));
    rewrite(&mut world, &mut draw).await;
    let (mut loser, snapshot) = (world.fork_tip(), world.store().snapshot(world.tip()).unwrap());
    rewrite(&mut world, &mut draw).await;
    let mut dropped = world.fork_tip();
    world.rewind(BlockNumber(2), BlockNumber(1)).await;
    for _ in 0..20 {
        rewrite(&mut world, &mut draw).await;
        world.store().prune().await.unwrap();
        for pair in [&mut loser, &mut dropped] {
            pair.run(&[draw.write(&pair.state, 10).into()]).await;
            pair.read_all().await;
        }
    }
    drop((loser, dropped));
    world.store().prune().await.unwrap();
    let state = &mut world.blocks[1].state;
    let reads = every_read(state);
    let expected: Vec<_> = reads.iter().map(|read| state.run(&read.clone().into())).collect();
    agree(&reads, snapshot.read(&reads).await, &expected);

    drop(snapshot);
    let store = world.store();
    eventually("one layer was left", || store.stats().layers == 1).await;
    eventually("forks held nothing", || store.stats().fork_bytes == 0).await;
    assert_eq!((store.stats().forks, store.stats().pins), (0, 0));
    world.read_all_blocks().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_fork_that_is_revoked_while_it_reads_gets_its_own_view_or_an_error() {
    let by_deadline = Options { pin_deadline: Duration::ZERO, ..Options::default() };
    let by_budget = Options { pin_budget_bytes: 0, ..Options::default() };
    let by_keys = Options { pin_budget_keys: 0, ..Options::default() };
    for (options, reason) in [(by_deadline, "deadline"), (by_budget, "budget"), (by_keys, "keys")] {
        let (mut world, mut draw) = (World::with(&Genesis::default(), 1, options), Draw::new(3));
        let mut readers = Vec::new();
        for seed in 0..12 {
            let (mut pair, mut own) = (world.fork_tip(), Draw::new(seed));
            readers.push(tokio::spawn(async move {
                loop {
                    let mut ops = vec![Op::Checkpoint, own.write(&pair.state, 10).into()];
                    ops.extend(own.reads(&pair.state, 100).into_iter().map(Op::Read));
                    ops.push(Op::Revert);
                    let expected: Vec<_> = ops.iter().map(|op| pair.state.run(op)).collect();
                    let mut answers = pair.fork.run(&ops).await;
                    let is_lost = |a: &Result<_, forkwood_trees::Error>| {
                        a.as_ref().is_err_and(|error| error.code == Code::ForkNotFound)
                    };
                    let alive = answers.iter().take_while(|answer| !is_lost(answer)).count();
                    assert!(answers.drain(alive..).all(|answer| is_lost(&answer)));
                    agree(&ops, answers, &expected[..alive]);
                    if alive < ops.len() {
                        return assert_lost(&mut pair, reason).await;
                    }
                    tokio::task::yield_now().await;
                }
            }));
            rewrite(&mut world, &mut draw).await;
            rewrite(&mut world, &mut draw).await;
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
        futures::future::try_join_all(readers).await.unwrap();
        eventually("all was folded", || world.store().stats().layers == 0).await;
        world.read_all_blocks().await;
    }
}

#[tokio::test]
async fn an_abandoned_fork_loses_its_lease_and_cannot_be_committed() {
    let options = Options { lease: Duration::from_millis(1), ..Options::default() };
    let world = World::with(&Genesis::default(), 4, options);
    let mut pair = world.fork_tip();
    eventually("the lease ran out", || pair.fork.lost().is_some()).await;
    assert_lost(&mut pair, "lease").await;
    let refusal = world.store().commit(&mut pair.fork, vec![]).await.unwrap_err();
    assert_eq!((refusal.code, world.store().tip().number), (Code::ForkNotFound, BlockNumber(0)));
}

#[tokio::test]
async fn a_fork_over_its_budget_ends_with_all_behind_it_and_harms_no_other() {
    let options = Options { fork_budget_bytes: 1 << 20, ..Options::default() };
    let mut world = World::with(&Genesis::default(), 4, options);
    let floods =
        [vec![notes(100_000, 1)], vec![notes(100, 1); 1000], vec![Op::Checkpoint; 100_000]];
    for flood in floods {
        let (mut greedy, mut modest) = (world.fork_tip(), world.fork_tip());
        modest.run(&[notes(50, 1)]).await;
        let answers = greedy.fork.run(&flood).await;
        let first_failure = answers.iter().position(Result::is_err).unwrap();
        assert!(answers[first_failure..].iter().all(Result::is_err));
        assert_lost(&mut greedy, "budget").await;
        assert!(world.store().commit(&mut greedy.fork, vec![]).await.is_err());
        modest.run(&[notes(100, 51)]).await;
        assert!(world.commit(&mut modest).await);
    }
    world.read_all_blocks().await;
}

#[tokio::test]
async fn reverted_writes_do_not_add_up_against_a_budget() {
    let options =
        Options { fork_budget_bytes: 4 << 20, forks_budget_bytes: 8 << 20, ..Options::default() };
    let world = World::with(&Genesis::default(), 4, options);
    let mut builder = world.fork_tip();
    for round in 0..400 {
        let tried = [Op::Checkpoint, notes(500, 1000 * round), Read::Roots.into(), Op::Revert];
        assert!(builder.fork.run(&tried).await.iter().all(Result::is_ok), "round {round}");
        builder.run(&[notes(2, round)]).await;
        // Memory is freed in the background.
        eventually("the memory was freed", || world.store().stats().fork_bytes < 4 << 20).await;
    }
    builder.read_all().await;
}

#[tokio::test]
async fn a_fork_answers_for_the_reverted_writes_that_it_keeps_in_memory() {
    let world = World::with(&Genesis::default(), 4, Options::default());
    let mut fork = world.store().fork(None).unwrap();
    for round in 0..8 {
        // The large write goes on in the small one's segment, which the fork then keeps.
        let tried = [notes(2, 1 + round), Op::Checkpoint, notes(20_000, 1000), Op::Revert];
        assert!(fork.run(&tried).await.iter().all(Result::is_ok));
        let is_charged = || fork.bytes() >= world.store().stats().fork_bytes / 10 * 9;
        eventually("the fork is charged with what it holds", is_charged).await;
    }
}

#[tokio::test]
async fn a_full_store_refuses_new_forks_until_old_ones_close() {
    let options = Options { forks_budget_bytes: 4 << 20, ..Options::default() };
    let world = World::with(&Genesis::default(), 4, options);
    let mut held = Vec::new();
    let refusal = loop {
        assert!(held.len() < 1000, "the budget should have run out");
        let mut fork = match world.store().fork(None) {
            Ok(fork) => fork,
            Err(refusal) => break refusal,
        };
        fork.run_one(notes(500, 1000 * held.len() as u64)).await.unwrap();
        held.push(fork);
    };
    assert_eq!(refusal.code, Code::Overloaded);
    assert!(held.iter().all(|fork| fork.lost().is_none()));
    drop(held);
    eventually("there was room again", || world.store().fork(None).is_ok()).await;
}

#[tokio::test]
async fn forks_that_grow_all_at_once_stop_at_the_budget_for_all() {
    const BUDGET: u64 = 4 << 20;
    let floods: [fn(u64) -> Vec<Op>; 2] =
        [|fork| vec![notes(20_000, 1 + 100_000 * fork)], |_| vec![Op::Checkpoint; 500]];
    for flood in floods {
        let options = Options { forks_budget_bytes: BUDGET, ..Options::default() };
        let world = World::with(&Genesis::default(), 4, options);
        let store = world.store();
        let mut forks: Vec<_> = (0..20).map(|_| store.fork(None).unwrap()).collect();
        let runs = forks.iter_mut().zip(0..).map(async |(fork, at)| fork.run(&flood(at)).await);
        let answers = futures::future::join_all(runs).await;
        assert!(answers.iter().flatten().any(Result::is_err));
        assert!(store.stats().fork_bytes < BUDGET + BUDGET / 8, "{:?}", store.stats());
    }
}

#[tokio::test]
async fn a_dropped_block_outlasts_its_ancestors_through_restarts() {
    const WINDOW: usize = 5;
    // The headers of some of those ancestors are then in the archive alone, and some are not.
    for archive_every_events in 1..=6 {
        let options = Options { archive_every_events, ..Options::default() };
        let (mut world, mut draw) =
            (World::with(&Genesis::default(), WINDOW, options), Draw::new(9));
        for branch_blocks in [4, 1, 1, 1, 1] {
            for _ in 0..branch_blocks {
                rewrite(&mut world, &mut draw).await;
            }
            world.rewind(world.tip(), BlockNumber(0)).await;
            world.store().prune().await.unwrap();
            world.restart();
            world.read_all_blocks().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_outlives_its_store_does_not_call_its_block_pruned() {
    let world = World::new(&Genesis::default(), 2);
    let snapshot = world.store().snapshot(BlockNumber(0)).unwrap();
    let reads = [Read::Roots, Read::LowLeaf { tree: TreeId::NULLIFIERS, key: Field::from(7) }];
    assert!(snapshot.read(&reads).await.iter().all(Result::is_ok));
    drop(world);
    let codes = snapshot.read(&reads).await.into_iter().map(|answer| answer.unwrap_err().code);
    assert_eq!(Vec::from_iter(codes), [Code::Unavailable; 2]);
}
