//! Copying a whole store: its base, then the layers and the chain, and then checking it.

use super::kept::set_parts_aside;
use super::lend::{layer_name, layer_named};
use super::{CopyRequest, Fetcher, Listing, LoanId, PartProgress, Rest, read_progress};
use crate::base::{PartId, manifest};
use crate::layer::files::LayerFiles;
use crate::peers::{Link, PeerId, Peers};
use crate::repair::Repair;
use crate::store::{BASE, CHAIN, CHAIN_DRAFT, CHAIN_INDEX, Ledger, Stopped, lock};
use crate::{Options, pace};
use forkwood_trees::{BlockNumber, Code, Error, Result};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

const PROGRESS: &str = "copying";

#[derive(Serialize, Deserialize)]
struct Progress {
    loan: LoanId,
    /// Every folded layer from the start of the copy up to this block is on disk.
    layers_through: BlockNumber,
    /// The top, then every part, unless this store is to be spread: then it fetches its own later.
    parts: Vec<PartProgress>,
    /// How far the links in the layers on disk take the base to be folded.
    linked_to: BlockNumber,
    /// Whether all is on disk.
    fetched: bool,
}

/// Replaces any store in `dir` with a copy of the donor's, checked against its roots. Other files
/// in `dir` stay, and so do a holder's parts if they are recent enough. The copy has a stamp that
/// the donor had after the last call began to fetch.
///
/// After an error, a crash or a dropped future, call it again, with any donor: it resumes if the
/// layers since its start can still be had. Until it succeeds, `dir` holds no store. `fetched` is
/// told the bytes of each chunk.
pub async fn copy_state(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
    donor: PeerId,
    fetched: impl Fn(u64) + Send + 'static,
) -> Result<()> {
    struct CloseOnDrop(Link);
    impl Drop for CloseOnDrop {
        fn drop(&mut self) {
            self.0.close();
        }
    }
    let (dir, options, link) = (dir.to_owned(), options.clone(), Link::new(peers));
    let _stops_the_thread = CloseOnDrop(link.clone());
    pace::off_thread(move || {
        options.disk.create_dir(&dir)?;
        let _lock = lock(&dir)?;
        let saved: Option<Progress> = read_progress(&options.disk, &dir.join(PROGRESS));
        let saved = saved.filter(|_| !dir.join(CHAIN).exists());
        let loan = saved.as_ref().map_or_else(rand::random, |saved| saved.loan);
        let fetcher = Fetcher { link: &link, donor, disk: &options.disk, loan, fetched: &fetched };
        let copied = Copy { dir: &dir, options: &options, fetcher }.run(saved);
        if copied
            .as_ref()
            .is_err_and(|error| matches!(error.code, Code::BlockPruned | Code::Corrupt))
        {
            options.disk.remove_all(&dir.join(PROGRESS))?;
        }
        copied
    })
    .await
}

/// Whether `dir` holds a copy that was begun and not finished.
pub fn is_being_copied(dir: &Path) -> bool {
    dir.join(PROGRESS).exists() && !dir.join(CHAIN).exists()
}

struct Copy<'a> {
    dir: &'a Path,
    options: &'a Options,
    fetcher: Fetcher<'a>,
}

impl Copy<'_> {
    fn run(&self, saved: Option<Progress>) -> Result<()> {
        let (disk, dir) = (self.fetcher.disk, self.dir);
        let can_resume = |saved: &Progress| {
            let (loan, after) = (saved.loan, Some(saved.layers_through));
            let lent = || self.fetcher.ask::<Listing>(CopyRequest::FoldedLayers { loan, after });
            saved.fetched || !lent().is_err_and(|error| error.code == Code::BlockPruned)
        };
        // The next try draws another id, and a donor has room for only a few loans.
        let give_back =
            |_: &_| drop(self.fetcher.ask::<()>(CopyRequest::Return(self.fetcher.loan)));
        let start = || self.start().inspect_err(give_back);
        let progress = RefCell::new(saved.filter(can_resume).map_or_else(start, Ok)?);
        if !progress.borrow().fetched {
            self.fetch(&progress)?;
        }
        self.fold_through(progress.borrow().linked_to)?;
        self.check()?;
        disk.rename(&dir.join(CHAIN_DRAFT), &dir.join(CHAIN))?;
        disk.sync_dir(dir)?;
        Ok(disk.remove(&dir.join(PROGRESS))?)
    }

    /// The old store goes only once the donor has answered.
    fn start(&self) -> Result<Progress> {
        let Fetcher { disk, loan, .. } = self.fetcher;
        self.fetcher.ask::<Listing>(CopyRequest::FoldedLayers { loan, after: None })?;
        let mut parts = vec![self.fetcher.start_part(PartId::TOP)?];
        let top = parts[0].manifest.clone();
        match &self.options.spread {
            Some(spread) => spread.check_fits(top.parts)?,
            None => {
                for part in 1..=top.parts {
                    parts.push(self.holder_of(PartId(part), top.folding.folded)?.1);
                }
            }
        }
        let remove = |name| {
            disk.remove_all(&self.dir.join(name))?;
            disk.sync_dir(self.dir)
        };
        [PROGRESS, CHAIN, CHAIN_DRAFT, CHAIN_INDEX].into_iter().try_for_each(remove)?;
        if self.options.spread.is_some() {
            set_parts_aside(disk, self.dir, top.parts)?;
        }
        [BASE, "layers"].into_iter().try_for_each(remove)?;
        LayerFiles::new(disk, self.dir).create_dir()?;
        let layers_through = parts[0].manifest.folding.folded;
        let progress =
            Progress { loan, layers_through, parts, linked_to: layers_through, fetched: false };
        self.save(&progress).map(|()| progress)
    }

    fn fetch(&self, progress: &RefCell<Progress>) -> Result<()> {
        let (Fetcher { disk, loan, .. }, dir) = (&self.fetcher, self.dir);
        let keep_up = || {
            let after = Some(progress.borrow().layers_through);
            let listing: Listing =
                self.fetcher.ask(CopyRequest::FoldedLayers { loan: *loan, after })?;
            let newest = listing.iter().filter_map(|(name, _)| layer_named(name)).max();
            if let Some(newest) = newest {
                self.new_files(listing)?;
                progress.borrow_mut().layers_through = newest;
            }
            Ok::<_, Error>(())
        };
        let parts = progress.borrow().parts.clone();
        for (at, part) in parts.into_iter().enumerate() {
            let id = part.manifest.part;
            let (holder, _) = self.holder_of(id, part.manifest.folding.folded)?;
            holder.part(&dir.join(BASE).join(id.to_string()), part, &|part| {
                progress.borrow_mut().parts[at] = part.clone();
                keep_up().and_then(|()| self.save(&progress.borrow()))
            })?;
            if holder.donor != self.fetcher.donor {
                holder.end_loan();
            }
        }

        let Rest { folded, oldest, files: mut listing } =
            self.fetcher.ask(CopyRequest::Rest { loan: *loan })?;
        let mut top = progress.borrow().parts[0].manifest.clone();
        let started =
            progress.borrow().parts.iter().map(|part| part.manifest.folding.started).max();
        top.folding.started = started.unwrap_or_default();
        let needed = progress.borrow().linked_to.max(progress.borrow().layers_through);
        if folded < needed || oldest < top.folding.started {
            return Err(Code::Unavailable.because("the donor is behind an earlier one"));
        }
        progress.borrow_mut().linked_to = folded;
        self.save(&progress.borrow())?;
        listing.sort_by_key(|(name, _)| layer_named(name));
        for (name, len) in listing {
            // This also keeps a later call able to resume, should this one break.
            keep_up()?;
            self.new_files(vec![(name, len)])?;
        }
        LayerFiles::new(disk, dir).sync_dir()?;
        let top_dir = dir.join(BASE).join(PartId::TOP.to_string());
        Ledger::adopt(disk, &dir.join(CHAIN_DRAFT))?;
        disk.write_atomic(&top_dir.join(manifest::FILE_NAME), &top.encode())?;
        disk.sync_dir(dir)?;
        progress.borrow_mut().fetched = true;
        self.save(&progress.borrow())?;
        self.fetcher.end_loan();
        Ok(())
    }

    /// The donor, or of a spread base any server, that has the part folded at least this far.
    fn holder_of(&self, part: PartId, folded: BlockNumber) -> Result<(Fetcher<'_>, PartProgress)> {
        let mut failure = Code::Unavailable.because(format!("no server is far enough with {part}"));
        for donor in [self.fetcher.donor].into_iter().chain(self.fetcher.link.peers.ids()) {
            let holder = Fetcher { donor, ..self.fetcher };
            match holder.start_part(part) {
                Ok(start) if start.manifest.folding.folded >= folded => return Ok((holder, start)),
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Fetches the files, but for the layers that are here already.
    fn new_files(&self, mut listing: Listing) -> Result<()> {
        listing.retain(|(name, _)| layer_named(name).is_none() || !self.dir.join(name).exists());
        self.fetcher.files(self.dir, listing, &|| Ok(()))?;
        LayerFiles::new(self.fetcher.disk, self.dir).sync_dir()
    }

    fn fold_through(&self, folded: BlockNumber) -> Result<()> {
        let Stopped { base, shelf, .. } = Stopped::open(self.fetcher.disk, self.dir, CHAIN_DRAFT)?;
        let mut layers: Vec<_> =
            shelf.layers.into_values().filter(|l| l.number() <= folded).collect();
        layers.sort_by_key(|layer| layer.number());
        while layers.last().is_some_and(|last| base.folded() < last.number()) {
            self.fetcher.link.check_open()?;
            base.fold(&layers)?;
        }
        let remove = |block| self.fetcher.disk.remove(&self.dir.join(layer_name(block)));
        Ok(layers.iter().map(|layer| layer.number()).try_for_each(remove)?)
    }

    /// A flipped bit on the donor's disk costs one repair, not another copy.
    fn check(&self) -> Result<()> {
        let link = self.fetcher.link;
        let mut stopped = Stopped::open(self.fetcher.disk, self.dir, CHAIN_DRAFT)?;
        stopped.base.index_fault = None;
        loop {
            let indexed = stopped.base.index_all_parts(&stopped.shelf.layers);
            let checked = indexed.and_then(|()| stopped.verify(&|_, _| link.check_open()));
            let Err(error) = checked else { return Ok(()) };
            link.check_open()?;
            stopped.base.damage.lock().layers = true;
            if Repair::of_stopped(&stopped, link).all_noted().repaired == 0 {
                return Err(error);
            }
        }
    }

    fn save(&self, progress: &Progress) -> Result<()> {
        self.fetcher.save(&self.dir.join(PROGRESS), progress)
    }
}
