//! Fork servers give the model's answers while their holders lag, lose power and move extents.

use crate::draw::Draw;
use crate::fleet::Fleet;
use crate::seeds_of_every_hash;
use crate::world::{World, decide_everywhere, every_read};
use forkwood_store::{Floor, Holder, Options};
use forkwood_trees::{AttemptId, Item, ServerId, TreeId, Write};

const HOLDERS: [u64; 4] = [11, 12, 13, 14];

/// Some holder may stop or start, an extent may move, and the floor rises as far as it can. Every
/// extent keeps a holder that is up and has followed it.
async fn stir(fleet: &mut Fleet, worlds: &[World], draw: &mut Draw) {
    let extents = fleet.extents_at(&worlds[0].store().tip());
    let (one, other) = (draw.pick(&HOLDERS), draw.pick(&HOLDERS));
    if !fleet.up().contains(&one) {
        Holder::verify(fleet.disks[&one].0.path(), &|_, _| ()).unwrap();
        fleet.start(one).await;
        fleet.follow(one).await;
    } else if draw.chance(20) && extents.iter().all(|&extent| fleet.serving(extent) != [one]) {
        fleet.cut_power(one, draw.below(1000) as u64).await;
    }
    for &extent in &extents {
        let (serving, taker) = (fleet.serving(extent), draw.pick(&fleet.up()));
        if serving.len() > 2 {
            fleet.holder(draw.pick(&serving)).release(extent).await.unwrap();
        } else if serving.len() < 2 || draw.chance(10) {
            fleet.take(taker, extent, &serving).await;
            if serving.is_empty() {
                fleet.follow(taker).await;
            }
        }
    }

    for world in worlds {
        world.store().prune().await.unwrap();
    }
    if draw.chance(60) {
        let pinned = worlds.iter().map(|world| world.store().floor_needs().pinned);
        fleet.floor.fold_to = pinned.min().unwrap();
    }
    for id in fleet.up() {
        if id != other || extents.iter().any(|&extent| fleet.serving(extent) == [id]) {
            fleet.follow(id).await;
        }
    }
    if draw.chance(50) {
        fleet.floor.drop_to = fleet.floor.fold_to;
    }
    for world in worlds {
        let mut routes = fleet.routes();
        routes.rotate_left(draw.below(HOLDERS.len()));
        world.store().set_routes(fleet.level, routes);
        world.store().set_floor(Some(fleet.floor));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_geneses_on_holders_that_lag_lose_power_and_move_extents() {
    let mut most_extents = 0;
    for seed in seeds_of_every_hash(0..6) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 2 == 1;
        let mut genesis = draw.genesis();
        genesis.trees[..3].iter_mut().for_each(|tree| tree.height = tree.height.max(16));
        let mut fleet = Fleet::new(&genesis, draw.pick(&[12, 12, 13]));
        let options =
            |top_only| Options { top_only, floor: Some(Floor::default()), ..Options::default() };
        let mut worlds = [true, false].map(|top_only| World::with(&genesis, 2, options(top_only)));
        (1..).zip(&worlds).for_each(|(id, world)| fleet.net.join(ServerId(id), world.store()));
        for id in HOLDERS {
            let mut extents = fleet.extents_at(&worlds[0].store().tip());
            extents.retain(|extent| u64::from(extent.tree.0) % 2 == id % 2);
            fleet.seed(id, &extents).await;
            fleet.follow(id).await;
        }
        fleet.routes();
        let mut pinning = worlds[1].fork_tip();
        for attempt in (0..40).map(AttemptId) {
            stir(&mut fleet, &worlds, &mut draw).await;
            if attempt.0 == 15 {
                worlds[1].store().drop_base().await.unwrap();
            }
            let at = draw.below(2);
            let (mut pair, rewinds) = (worlds[at].fork_tip(), draw.chance(15));
            for _ in 0..draw.below(12) {
                pair.run(&[draw.op(&pair.state)]).await;
                // Padding takes the trees through several extents, and costs the model little.
                let padding = (TreeId(draw.below(3) as u8), vec![Item::EMPTY; draw.below(600)]);
                pair.run(&[Write { trees: vec![padding] }.into()]).await;
            }
            decide_everywhere(&mut worlds, pair, attempt, rewinds, &mut draw).await;
            pinning.run(&[draw.op(&pinning.state)]).await;
            if draw.chance(40) {
                pinning = worlds[at].fork_tip();
            }
        }
        assert!(worlds[0].store().stats().folded.0 > 10, "too little was read from holders");
        most_extents = most_extents.max(fleet.extents_at(&worlds[0].store().tip()).len());
        let world = &mut worlds[draw.below(2)];
        world.read(world.tip(), &every_read(&world.block(world.tip()).state)).await;
        fleet.net.dissolve().await;
    }
    assert!(most_extents >= 9, "only {most_extents} extents");
}
