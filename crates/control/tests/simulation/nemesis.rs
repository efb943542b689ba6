//! Faults, and an operator's commands.

use crate::chain::SimChain;
use crate::holder::Disk;
use crate::world::{HOUR, MINUTE, STEP, World};
use forkwood_control::{Entry, Have, Heartbeats, Map, Setting, Version};
use forkwood_trees::ServerId;
use rand::{Rng, seq::IteratorRandom};
use std::collections::BTreeMap;

impl World {
    /// Kills or pauses a machine. One that is a fork server too stops in both roles.
    pub fn stop(&mut self, id: ServerId, time: u64) {
        let (until, is_killed) = (self.now.saturating_add(time), self.rng.random());
        if let Some(server) = self.chain.servers.get_mut(id.0 as usize - 1) {
            server.down_until = server.down_until.max(until);
        }
        if let Some(holder) = self.holders.get_mut(&id) {
            holder.down_until = holder.down_until.max(until);
            if is_killed {
                holder.crash();
            }
        }
    }

    /// Returns false, and does nothing, if more copies would be lost than is promised.
    pub fn replace_disk(&mut self, id: ServerId, disk: Disk) -> bool {
        self.holder(id).crash();
        let may = self.may_lose(&Vec::from_iter(self.holders[&id].disk.extents.keys().copied()));
        if may {
            self.holder(id).disk = disk;
        }
        may
    }

    pub fn destroy(&mut self, id: ServerId) -> bool {
        let may = self.replace_disk(id, Disk::default());
        if may {
            self.stop(id, u64::MAX);
        }
        may
    }

    /// Founds a new cluster from a survivor that has this map and chain.
    pub fn restore(&mut self, map: Map, chain: SimChain) {
        self.checks.restored_from = self.checks.restored_from.max(self.map.floor.fold_to);
        (self.map, self.chain, self.heartbeats) = (map.refounded(), chain, Heartbeats::default());
        self.drop_messages();
        self.leaderless_until = self.now + 2 * STEP;
        for holder in self.holders.values_mut() {
            holder.crash();
            holder.disk.version = Version::default();
            let is_later =
                |have: &&mut Have| have.reached().is_some_and(|it| it.0 > self.chain.tip);
            holder.disk.extents.values_mut().filter(is_later).for_each(|it| *it = Have::Foreign);
        }
    }
}

/// Remembers the past, so that it can bring it back.
#[derive(Default)]
pub struct Nemesis {
    old_disks: BTreeMap<ServerId, Disk>,
    old_heartbeats: Heartbeats,
}

impl Nemesis {
    /// Starts one fault, which lasts from seconds to hours.
    pub fn strike(&mut self, world: &mut World) {
        let time = (STEP as f64 * ((3 * HOUR / STEP) as f64).powf(world.rng.random())) as u64;
        let until = world.now + time;
        let living = world.holders.iter().filter(|(_, it)| it.down_until != u64::MAX);
        let id = *living.choose(&mut world.rng).unwrap().0;
        let only_holds = id.0 as usize > world.chain.servers.len();
        let server = world.rng.random_range(0..world.chain.servers.len());
        let zone = world.rng.random_range(0..world.layout.zones);
        match world.rng.random_range(0..24) {
            0..=2 => world.stop(id, time),
            3 => world.zone(zone).into_iter().for_each(|id| world.stop(id, time)),
            4 => world.holder(id).hung_until = until,
            5 | 6 => world.holder(id).slow_until = until,
            7 if only_holds && world.destroy(id) => world.add_holders(1),
            8 => _ = world.replace_disk(id, Disk::default()),
            9 => {
                self.old_disks =
                    world.holders.iter().map(|(&id, it)| (id, it.disk.clone())).collect()
            }
            10 => _ = self.old_disks.get(&id).map(|disk| world.replace_disk(id, disk.clone())),
            11 => damage_an_extent(world, id),
            12 => world.stop(ServerId(server as u64 + 1), time),
            13 => world.chain.servers[server].hung_until = until,
            14 => world.chain.servers[server].pinned_until = until,
            15 | 16 => self.elect(world, time.min(5 * MINUTE)),
            17 | 18 => world.late_until = until,
            19 => {
                world.commit(&Entry::Retire(id));
                world.add_holder(world.holders[&id].site.zone.parse().unwrap());
            }
            20 => world.add_holder(zone),
            21 => {
                let width = world.rng.random_range(1..=world.layout.holders.div_ceil(2) as u16);
                world.commit(&Entry::Set(vec![Setting::Width(width)]));
            }
            22 if !world.has_losses() => {
                let copies = world.layout.settings.copies;
                let copies = world.rng.random_range(copies.div_ceil(2)..=copies + 1);
                world.commit(&Entry::Set(vec![Setting::Copies(copies)]));
            }
            23 => {
                let percent = world.rng.random_range(70..=120);
                world.holder(id).capacity.disk_bytes =
                    world.layout.capacity.disk_bytes / 100 * percent;
            }
            _ => {}
        }
    }

    /// The new leader has the old one's table, an earlier one, or none.
    fn elect(&mut self, world: &mut World, time: u64) {
        match world.rng.random_range(0..3) {
            0 => self.old_heartbeats = world.heartbeats.clone(),
            1 => world.heartbeats = self.old_heartbeats.clone(),
            _ => world.heartbeats = Heartbeats::default(),
        }
        world.heartbeats.take_over();
        world.leaderless_until = world.now + time;
    }
}

fn damage_an_extent(world: &mut World, id: ServerId) {
    let extent = world.holders[&id].disk.extents.keys().copied().choose(&mut world.rng);
    if let Some(extent) = extent.filter(|&it| world.may_lose(&[it])) {
        world.holder(id).disk.extents.insert(extent, Have::Unusable);
    }
}
