//! Coming back up from a holder's directory, wherever a crash has left it.

use crate::copies::{Entry, ExtentCopy, Standing, Unread};
use crate::files::{Crowns, Files, Identity, Journal, Place, Saved};
use crate::{Holder, Inner, Upkeep};
use forkwood_disk::may_exist;
use forkwood_sched::Threads;
use forkwood_state::base::{Cut, HeldParts, index::keys_path, manifest, part::Part};
use forkwood_state::options::Options;
use forkwood_trees::{Code, Error, ExtentId, Result};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// A thousand idle holders may share one machine.
const TICK: Duration = Duration::from_millis(500);

impl Holder {
    /// Whether `dir` is that of a holder whose creation has finished, or cannot be looked at, which
    /// [`Holder::open`] then reports.
    pub fn exists(dir: &Path) -> bool {
        may_exist(&dir.join(Identity::NAME))
    }

    /// Opens a holder for this process alone. Damage to an extent costs at most that extent.
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        let (inner, faults) = Inner::open(dir, options)?;
        faults.iter().for_each(|fault| tracing::warn!("{}", fault.message));
        let (inner, mut threads) = (Arc::new(inner), Threads::default());
        if inner.options.disk.is_read_only() {
            if let Err(error) = inner.read_cut_fold() {
                tracing::warn!(%error, "the fold that was cut short cannot be read");
            }
        } else {
            // A full disk must not keep it from serving what it has.
            if let Err(error) = inner.recover() {
                tracing::warn!(%error, "what was cut short could not be finished yet");
            }
            threads.every(TICK, "repair", &inner, Inner::keep_repairing)?;
            threads.every(TICK, "scrub", &inner, Inner::scrub)?;
            threads.every(TICK, "audit", &inner, Inner::audit)?;
        }
        Ok(Self { _upkeep: Arc::new(Upkeep { inner: inner.clone(), _threads: threads }), inner })
    }
}

impl Inner {
    /// Changes no name, and also returns the damage that it has met.
    pub(crate) fn open(dir: &Path, options: Options) -> Result<(Self, Vec<Error>)> {
        let absent =
            || Code::InvalidArgument.because(format!("{} is no holder's directory", dir.display()));
        let lock = Holder::exists(dir).then(|| options.lock(dir)).ok_or_else(absent)??;
        let options = Options { disk: lock.anchored(&options.disk), ..options };
        let files = Files::new(&options.disk, dir);
        let identity: Identity = files.load()?.ok_or_else(absent)?;
        let Identity { name, level, ref genesis, .. } = identity;
        let inner = Self {
            level,
            here: HeldParts::new(&options.disk, dir, genesis, Cut::Extents(level), name),
            options,
            files,
            identity: identity.into(),
            entries: Default::default(),
            busy: Default::default(),
            work: Default::default(),
            cut_fold: Default::default(),
            folding: Default::default(),
            link: Default::default(),
            last_server: Default::default(),
            twins: Default::default(),
            coming: Default::default(),
            slice_bytes: Default::default(),
            piece_bytes: Default::default(),
            slices_refused: Default::default(),
            repairs: Default::default(),
            scrubs: Default::default(),
            has_read_indexes: Default::default(),
            _lock: lock,
            dropped: Default::default(),
        };
        let faults = inner.find_extents()?;
        Ok((inner, faults))
    }

    fn find_extents(&self) -> Result<Vec<Error>> {
        let mut faults = Vec::new();
        // Without either of these, the next slice proves the extents afresh.
        let crowns: Crowns = self.load_if_sound(&mut faults).unwrap_or_default();
        let journal: Option<Journal> = self.load_if_sound(&mut faults);
        let extents = self.files.extents()?;
        for (_, lost) in crowns.0.iter().filter(|(_, crown)| !extents.contains(&crown.extent)) {
            faults.push(Code::Corrupt.because(format!("{} is missing", lost.extent)));
        }
        for extent in extents {
            let Some(entry) = self.find_entry(extent, &crowns) else { continue };
            if let Standing::Unusable(error) = &entry.standing {
                faults.push(error.clone());
            }
            self.entries.lock().insert(extent, entry);
        }

        // Those that are furthest are served, and any other has to catch up with them.
        let proved_at = |copy: &ExtentCopy| {
            let coming = journal.as_ref().and_then(|journal| journal.crown_for(copy));
            let crown = coming.or(copy.crown.as_deref()).filter(|_| copy.place == Place::Home);
            crown.map(|crown| crown.block)
        };
        let copies = self.copies(|_| true);
        if let Some(block) = copies.iter().filter_map(proved_at).max() {
            let served = copies.iter().filter(|copy| proved_at(copy) == Some(block));
            served.clone().for_each(|it| self.here.set_part(it.part.id, Some(it.part.clone())));
            let started = served.map(|copy| copy.folding().started).fold(block, Ord::max);
            let has_index = |tree| may_exist(&keys_path(self.here.dir(), tree));
            faults.extend(self.here.open_indexes(started, has_index));
        }
        *self.work.lock() = journal;
        Ok(faults)
    }

    fn load_if_sound<T: Saved>(&self, faults: &mut Vec<Error>) -> Option<T> {
        self.files.load().map_err(|error| faults.push(error)).ok()?
    }

    fn find_entry(&self, extent: ExtentId, crowns: &Crowns) -> Option<Entry> {
        let is_complete =
            may_exist(&self.files.path(extent, Place::Incoming).join(manifest::FILE_NAME));
        let incoming = is_complete.then(|| self.open_copy(extent, Place::Incoming));
        let at_home = || match self.files.has(extent, Place::Home) {
            Ok(has) => has.then(|| self.open_copy(extent, Place::Home)),
            Err(error) => Some(Err(error)),
        };
        let opened = match incoming {
            Some(Ok(copy)) => Some(Ok(copy)),
            failed => at_home().or(failed),
        };
        let progress = self.saved_progress(extent).filter(|_| !is_complete);
        let mut entry =
            Entry { is_partial: progress.is_some(), unread: Unread::All, ..Entry::default() };
        let mut fetched_at = progress.map(|it| it.manifest.folding.folded);
        match opened {
            Some(Ok(mut copy)) => {
                let folded = copy.folding().folded;
                let crown = copy.crown_among(crowns).filter(|crown| crown.block == folded);
                copy.crown = crown.cloned().map(Arc::new);
                match copy.part.manifest().state {
                    Some(_) => entry.standing = Standing::Unconfirmed,
                    None => fetched_at = fetched_at.or(Some(folded)),
                }
                entry.copy = Some(copy);
            }
            Some(Err(error)) => entry.standing = Standing::Unusable(error),
            None if entry.is_partial => {}
            None => return None,
        }
        Some(Entry { pulled: fetched_at.map(|block| self.spooled_to(extent, block)), ..entry })
    }

    /// Tries again each extent that is unusable only because the disk refused a call, since its
    /// twins' disks may have done the same. The caller holds `work`.
    pub(crate) fn reopen_the_refused(&self) -> Result<()> {
        let was_refused = |it: &Entry| matches!(&it.standing, Standing::Unusable(why) if why.code == Code::Storage);
        let mut entries = self.entries.lock().clone();
        entries.retain(|_, entry| was_refused(entry));
        for extent in entries.into_keys() {
            let Ok(_alone) = self.occupy(extent) else { continue };
            let Some(entry) = self.find_entry(extent, &self.crowns()) else { continue };
            let copies = Vec::from_iter(entry.copy.clone());
            self.entries.lock().insert(extent, entry);
            self.set_aside_the_wrong(copies)?;
        }
        Ok(())
    }

    pub(crate) fn open_copy(&self, extent: ExtentId, place: Place) -> Result<ExtentCopy> {
        let dir = self.files.path(extent, place);
        let part = Part::open(&self.files.disk, &dir, extent.into(), &self.here.genesis)?;
        if part.manifest().cut != Cut::Extents(self.level) {
            return Err(
                Code::Corrupt.because(format!("{extent} has another size than this holder's"))
            );
        }
        Ok(ExtentCopy { extent, part: Arc::new(part), place, crown: None })
    }

    /// Finishes the fold and the deletions that were under way.
    fn recover(&self) -> Result<()> {
        let mut work = self.work.lock();
        let folded = self.finish_fold(&mut work, None);
        folded.and(self.set_aside_the_wrong(self.copies(|_| true)))?;
        self.files.repair(&*self.identity.lock())?;
        self.files.repair(&self.crowns())?;
        for extent in self.files.extents()? {
            self.files.clear(extent, Place::Leaving)?;
            if !self.entries.lock().contains_key(&extent) {
                self.abandon_fetch(extent)?;
            }
        }
        self.discard_unused_indexes()
    }
}
