//! A block is the same bytes and gives the same answers whether adopted, pulled or hashed again.

use crate::draw::Draw;
use crate::seeds;
use crate::world::World;
use bytes::Bytes;
use forkwood_store::{Command, LayerSource, NoPeers};
use forkwood_trees::{AttemptId, BlockNumber, Op, Read};
use futures::future::BoxFuture;

struct Offer(Option<Bytes>);

impl LayerSource for Offer {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async { self.0.clone() })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_way_to_get_a_block_gives_the_same_layer() {
    for seed in seeds(0..9) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 9 >= 6;
        let genesis = draw.genesis();
        let mut worlds: Vec<_> = (0..4).map(|_| World::new(&genesis, 3)).collect();
        for attempt in (0..40).map(AttemptId) {
            let stamp = attempt.0.to_le_bytes().to_vec();
            // Each replica takes each part in turn, and folds and restarts at its own times.
            worlds.rotate_left(draw.below(4));
            worlds[0].store().prune().await.unwrap();
            if draw.chance(15) {
                worlds[1].restart();
            }
            let (from, mut pair) = (worlds[0].tip(), worlds[0].fork_tip());
            let to = worlds[0].block(from).header.parent;
            if draw.chance(15) && to >= worlds[0].store().chain().finalized.number {
                let rewind = Command::Rewind { attempt, from, to };
                for world in &mut worlds {
                    world.store().apply(stamp.clone(), &rewind, &NoPeers).await.unwrap().unwrap();
                    world.record_rewind(to);
                }
                continue;
            }

            // The second replica's fork reaches the same content, hashing after every operation.
            let mut validator = worlds[1].fork_tip();
            for _ in 0..draw.below(12) {
                let op = draw.op(&pair.state);
                validator.run(&[op.clone(), Op::Read(Read::Roots)]).await;
                pair.run(&[op]).await;
            }
            let commit = Command::Commit(pair.fork.propose(attempt, vec![]).await.unwrap());
            let mut layer: Option<Bytes> = None;
            for (part, world) in worlds.iter_mut().enumerate() {
                // The third pulls the layer. The fourth is offered a damaged one.
                let offer = Offer(layer.as_ref().map(|layer| {
                    let mut bytes = layer.to_vec();
                    bytes[draw.below(layer.len())] ^= u8::from(part == 3);
                    bytes.into()
                }));
                let header = world.store().apply(stamp.clone(), &commit, &offer).await.unwrap();
                let header = header.unwrap();
                let bytes = world.store().layer_bytes(header.number).unwrap();
                assert!(*layer.get_or_insert(bytes.clone()) == bytes, "replica {part} differs");
                assert_eq!(*header, *world.record(&mut pair.state, vec![]));
                let again = world.store().apply(stamp.clone(), &commit, &NoPeers).await.unwrap();
                assert_eq!(again, Ok(header));
                world.read(world.tip(), &draw.reads(&pair.state, 30)).await;
            }
        }
        for world in &mut worlds {
            world.read_all_blocks().await;
        }
    }
}
