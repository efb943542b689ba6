//! A committer's work is its own until it publishes it. Then every server has it, and no answer
//! shows any of that.

use crate::draw::Draw;
use crate::net::{Net, eventually};
use crate::world::{Pair, World};
use crate::{seeds, seeds_of_every_hash};
use forkwood_store::{Command, NoPeers, Owner};
use forkwood_trees::{
    AttemptId, Field, Genesis, Item, Op, Read, ServerId, TreeId, WitnessKind, Write,
};

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
const ITEMS: usize = 600;

pub fn reader() -> Owner {
    Owner::Reader("reader".into())
}

pub fn committer(name: &str) -> Owner {
    Owner::Builder(name.into())
}

pub fn fork_of(world: &World, owner: Owner) -> Pair {
    let mut pair = world.fork_tip();
    pair.fork.set_owner(owner).unwrap();
    pair
}

/// Sends a span of each tree's items in writes of any size, with reads between.
async fn send(pair: &mut Pair, draw: &mut Draw, block: &[Vec<Item>], span: std::ops::Range<usize>) {
    let mut start = span.start;
    while start < span.end {
        let end = span.end.min(start + 1 + draw.below(100));
        let trees = TREES.into_iter().zip(block.iter().map(|items| items[start..end].to_vec()));
        pair.run(&[Write { trees: trees.collect() }.into()]).await;
        pair.run(&draw.reads(&pair.state, 8).into_iter().map(Op::Read).collect::<Vec<_>>()).await;
        start = end;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn forks_that_join_a_published_block_or_leave_it_get_their_own_answers() {
    for seed in seeds(0..4) {
        let (mut draw, mut genesis, net) = (Draw::new(seed), Genesis::default(), Net::default());
        genesis.trees.iter_mut().for_each(|tree| tree.height = 15);
        let mut worlds = [0, 1, 2].map(|_| World::new(&genesis, 2));
        worlds.iter().zip(1..).for_each(|(world, id)| net.join(ServerId(id), world.store()));
        for round in 1..=3 {
            let mut builder = fork_of(&worlds[0], committer("builder"));
            let [block, other] = [0, 1].map(|_| {
                TREES.map(|tree| draw.sound_items(&builder.state.trees[tree.at()], ITEMS, true))
            });
            let mut forks = Vec::new();
            for world in &worlds[..2] {
                for owner in [reader(), committer("validator")] {
                    let (mut early, start) = (fork_of(world, owner), draw.below(ITEMS / 4));
                    send(&mut early, &mut draw, &block, 0..start).await;
                    forks.push((early, start));
                }
            }
            send(&mut builder, &mut draw, &block, 0..ITEMS).await;
            builder.run(&[Op::Publish]).await;
            for world in &worlds[1..] {
                eventually("it has been run", async || world.store().stats().previews == round)
                    .await;
            }
            for (fork, start) in &mut forks {
                let leaves_at = *start + draw.below(ITEMS - *start);
                send(fork, &mut draw, &block, *start..leaves_at).await;
                send(fork, &mut draw, &other, leaves_at..ITEMS.min(leaves_at + 50)).await;
                fork.run(&[Read::Roots.into()]).await;
            }

            // No fork on the other servers reached the end, so they have only the publication.
            let proposal = builder.fork.propose(AttemptId(round.into()), vec![]).await.unwrap();
            let commit = Command::Commit(proposal);
            for world in &mut worlds {
                world.store().apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
                world.record(&mut builder.state, vec![]);
                assert_eq!(world.store().stats().blocks_adopted, round);
            }
            let layers = worlds.each_ref().map(|world| world.store().layer_bytes(world.tip()));
            assert!(layers[0] == layers[1] && layers[0] == layers[2]);
        }
        net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_fork_can_be_published_with_its_padding_and_reverts() {
    for seed in seeds_of_every_hash(0..8) {
        let (mut draw, net) = (Draw::new(seed), Net::default());
        draw.padded = seed % 2 == 1;
        let genesis = draw.genesis();
        let mut worlds = [0, 1].map(|_| World::new(&genesis, 2));
        worlds.iter().zip(1..).for_each(|(world, id)| net.join(ServerId(id), world.store()));
        for round in 1..=6 {
            let (mut builder, mut ops) = (fork_of(&worlds[0], committer("builder")), Vec::new());
            for _ in 0..draw.below(12) {
                ops.push(draw.op(&builder.state));
                builder.run(&ops[ops.len() - 1..]).await;
            }
            builder.run(&[Op::Publish]).await;
            eventually("it has been run", async || worlds[1].store().stats().previews == round)
                .await;
            for world in &worlds {
                let mut validator = fork_of(world, committer("validator"));
                for op in &ops {
                    validator.run(&[op.clone(), Read::Roots.into()]).await;
                }
            }
            let proposal = builder.fork.propose(AttemptId(round.into()), vec![]).await.unwrap();
            let commit = Command::Commit(proposal);
            for world in &mut worlds {
                world.store().apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
                world.record(&mut builder.state, vec![]);
            }
        }
        worlds[1].read_all_blocks().await;
        net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_only_resembles_a_published_block_keeps_its_own_meaning() {
    let world = World::new(&Genesis::default(), 2);
    let [notes, keys, slots] = TREES;
    let item = |key| Item { key: Field::from_noise(key), value: Field::ZERO };
    let write = |lists: &[(TreeId, &[Item])]| {
        Op::from(Write { trees: lists.iter().map(|(tree, it)| (*tree, it.to_vec())).collect() })
    };
    let start = write(&[(notes, &[item(1)]), (keys, &[item(1)]), (slots, &[item(1)])]);
    // A batch can pad a map, and a write cannot.
    let witness = WitnessKind::Batch { subtree_height: 0 };
    let padding = Op::Insert { tree: slots, items: vec![Item::EMPTY], witness };
    let rest = write(&[(notes, &[item(2), item(3)]), (keys, &[item(2)])]);
    let mut builder = fork_of(&world, committer("builder"));
    builder.run(&[start.clone(), padding, rest, Op::Publish]).await;

    for next in [
        write(&[(slots, &[Item::EMPTY])]),
        write(&[(notes, &[item(2)]), (notes, &[item(2)])]),
        write(&[(notes, &[item(2)]), (keys, &[item(1)])]),
        write(&[(notes, &[Item { value: 1.into(), ..item(2) }])]),
        write(&[(notes, &[item(2)]), (TreeId(9), &[])]),
    ] {
        let mut validator = fork_of(&world, reader());
        validator.run(&[start.clone(), next, Read::Roots.into()]).await;
    }
}

fn nullifiers(keys: std::ops::Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise)).into()
}

/// Whether a new fork finds the work of `ops` done, as seen by the memory that it takes.
async fn shares(world: &World, owner: Owner, ops: &[Op]) -> bool {
    let mut others = Vec::from_iter(world.store().forks().iter().flat_map(|fork| fork.holdings()));
    others.extend(world.store().kept_work().into_iter().flat_map(|work| work.holdings));
    let mut pair = fork_of(world, owner);
    pair.run(ops).await;
    pair.fork.holdings().iter().all(|own| others.iter().any(|other| other.id == own.id))
}

#[tokio::test]
async fn only_what_a_committer_has_published_is_shared_with_other_identities() {
    let world = World::new(&Genesis::default(), 2);
    let [kept, reverted, later] = [1..100, 100..200, 200..300].map(nullifiers);
    let mut builder = fork_of(&world, committer("builder"));
    builder.run(&[kept.clone(), Op::Checkpoint, reverted.clone(), Op::Revert]).await;
    let strangers = || [reader(), committer("rival")];
    assert!(shares(&world, committer("builder"), std::slice::from_ref(&kept)).await);
    for stranger in strangers() {
        assert!(!shares(&world, stranger, std::slice::from_ref(&kept)).await);
    }

    builder.run(&[Op::Publish, later.clone()]).await;
    for stranger in strangers() {
        assert!(shares(&world, stranger.clone(), std::slice::from_ref(&kept)).await);
        assert!(!shares(&world, stranger.clone(), &[kept.clone(), reverted.clone()]).await);
        assert!(!shares(&world, stranger, &[kept.clone(), later.clone()]).await);
    }
}

#[tokio::test]
async fn readers_share_with_each_other_and_a_committer_leaves_no_trace_in_their_work() {
    let (world, write) = (World::new(&Genesis::default(), 2), [nullifiers(1..100)]);
    let mut first = fork_of(&world, reader());
    first.run(&write).await;
    first.run(&[Op::Publish]).await;
    assert!(shares(&world, reader(), &write).await);
    assert!(!shares(&world, committer("builder"), &write).await);
}

fn staged_files(world: &World) -> usize {
    let names = std::fs::read_dir(world.dir.path().join("layers")).unwrap();
    names.filter(|name| name.as_ref().unwrap().path().extension().is_some()).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_staged_layer_becomes_its_block_s_or_is_removed() {
    let mut world = World::new(&Genesis::default(), 4);
    for (round, is_number_taken) in [(1, false), (2, true)] {
        let [mut winner, mut loser] = ["a", "b"].map(|name| fork_of(&world, committer(name)));
        winner.run(&[nullifiers(100 * round..100 * round + 50), Op::Publish]).await;
        loser.run(&[nullifiers(1000..1050), Op::Publish]).await;
        eventually("both are staged", async || staged_files(&world) == 2).await;
        if is_number_taken {
            let base = world.tip();
            assert!(world.commit(&mut world.fork_tip()).await);
            world.rewind(world.tip(), base).await;
        }
        assert!(world.commit(&mut winner).await);
        eventually("none is left", async || staged_files(&world) == 0).await;
        world.restart();
        world.read_all_blocks().await;
    }
}
