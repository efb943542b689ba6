//! Finding out what transactions will read, by executing them on a scratch copy of a view.

use super::index::{Key, KeySet};
use super::{ExecutorView, Mode};
use forkwood_trees::{Code, Result};
use parking_lot::{Mutex, MutexGuard};

/// About so many reads of a pass take as long as one round trip.
const READS_PER_ROUND_TRIP: u64 = 1024;
/// The passes that a dry run makes though they cost more than reading their keys one by one. Most
/// lead nowhere, but the keys behind them may be many.
const PATIENCE: u32 = 32;
/// Such a pass counts so many times, unless it has held up many reads.
const WEIGHT_OF_A_LONE_PASS: u32 = 4;

/// What one pass has read from the base.
#[derive(Default)]
pub(super) struct Pass {
    missed: KeySet,
    /// So many of those are being fetched already.
    taken: usize,
    /// The keys that the dry run may still fetch.
    room: usize,
    reads: u64,
    missed_reads: u64,
    /// The reads before the first miss, which the real run will make too.
    true_reads: u64,
}

/// The copy of a view on which one pass runs.
pub(super) struct Scratch(ExecutorView);

impl ExecutorView {
    /// Fetches what these transactions will read, in one round trip for each level of dependence,
    /// however many they are. The view keeps those keys until its next seal.
    ///
    /// It executes them in order on a scratch copy of this view, where a key that is not at hand
    /// reads as absent. It fetches those keys together, and repeats until none is missing. So
    /// `execute` must tolerate any value and have no effect outside the view that it is given. What
    /// it returns is ignored, and the checkpoints that it leaves open are reverted.
    ///
    /// It gives `false` if it has left keys to the real run, since its passes found so few that
    /// single reads are quicker, or since they could not be fetched. It is `invalid_argument` if
    /// the transactions need more keys than [a block may read](super::MAX_BLOCK_KEYS).
    pub async fn dry_run<'a, T, F: Future>(
        &self,
        transactions: &'a [T],
        execute: impl Fn(Self, &'a T) -> F,
    ) -> Result<bool> {
        self.passes(transactions, &execute, &mut self.0.base.block_keys()).await
    }

    /// [`Self::dry_run`], which takes the keys that it fetches from `room`.
    pub(super) async fn passes<'a, T, F: Future>(
        &self,
        transactions: &'a [T],
        execute: &impl Fn(Self, &'a T) -> F,
        room: &mut usize,
    ) -> Result<bool> {
        if self.as_verifying().is_some() {
            return self.check_sound().map(|()| true);
        }
        let base = &self.0.base;
        let (mut patience, mut true_reads) = (PATIENCE, None);
        let is_complete = loop {
            let scratch = self.scratch(*room)?;
            for transaction in transactions {
                execute(scratch.view(), transaction).await;
                scratch.end_transaction();
            }
            let pass = match scratch.end(room) {
                Ok(pass) => pass,
                Err(refusal) => break Err(refusal),
            };
            let missed = &pass.missed.keys;
            base.keep_for_block(missed.len());
            if missed.is_empty() {
                break Ok(true);
            }
            patience = patience.saturating_sub(pass.waste(true_reads.replace(pass.true_reads)));
            // After a failure the real run's misses turn to the fork, whose answers are not cached.
            if base.fetch(missed).await.is_err() || patience == 0 {
                break Ok(false);
            }
        };
        base.rewind_cache();
        if let Ok(writer) = self.writer() {
            writer.note_wait();
        }
        is_complete
    }

    /// Starts a pass that may miss so many keys.
    pub(super) fn scratch(&self, room: usize) -> Result<Scratch> {
        self.check_sound()?;
        self.0.base.rewind_cache();
        let overlay = self.0.local.lock().overlay.scratch_copy();
        let mode = Mode::Dry(Mutex::new(Pass { room, ..Pass::default() }));
        Ok(Scratch(Self::new(self.0.base.clone(), overlay, mode)))
    }
}

impl Scratch {
    pub fn view(&self) -> ExecutorView {
        self.0.clone()
    }

    pub fn end_transaction(&self) {
        self.0.0.local.lock().overlay.revert_all();
    }

    /// The keys that were missed since the last that it gave, if they are at least so many and within
    /// its room. They read as absent for the rest of the pass.
    pub fn take_missed(&self, least: usize) -> Option<Vec<Key>> {
        let Pass { missed, taken, room, .. } = &mut *self.pass();
        let count = missed.keys.len();
        (*taken + least..=*room)
            .contains(&count)
            .then(|| missed.keys[std::mem::replace(taken, count)..].to_vec())
    }

    /// Takes the keys that were missed from `room`.
    pub fn end(self, room: &mut usize) -> Result<Pass> {
        let (pass, most) = (std::mem::take(&mut *self.pass()), self.0.0.base.block_keys());
        let refusal =
            || Code::InvalidArgument.because(format!("a dry run fetches at most {most} keys"));
        *room = room.checked_sub(pass.missed.keys.len()).ok_or_else(refusal)?;
        Ok(pass)
    }

    fn pass(&self) -> MutexGuard<'_, Pass> {
        let Mode::Dry(pass) = &self.0.0.mode else { unreachable!("it was made so") };
        pass.lock()
    }
}

impl Pass {
    /// Notes a read of the base, and gives its value, or absence for a key that is not `at_hand`.
    #[inline]
    pub fn read<V>(&mut self, key: Key, at_hand: Option<Option<V>>) -> Option<V> {
        self.reads += 1;
        // An earlier transaction has gone without it, so the base's value may be out of date here,
        // and would only lead to keys that nothing reads.
        let at_hand = at_hand.filter(|_| self.taken == 0 || !self.missed.contains(&key));
        if at_hand.is_none() {
            self.missed_reads += 1;
            if self.missed.keys.len() <= self.room {
                self.missed.add(key);
            }
        }
        self.true_reads += u64::from(self.missed_reads == 0);
        at_hand.flatten()
    }

    /// What it takes from the dry run's patience, after a pass with those true reads.
    fn waste(&self, true_reads_before: Option<u64>) -> u32 {
        let is_worth_it = |round_trips| round_trips * READS_PER_ROUND_TRIP >= self.reads;
        // Transactions that read other keys in each pass, as by a clock, get no further.
        if true_reads_before >= Some(self.true_reads) || !is_worth_it(self.missed_reads) {
            WEIGHT_OF_A_LONE_PASS
        } else {
            u32::from(!is_worth_it(self.missed.keys.len() as u64))
        }
    }
}
