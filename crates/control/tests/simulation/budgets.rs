//! A chain whose window fits never stands, whatever the servers' memory and whoever keeps layers.

use crate::chain::{BUDGET, SLOT, WINDOW};
use crate::world::{HOUR, Layout, MINUTE, World};
use forkwood_control::{Full, IndexedKeys, KeyBudget, Load};
use forkwood_trees::ServerId;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;

const BLOCK_KEYS: u64 = 1000;

/// Blocks of mixed sizes, on servers of which some have just the memory for the window.
fn mixed(seed: u64) -> World {
    let mut world = World::new(Layout::roomy(4, 1), seed);
    let (rng, chain) = (&mut world.rng, &mut world.chain);
    let (large, small) = (rng.random_range(1..200), rng.random_range(0..200));
    chain.block_keys = [vec![BLOCK_KEYS; large], vec![rng.random_range(0..100); small]].concat();
    for server in &mut chain.servers {
        let blocks = 7 << rng.random_range(0..6);
        let [bytes, keys] = [7 << rng.random_range(0..6), blocks].map(|it| it * BLOCK_KEYS);
        server.report.budget = Load { bytes, keys, layers: BUDGET };
        server.window_keys = WINDOW * BLOCK_KEYS * rng.random_range(1..3);
    }
    world.run(MINUTE);
    world
}

#[test]
fn no_pin_and_no_dead_server_halts_a_chain_whose_window_fits() {
    (0..48).into_par_iter().for_each(|seed| {
        let mut world = mixed(seed);
        let [pinned, dead] = [(); 2].map(|()| world.rng.random_range(0..8));
        let holder = *world.in_use().first().unwrap();
        world.chain.servers[pinned].pinned_until = if seed % 2 == 0 { u64::MAX } else { 0 };
        match seed % 3 {
            0 => world.stop(ServerId(dead as u64 + 1), u64::MAX),
            1 => world.stop(holder, u64::MAX),
            _ => world.holder(holder).slow_until = u64::MAX,
        }
        for _ in 0..HOUR / SLOT / 2 {
            let tip = world.chain.tip;
            world.run_until(3 * SLOT, |world| world.chain.tip > tip);
        }
    });
}

#[test]
fn beside_a_dead_follower_a_holder_that_is_late_keeps_its_extents() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    world.chain.servers.iter_mut().for_each(|it| it.report.budget.layers = 20);
    world.stop(ServerId(8), u64::MAX);
    world.run(30 * SLOT);
    world.stop(*world.in_use().first().unwrap(), 10 * SLOT);
    world.run(10 * MINUTE);
    assert_eq!((world.fetched(), world.refused_commits), (0, 0));
}

#[test]
fn holders_fold_nothing_that_a_server_which_copies_may_read_until_the_budget_is_spent() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    world.chain.is_being_copied = true;
    let fold_to = world.map.floor.fold_to;
    world.run_until(HOUR, |world| world.map.floor.fold_to > fold_to);
    assert!((BUDGET..BUDGET + 2).contains(&(world.chain.oldest - fold_to.0)));
    world.run(HOUR);
    assert_eq!(world.refused_commits, 0);
}

#[test]
fn the_floor_rises_as_far_as_extents_are_held() {
    // A block fills several extents, so the newest of the window never has all of its own.
    let layout = Layout { leaves: 0, level: 14, ..Layout::roomy(3, 1) };
    let capacity = forkwood_control::Capacity { extents: 10_000, ..layout.capacity };
    let mut world = World::new(Layout { capacity, ..layout }, 0);
    world.has_builders = false;
    world.run(MINUTE);
    let held = world.chain.tip;
    (0..WINDOW + 8).for_each(|_| _ = world.chain.commit(None));
    world.run_until(MINUTE, |world| world.map.floor.fold_to.0 >= held - 20);
    assert!(world.map.floor.fold_to.0 < world.chain.oldest);
}

/// The keys of a window of `history` blocks, and of the blocks that rewinds have dropped.
struct Reorgs {
    history: usize,
    /// Each block's parent and keys.
    blocks: Vec<(usize, u64)>,
    /// The window, oldest first.
    canonical: Vec<usize>,
}

impl Reorgs {
    fn commit(&mut self, keys: u64) {
        self.blocks.push((*self.canonical.last().unwrap(), keys));
        self.canonical.push(self.blocks.len() - 1);
        self.canonical.drain(..self.canonical.len().saturating_sub(self.history));
    }

    fn keys(&self) -> IndexedKeys {
        let mut dropped = std::collections::BTreeSet::new();
        for newest in self.blocks.len().saturating_sub(self.history)..self.blocks.len() {
            let lineage = std::iter::successors(Some(newest), |&it| Some(self.blocks[it].0));
            let is_dropped = |it: &usize| *it > self.canonical[0] && !self.canonical.contains(it);
            dropped.extend(lineage.take_while(is_dropped));
        }
        IndexedKeys {
            window: self.canonical[1..].iter().map(|&it| self.blocks[it].1).sum(),
            dropped: dropped.iter().map(|&it| self.blocks[it].1).sum(),
            piled: 0,
        }
    }
}

const FOR_16_BLOCKS: KeyBudget =
    KeyBudget { window: 16 * BLOCK_KEYS, with_dropped: 32 * BLOCK_KEYS, pins: 0 };

#[test]
fn no_reorgs_halt_a_chain_whose_window_fits() {
    let mut chain = Reorgs { history: 16, blocks: vec![(0, 0)], canonical: vec![0] };
    let (mut rng, mut most_dropped) = (StdRng::seed_from_u64(0), 0);
    for _ in 0..5000 {
        assert_eq!(chain.keys().refusal(BLOCK_KEYS, FOR_16_BLOCKS), None);
        chain.commit(BLOCK_KEYS);
        if rng.random_ratio(1, 8) {
            chain.canonical.truncate(rng.random_range(1..=chain.canonical.len()));
        }
        most_dropped = most_dropped.max(chain.keys().dropped);
    }
    assert!(most_dropped > FOR_16_BLOCKS.window);
}

#[test]
fn a_window_that_does_not_fit_is_refused_until_it_is_shorter() {
    for (is_dropping, full) in [(false, Full::Window), (true, Full::Dropped)] {
        let mut chain = Reorgs { history: 64, blocks: vec![(0, 0)], canonical: vec![0] };
        while chain.keys().refusal(BLOCK_KEYS, FOR_16_BLOCKS).is_none() {
            chain.commit(BLOCK_KEYS);
            chain.canonical.truncate(if is_dropping { 1 } else { usize::MAX });
            assert!(chain.blocks.len() <= 33);
        }
        assert_eq!(chain.keys().refusal(BLOCK_KEYS, FOR_16_BLOCKS), Some(full));
        chain.history = 16;
        chain.canonical.drain(..chain.canonical.len().saturating_sub(16));
        assert_eq!(chain.keys().refusal(BLOCK_KEYS, FOR_16_BLOCKS), None);
    }
}
