//! Hours of overlapping faults, after which only a majority is healed and all must finish.
//!
//! `SIMULATION_SEEDS=100..5000` runs other seeds of the small clusters.

use crate::chain::LEAF_BYTES;
use crate::nemesis::Nemesis;
use crate::world::{BILLION, HOUR, Layout, MINUTE, STEP, World};
use forkwood_control::{Capacity, Settings, Warning};
use forkwood_trees::ServerId;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rayon::prelude::*;
use std::panic::catch_unwind;

#[test]
fn small_clusters() {
    let seeds = std::env::var("SIMULATION_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| {
        let layout = draw_layout(&mut StdRng::seed_from_u64(seed));
        let run = || endure(&mut World::new(layout, seed), 6 * HOUR, 2 * MINUTE);
        catch_unwind(run).inspect_err(|_| println!("that was seed {seed}: {layout:?}")).is_err()
    };
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    assert_eq!(seeds.into_par_iter().filter(fails).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_thousand_servers_with_twenty_billion_leaves() {
    let layout =
        Layout { leaves: 20 * BILLION, fork_servers: 34, holders: 966, ..Layout::default() };
    endure(&mut World::new(layout, 0), 2 * HOUR, MINUTE / 2);
}

/// From 3 holders to about 80. The extents are small, so that the state grows by several.
fn draw_layout(rng: &mut StdRng) -> Layout {
    let (copies, width) =
        (*[1, 2, 3, 3, 3, 4, 5, 12].choose(rng).unwrap(), rng.random_range(1..=5));
    let (level, per_holder) = (rng.random_range(22..=24), rng.random_range(8..=20));
    let extent_bytes = LEAF_BYTES[2] << level;
    let shares_servers = rng.random_bool(0.2);
    Layout {
        leaves: (width * per_holder / 3) << level,
        level,
        fork_servers: if shares_servers { 3 } else { rng.random_range(3..10) },
        holders: (copies * (width + rng.random_range(0..3))).max(3) as usize,
        zones: rng.random_range(1..=4),
        capacity: Capacity {
            disk_bytes: per_holder * extent_bytes,
            extents: rng.random_range(10..30),
        },
        fetch_ms: *[STEP, MINUTE / 2, MINUTE, 3 * MINUTE].choose(rng).unwrap(),
        settings: Settings {
            copies: copies as u8,
            width: rng.random_range(1..=width as u16),
            dead_after_ms: *[10_000, 10 * MINUTE, 10 * MINUTE, HOUR / 2].choose(rng).unwrap(),
        },
        is_dealt: rng.random_bool(0.7),
        shares_servers,
    }
}

fn endure(world: &mut World, time: u64, mean_gap: u64) {
    let mut nemesis = Nemesis::default();
    for _ in 0..time / STEP {
        if world.rng.random_range(0..mean_gap) < STEP {
            nemesis.strike(world);
        }
        heed_warnings(world, HOUR);
        world.step();
    }
    heal_a_majority(world);
    let tip = world.chain.tip;
    world.run_until(48 * HOUR, |world| {
        heed_warnings(world, MINUTE);
        world.chain.tip > tip + 100 && world.layers() <= 16 && world.is_healed()
    });
    even_out_the_zones(world);
    world.come_to_rest(48 * HOUR);
}

/// The operator does nothing but start machines when told to.
fn heed_warnings(world: &mut World, period: u64) {
    if world.now.is_multiple_of(period)
        && let Some(Warning::LowOnRoom { lacking_bytes }) = world.health().warnings.first()
    {
        world.add_holders(lacking_bytes.div_ceil(world.layout.capacity.disk_bytes) as usize);
    }
}

/// The operator also starts machines in the zones that are named, while crowded extents are short.
fn even_out_the_zones(world: &mut World) {
    for _ in 0..4 {
        world.fall_quiet(48 * HOUR);
        let health = world.health();
        let uneven = health.warnings.into_iter().find_map(|warning| match warning {
            Warning::UnevenZones { zones, lacking_bytes } => Some((zones, lacking_bytes)),
            _ => None,
        });
        let Some((zones, bytes)) = uneven.filter(|_| health.extents.short > 0) else { return };
        for _ in 0..=bytes / world.layout.capacity.disk_bytes {
            zones.iter().for_each(|zone| world.add_holder(zone.parse().unwrap()));
        }
    }
}

/// Leaves a minority of the voters dead for good, and some holders whose extents are elsewhere too.
fn heal_a_majority(world: &mut World) {
    world.late_until = 0;
    world.run(2 * MINUTE);
    for server in &mut world.chain.servers {
        (server.down_until, server.hung_until, server.pinned_until) = (0, 0, 0);
    }
    for holder in world.holders.values_mut().filter(|it| it.down_until != u64::MAX) {
        (holder.down_until, holder.hung_until, holder.slow_until) = (0, 0, 0);
    }
    let voters = (1..=(world.chain.voters().len() as u64 - 1) / 2).map(ServerId);
    let holders = world.zone(0).into_iter().filter(|id| id.0 > world.chain.servers.len() as u64);
    for id in Vec::from_iter(voters.chain(holders.take(20))) {
        let stays = |other| other != id && world.holders[&other].down_until == 0;
        if world.fewest_copies(stays) > 0 {
            world.stop(id, u64::MAX);
        }
    }
}
