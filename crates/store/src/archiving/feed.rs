//! Feeding an archive: bringing it up to its store, appending blocks, and beginning another span
//! when the growing one can take no more.

use crate::Inner;
use crate::archiving::Archived;
use forkwood_disk::Disk;
use forkwood_state::archive::{Archive, BaseFile, GoOn, Seed, files_of};
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::Layer;
use forkwood_transfer::copy::ArchiveCopy;
use forkwood_trees::{BlockNumber, Code, Result};
use parking_lot::MutexGuard;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// One append covers layers until they pass this. After a failure they are all written again.
const BYTES_PER_APPEND: u64 = 32 << 20;
/// A new span costs a copy of the base, so this many blocks wait for a repair of the old one. It is
/// well below the backlog at which the store refuses blocks.
const MAX_BLOCKS_AWAITING_REPAIR: usize = 32;

/// Gives the span that grew last the window of the store that it grew with.
fn append_taken_layers(archive: &Archive, state: DiskState) -> Result<()> {
    let newest_span = archive.spans().into_iter().max_by_key(|span| span.last());
    if let Some((span, newest)) = newest_span.zip(archive.newest_taken()?) {
        let (chain, oldest) = (state.chain, state.chain.read().oldest().number);
        let copy =
            ArchiveCopy { archive, chain, offers: Vec::new(), fetched: &|_| (), go_on: &|| Ok(()) };
        copy.extend(&span, newest.min(oldest))?;
    }
    archive.delete_taken(state.chain)
}

/// The store's canonical layers after `after` and up to `last`, oldest first.
fn canonical_layers(state: DiskState, after: BlockNumber, last: BlockNumber) -> Vec<Arc<Layer>> {
    let chain = state.chain.read();
    let is_wanted = |block| after < block && block <= last && chain.is_canonical(block);
    let wanted = state.layer_set.layers.values().filter(|layer| is_wanted(layer.number()));
    let mut layers = Vec::from_iter(wanted.cloned());
    layers.sort_unstable_by_key(|layer| layer.number());
    layers
}

impl Inner {
    /// Appends blocks that have left the window, and lets the store forget them. Returns whether
    /// more may be due. No fold may run. It blocks.
    pub(crate) fn extend_archive(&self, go_on: GoOn) -> Result<bool> {
        let Some(archived) = &self.archived else { return Ok(false) };
        let (oldest, layer_set) = {
            let chain = self.chain.read();
            (chain.oldest().number, self.forest.layer_set.load_full())
        };
        let oldest = self.announced_up_to(archived, oldest);
        let base = &self.forest.base;
        let state = DiskState { base, chain: &self.chain, layer_set: &layer_set };
        if archived.last() >= oldest && archived.archive.growing().is_some() {
            return Ok(false);
        }
        // After a crash those blocks must be just as final.
        self.chain_log.sync()?;
        if archived.archive.growing().is_none() {
            archived.start_growing(state, oldest, go_on)?;
        }
        let due = canonical_layers(state, archived.last(), oldest);
        let (mut layers, mut bytes) = (Vec::new(), 0);
        for layer in &due {
            layers.push(&**layer);
            bytes += layer.disk_bytes();
            if bytes >= BYTES_PER_APPEND {
                break;
            }
        }
        let extended = match archived.archive.append(&self.chain, &layers) {
            Err(error) if error.code == Code::Corrupt && archived.is_stuck(due.len()) => {
                tracing::error!(%error, "the archive keeps that span, and begins another");
                archived.grow_new_span(state, oldest, go_on)
            }
            appended => appended,
        };
        let _freed_after_the_locks =
            self.retire_blocks(&mut self.blocks.write(), &self.chain.read());
        extended.map_err(|error| base.record_corruption(error))?;
        Ok(due.len() > layers.len())
    }
}

impl Archived {
    /// Opens the archive in `dir`, and brings it up to where the base can be read. If it cannot get
    /// there, a new span starts from the base. No fold may run. It blocks.
    pub(crate) fn open(disk: &Disk, dir: &Path, state: DiskState) -> Result<Self> {
        let archived = Self::new(Archive::open(disk, dir, state)?, state.base.started());
        let (archive, go_on) = (&archived.archive, &|| Ok(()));
        if !disk.is_read_only()
            && let Err(error) = append_taken_layers(archive, state)
        {
            tracing::warn!(%error, "the archive could not yet append its old store's layers");
        }
        let (last, oldest) =
            (archive.spans().iter().map(|it| it.last()).max(), state.chain.read().oldest().number);
        if let Some(last) = last.filter(|last| *last < state.base.folded()) {
            let first = state.base.started();
            tracing::error!(
                "the archive lacks the blocks between {last} and {first}, until another has them"
            );
        }
        match archived.start_growing(state, oldest, go_on) {
            // It serves what it has, and pruning tries again.
            Err(error) if error.code == Code::Storage && last.is_some() => {}
            started => started?,
        }
        for held in archive.held().iter().filter(|held| archive.is_before_growing(&held.span)) {
            let last = state.header(held.span.last())?;
            let _the_status_shows_it = archive.index(held, &last, go_on);
        }
        Ok(archived)
    }

    /// Lets a span grow in an archive where none does: one that reaches the base, or else a new one
    /// with the blocks up to `last`.
    fn start_growing(&self, state: DiskState, last: BlockNumber, go_on: GoOn) -> Result<()> {
        if self.archive.span_reaching(state.base.folded()).is_some() {
            let _no_backfill = self.pause_backfill();
            let begun = canonical_layers(state, state.base.folded(), state.base.started());
            let begun = Vec::from_iter(begun.iter().map(Arc::as_ref));
            if let Some(span) = self.archive.span_reaching(state.base.folded())
                && span.append(&begun, |_| Ok(())).is_ok()
            {
                self.archive.grow(span);
                return Ok(());
            }
        }
        self.grow_new_span(state, last, go_on)
    }

    /// Whether the growing span, which has refused `due` blocks, is to get no further chance.
    fn is_stuck(&self, due: usize) -> bool {
        let Some(span) = self.archive.growing() else { return false };
        let is_unrepaired = !span.is_sound() && self.unrepaired.lock().is_some();
        span.has_foreign_blocks()
            || due >= MAX_BLOCKS_AWAITING_REPAIR && (is_unrepaired || !span.can_grow())
    }

    /// Starts a span from the store's base, with the blocks up to `last`, and lets it grow.
    fn grow_new_span(&self, state: DiskState, last: BlockNumber, go_on: GoOn) -> Result<()> {
        let base = state.base;
        if self.archive.free_bytes()? < base.disk_bytes() {
            return Err(Code::Storage.because("the archive's disk has no room for another span"));
        }
        let (_no_backfill, layers) =
            (self.pause_backfill(), canonical_layers(state, base.folded(), last));
        let held = self.archive.start_span(&Seed {
            chain: state.chain,
            first: &*state.header(base.started())?,
            files: &files_of(&self.archive.disk, base)?,
            read: &|file, at| BaseFile::read(file, &self.archive.disk, base.dir(), at),
            layers: &Vec::from_iter(layers.iter().map(Arc::as_ref)),
            go_on,
        })?;
        self.archive.grow(held.span);
        Ok(())
    }

    /// Ends a round of backfill, which can take hours, and keeps the next from starting.
    fn pause_backfill(&self) -> MutexGuard<'_, ()> {
        self.awaits_spans.store(true, Relaxed);
        let guard = self.changing_spans.lock();
        self.awaits_spans.store(false, Relaxed);
        guard
    }
}
