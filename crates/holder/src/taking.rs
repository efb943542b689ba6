//! Fetching an extent from its donors, beside any copy of it that is here.

use crate::Inner;
use crate::copies::{Entry, Standing, Unread};
use crate::files::Place;
use forkwood_state::base::{Cut, Floor};
use forkwood_state::piece::Proved;
use forkwood_transfer::copy::{PartCopy, PartProgress, Workers, read_progress, save_progress};
use forkwood_transfer::donors::Donors;
use forkwood_transfer::peers::Link;
use forkwood_trees::{BlockNumber, Code, ExtentId, Result, ServerId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

const PROGRESS: &str = "copying";

impl Entry {
    /// Whether its copy needs no replacement, as long as the layers after `drop_to` can be had.
    fn will_do(&self, drop_to: BlockNumber) -> bool {
        let spooled = self.pulled.filter(|_| !self.is_partial);
        let reached = self.copy.as_ref().map(|copy| copy.folding().folded).max(spooled);
        self.standing == Standing::Good && self.damage.is_none() && reached >= Some(drop_to)
    }
}

impl Inner {
    pub(crate) fn take(
        &self,
        link: &Link,
        extent: ExtentId,
        floor @ Floor { drop_to, .. }: Floor,
        donors: Vec<ServerId>,
    ) -> Result<()> {
        self.here.layout(extent.tree)?;
        let _alone = self.occupy(extent)?;
        let entry = self.entry(extent);
        if entry.will_do(drop_to) {
            let _no_pulling = entry.is_partial.then(|| self.work.lock());
            return if entry.is_partial { self.abandon_fetch(extent) } else { Ok(()) };
        }
        if matches!(entry.standing, Standing::Unconfirmed | Standing::Foreign) {
            let why = format!("the {extent} that is here is not known to be of this chain");
            return Err(Code::Unavailable.because(why));
        }
        let saved = self.saved_progress(extent).filter(|_| entry.is_partial);
        let (mut progress, unread) = match saved.filter(|_| entry.reached() >= drop_to) {
            // Its first pieces may be from before the start.
            Some(saved) => (saved, Unread::All),
            None => (self.begin_fetch(link, extent, floor)?, Unread::Nothing),
        };
        let fetched_bytes = self.piece_bytes.load(Relaxed);
        let (disk, incoming) = (&self.files.disk, self.files.path(extent, Place::Incoming));
        let count = |bytes| _ = self.piece_bytes.fetch_add(bytes, Relaxed);
        let copy = PartCopy {
            disk,
            genesis: &self.here.genesis,
            donors: &Donors::among(link, donors, &count).with_relays(),
            workers: &Workers::in_background()?,
            is_usable: &self.judge_of_pieces(link),
            give_up_old: &|| Ok(()),
        };
        let save = |it: &PartProgress| save_progress(disk, &self.progress_path(extent), it);
        // Nothing is at that place, so no old stripe makes way, however short the disk is.
        let ran =
            copy.run((&incoming, &self.files.path(extent, Place::Leaving)), &mut progress, &save);

        let _work = self.work.lock();
        let has_nothing = self.piece_bytes.load(Relaxed) == fetched_bytes;
        if ran.is_err() && has_nothing && progress.manifest.folding.folded > drop_to {
            // The donors may never get that far.
            self.abandon_fetch(extent)?;
        }
        ran?;
        if self.entry(extent).will_do(drop_to) {
            return self.abandon_fetch(extent);
        }
        PartCopy::finish(disk, &incoming, &progress.manifest)?;
        let copy = self.open_copy(extent, Place::Incoming)?;
        self.update(extent, |entry| {
            (entry.copy, entry.damage, entry.is_partial) = (Some(copy), None, false);
            (entry.wrong_stripes, entry.unread) = (Vec::new(), unread);
        });
        self.set_aside(extent, Standing::Good)?;
        Ok(disk.remove(&self.progress_path(extent))?)
    }

    /// Accepts a piece only if its root is that of a final block on the fork servers' chain.
    fn judge_of_pieces(&self, link: &Link) -> impl Fn(&Proved) -> bool {
        let known = Mutex::new(BTreeMap::new());
        move |proved| {
            let mut known = known.lock();
            if !known.contains_key(&proved.block) {
                let header = self.final_header(link, proved.block).ok().flatten();
                known.extend(header.map(|header| (proved.block, header.trees)));
            }
            known.get(&proved.block).and_then(|it| it.get(proved.piece.tree.at()))
                == Some(&proved.state)
        }
    }

    /// Every donor has reached `drop_to`. But the layers after it are about to go, so their slices
    /// are pulled at once. If they have gone since the order was given, the donors are further too.
    fn begin_fetch(&self, link: &Link, extent: ExtentId, floor: Floor) -> Result<PartProgress> {
        let _work = self.work.lock();
        let fold_to = floor.fold_to.max(self.served_block().unwrap_or_default());
        let progress = self.begin_at(link, extent, floor.drop_to)?;
        match self.spool(link, extent, Floor { fold_to, ..floor }) {
            Err(error) if error.code == Code::BlockPruned => self.begin_at(link, extent, fold_to),
            spooled => spooled.and(Ok(progress)),
        }
    }

    fn begin_at(&self, link: &Link, extent: ExtentId, at: BlockNumber) -> Result<PartProgress> {
        let unknown =
            || Code::InvalidArgument.because(format!("block {at} is not of this holder's chain"));
        let header = self.final_header(link, at)?;
        let header =
            header.filter(|it| it.trees.len() == self.here.layouts.len()).ok_or_else(unknown)?;
        let progress = PartProgress::new(extent.into(), Cut::Extents(self.level), &header);
        self.update(extent, |entry| drop(entry.copy.take_if(|it| it.place == Place::Incoming)));
        self.abandon_fetch(extent)?;
        self.files.disk.create_dir(&self.files.path(extent, Place::Incoming))?;
        save_progress(&self.files.disk, &self.progress_path(extent), &progress)?;
        self.update(extent, |entry| (entry.is_partial, entry.pulled) = (true, Some(at)));
        Ok(progress)
    }

    /// Deletes what has been fetched and pulled for a new copy.
    pub(crate) fn abandon_fetch(&self, extent: ExtentId) -> Result<()> {
        self.files.discard(extent, Place::Incoming)?;
        self.files.discard(extent, Place::Spool)?;
        match self.files.has(extent, Place::Home)? {
            true => self.update(extent, |entry| (entry.is_partial, entry.pulled) = (false, None)),
            false => drop(self.entries.lock().remove(&extent)),
        }
        Ok(())
    }

    pub(crate) fn saved_progress(&self, extent: ExtentId) -> Option<PartProgress> {
        read_progress(&self.files.disk, &self.progress_path(extent))
    }

    fn progress_path(&self, extent: ExtentId) -> PathBuf {
        self.files.path(extent, Place::Incoming).join(PROGRESS)
    }

    /// Keeps other calls from taking or releasing the extent, until the guard is dropped.
    pub(crate) fn occupy(&self, extent: ExtentId) -> Result<impl Drop> {
        struct Occupied<'a>(&'a Inner, ExtentId);
        impl Drop for Occupied<'_> {
            fn drop(&mut self) {
                self.0.busy.lock().remove(&self.1);
            }
        }
        let busy = || Code::Unavailable.because(format!("{extent} is being taken or released"));
        let is_free = self.busy.lock().insert(extent);
        is_free.then(|| Occupied(self, extent)).ok_or_else(busy)
    }
}
