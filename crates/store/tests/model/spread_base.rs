//! Servers that each hold a part of the base, or none, give the model's answers.

use crate::draw::Draw;
use crate::net::{Net, eventually};
use crate::seeds;
use crate::world::{World, decide_everywhere};
use forkwood_store::{Options, Spread};
use forkwood_trees::{AttemptId, ServerId};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_geneses_on_two_holders_and_a_follower_with_a_tiny_window() {
    for seed in seeds(0..4) {
        let (mut draw, net) = (Draw::new(seed), Net::default());
        let genesis = draw.genesis();
        let placed = |id| Options { spread: Some(Spread::dealt(id, 1, 2)), ..Options::default() };
        let mut worlds = [1, 2, 3].map(|id| World::with(&genesis, 2, placed(id)));
        (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
        let mut pinning = worlds[2].fork_tip();
        for attempt in (0..40).map(AttemptId) {
            let at = draw.below(3);
            let (mut pair, rewinds) = (worlds[at].fork_tip(), draw.chance(15));
            for _ in 0..draw.below(12) {
                pair.run(&[draw.op(&pair.state)]).await;
            }
            decide_everywhere(&mut worlds, pair, attempt, rewinds, &mut draw).await;
            pinning.run(&[draw.op(&pinning.state)]).await;
            if draw.chance(15) {
                pinning = worlds[at].fork_tip();
                let is_folded =
                    |w: &World| w.store().stats().folded == w.store().chain().oldest.number;
                eventually("all is folded", async || worlds.iter().all(is_folded)).await;
            }
        }
        for world in &mut worlds {
            world.read_all_blocks().await;
        }
        net.dissolve().await;
    }
}
