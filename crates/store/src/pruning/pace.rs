//! Keeps commits from outrunning folding, which would let layers pile up without bound.
//!
//! While this server's own disk is behind, commits are slowed. While the layers wait for other
//! servers, slowing would only hide that, so blocks are refused past a bound.

use super::schedule;
use crate::{Inner, Store};
use forkwood_control::Folder;
use forkwood_state::base::Base;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Folding is behind while more layers than this are due, besides two batches, and nothing pins
/// them.
const MAX_FOLDS_BEHIND: usize = 64;
/// The same for layers that together fit `small_backlog_bytes`. A fast chain makes 64 in seconds,
/// which a disk that hiccups may take for one fold.
const MAX_SMALL_FOLDS_BEHIND: usize = 512;
/// What a commit owes while folding is behind. More than one, so that the backlog shrinks. A pin's
/// layers all fall due at once, so a commit cannot wait for the whole backlog.
const FOLDS_PER_COMMIT: usize = 2;
/// Commits wait while they owe this much, which is what one step of folding pays.
const MAX_FOLDS_OWED: usize = Base::MAX_LAYERS_PER_FOLD;

#[derive(Default)]
pub(crate) struct Pace {
    waiters: AtomicUsize,
    folds_owed: AtomicUsize,
    refusal: Mutex<Option<Error>>,
    /// The layers up to this block were kept for a copy of the state, and more are until then.
    kept_for_a_copy: Mutex<(BlockNumber, Option<Instant>)>,
}

impl Pace {
    /// The caller waits for folding until it drops the guard.
    pub fn join(&self) -> impl Drop {
        struct Waiter<'a>(&'a AtomicUsize);
        impl Drop for Waiter<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        self.waiters.fetch_add(1, Relaxed);
        Waiter(&self.waiters)
    }

    /// If so, folding neither batches nor gives way.
    pub fn is_awaited(&self) -> bool {
        self.waiters.load(Relaxed) > 0 || self.folds_owed.load(Relaxed) > 0
    }

    /// The last block whose layer is kept for a copy, now that the window begins at `oldest`.
    fn kept_for_a_copy(&self, oldest: BlockNumber) -> BlockNumber {
        let (kept, until) = &mut *self.kept_for_a_copy.lock();
        if until.is_some_and(|until| Instant::now() < until) {
            *kept = oldest;
        }
        *kept
    }

    pub fn note_folded(&self, layers: usize) {
        let _always_ok =
            self.folds_owed.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(layers)));
    }
}

impl Store {
    /// The layers that have left the window by the end of `span` are kept on purpose, so their bytes
    /// do not count towards [`Store::check_takes_blocks`].
    pub fn keep_layers_for_a_copy(&self, span: Duration) {
        self.inner.pace.kept_for_a_copy.lock().1 = Some(Instant::now() + span);
    }

    /// Fails as `storage` while too many layers wait to be folded. Commits that are decided are
    /// still applied, so it is for whoever admits new ones.
    pub fn check_takes_blocks(&self) -> Result<()> {
        self.inner.pace.refusal.lock().clone().map_or(Ok(()), Err)
    }
}

impl Inner {
    /// Call it once for each new block.
    pub(crate) async fn wait_for_folding(&self) -> Result<()> {
        let owed = &self.pace.folds_owed;
        while self.is_folding_behind() {
            if owed.load(Relaxed) < MAX_FOLDS_OWED {
                owed.fetch_add(FOLDS_PER_COMMIT, Relaxed);
                return Ok(());
            }
            self.failures.pruning.lock().clone().map_or(Ok(()), Err)?;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        owed.store(0, Relaxed);
        Ok(())
    }

    fn is_folding_behind(&self) -> bool {
        let (mut due, announced) = (self.due_layers(), self.last_announced());
        // The rest wait for a leader, which may be found or elected only once more is applied.
        due.retain(|layer| layer.number() <= announced);
        let backlog = self.forest.base.backlog(&due);
        let sizes = due.iter().map(|layer| layer.disk_bytes());
        let mut left_bytes = self.forest.options.small_backlog_bytes;
        let fits = |bytes: &u64| left_bytes.checked_sub(*bytes).map(|it| left_bytes = it).is_some();
        let small = sizes.clone().take(MAX_SMALL_FOLDS_BEHIND).take_while(fits).count();
        let most = MAX_FOLDS_BEHIND.max(small);
        let batch = || match self.batch_bytes() {
            0 => 0,
            bytes => schedule::full_batch(sizes, bytes).unwrap_or(due.len()),
        };
        backlog > most && backlog > most + 2 * batch()
    }

    pub(crate) fn watch_pile(&self) {
        let refusal = self.check_pile().err();
        match (std::mem::replace(&mut *self.pace.refusal.lock(), refusal.clone()), refusal) {
            (None, Some(error)) => tracing::warn!("{}", error.message),
            (Some(_), None) => tracing::info!("the layers have been folded, so blocks are taken"),
            _ => {}
        }
    }

    fn check_pile(&self) -> Result<()> {
        let (base, oldest) = (&self.forest.base, self.chain.read().oldest().number);
        let short_part = self.reader.extent_without_majority(base);
        let folder = match short_part {
            Some(_) => Folder::TooFewHolders,
            None if base.floor().is_some() && !base.searches_alone() => Folder::Holders,
            None => Folder::Itself,
        };
        let pile = self.pile();
        let passed = pile.refusal(self.pin_budget(), folder, self.pace.kept_for_a_copy(oldest));
        let Some(budget) = passed else { return Ok(()) };
        let cause = match (short_part, self.failures.pruning.lock().clone()) {
            (Some(part), _) => format!(
                "no majority of the copies of {part} answers; start its holders, or replace them",
            ),
            (None, Some(error)) => format!("folding fails: {}", error.message),
            (None, None) => {
                "the holders do not fold, or lack room; `forkwood status` shows which".into()
            }
        };
        Err(Code::Storage.because(format!(
            "no blocks are taken while {} layers wait to be folded, which is over {budget}: {cause}",
            pile.0.len()
        )))
    }
}
