//! What must hold at every step, and at the end. These look at the disks, and not at the map's
//! opinion of them.

use crate::chain::BUDGET;
use crate::holder::SimHolder;
use crate::world::{HOUR, LONGEST_DELAY, MINUTE, STEP, World};
use forkwood_control::{Chain, Floor, Have};
use forkwood_trees::{BlockNumber, ExtentId, ServerId, TreeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Checks {
    /// The copies of each extent that faults have destroyed and that are not yet made up for,
    /// with the leaders' time of the last.
    losses: BTreeMap<ExtentId, (usize, u64)>,
    led_ms: u64,
    /// The holders whose removal the operator has asked for.
    pub retired: BTreeSet<ServerId>,
    /// For how long a leader and a quorum of each extent have worked.
    sound_ms: u64,
    /// For each block that was the oldest, how far holders were told to fold meanwhile.
    told: BTreeMap<u64, u64>,
    /// A restore has put the floor back from this block, to which holders may have folded.
    pub restored_from: BlockNumber,
}

/// For each tree and each of its extents, a number of copies.
struct Counts(Vec<Vec<usize>>);

impl Counts {
    fn of(&self, extent: ExtentId) -> usize {
        self.0[extent.tree.at()].get(extent.number as usize).copied().unwrap_or(0)
    }
}

impl World {
    pub fn extents_at(&self, block: BlockNumber) -> impl Iterator<Item = ExtentId> + use<> {
        let (level, trees) = (self.map.level, self.chain.sizes(block).into_iter().zip(0..));
        trees.flat_map(move |(size, tree)| level.extents(TreeId(tree), size))
    }

    /// A removed holder is told nothing more, so what it has left is neither a copy nor a surplus.
    fn members(&self) -> impl Iterator<Item = (&ServerId, &SimHolder)> {
        self.holders.iter().filter(|(id, _)| !self.map.removed.contains(id))
    }

    /// Counts the usable copies on these holders.
    fn count(&self, counts_holder: impl Fn(ServerId) -> bool) -> Counts {
        let mut counts = vec![Vec::new(); 3];
        for (_, holder) in self.members().filter(|(id, _)| counts_holder(**id)) {
            for (extent, have) in &holder.disk.extents {
                let (tree, at): (&mut Vec<_>, _) =
                    (&mut counts[extent.tree.at()], extent.number as usize);
                tree.resize(tree.len().max(at + 1), 0);
                let drop_to = self.map.floor.drop_to;
                tree[at] +=
                    usize::from(matches!(*have, Have::Whole { folded } if folded >= drop_to));
            }
        }
        Counts(counts)
    }

    /// The fewest usable copies that these holders have of any extent that reads need.
    pub fn fewest_copies(&self, counts_holder: impl Fn(ServerId) -> bool) -> usize {
        let counts = self.count(counts_holder);
        self.extents_at(self.map.floor.fold_to).map(|it| counts.of(it)).min().unwrap()
    }

    /// Counts one more loss of each of these, unless that would pass what is promised.
    pub fn may_lose(&mut self, extents: &[ExtentId]) -> bool {
        let quorum = usize::from(self.map.floor.quorum);
        let majority = usize::from(self.map.settings.copies) / 2 + 1;
        let survivable = if quorum == 0 { majority } else { quorum.min(majority) } - 1;
        let Checks { losses, led_ms, .. } = &mut self.checks;
        let lost =
            |losses: &BTreeMap<_, (usize, _)>, extent| losses.get(extent).map_or(0, |it| it.0);
        let may = extents.iter().all(|extent| lost(losses, extent) < survivable);
        for extent in extents.iter().filter(|_| may) {
            losses.insert(*extent, (lost(losses, extent) + 1, *led_ms));
        }
        may
    }

    pub fn has_losses(&self) -> bool {
        !self.checks.losses.is_empty()
    }

    pub fn check(&mut self) {
        let (floor, now) = (self.map.floor, self.now);
        let (quorum, copies) = (usize::from(floor.quorum), usize::from(self.map.settings.copies));
        let counts = self.count(|_| true);
        for extent in self.extents_at(floor.fold_to) {
            let (left, lost) =
                (counts.of(extent), self.checks.losses.get(&extent).map_or(0, |it| it.0));
            assert!(quorum == 0 || left > 0, "{extent} has lost its last copy at {now}");
            assert!(
                left + lost >= quorum,
                "{extent} has {left} copies after {lost} losses at {now}"
            );
        }

        // A loss is over once it is made up for, and no message from before it is on its way.
        self.checks.led_ms += if self.has_leader() { STEP } else { 0 };
        let Checks { losses, led_ms, .. } = &mut self.checks;
        losses.retain(|&it, (_, at)| counts.of(it) < copies || *led_ms < *at + 4 * LONGEST_DELAY);

        let keeps_pace = |id| self.holders[&id].works(now) && self.holders[&id].slow_until <= now;
        let working = self.count(|id| keeps_pace(id) && !self.map.has_removed(id));
        let is_sound = self.has_leader()
            && self.late_until <= now
            && !self.map.holders.is_empty()
            && self.extents_at(self.chain.oldest()).all(|it| working.of(it) >= quorum);
        self.checks.sound_ms = if is_sound { self.checks.sound_ms + STEP } else { 0 };
        let (oldest, Floor { fold_to, drop_to, .. }) = (self.chain.oldest, self.map.floor);
        self.checks.told.split_off(&oldest);
        self.checks.told.insert(oldest, fold_to.0);
        if self.checks.sound_ms > 3 * MINUTE {
            assert!(oldest - fold_to.0 <= BUDGET + 8, "folding stands at {fold_to} at {now}");
            // A holder's budget counts from when it was told.
            let told = self.checks.told.range(..=oldest.saturating_sub(BUDGET + 8)).next_back();
            let is_in_time = told.is_none_or(|(_, told)| drop_to.0 >= *told);
            let layers = self.layers();
            assert!(
                is_in_time && layers <= BUDGET * 7 / 4 + 8,
                "{layers} layers are kept at {now}"
            );
        }
    }

    /// Checks an entry that has just been applied.
    pub fn check_floor(&self, before: Floor) {
        let Floor { fold_to, drop_to, .. } = self.map.floor;
        assert!(fold_to >= before.fold_to && drop_to >= before.drop_to, "the floor has fallen");
        assert!(self.map.is_spread() || before.quorum == 0, "whole bases cannot come back");
        if fold_to > before.fold_to.max(self.checks.restored_from) {
            let voters = self.chain.voters();
            let saved = voters.iter().filter(|it| it.report.synced >= fold_to).count();
            assert!(saved > voters.len() / 2, "block {fold_to} is folded before it is saved");
        }
    }

    /// Whether each extent is on exactly `copies` working holders, none of which is retiring.
    pub fn is_healed(&self) -> bool {
        let working = || self.members().filter(|(_, it)| it.works(self.now));
        let is_retiring = |id| self.map.holders.get(id).is_some_and(|it| it.is_retiring);
        let counts = self.count(|id| self.holders[&id].works(self.now));
        let (copies, extents) = (usize::from(self.map.settings.copies), &self.map.extents);
        self.map.is_spread()
            && self
                .extents_at(self.chain.tip())
                .chain(extents.keys().copied())
                .all(|it| counts.of(it) == copies)
            && working().map(|(_, it)| it.disk.extents.len()).sum::<usize>()
                == extents.len() * copies
            && working().all(|(id, it)| !is_retiring(id) || it.disk.extents.is_empty())
    }

    /// Stops the builders, and runs until the planner has nothing left to do.
    pub fn fall_quiet(&mut self, limit: u64) {
        self.has_builders = false;
        let quiet_ms = (self.map.settings.dead_after_ms + self.layout.fetch_ms).max(HOUR / 4);
        let mut changed = (self.map.version, self.now);
        self.run_until(limit, |world| {
            if world.map.version != changed.0 {
                changed = (world.map.version, world.now);
            }
            world.now - changed.1 > quiet_ms
        });
    }

    /// [`World::fall_quiet`], after which all must be well. The builders then go on.
    pub fn come_to_rest(&mut self, limit: u64) {
        self.fall_quiet(limit);
        assert!(self.is_healed(), "{:#?}", self.health());
        assert_eq!(self.layers(), 0);
        let extents = self.health().extents;
        assert_eq!((extents.short, extents.unreadable, extents.moving), (0, 0, 0));
        self.has_builders = true;
    }

    /// The most copies of one extent that one zone has.
    pub fn most_in_a_zone(&self) -> usize {
        let mut counts: BTreeMap<_, usize> = BTreeMap::new();
        for holder in self.holders.values().filter(|it| it.works(self.now)) {
            for extent in holder.disk.extents.keys() {
                *counts.entry((extent, &holder.site.zone)).or_default() += 1;
            }
        }
        counts.into_values().max().unwrap()
    }

    /// The working holders that have extents.
    pub fn in_use(&self) -> BTreeSet<ServerId> {
        let used = self.holders.iter().filter(|(_, it)| !it.disk.extents.is_empty());
        used.filter(|(_, it)| it.works(self.now)).map(|(&id, _)| id).collect()
    }
}
