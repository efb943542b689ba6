//! No answer depends on what other forks did, though forks with the same content share its work.

use crate::draw::Draw;
use crate::naive::{Expected, State};
use crate::seeds;
use crate::world::{Pair, World, agree};
use forkwood_store::Fork;
use forkwood_trees::{Field, Genesis, Item, Op, Read, TreeId, WitnessKind, Write};

const FORKS: usize = 24;

/// What most forks write to each tree.
type Content = Vec<Vec<Item>>;

/// One client's operations, with the model's answers.
struct Script {
    state: State,
    ops: Vec<Op>,
    expected: Vec<Expected>,
}

impl Script {
    /// Writes `content` in cuts of its own. On the way it reads, goes back and strays.
    fn new(draw: &mut Draw, base: &State, content: &Content, detours: &[Write]) -> Self {
        let mut script = Self { state: base.clone(), ops: Vec::new(), expected: Vec::new() };
        let (cut, reads) = (draw.pick(&[3, 10, 40, 1000]), draw.pick(&[0, 1, 5]));
        let (mut done, mut saved) = (vec![0; content.len()], Vec::new());
        let strays = draw.chance(30);
        while content.iter().zip(&done).any(|(items, &done)| done < items.len()) {
            match draw.below(20) {
                0 => {
                    script.push(Op::Checkpoint);
                    saved.push(done.clone());
                }
                1 if !saved.is_empty() => {
                    script.push(Op::Revert);
                    done = saved.pop().unwrap();
                }
                2 => {
                    let detour = detours[draw.below(detours.len())].clone();
                    let ops = [Op::Checkpoint, detour.into(), draw.read(base).into(), Op::Revert];
                    ops.into_iter().for_each(|op| script.push(op));
                }
                3 if strays => script.push(detours[draw.below(detours.len())].clone().into()),
                _ => script.push(next_cut(draw, base, content, &mut done, cut)),
            }
            draw.reads(&script.state, reads).into_iter().for_each(|read| script.push(read.into()));
        }
        script.push(Read::Roots.into());
        script
    }

    fn push(&mut self, op: Op) {
        self.expected.push(self.state.run(&op));
        self.ops.push(op);
    }
}

fn next_cut(
    draw: &mut Draw,
    base: &State,
    content: &Content,
    done: &mut [usize],
    cut: usize,
) -> Op {
    let mut write = Write::default();
    for (at, (items, done)) in content.iter().zip(done).enumerate() {
        let items = &items[*done..items.len().min(*done + draw.below(cut + 1))];
        *done += items.len();
        if write.trees.is_empty() && base.trees[at].indexed() && cut <= 10 && draw.chance(20) {
            let batch = WitnessKind::Batch { subtree_height: 1 };
            let witness = draw.pick(&[WitnessKind::Sequential, batch]);
            return Op::Insert { tree: TreeId(at as u8), items: items.to_vec(), witness };
        }
        if !items.is_empty() {
            write = write.with(TreeId(at as u8), items.iter().copied());
        }
    }
    write.into()
}

async fn slots(seed: u64, padded: bool) {
    let (mut draw, mut genesis) = (Draw::new(seed), Genesis::default());
    draw.padded = padded;
    genesis.trees.truncate(3);
    genesis.trees.swap(0, seed as usize % 3);
    genesis.trees.iter_mut().for_each(|tree| tree.height = 12);
    let mut world = World::new(&genesis, 1);
    for _ in 0..3 {
        let base = &world.block(world.tip()).state;
        let items = |tree| match draw.padded {
            true => draw.padded_items(tree, 4),
            false => draw.sound_items(tree, 120, true),
        };
        let content: Content = base.trees.iter().map(items).collect();
        let detours: Vec<Write> = (0..3).map(|_| draw.write(base, 8)).collect();
        let scripts: Vec<_> =
            (0..FORKS).map(|_| Script::new(&mut draw, base, &content, &detours)).collect();

        let run = |Script { state, ops, expected }| {
            let (mut fork, batch) = (world.fork_tip().fork, draw.pick(&[1, 4, 1000]));
            // Some clients leave half way, and others must not miss what they shared.
            let leaves_after = if draw.chance(25) { draw.below(ops.len()) } else { usize::MAX };
            tokio::spawn(async move {
                for (at, (ops, expected)) in
                    ops.chunks(batch).zip(expected.chunks(batch)).enumerate()
                {
                    if at * batch >= leaves_after {
                        // Dropped in the middle of an operation, if it has to wait at all.
                        futures::FutureExt::now_or_never(fork.run(ops));
                        return None;
                    }
                    agree(ops, fork.run(ops).await, expected);
                    tokio::task::yield_now().await;
                }
                Some(Pair { fork, state })
            })
        };
        let finished = futures::future::try_join_all(scripts.into_iter().map(run)).await.unwrap();
        let mut pairs: Vec<Pair> = finished.into_iter().flatten().collect();
        let mut winner = pairs.swap_remove(draw.below(pairs.len()));
        assert!(world.commit(&mut winner).await);
        for loser in &mut pairs[..3] {
            assert!(!world.commit(loser).await);
            loser.read_all().await;
        }
    }
    world.read_all_blocks().await;
    assert_eq!(world.store().stats().blocks_rehashed, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn forks_that_race_through_the_same_content_each_get_their_own_answers() {
    for seed in seeds(0..6) {
        slots(seed, false).await;
    }
}

#[tokio::test]
async fn so_do_forks_that_take_turns_on_one_thread() {
    for seed in seeds(6..9) {
        slots(seed, false).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn so_do_forks_that_cut_and_leave_each_other_in_the_middle_of_padding() {
    for seed in seeds(9..12) {
        slots(seed, true).await;
    }
}

fn nullifiers(keys: std::ops::Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise)).into()
}

#[tokio::test]
async fn forks_that_revert_the_same_writes_still_end_on_one_trail() {
    let world = World::new(&Genesis::default(), 1);
    let mut forks = Vec::new();
    for _ in 0..4 {
        let mut pair = world.fork_tip();
        for tx in 1..300 {
            let end = if tx % 7 == 0 { Op::Revert } else { Op::Keep };
            pair.run(&[Op::Checkpoint, nullifiers(2 * tx..2 * tx + 2), end]).await;
        }
        pair.run(&[Read::Roots.into()]).await;
        forks.push(pair.fork);
    }
    assert!(forks.iter().all(|fork| fork.holdings() == forks[0].holdings()));
}

#[tokio::test]
async fn tries_that_are_hashed_and_reverted_leave_the_right_hashes_behind() {
    let (world, mut draw) = (World::new(&Genesis::default(), 1), Draw::new(1));
    let mut pair = world.fork_tip();
    for round in 1..4 {
        pair.run(&[nullifiers(1000 * round..1000 * round + 200)]).await;
        for _ in 0..3 {
            let tried = draw.write(&pair.state, 8).into();
            pair.run(&[Op::Checkpoint, tried, Read::Roots.into(), Op::Revert]).await;
        }
        pair.read_all().await;
    }
}

#[tokio::test]
async fn a_fork_that_shares_the_start_of_a_huge_write_keeps_little_of_it_alive() {
    let world = World::new(&Genesis::default(), 1);
    let [mut huge, mut small] = [0, 1].map(|_| world.fork_tip().fork);
    huge.run_one(nullifiers(1..100_000)).await.unwrap();
    small.run_one(nullifiers(1..3)).await.unwrap();
    let held = |fork: &Fork| fork.holdings().iter().map(|holding| holding.bytes).sum::<u64>();
    assert!(4 * held(&small) < held(&huge), "{} of {}", held(&small), held(&huge));
}
