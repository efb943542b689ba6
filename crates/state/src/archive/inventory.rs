//! An archive's part of its store's inventory, and the name of its history.

use super::{Archive, number_in};
use crate::inventory::{BlockSet, HistoryId, Inventory};
use forkwood_trees::Result;

/// Begins the name of an empty file, which ends with the history's id.
const ID: &str = "history-id-";

impl Archive {
    /// A history that has no span yet gets a new id, so that it never passes for the one whose
    /// volume is not mounted.
    pub(super) fn identify(&self) -> Result<HistoryId> {
        let names = self.disk.list(&self.dir)?;
        let mut files = names.iter().filter(|name| name.starts_with(ID));
        if self.disk.is_read_only() || names.iter().any(|name| number_in(name).is_some()) {
            let id = files.find_map(|name| u64::from_str_radix(&name[ID.len()..], 16).ok());
            return Ok(id.map(HistoryId).unwrap_or_default());
        }
        files.try_for_each(|name| self.disk.remove(&self.dir.join(name)))?;
        let id = rand::random_range(1..=u64::MAX);
        self.disk.create(&self.dir.join(format!("{ID}{id:016x}")))?;
        self.disk.sync_dir(&self.dir)?;
        Ok(HistoryId(id))
    }

    pub fn id(&self) -> HistoryId {
        self.id
    }

    /// Adds the blocks to an inventory of the orders. `takes_blocks` says whether the store's own
    /// are getting into the growing span.
    pub fn add_to(&self, inventory: &mut Inventory, takes_blocks: bool) {
        let tip = inventory.tip;
        // A read at any block of a span may meet damage in any other.
        let mut sound = self.held();
        sound.retain(|held| held.span.is_sound() && held.lasting_damage().is_none());
        inventory.sound.blocks = BlockSet::from_iter(sound.iter().filter_map(|held| {
            let (first, last) = held.readable()?.into_inner();
            Some(first..=if held.is_growing() && takes_blocks { tip } else { last })
        }));
        // Where a span ends that did not open is not known.
        let unopened = self.unopened().into_iter().map(|origin| origin..=tip);
        let unread = self.spans().into_iter().map(|span| span.blocks());
        inventory.possible.blocks = unopened.chain(unread).chain(self.ranges(tip)).collect();
        inventory.history = Some(self.id);
    }
}
