//! The background work that finds damage and repairs it, and what is left when that fails.

use crate::{Inner, Store, archiving::Archived};
use forkwood_sched::{self as sched, rest};
use forkwood_state::budgets::rest_for;
use forkwood_state::superblock::Superblock;
use forkwood_transfer::donors::Donors;
use forkwood_transfer::peers::Link;
use forkwood_transfer::repair::{Repair, Unrepaired};
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MAX_BACKFILL_PAUSE: Duration = Duration::from_secs(600);
const BLOCKS_BEFORE_DUE: u64 = 8;
/// The pause between two passes of the scrub, as the bytes that it could have read meanwhile.
const PAUSE_BYTES: u64 = 8 << 20;
/// How far a scrub may fall behind its rate while forks are busy: at the default rate, most of a
/// slot.
const MAX_SCRUB_LAG: Duration = Duration::from_secs(5);
const MAX_SCRUB_LAG_BYTES: u64 = 40 << 20;

/// Why only a copy of a peer's state can help a store. Nothing else may lead to replacing one.
#[derive(Clone, Debug)]
pub enum NeedsCopy {
    /// Records of the `chain` file are damaged, and have not been replaced by a peer's so far.
    Chain(Error),
    /// The peers answer, but no longer have what a repair needs.
    PeersMovedOn(Error),
    /// The next block's layer can be neither pulled nor worked out.
    NoLayer(Error),
}

impl Store {
    /// Damage that has been found and could not be repaired so far. It is tried again each second.
    pub fn damage(&self) -> Option<Error> {
        let unrepaired = || Some(self.inner.failures.unrepaired.lock().as_ref()?.error().clone());
        let lost_file = || self.inner.failures.lost_file.lock().clone();
        self.inner.damage_to_chain().or_else(unrepaired).or_else(lost_file)
    }

    /// Whether something has failed a check, and awaits or is under repair.
    pub fn is_repairing(&self) -> bool {
        let waiting = self.inner.forest.base.damage.lock();
        !waiting.is_empty() || self.inner.counters.repairs_under_way.load(Relaxed) > 0
    }

    /// Why only a copy can help this store, if that is so. It may yet pass by itself.
    pub fn needs_copy(&self) -> Option<NeedsCopy> {
        let inner = &self.inner;
        if let Some(error) = inner.failures.missing_layer.lock().clone() {
            return Some(NeedsCopy::NoLayer(error));
        }
        match inner.failures.unrepaired.lock().clone() {
            Some(Unrepaired::PeersMovedOn(error)) => Some(NeedsCopy::PeersMovedOn(error)),
            Some(Unrepaired::Waiting(_)) | None => inner.damage_to_chain().map(NeedsCopy::Chain),
        }
    }
}

impl Inner {
    /// Indexing reads only this store's own `chain` file, so its `Corrupt` means nothing else.
    fn damage_to_chain(&self) -> Option<Error> {
        self.failures.indexing.lock().clone().filter(|error| error.code == Code::Corrupt)
    }

    pub(crate) fn repair(&self, open: &AtomicBool) {
        let has_lost_a_file = self.failures.lost_file.lock().is_some();
        if has_lost_a_file && rest(RETRY_PAUSE, open).is_ok() {
            self.check_for_lost_files();
        }
        let base = &self.forest.base;
        if base.damage.lock().is_empty() {
            return;
        }
        let donors = self.link.get().map(|link| (link, self.donors(link)));
        let peers = donors.as_ref().map(|(link, donors)| (*link, donors));
        while open.load(Relaxed) && !base.damage.lock().is_empty() {
            let no_fold = self.pruning.lock();
            self.counters.repairs_under_way.fetch_add(1, Relaxed);
            let outcome =
                self.with_disk_state(|it| Repair::new(it, &self.layer_files, peers).round());
            drop(no_fold);
            if outcome.repaired > 0 {
                self.forest.group_hashes.load().clear();
                self.counters.repairs.fetch_add(outcome.repaired, Relaxed);
            }
            let before =
                std::mem::replace(&mut *self.failures.unrepaired.lock(), outcome.failure.clone());
            self.counters.repairs_under_way.fetch_sub(1, Relaxed);
            if let Some(failure) = outcome.failure {
                if before.is_none() {
                    tracing::error!(error = %failure.error(), "damage could not be repaired, and will be tried again");
                }
                return drop(rest(RETRY_PAUSE, open));
            }
            if outcome.repaired == 0 {
                // False alarms wait for the next tick, so that a stream of them cannot take a core.
                return;
            }
        }
    }

    fn donors<'a>(&self, link: &'a Link) -> Donors<'a> {
        Donors::new(link, None, &|_| ()).knowing(self.reader.holdings())
    }

    /// Runs until the store closes, or the scrub is turned off.
    pub(crate) fn scrub(&self, open: &AtomicBool) {
        let mut checked = BlockNumber(0);
        let mut lag = Duration::ZERO;
        let mut time_slice = |bytes| {
            self.scrub_next_to_fold(&mut checked);
            self.pace_scrub(bytes, &mut lag, open)
        };
        while self.pause_scrub(open).is_ok() {
            self.check_for_lost_files();
            let chain_index = self.chain.read().chain_index().clone();
            let of_chain = chain_index.scrub(&mut time_slice);
            drop(chain_index);
            // An archive has too many for this pass, and checks them in its own.
            let of_orders = self.archived.is_none().then(|| self.scrub_orders(&mut time_slice));
            match self.forest.scrub(&mut time_slice).and(of_chain).and(of_orders.unwrap_or(Ok(())))
            {
                Ok(()) => drop(self.counters.scrubs.fetch_add(1, Relaxed)),
                Err(error) if open.load(Relaxed) && self.forest.options.scrubs() => {
                    tracing::warn!(%error, "a scrub failed")
                }
                Err(_) => {}
            }
        }
    }

    /// The store counts as damaged for as long as such a file cannot be put back.
    fn check_for_lost_files(&self) {
        let failure = self.put_back_lost_files().err().map(|Error { code, message }| {
            code.because(format!("a file that may be missing cannot be written again: {message}"))
        });
        let before = std::mem::replace(&mut *self.failures.lost_file.lock(), failure.clone());
        if let (None, Some(error)) = (before, failure) {
            tracing::error!("{error}");
        }
    }

    /// Writes each superblock, the `chain` file and each layer again, if it has been deleted or replaced.
    fn put_back_lost_files(&self) -> Result<()> {
        let _no_read_needs_it = Superblock::put_back(&self.forest.options.disk, &self.dir);
        let mut files = u64::from(self.chain_log.put_back()?);
        let layer_set = self.forest.layer_set.load_full();
        for lost in layer_set.layers.values().filter(|it| !self.layer_files.has(it)) {
            let _no_removal = self.pruning.lock();
            if let Some(layer) = self.forest.layer_set.load().layers.get(&lost.number()) {
                files += u64::from(self.layer_files.put_back(layer)?);
            }
        }
        if files > 0 {
            tracing::warn!(files, "wrote files again that were deleted or replaced");
            self.counters.repairs.fetch_add(files, Relaxed);
        }
        Ok(())
    }

    /// Runs until the store closes, or the scrub is turned off.
    pub(crate) fn keep_auditing(&self, open: &AtomicBool) {
        let mut lag = Duration::ZERO;
        while self.pause_scrub(open).is_ok() {
            let mut throttle = |bytes| self.pace_scrub(bytes, &mut lag, open);
            if self.forest.audit(&self.chain, &mut throttle).is_ok() {
                self.counters.audits.fetch_add(1, Relaxed);
            }
        }
    }

    pub(crate) fn repair_archive(&self, open: &AtomicBool) {
        let has_lost_a_file = self.archived.iter().any(|it| it.lost_file.lock().is_some());
        self.archived.iter().filter(|_| has_lost_a_file).for_each(Archived::check_for_lost_files);
        if self.repair_spans(|| open.load(Relaxed)).is_err() || has_lost_a_file {
            drop(rest(RETRY_PAUSE, open));
        }
    }

    pub(crate) fn keep_backfilling(&self, open: &AtomicBool) {
        let Some(archived) = self.archived.as_ref() else { return };
        let (began, go_on) = (Instant::now(), || rest(Duration::ZERO, open));
        let failure = self.backfill(archived, &go_on).err();
        let before = std::mem::replace(&mut *archived.backfill_error.lock(), failure.clone());
        match failure {
            Some(error) => {
                if before.as_ref() != Some(&error) && go_on().is_ok() {
                    tracing::warn!(%error, "the archive is not whole yet, and will try again");
                }
                // A round that fails late must not take most of the time.
                drop(rest(began.elapsed().clamp(RETRY_PAUSE, MAX_BACKFILL_PAUSE), open));
            }
            None if archived.archive.is_whole() => {}
            None => drop(rest(RETRY_PAUSE, open)),
        }
    }

    /// Runs until the store closes, or the scrub is turned off. A pass is long, so it has a thread of its own.
    pub(crate) fn keep_scrubbing_archive(&self, open: &AtomicBool) {
        let mut lag = Duration::ZERO;
        while self.pause_scrub(open).is_ok() {
            let throttle = &mut |bytes| self.pace_scrub(bytes, &mut lag, open);
            if let Err(error) = self.scrub_orders(throttle).and(self.scrub_archive(throttle))
                && open.load(Relaxed)
                && self.forest.options.scrubs()
            {
                tracing::warn!(%error, "a scrub of the archive failed");
            }
        }
    }

    /// Sleeps for as long as `bytes` take at the scrub's rate. `lag` is the time that the caller
    /// has lost by giving way to forks, and makes up when they rest.
    fn pace_scrub(&self, bytes: u64, lag: &mut Duration, open: &AtomicBool) -> Result<()> {
        let time_to_scrub = |bytes| self.forest.options.budgets().time_to_scrub(bytes);
        rest_for(|| Ok(time_to_scrub(bytes)?.saturating_sub(*lag)), open)?;
        *lag = lag.saturating_sub(time_to_scrub(bytes)?);
        let began = Instant::now();
        let most = MAX_SCRUB_LAG.min(time_to_scrub(MAX_SCRUB_LAG_BYTES)?);
        sched::give_way(|| *lag + began.elapsed() < most && open.load(Relaxed));
        *lag += began.elapsed();
        Ok(())
    }

    /// A second at the default rate or below, and less above it.
    fn pause_scrub(&self, open: &AtomicBool) -> Result<()> {
        let budgets = self.forest.options.budgets();
        let bytes_per_s = budgets.scrub_bytes_per_s;
        rest(budgets.time_to_scrub(PAUSE_BYTES.max(bytes_per_s / 10).min(bytes_per_s))?, open)
    }

    /// A layer can be repaired only until the peers fold it, and one pass over a large base
    /// outlasts many layers. So each is also checked a little before it is due.
    fn scrub_next_to_fold(&self, checked: &mut BlockNumber) {
        let newly_near = {
            let chain = self.chain.read();
            let near_due = chain.oldest_after(BLOCKS_BEFORE_DUE).number;
            let unchecked = chain.canonical_after(std::mem::replace(checked, near_due));
            Vec::from_iter(unchecked.take_while(|&block| block <= near_due))
        };
        let layer_set = self.forest.layer_set.load_full();
        let layers = newly_near.iter().filter_map(|block| layer_set.layers.get(block));
        layers.for_each(|layer| self.forest.scrub_layer(layer));
    }
}
