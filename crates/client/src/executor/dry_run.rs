//! Finding out what transactions will read, by executing them on a scratch copy of a view.

use super::{ExecutorView, Mode};
use forkwood_trees::Result;
use parking_lot::Mutex;

/// A dry run that still finds new keys after this many passes leaves the rest to the real run.
const MAX_DRY_PASSES: usize = 8;

impl ExecutorView {
    /// Fetches what these transactions will read, in a few round trips however many they are.
    ///
    /// It executes them in order on a scratch copy of this view, where a key that is not at hand
    /// reads as absent. It fetches those keys together, and repeats until none is missing. So
    /// `execute` must tolerate any value and have no effect outside the view that it is given. What
    /// it returns is ignored, and the checkpoints that it leaves open are reverted.
    pub async fn dry_run<'a, T, F: Future>(
        &self,
        transactions: &'a [T],
        execute: impl Fn(Self, &'a T) -> F,
    ) -> Result<()> {
        if self.as_verifying().is_some() {
            return self.check_sound();
        }
        let (base, mut room) = (&self.0.base, self.0.base.cached_keys);
        for _ in 0..MAX_DRY_PASSES {
            self.check_sound()?;
            base.rewind_cache();
            let overlay = self.0.local.lock().overlay.scratch_copy();
            let scratch = Self::new(base.clone(), overlay, Mode::Dry(Mutex::default()));
            for transaction in transactions {
                execute(scratch.clone(), transaction).await;
                scratch.0.local.lock().overlay.revert_all();
            }
            let Mode::Dry(missed) = &scratch.0.mode else { unreachable!("it was made so") };
            let mut missed = std::mem::take(&mut missed.lock().keys);
            drop(scratch);
            // More would push out what the first transactions need.
            missed.truncate(room);
            if missed.is_empty() {
                break;
            }
            room -= missed.len();
            if base.fetch(&missed).await.is_err() {
                // The real run's misses then turn to the fork, whose answers are not cached.
                break;
            }
        }
        base.rewind_cache();
        if let Ok(writer) = self.writer() {
            writer.note_wait();
        }
        Ok(())
    }
}
