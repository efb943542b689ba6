//! Which extents are served: letting one in, setting one aside, and releasing one.

use crate::Inner;
use crate::copies::{Entry, ExtentCopy, Standing};
use crate::files::Place;
use forkwood_trees::{BlockNumber, Code, Error, ExtentId, Result};

impl Inner {
    /// The block that the served extents have folded.
    pub(crate) fn served_block(&self) -> Option<BlockNumber> {
        self.here.held().iter().map(|part| part.folding().folded).max()
    }

    /// Serves each proved copy that is level with those that are served, and not below `fold_to`.
    /// The caller holds `work`, and then widens the indexes.
    pub(crate) fn admit_all(&self, fold_to: BlockNumber) -> Result<()> {
        for copy in self.copies(|it| it.standing == Standing::Good && it.wrong_stripes.is_empty()) {
            let folding = copy.folding();
            if !self.is_served(copy.extent)
                && copy.crown.is_some()
                && !folding.is_under_way()
                && self.served_block().map_or(folding.folded >= fold_to, |it| it == folding.folded)
            {
                self.admit(copy)?;
            }
        }
        // A copy may have been repaired or have caught up while its replacement was on the way.
        for copy in self.copies(|it| it.is_partial && it.damage.is_none()) {
            if self.is_served(copy.extent)
                && let Ok(_alone) = self.occupy(copy.extent)
            {
                self.abandon_fetch(copy.extent)?;
            }
        }
        Ok(())
    }

    fn admit(&self, mut copy: ExtentCopy) -> Result<()> {
        let (extent, files) = (copy.extent, &self.files);
        if copy.place == Place::Incoming {
            let replace = || {
                files.relocate(extent, Place::Home, Place::Leaving)?;
                files.relocate(extent, Place::Incoming, Place::Home)?;
                self.open_copy(extent, Place::Home)
            };
            // The open part may be left with a path that leads nowhere.
            let failed = |error: &Error| drop(self.give_up_on(extent, error.clone()));
            copy = ExtentCopy { crown: copy.crown, ..replace().inspect_err(failed)? };
        }
        self.update(extent, |entry| entry.copy = Some(copy.clone()));
        self.here.set_part(copy.part.id, Some(copy.part));
        tracing::info!(%extent, "an extent is proved and up to date");
        if self.entry(extent).is_partial { Ok(()) } else { self.abandon_fetch(extent) }
    }

    /// Ceases to serve an extent, and keeps its files. The caller holds `work`.
    pub(crate) fn set_aside(&self, extent: ExtentId, standing: Standing) -> Result<()> {
        self.here.set_part(extent.into(), None);
        self.update(extent, |entry| entry.standing = standing);
        self.discard_unused_indexes()
    }

    pub(crate) fn give_up_on(&self, extent: ExtentId, error: Error) -> Result<()> {
        tracing::error!(%extent, %error, "an extent cannot be used until it is fetched again");
        self.set_aside(extent, Standing::Unusable(error))
    }

    /// Open files outlive their directory, so no read notices its loss. The caller holds `work`.
    pub(crate) fn give_up_on_the_missing(&self) -> Result<()> {
        for ExtentCopy { extent, place, .. } in self.copies(|it| it.standing == Standing::Good) {
            if self.files.has(extent, place) == Ok(false) {
                self.give_up_on(extent, Code::Corrupt.because("its directory is missing"))?;
            }
        }
        Ok(())
    }

    /// An index without extents would stay at its block, which may be of another chain.
    pub(crate) fn discard_unused_indexes(&self) -> Result<()> {
        let served = self.here.held_parts();
        let trees = self.here.layouts.iter().map(|layout| layout.tree);
        let mut unused = trees.filter(|&tree| served.of_tree(tree).is_empty());
        unused.try_for_each(|tree| self.here.discard_index(tree))
    }

    pub(crate) fn release(&self, extent: ExtentId) -> Result<()> {
        let (_alone, files) = (self.occupy(extent)?, &self.files);
        if !self.entries.lock().contains_key(&extent) {
            return Ok(());
        }
        let standing = Standing::Unusable(Code::Unavailable.because("it is being deleted"));
        // Nobody may count on it while this waits for a fold, which may also bring the entry back.
        let blank =
            |entry: &mut Entry| *entry = Entry { standing: standing.clone(), ..Entry::default() };
        self.update(extent, blank);
        let _work = self.work.lock();
        self.update(extent, blank);
        self.set_aside(extent, standing)?;
        for place in [Place::Spool, Place::Incoming, Place::Home] {
            files.relocate(extent, place, Place::Leaving)?;
        }
        // A crown without any directory would mean that one was lost. A full disk must be freed
        // all the same, and the next fold saves the crowns.
        let saved = files.save(&self.crowns());
        files.clear(extent, Place::Leaving)?;
        self.entries.lock().remove(&extent);
        saved.or_else(|_| files.save(&self.crowns()))
    }
}
