//! The log entries that change the map. The order of variants and fields is a stored format.

use crate::map::{CopyId, Floor, Holder, Holding, Map, Site, Stage, Version};
use crate::migration::Migration;
use crate::settings::Setting;
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, ServerId};
use serde::{Deserialize, Serialize};

/// One step from a [`Map`] to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The planner's decisions. At any other version they do nothing, or else a release and a rise
    /// of the floor could each count on the copy that the other gives up.
    Plan {
        /// Of the map that they were made from.
        version: Version,
        /// Applied in order.
        changes: Vec<Change>,
    },
    /// The operator changes settings.
    Set(Vec<Setting>),
    /// The operator asks that a holder's extents move to others.
    Retire(ServerId),
    /// Sets the size of the extents, unless the map has ever had a holder.
    SetLevel(ExtentLevel),
    /// The operator takes back an [`Entry::Retire`].
    Reinstate(ServerId),
    /// [`Entry::Retire`], after which the operator may destroy the holder at once.
    GiveUp(ServerId),
}

/// One decision of the planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A holder is new, or has moved.
    Join(ServerId, Site),
    /// [`Change::Dismiss`] as releases up to 0.4.0 logged it, which lets the holder join again.
    Remove(ServerId),
    /// This holder is to keep the extent for that copy. Whoever did so before has a surplus.
    Assign(ExtentId, ServerId, CopyId),
    /// A holder has reported an extent that the map did not give it.
    Note(ExtentId, ServerId),
    /// A holding enters another stage.
    Stage(ExtentId, ServerId, Stage),
    /// A holding leaves the map. That deletes nothing.
    Forget(ExtentId, ServerId),
    /// The floor rises.
    Floor(Floor),
    /// The settings become those of a strided base.
    Inherit(Migration),
    /// A retired holder has stopped.
    Dismiss(ServerId),
}

impl Map {
    /// Applies a committed entry, and returns whether it took effect. `oldest` is the oldest block
    /// of the window at that place in the log.
    pub fn apply(&mut self, entry: &Entry, oldest: BlockNumber) -> bool {
        if matches!(entry, Entry::Plan { version, .. } if *version != self.version) {
            return false;
        }
        self.begin_entry(oldest);
        match entry {
            Entry::Plan { changes, .. } => changes.iter().for_each(|change| self.change(change)),
            Entry::Set(settings) => self.set(settings),
            Entry::SetLevel(_) if self.has_floor() || !self.extents.is_empty() => {}
            Entry::SetLevel(level) => self.level = *level,
            Entry::Retire(id) => self.retire(*id),
            Entry::Reinstate(id) => {
                self.removed.remove(id);
                self.holders
                    .entry(*id)
                    .and_modify(|holder| (holder.is_retiring, holder.is_given_up) = (false, false));
            }
            Entry::GiveUp(id) => {
                self.retire(*id);
                self.holders.entry(*id).and_modify(|holder| holder.is_given_up = true);
            }
        }
        true
    }

    pub(crate) fn begin_entry(&mut self, oldest: BlockNumber) {
        self.version.0 += 1;
        if !self.has_floor() {
            // No server can have folded past this block.
            self.floor = Floor { fold_to: oldest, drop_to: oldest, quorum: 0 };
        }
    }

    fn set(&mut self, settings: &[Setting]) {
        let copies_before = self.settings.copies;
        settings.iter().for_each(|&setting| self.settings.set(setting));
        if self.settings.copies >= copies_before {
            return;
        }
        for holding in self.extents.values_mut().flatten() {
            holding.copy.take_if(|copy| copy.0 >= self.settings.copies);
            // A heartbeat counts for seconds after a crash, so those that stay must report anew.
            if let (Some(_), Some(holder)) = (holding.copy, self.holders.get_mut(&holding.holder)) {
                (holding.since, holder.version) = (self.version, self.version);
            }
        }
    }

    fn retire(&mut self, id: ServerId) {
        self.holders.entry(id).and_modify(|holder| holder.is_retiring = true);
        // Beside whole bases its extents need no successor.
        if !self.is_spread() {
            let holdings = self.extents.values_mut().flatten();
            holdings.filter(|it| it.holder == id).for_each(|it| it.copy = None);
        }
    }

    pub(crate) fn change(&mut self, change: &Change) {
        match *change {
            Change::Join(id, ref site) => {
                let before = self.holders.get(&id).map(|it| (it.is_retiring, it.is_given_up));
                let (is_retiring, is_given_up) = before.unwrap_or_default();
                let holder =
                    Holder { site: site.clone(), is_retiring, is_given_up, version: self.version };
                self.holders.insert(id, holder);
            }
            Change::Remove(id) => _ = self.holders.remove(&id),
            Change::Dismiss(id) => {
                self.holders.remove(&id);
                self.removed.insert(id);
            }
            Change::Assign(extent, holder, copy) => {
                for holding in self.holdings_to_change(extent, holder) {
                    holding.copy.take_if(|it| *it == copy);
                }
                self.holding(extent, holder).copy = Some(copy);
            }
            Change::Note(extent, holder) => _ = self.holding(extent, holder),
            Change::Stage(extent, holder, stage) => self.holding(extent, holder).stage = stage,
            Change::Forget(extent, holder) => {
                self.holdings_to_change(extent, holder).retain(|it| it.holder != holder);
            }
            Change::Floor(floor) => self.floor = floor,
            Change::Inherit(Migration { copies, width, extent_level }) => {
                self.set(&[Setting::Copies(copies.get()), Setting::Width(width.get())]);
                self.level = extent_level;
            }
        }
    }

    fn holdings_to_change(&mut self, extent: ExtentId, holder: ServerId) -> &mut Vec<Holding> {
        self.holders.get_mut(&holder).expect("a plan names its map's holders").version =
            self.version;
        self.extents.entry(extent).or_default()
    }

    /// Enters the holding if it is new.
    fn holding(&mut self, extent: ExtentId, holder: ServerId) -> &mut Holding {
        let since = self.version;
        let all = self.holdings_to_change(extent, holder);
        let at = all.iter().position(|it| it.holder == holder).unwrap_or_else(|| {
            all.push(Holding { holder, copy: None, stage: Stage::Filling, since });
            all.len() - 1
        });
        &mut all[at]
    }
}
