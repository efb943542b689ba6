//! Fetching a store's parts, and then its layers and its chain.

use super::{CATCH_UP_PAUSE, MAX_OPEN_LAYERS, Progress, Purpose, StateCopy};
use crate::copy::window::{BATCH_LAYERS, batches};
use crate::copy::{CHUNK_BYTES, PartCopy, PartProgress, Workers};
use crate::peers::copy::{CopyRequest, LentFile, Rest};
use forkwood_state::base::manifest;
use forkwood_state::chain_log::ChainLog;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::piece::Proved;
use forkwood_trees::{BlockNumber, Code, Result};
use parking_lot::Mutex;
use std::cell::RefCell;

/// The chain file is written in stretches of this size.
const CHAIN_STRETCH_BYTES: usize = 16 * CHUNK_BYTES;
/// The donor learns after so many layers that it can let go of them.
const LAYERS_PER_LISTING: usize = 256;

impl StateCopy<'_> {
    /// `None` if the floor has passed most of a spread state's layers meanwhile. Such a copy would end
    /// below it, or nearly, so it should drop those and go on from there.
    pub(super) fn fetch(&self, progress: Progress, purpose: Purpose) -> Result<Option<Progress>> {
        let is_all_layers = progress.is_all_layers(purpose);
        if is_all_layers {
            self.borrower.spare_the_donor()?;
        }
        let files = LayerFiles::at(&self.options.disk, &self.staging.new.layers);
        let folded = progress.origin();
        let layers =
            if progress.is_long(self.options) { <_>::default() } else { files.open_all()? };
        let layer_set = RefCell::new(LayerSet { folded, layers });
        let progress = RefCell::new(progress);
        let keep_up =
            || self.keep_up(&files, &mut layer_set.borrow_mut(), &mut progress.borrow_mut());
        let mut started = self.fetch_parts(&progress, purpose, &keep_up)?;
        while let Purpose::Chain(shares) = purpose {
            if let Some(blocks) = shares(folded) {
                progress.borrow_mut().oldest_share = Some(*blocks.start());
                started = started.max(*blocks.end());
                break;
            }
            std::thread::sleep(CATCH_UP_PAUSE);
            keep_up()?;
        }
        let rest = self.borrow_rest(started)?;
        let is_here = |block: &BlockNumber| files.open_unmatched(*block).is_some();
        let lacking = rest.layers.iter().filter(|(block, _)| !is_here(block));
        // A layer's links add up to half of its body.
        self.make_room(rest.chain_bytes + lacking.map(|(_, bytes)| bytes * 3 / 2).sum::<u64>())?;
        let middle = rest.layers.get(rest.layers.len() / 2).filter(|_| is_all_layers);
        let is_passed = || -> Result<bool> {
            let Some(&(middle, _)) = middle else { return Ok(false) };
            let after = progress.borrow().layers_through;
            let folded = self.borrower.folded_layers(after)?;
            Ok(folded.is_none_or(|folded| folded.last().map_or(after, |it| it.0) > middle))
        };
        keep_up()?;
        if progress.borrow().is_long(self.options) {
            let progress = &mut *progress.borrow_mut();
            // The links that follow may not fit an earlier chain.
            progress.has_window = false;
            self.save(progress)?;
            let folded = progress.layers_through.min(rest.oldest);
            layer_set.replace(LayerSet { folded, layers: <_>::default() });
        }
        let orders = self.staging.orders();
        for some in rest.layers.chunks(BATCH_LAYERS) {
            for batch in batches(some) {
                self.borrower.add_layers(&files, &mut layer_set.borrow_mut(), batch)?;
                match self.borrower.add_orders(&orders, batch) {
                    Err(error) if self.needs_orders => return Err(error),
                    _or_else_fetched_when_wanted => {}
                }
                if is_passed()? {
                    tracing::info!("the floor has passed this copy's layers; going on from there");
                    return Ok(None);
                }
            }
            if some.len() == BATCH_LAYERS {
                keep_up()?;
            }
        }
        progress.borrow_mut().has_window = false;
        self.save(&progress.borrow())?;
        self.fetch_chain(rest.chain_bytes)?;
        progress.borrow_mut().has_window = true;
        self.save(&progress.borrow())?;
        Ok(Some(progress.into_inner()))
    }

    /// Fetches the layers that the donor has folded. This is what keeps its session small, and a later
    /// call able to resume.
    fn keep_up(
        &self,
        files: &LayerFiles,
        layer_set: &mut LayerSet,
        progress: &mut Progress,
    ) -> Result<()> {
        loop {
            let after = progress.layers_through;
            let gone = || Code::Unavailable.because(format!("the layer after {after} is gone"));
            let listing = self.borrower.folded_layers(after)?.ok_or_else(gone)?;
            for batch in batches(&listing[..listing.len().min(LAYERS_PER_LISTING)]) {
                match progress.is_long(self.options) {
                    true => self.borrower.store_layers(files, progress.layers_through, batch)?,
                    false => self.borrower.add_layers(files, layer_set, batch)?,
                }
                progress.layers_through = batch[batch.len() - 1].0;
            }
            self.save(progress)?;
            if progress.is_too_long() {
                return Err(Code::Overloaded.because(format!(
                    "over {MAX_OPEN_LAYERS} blocks have come during this copy, so it must start again"
                )));
            }
            if listing.len() <= LAYERS_PER_LISTING {
                return Ok(());
            }
        }
    }

    /// Returns the newest block that any piece is of.
    fn fetch_parts(
        &self,
        progress: &RefCell<Progress>,
        purpose: Purpose,
        save: &dyn Fn() -> Result<()>,
    ) -> Result<BlockNumber> {
        let disk = &self.options.disk;
        let genesis = progress.borrow().genesis.clone();
        // There is no chain here yet, so the roots are compared with it at the end.
        let roots = Mutex::new(progress.borrow().roots.clone());
        let may_donor_stay = purpose.is_join() || matches!(purpose, Purpose::Restore);
        let is_usable = |proved: &Proved| {
            let key = (proved.block, proved.piece.tree);
            // After an override another peer may have lost blocks, and the donor get no further
            // until this server has joined. A restore's donor never does.
            let is_known = !may_donor_stay || roots.lock().contains_key(&key);
            (is_known || self.borrower.has_passed(proved.block) == Ok(true))
                && *roots.lock().entry(key).or_insert(proved.state) == proved.state
        };
        let copy = PartCopy {
            disk,
            genesis: &genesis,
            donors: &self.donors,
            workers: &Workers::at_full_speed()?,
            is_usable: &is_usable,
            give_up_old: &|| self.give_up_old_store(),
        };
        let dirs = |part: &PartProgress| {
            [&self.staging.new, &self.staging.old]
                .map(|at| at.base.join(part.manifest.part.to_string()))
        };
        let mut parts = progress.borrow().parts.clone();
        for (at, part) in parts.iter_mut().enumerate().filter(|(_, part)| !part.is_complete()) {
            let [dir, old_dir] = dirs(part);
            copy.run((&dir, &old_dir), part, &|part| {
                progress.borrow_mut().parts[at] = part.clone();
                progress.borrow_mut().roots = roots.lock().clone();
                save()
            })?;
        }
        let started =
            parts.iter().map(|part| part.manifest.folding.started).max().unwrap_or_default();
        for part in &mut parts {
            let [dir, _] = dirs(part);
            part.manifest.folding.started = started;
            // An earlier call may have folded the part since it wrote the manifest.
            if !dir.join(manifest::FILE_NAME).try_exists()? {
                PartCopy::finish(disk, &dir, &part.manifest)?;
            }
        }
        Ok(started)
    }

    /// Borrows the chain and the layers once the donor has passed `started`.
    fn borrow_rest(&self, started: BlockNumber) -> Result<Rest> {
        if !self.donor_passes(started)? {
            return Err(Code::Unavailable.because("the donor is behind an earlier one"));
        }
        self.borrower.ask(CopyRequest::Rest(self.borrower.session))
    }

    fn fetch_chain(&self, bytes: u64) -> Result<()> {
        let (disk, path) = (&self.options.disk, &self.staging.new.chain);
        self.staging.remove_chain(&self.staging.new)?;
        let file = disk.create(path)?;
        for start in (0..bytes).step_by(CHAIN_STRETCH_BYTES) {
            let stretch = start..bytes.min(start + CHAIN_STRETCH_BYTES as u64);
            file.write_at(&self.borrower.read(LentFile::Chain, stretch)?, start)?;
        }
        ChainLog::adopt(disk, path)
    }
}
