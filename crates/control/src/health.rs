//! What the operator is told of a spread base.

use crate::heartbeat::{Capacity, Have};
use crate::map::Stage;
use crate::plan::zones_without_room;
use crate::situation::Situation;
use forkwood_trees::{ServerId, TreeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// Past this width, a slot of dependent requests takes over 6 s, since each asks a whole copy.
const WIDEST: usize = 30;

/// A summary that takes a byte for each extent, and nothing for most holders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Of the extents that have leaves at the floor.
    pub extents: ExtentCounts,
    /// Each of those, by its number in its tree.
    pub states: BTreeMap<TreeId, Vec<ExtentState>>,
    /// By name.
    pub zones: BTreeMap<String, ZoneHealth>,
    /// The most holders that share one copy.
    pub width: usize,
    /// How many extents each retiring holder still has. At 0 it can be stopped.
    pub retiring: BTreeMap<ServerId, usize>,
    /// How many of those have nowhere to go, or no copy to be fetched from, if any.
    pub stranded: BTreeMap<ServerId, usize>,
    /// How long the holders' room lasts at the last hour's growth, if there was any.
    pub hours_of_room: Option<u32>,
    /// What needs an operator.
    pub warnings: Vec<Warning>,
}

impl Health {
    /// [`Health::hours_of_room`] in days.
    pub fn days_of_room(&self) -> Option<f64> {
        self.hours_of_room.map(|hours| f64::from(hours) / 24.0)
    }

    /// The room that the warnings ask for.
    pub fn lacking_bytes(&self) -> u64 {
        let lacking = |warning: &Warning| match *warning {
            Warning::LowOnRoom { lacking_bytes } | Warning::UnevenZones { lacking_bytes, .. } => {
                lacking_bytes
            }
            _ => 0,
        };
        self.warnings.iter().map(lacking).max().unwrap_or(0)
    }
}

/// How many extents are in each state. One can be in several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentCounts {
    /// All of them.
    pub total: usize,
    /// Those with fewer lasting copies than the setting asks for. No zone counts for more than its
    /// share among the zones that are up.
    pub short: usize,
    /// Those with no copy that answers.
    pub unreadable: usize,
    /// Those that a holder is to fetch or release.
    pub moving: usize,
}

/// How one extent stands, in the terms of [`ExtentCounts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentState {
    /// Neither short nor moving.
    Sound,
    /// Moving, and not short.
    Moving,
    /// Short and moving.
    Healing,
    /// Short, and not moving.
    Short,
    /// No copy answers.
    Unreadable,
}

/// The holders of one zone, without those whose removal is finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneHealth {
    /// All of them.
    pub holders: usize,
    /// Those that do not answer, or get nothing done.
    pub down: usize,
    /// Those that could take extents and have none.
    pub spares: usize,
    /// What their extents take when full.
    pub used_bytes: u64,
    /// What more they can be given, in whole extents of the largest kind.
    pub room_bytes: u64,
}

/// Something that the planner cannot put right with the machines that it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Warning {
    /// The holders cannot keep every copy of a state that is a tenth larger.
    LowOnRoom {
        /// The room that they lack for it.
        lacking_bytes: u64,
    },
    /// Some zones cannot keep their share of the copies, now or once the state is a tenth larger.
    UnevenZones {
        /// Which they are.
        zones: BTreeSet<String>,
        /// The room that those which are up lack for the larger state.
        lacking_bytes: u64,
    },
    /// Several holders are all in one zone.
    OneZone,
    /// What room is lacking is, on some holders, memory and not disk.
    LowOnMemory {
        /// One of them.
        holder: ServerId,
        /// What each extent needs.
        extent_bytes: u64,
    },
    /// A copy has so many holders that requests are slow.
    Wide,
    /// Holders keep copies of extents whose blocks the chain lacks, as after a restore.
    Foreign {
        /// How many.
        copies: usize,
        /// One of those holders.
        holder: ServerId,
    },
    /// The holders have yet to take a strided base over, and layers pile up meanwhile.
    Migrating {
        /// The copies of extents that they have.
        done: usize,
        /// Those that they need.
        total: usize,
    },
    /// Until the holders have taken a strided base over, one of its parts has too few copies.
    FewParts {
        /// On the fork servers that answer.
        copies: usize,
    },
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::LowOnRoom { lacking_bytes } => write!(
                f,
                "the holders are running out of room, and commits are refused once they are full: \
                 start holders with at least {} GB of disk in all, shared among the zones",
                Capacity::disk_for(*lacking_bytes).div_ceil(1_000_000_000)
            ),
            Self::Migrating { done, total } => write!(
                f,
                "the base is being migrated, and no layer goes until that ends: the holders have \
                 {done} of {total} copies of its extents"
            ),
            Self::FewParts { copies } => write!(
                f,
                "a part of the base that is being migrated has {copies} copies on the servers that \
                 answer: start the others, and empty none"
            ),
            Self::Foreign { copies, holder } => write!(
                f,
                "{copies} copies of extents, on server {holder} and maybe others, have blocks that \
                 this chain lacks, and are kept but not served: restore again from a survivor that \
                 has those blocks, or empty each such holder once no extent is unreadable"
            ),
            Self::UnevenZones { zones, .. } => write!(
                f,
                "the zones {:?} lack room for their share of the copies, so the loss of another \
                 may take too many: start holders in them",
                Vec::from_iter(zones)
            ),
            Self::OneZone => write!(
                f,
                "all holders are in one zone, whose loss takes every copy, and no whole state is \
                 given up for them: start holders in others, with `issue server --new-zone`"
            ),
            Self::LowOnMemory { holder, extent_bytes } => write!(
                f,
                "server {holder} has no memory for further extents, whatever its disk: each needs \
                 {} MB of half its `memory_bytes`, or of three quarters if it only holds",
                extent_bytes.div_ceil(1_000_000)
            ),
            Self::Wide => write!(
                f,
                "a copy is spread over more than {WIDEST} holders, which slows every request: \
                 use holders with larger disks, and a `width` of {WIDEST} or less"
            ),
        }
    }
}

impl Situation<'_> {
    /// Sums the holders up, and any parts that they have yet to take over.
    pub fn health(self) -> Health {
        if !self.map.is_in_use() {
            return Health { warnings: self.warnings_of_a_migration(), ..Health::default() };
        }
        let mut health =
            Health { width: self.width(), stranded: self.stranded(), ..Health::default() };
        health.hours_of_room = self.hours_of_room();
        self.sum_up_extents(&mut health);
        let wanted = self.wanted_extents();
        let sizes = || wanted.iter().map(|extent| self.extent_bytes(extent.tree));
        let largest_bytes = sizes().max().unwrap_or(1);
        let copy_bytes: u64 = sizes().sum();
        let grown_bytes = copy_bytes + largest_bytes.max(copy_bytes / 10);
        let holders = self.sum_up_holders(&mut health, largest_bytes);
        health.warnings.extend(self.lack_of_room(holders, grown_bytes));
        let lacks_room = !health.warnings.is_empty();
        health.warnings.extend(self.lack_of_memory(wanted.len()).filter(|_| lacks_room));
        let is_one_zone = health.zones.len() == 1 && health.zones.values().all(|it| it.holders > 1);
        let could_be_apart = self.map.settings.copies > 1;
        health.warnings.extend((is_one_zone && could_be_apart).then_some(Warning::OneZone));
        health.warnings.extend((health.width > WIDEST).then_some(Warning::Wide));
        let foreign = Vec::from_iter(self.heartbeats.fresh_holders().flat_map(|(id, report)| {
            report.extents.values().filter(|have| **have == Have::Foreign).map(move |_| id)
        }));
        let warn = |&holder| Warning::Foreign { copies: foreign.len(), holder };
        health.warnings.extend(foreign.first().map(warn));
        health.warnings.extend(self.warnings_of_a_migration());
        health
    }

    fn warnings_of_a_migration(self) -> Vec<Warning> {
        if self.migration().is_none() && !self.is_in_parts() {
            return Vec::new();
        }
        let wanted = self.migration().map_or(self.map.settings.copies, |it| it.copies.get());
        let extents = self.extents_at(self.map.floor.fold_to);
        let done = extents.iter().map(|&extent| self.ready(extent).count()).sum();
        let migrating = Warning::Migrating { done, total: extents.len() * usize::from(wanted) };
        let copies = self.copies_in_bases(&BTreeSet::new());
        let is_short =
            self.is_in_parts() && self.heartbeats.is_complete() && copies < wanted.into();
        [migrating].into_iter().chain(is_short.then_some(Warning::FewParts { copies })).collect()
    }

    /// `holders` can keep so many bytes in those zones, and one copy takes `copy_bytes`.
    fn lack_of_room(self, holders: Vec<(String, u64)>, copy_bytes: u64) -> Vec<Warning> {
        let mut usable: BTreeMap<String, u64> = BTreeMap::new();
        for (zone, bytes) in holders {
            // However large a holder is, it keeps at most one copy.
            *usable.entry(zone).or_default() += bytes.min(copy_bytes);
        }
        let needed_bytes = copy_bytes * u64::from(self.map.settings.copies);
        let lacking_at = |most_bytes: u64| {
            needed_bytes.saturating_sub(usable.values().map(|&it| it.min(most_bytes)).sum())
        };
        let share_bytes = copy_bytes * self.copies_per_living_zone() as u64;
        let (in_all, lacking_bytes) = (lacking_at(u64::MAX), lacking_at(share_bytes));
        let mut zones = zones_without_room(self);
        if lacking_bytes > in_all {
            zones.extend(usable.into_iter().filter(|it| it.1 < share_bytes).map(|it| it.0));
        }
        let low = (in_all > 0).then_some(Warning::LowOnRoom { lacking_bytes: in_all });
        let uneven = (!zones.is_empty()).then_some(Warning::UnevenZones { zones, lacking_bytes });
        low.into_iter().chain(uneven).collect()
    }

    /// Of a holder that has all the extents that its memory allows, and not a whole copy's.
    fn lack_of_memory(self, per_copy: usize) -> Option<Warning> {
        let (holder, _) = self.heartbeats.fresh_holders().find(|(id, it)| {
            let most = it.capacity.extents as usize;
            let is_measured = it.capacity != Capacity::default();
            is_measured && most <= per_copy && most <= it.extents.len() && self.map.counts_on(*id)
        })?;
        Some(Warning::LowOnMemory {
            holder,
            extent_bytes: Capacity::memory_per_extent(self.map.level),
        })
    }

    fn copies_per_living_zone(self) -> usize {
        self.copies_per_zone(|id| !self.has_failed(id))
    }

    fn sum_up_extents(self, health: &mut Health) {
        let per_zone = self.copies_per_living_zone();
        let needs_holders = self.map.is_spread() || self.is_in_parts() && !self.bases_have_all();
        for extent in self.extents_at(self.map.floor.fold_to) {
            let ready = self.ready(extent).count();
            let mut changing = self.map.holdings(extent).iter().filter(|it| match it.stage {
                Stage::Filling => it.copy.is_some(),
                stage => stage == Stage::Leaving,
            });
            let is_short = self.lasting_apart(extent, per_zone) < self.map.settings.copies.into();
            let is_unreadable = ready == 0 && needs_holders;
            let is_moving = changing.any(|it| self.report(it.holder).is_some());
            health.extents.total += 1;
            health.extents.short += usize::from(is_short);
            health.extents.unreadable += usize::from(is_unreadable);
            health.extents.moving += usize::from(is_moving);
            health.states.entry(extent.tree).or_default().push(match (is_short, is_moving) {
                _ if is_unreadable => ExtentState::Unreadable,
                (true, false) => ExtentState::Short,
                (true, true) => ExtentState::Healing,
                (false, true) => ExtentState::Moving,
                (false, false) => ExtentState::Sound,
            });
        }
    }

    fn width(self) -> usize {
        let mut copies: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (_, holding) in self.map.all_holdings().filter(|(_, it)| it.copy.is_some()) {
            copies.entry(holding.copy).or_default().insert(holding.holder);
        }
        copies.values().map(BTreeSet::len).max().unwrap_or(0)
    }

    /// Returns the zone of each holder that stays, with what it has and has room for.
    fn sum_up_holders(self, health: &mut Health, largest_bytes: u64) -> Vec<(String, u64)> {
        let mut loads: BTreeMap<ServerId, (usize, u64)> = BTreeMap::new();
        for (extent, holding) in self.map.all_holdings() {
            let (count, bytes) = loads.entry(holding.holder).or_default();
            *count += 1;
            *bytes += self.extent_bytes(extent.tree);
        }
        let mut usable_bytes = Vec::new();
        for (&id, holder) in &self.map.holders {
            let (count, used_bytes) = loads.get(&id).copied().unwrap_or_default();
            health.retiring.extend(holder.is_retiring.then_some((id, count)));
            if !self.map.counts_on(id) {
                continue;
            }
            let is_down = self.report(id).is_none() || self.has_failed(id);
            let zone = health.zones.entry(holder.site.zone.clone()).or_default();
            zone.holders += 1;
            zone.down += usize::from(is_down);
            zone.used_bytes += used_bytes;
            if !holder.is_retiring && !self.has_failed(id) {
                // A holder that only restarts must not raise the warning.
                let report = self.heartbeats.last(id).and_then(|it| it.holder.as_ref());
                let capacity = report.map(|it| it.capacity).unwrap_or_default();
                let free_bytes =
                    capacity.percent(Capacity::PACKED_PERCENT).saturating_sub(used_bytes);
                let indexes = u64::from(capacity.extents).saturating_sub(count as u64);
                let room_bytes = indexes.min(free_bytes / largest_bytes) * largest_bytes;
                zone.spares += usize::from(count == 0 && !is_down);
                zone.room_bytes += room_bytes;
                usable_bytes.push((holder.site.zone.clone(), used_bytes + room_bytes));
            }
        }
        usable_bytes
    }
}
