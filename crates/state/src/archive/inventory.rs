//! An archive's part of its store's inventory, and the name of its history.

use super::{ARCHIVE, Archive, number_in};
use crate::inventory::{BlockSet, HistoryId, Intake, Inventory};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Result};
use std::path::Path;

/// Begins the name of an empty file, which ends with the history's id.
const ID: &str = "history-id-";
/// The same for the oldest block that has had its order in the history. Older ones may be from before
/// release 0.4.0, so a listing of the orders cannot show that the first have gone.
const FIRST_ORDER: &str = "first-order-";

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
        let id = HistoryId(rand::random_range(1..u64::MAX));
        self.disk.create(&self.dir.join(id_file(id)))?;
        self.disk.sync_dir(&self.dir)?;
        Ok(id)
    }

    /// Gives the history in this data directory the id of one that is older than its cluster's log.
    pub(crate) fn mark_as_first(disk: &Disk, data_dir: &Path) -> Result<()> {
        let (dir, first) = (data_dir.join(ARCHIVE), id_file(HistoryId::default()));
        for name in disk.list(&dir)?.iter().filter(|it| it.starts_with(ID) && **it != first) {
            disk.rename(&dir.join(name), &dir.join(&first))?;
        }
        Ok(disk.sync_dir(&dir)?)
    }

    /// Whether the data directory has a history that was begun before release 0.5.0.
    pub(crate) fn lacks_id(data_dir: &Path) -> Result<bool> {
        let names = || Disk::read_only().list(&data_dir.join(ARCHIVE));
        Ok(Self::exists(data_dir)? && !names()?.iter().any(|name| name.starts_with(ID)))
    }

    /// The oldest block that is noted to have had its order in this data directory's history.
    pub fn first_order(data_dir: &Path) -> Result<Option<BlockNumber>> {
        first_order_in(&data_dir.join(ARCHIVE))
    }

    /// Notes that `block` has its order here, and returns [`Archive::first_order`].
    pub fn note_order(&self, block: Option<BlockNumber>) -> Result<Option<BlockNumber>> {
        let noted = first_order_in(&self.dir)?;
        let Some(first) = block.filter(|it| noted.is_none_or(|noted| *it < noted)) else {
            return Ok(noted);
        };
        let path = |block| self.dir.join(format!("{FIRST_ORDER}{block}"));
        match noted {
            Some(noted) => self.disk.rename(&path(noted), &path(first))?,
            None => drop(self.disk.without_reserves().create(&path(first))?),
        }
        self.disk.sync_dir(&self.dir)?;
        Ok(block)
    }

    pub fn id(&self) -> HistoryId {
        self.id
    }

    /// Adds the blocks to an inventory of the orders. `takes_blocks` says whether the store's own
    /// are getting into the growing span, and `folded` how far it had folded before this call.
    pub fn add_to(&self, inventory: &mut Inventory, takes_blocks: bool, folded: BlockNumber) {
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
        let written = BlockSet::from_iter(self.spans().iter().map(|span| span.blocks()));
        inventory.possible.blocks = written.with(&unopened.chain(self.ranges(tip)).collect());
        inventory.intake = Intake { store: self.store, folded, written };
        inventory.history = Some(self.id);
    }
}

fn id_file(HistoryId(id): HistoryId) -> String {
    format!("{ID}{id:016x}")
}

fn first_order_in(history: &Path) -> Result<Option<BlockNumber>> {
    let block_in = |name: &String| name.strip_prefix(FIRST_ORDER)?.parse().ok().map(BlockNumber);
    Ok(Disk::read_only().list(history)?.iter().filter_map(block_in).min())
}
