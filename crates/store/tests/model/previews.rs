//! A server runs a block that another offers ahead of its own forks, and no answer shows it.

use crate::draw::Draw;
use crate::net::{Net, eventually};
use crate::seeds;
use crate::world::{Pair, World};
use forkwood_store::{Command, NoPeers};
use forkwood_trees::{AttemptId, Genesis, Item, Op, Read, TreeId, Write};

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
const ITEMS: usize = 1500;

/// Sends a span of each tree's items in writes of any size, with reads between.
async fn send(pair: &mut Pair, draw: &mut Draw, block: &[Vec<Item>], span: std::ops::Range<usize>) {
    let mut start = span.start;
    while start < span.end {
        let end = span.end.min(start + 1 + draw.below(200));
        let trees = TREES.into_iter().zip(block.iter().map(|items| items[start..end].to_vec()));
        pair.run(&[Write { trees: trees.collect() }.into()]).await;
        pair.run(&draw.reads(&pair.state, 8).into_iter().map(Op::Read).collect::<Vec<_>>()).await;
        start = end;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn forks_that_follow_a_preview_or_leave_it_get_their_own_answers() {
    for seed in seeds(0..4) {
        let (mut draw, mut genesis, net) = (Draw::new(seed), Genesis::default(), Net::default());
        genesis.trees.iter_mut().for_each(|tree| tree.height = 15);
        let mut worlds = [0, 1, 2].map(|_| World::new(&genesis, 2));
        worlds.iter().zip(1..).for_each(|(world, id)| net.join(id, world.store()));
        for round in 1..=2 {
            let mut builder = worlds[0].fork_tip();
            let [block, other] = [0, 1].map(|_| {
                TREES.map(|tree| draw.sound_items(&builder.state.trees[tree.at()], ITEMS, true))
            });
            let whole = Write { trees: TREES.into_iter().zip(block.clone()).collect() };
            builder.run(&[whole.into(), Read::Roots.into()]).await;

            // The offers may still be on their way, and a fork that starts before that misses them.
            eventually("the second server has run every tree", async || {
                send(&mut worlds[1].fork_tip(), &mut draw, &block, 0..40).await;
                worlds[1].store().stats().previews == 3 * round
            })
            .await;
            let (mut validator, mut stranger) = (worlds[1].fork_tip(), worlds[1].fork_tip());
            let leaves_at = draw.below(ITEMS);
            send(&mut stranger, &mut draw, &block, 0..leaves_at).await;
            send(&mut stranger, &mut draw, &other, leaves_at..ITEMS).await;
            send(&mut validator, &mut draw, &block, 0..ITEMS / 2).await;
            assert_eq!(worlds[2].store().stats().previews, 0, "no fork there asked for it");

            // No fork on the second server reached the end, so only the preview can be adopted.
            let proposal = builder.fork.propose(AttemptId(round.into()), vec![]).await.unwrap();
            let commit = Command::Commit(proposal);
            for world in &mut worlds {
                world.store().apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
                world.record(&mut builder.state, vec![]);
            }
            assert_eq!(worlds[1].store().stats().blocks_adopted, round);
            let tip = worlds[0].tip();
            assert!(worlds[1].store().layer_bytes(tip) == worlds[2].store().layer_bytes(tip));
        }
        net.dissolve().await;
    }
}
