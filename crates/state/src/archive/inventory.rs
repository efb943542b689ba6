//! An archive's part of its store's inventory, and its superblock.

use super::Archive;
use crate::inventory::{BlockSet, HistoryId, Intake, Inventory};
use crate::superblock::{History, Place, Superblock};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Result};
use itertools::Itertools;
use std::path::Path;

impl Archive {
    /// A history that has no span yet gets a new id, so that it never passes for the one whose
    /// volume is not mounted.
    pub(super) fn identify(disk: &Disk, data_dir: &Path) -> Result<HistoryId> {
        let writes = !disk.is_read_only();
        if writes && !Self::exists(data_dir)? {
            Superblock::next_in(data_dir, Place::History)?.create(disk, data_dir)?;
        } else if writes && Superblock::of(data_dir, Place::History)?.is_none() {
            let first = Self::first_superblock(data_dir)?;
            first.keep(data_dir);
            let _a_full_disk_still_serves = first.create(disk, data_dir);
        }
        Ok(HistoryId(Self::superblock(data_dir)?.disk))
    }

    /// For a history that has spans and none, as one from before release 0.5.0 does.
    pub(crate) fn first_superblock(data_dir: &Path) -> Result<Superblock> {
        Ok(Superblock { disk: 0, ..Superblock::next_in(data_dir, Place::History)? })
    }

    /// It is blank if the history is from before release 0.5.0.
    pub fn superblock(data_dir: &Path) -> Result<Superblock> {
        Ok(Superblock::of(data_dir, Place::History)?.unwrap_or_default())
    }

    fn data_dir(&self) -> &Path {
        self.dir.parent().expect("it was joined to a directory")
    }

    /// Has the data directory miss the spans from now on, if there are any.
    pub(super) fn note_spans(&self) -> Result<()> {
        let dir = self.data_dir();
        let own = Superblock::of_directory(dir)?;
        let due = (History::Kept, Self::superblock(dir)?.number > 0);
        if self.disk.is_read_only()
            || (own.history, own.history_has_superblock) == due
            || !Self::exists(dir)?
        {
            return Ok(());
        }
        let note = |it: &mut Superblock| (it.history, it.history_has_superblock) = due;
        match Superblock::update(&self.disk, (dir, Place::Data), note) {
            Err(_a_full_disk_still_serves) if own.history == History::Kept => Ok(()),
            noted => noted.map(drop),
        }
    }

    /// Comes before the archive itself sets a span aside. If that is its last, none is missing.
    pub(super) fn note_leaving(&self, origin: BlockNumber) -> Result<()> {
        let names = self.disk.list(&self.dir)?;
        if names.iter().any(|name| super::is_a_span(name) && *name != origin.to_string()) {
            return Ok(());
        }
        let at = (self.data_dir(), Place::Data);
        Superblock::update(&self.disk, at, |it| it.history = History::New).map(drop)
    }

    /// Notes that `block` has its order here, and returns the oldest that ever had.
    pub fn note_order(&self, block: Option<BlockNumber>) -> Result<Option<BlockNumber>> {
        let data_dir = self.data_dir();
        let noted = Self::superblock(data_dir)?.first_order;
        if block.is_none_or(|it| noted.is_some_and(|noted| noted <= it)) {
            return Ok(noted);
        }
        let disk = self.disk.without_reserves();
        Superblock::update(&disk, (data_dir, Place::History), |it| it.first_order = block)?;
        Ok(block)
    }

    /// Comes before a store that has `folded` is replaced. No history has had the blocks from there
    /// to the next store's, and only this directory can know that.
    pub fn note_replacement(disk: &Disk, data_dir: &Path, folded: BlockNumber) -> Result<()> {
        let never_had = BlockSet::after(Self::newest_layer(disk, data_dir)?.max(folded));
        let skip = |it: &mut Superblock| {
            it.skipped = it.skipped.with(&BlockSet::after(folded));
            it.unseen = it.unseen.with(&never_had);
        };
        Superblock::update(disk, (data_dir, Place::Data), skip).map(drop)
    }

    /// Ends any replacement with a store whose span is to begin at `first`, and reads what was skipped. An
    /// operator who has emptied the directory, but saved its layers, has shown where its store ended.
    pub(super) fn end_replacement(&mut self, data_dir: &Path, first: BlockNumber) -> Result<()> {
        let (noted, later) = (Superblock::of_directory(data_dir)?, BlockSet::after(first));
        self.skipped = noted.skipped.without(&later);
        self.unseen = noted.unseen.without(&later);
        if let Some((oldest, last)) = self.taken()?.into_iter().minmax().into_option() {
            let saved = BlockSet::since(oldest).without(&later).without(&self.skipped);
            self.skipped = self.skipped.with(&saved);
            self.unseen = self.unseen.with(&saved.within(&BlockSet::after(last)));
        }
        let ended = (self.skipped.clone(), self.unseen.clone());
        if ended != (noted.skipped, noted.unseen) && !self.disk.is_read_only() {
            let end = |it: &mut Superblock| (it.skipped, it.unseen) = ended;
            let _a_full_disk_still_serves =
                Superblock::update(&self.disk, (data_dir, Place::Data), end);
        }
        Ok(())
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
            // Blocks that are on the tapes already will count in place of the store's, unread.
            let gets_the_stores = held.is_growing() && takes_blocks && held.span.can_grow();
            Some(first..=if gets_the_stores { tip } else { last })
        }));
        // Where a span ends that did not open is not known.
        let unopened = self.unopened().into_iter().map(|origin| origin..=tip);
        let written = BlockSet::from_iter(self.spans().iter().map(|span| span.blocks()));
        inventory.possible.blocks = written.with(&unopened.chain(self.ranges(tip)).collect());
        let (skipped, unseen) = (self.skipped.clone(), self.unseen.clone());
        inventory.intake = Intake { folded, written, skipped, unseen, ..Intake::default() };
        inventory.history = Some(self.id);
    }
}
