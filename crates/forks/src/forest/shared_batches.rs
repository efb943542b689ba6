//! The recent answers to lists of keys that clients have called public.
//!
//! No other read comes here, so what a builder reads for itself leaves no trace.

use forkwood_sched::SingleFlight;
use forkwood_trees::{Field, KeysDigest, Parent, TreeId, Values};
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit, SetOnce, watch};
use tokio::time::Instant;

/// A few slots.
const LIFE: Duration = Duration::from_secs(30);
/// What a batch takes without its values.
const BATCH_BYTES: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BatchId {
    pub(crate) block: Parent,
    pub(crate) tree: TreeId,
    pub(crate) digest: KeysDigest,
}

pub struct Batch {
    pub(crate) added: Instant,
    /// Set when they are published, or the first look-up or witness starts.
    pub(crate) keys: SetOnce<Arc<[Field]>>,
    /// The look-up under way, with the number of its keys.
    pub(crate) look_up: SingleFlight<usize>,
    values: OnceLock<Values>,
}

/// Forgets the oldest first.
pub struct SharedBatches {
    kept: Mutex<Kept>,
    passed_bytes: Semaphore,
    /// The block for which a list was last named.
    asked_at: watch::Sender<Option<Parent>>,
}

#[derive(Default)]
struct Kept {
    batches: HashMap<BatchId, Arc<Batch>>,
    oldest_first: VecDeque<BatchId>,
    bytes: usize,
    /// Also the number of permits in `passed_bytes`.
    budget_bytes: usize,
}

impl Batch {
    pub(crate) fn values(&self) -> Option<Values> {
        self.values.get().cloned()
    }

    fn bytes(&self) -> usize {
        BATCH_BYTES
            + self.keys.get().map_or(0, |keys| size_of_val(&**keys))
            + self.values.get().map_or(0, |values| size_of_val(&**values))
    }
}

impl SharedBatches {
    pub(crate) fn new(budget_bytes: u64) -> Self {
        let budget_bytes = budget_bytes as usize;
        let kept = Kept { budget_bytes, ..Kept::default() };
        let passed_bytes = Semaphore::new(budget_bytes);
        Self { kept: kept.into(), passed_bytes, asked_at: <_>::default() }
    }

    pub(crate) fn note_asked_at(&self, block: Parent) {
        self.asked_at.send_if_modified(|last| last.replace(block) != Some(block));
    }

    /// It may miss a block if another is asked for right behind it.
    pub(crate) async fn until_asked_at(&self, block: Parent) {
        _ = self.asked_at.subscribe().wait_for(|last| *last == Some(block)).await;
    }

    /// Changes the budget, as far as the passed lists that are in use allow.
    pub(crate) fn approach(&self, budget_bytes: u64) {
        let (wanted, now) = (budget_bytes as usize, &mut self.kept.lock().budget_bytes);
        self.passed_bytes.add_permits(wanted.saturating_sub(*now));
        *now = wanted.max(*now - self.passed_bytes.forget_permits(now.saturating_sub(wanted)));
    }

    /// Bounds the lists that other servers have passed on, which are in no client's account here.
    pub fn room_for_passed(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.passed_bytes.try_acquire_many(bytes.try_into().ok()?).ok()
    }

    /// The batch with this id, and whether it is new.
    pub(crate) fn find_or_add(&self, id: BatchId) -> (Arc<Batch>, bool) {
        let mut kept = self.kept.lock();
        kept.forget();
        if let Some(batch) = kept.batches.get(&id) {
            return (batch.clone(), false);
        }
        let batch = Arc::new(Batch {
            added: Instant::now(),
            keys: SetOnce::new(),
            look_up: SingleFlight::default(),
            values: OnceLock::new(),
        });
        kept.batches.insert(id, batch.clone());
        kept.oldest_first.push_back(id);
        kept.bytes += BATCH_BYTES;
        (batch, true)
    }

    pub(crate) fn fill(&self, id: BatchId, batch: &Arc<Batch>, values: Values) {
        self.grow(id, batch, || _ = batch.values.set(values));
    }

    pub(crate) fn keep_keys(&self, id: BatchId, batch: &Arc<Batch>, keys: &Arc<[Field]>) {
        self.grow(id, batch, || _ = batch.keys.set(keys.clone()));
    }

    fn grow(&self, id: BatchId, batch: &Arc<Batch>, set: impl FnOnce()) {
        let mut kept = self.kept.lock();
        let before = batch.bytes();
        set();
        if kept.batches.get(&id).is_some_and(|found| Arc::ptr_eq(found, batch)) {
            kept.bytes += batch.bytes() - before;
            kept.forget();
        }
    }
}

impl Kept {
    fn forget(&mut self) {
        while let Some(oldest) = self.oldest_first.front()
            && (self.bytes > self.budget_bytes || self.batches[oldest].added.elapsed() > LIFE)
        {
            self.bytes -= self.batches.remove(oldest).expect("it was just read").bytes();
            self.oldest_first.pop_front();
        }
    }
}

#[tokio::test]
async fn the_oldest_batches_give_way_to_the_budget() {
    let batches = SharedBatches::new(100_000);
    let values = Values::from([None; 1000]);
    let digest = KeysDigest::of(&[]);
    let id = |block| BatchId {
        block: forkwood_trees::BlockNumber(block).into(),
        tree: TreeId(1),
        digest,
    };
    for block in 0..10 {
        batches.fill(id(block), &batches.find_or_add(id(block)).0, values.clone());
    }
    assert_eq!(batches.kept.lock().bytes, 2 * (33_000 + BATCH_BYTES));
    assert_eq!([8, 9, 7].map(|block| batches.find_or_add(id(block)).1), [false, false, true]);
}
