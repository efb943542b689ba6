//! An archive's part of its store's inventory, and the name of its history.

use super::{ARCHIVE, Archive, number_in};
use crate::inventory::{BlockSet, HistoryId, Inventory};
use forkwood_disk::{Disk, is_attached};
use forkwood_trees::{Code, Result};
use std::path::Path;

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

    /// For a server that has had a history: refuses a link to an empty directory that is no mount.
    /// A volume that came late would hide all that was archived there.
    pub fn check_awaits_no_volume(data_dir: &Path) -> Result<()> {
        let link = data_dir.join(ARCHIVE);
        let Some(target) = link.is_symlink().then(|| link.canonicalize()).transpose()? else {
            return Ok(());
        };
        if is_attached(&target) || !Disk::read_only().list(&target)?.is_empty() {
            return Ok(());
        }
        let target = target.display();
        Err(Code::InvalidArgument.because(format!(
            "this server has had a history, but {target} is empty, and nothing is mounted on it. \
             Mount that volume; to begin another history there, run `touch {target}/new`"
        )))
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
