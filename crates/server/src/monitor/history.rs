//! The recent past that the status page draws: a sample each second, and each block's slot time.

use crate::gauges::stats::histogram::Counts;
use crate::state::node::Node;
use forkwood_trees::BlockNumber;
use parking_lot::Mutex;
use serde::Serialize;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tokio::time::sleep;

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
const SAMPLES: usize = 90;
/// How many of the newest blocks the page shows.
pub(super) const BLOCKS: usize = 24;

#[derive(Clone, Serialize)]
pub(super) struct Sample {
    reads_per_s: f64,
    writes_per_s: f64,
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    /// The read histogram when this sample's second began.
    #[serde(skip)]
    reads_before: Counts,
}

#[derive(Default)]
pub(super) struct History {
    samples: Mutex<VecDeque<Sample>>,
    slots: Mutex<BTreeMap<BlockNumber, Duration>>,
}

impl History {
    /// Oldest first.
    pub fn samples(&self) -> Vec<Sample> {
        self.samples.lock().iter().cloned().collect()
    }

    /// A quantile of the reads' times over all the samples. Load comes in bursts, so the last
    /// second alone would mislead.
    pub fn read_ms(&self, node: &Node, share: f64) -> Option<f64> {
        let before = self.samples.lock().front()?.reads_before;
        node.timings.read.counts().since(&before).quantile_ms(share)
    }

    pub fn slot(&self, block: BlockNumber) -> Option<Duration> {
        self.slots.lock().get(&block).copied()
    }

    pub async fn sample_load(&self, node: &Node) {
        let totals = || {
            let ops = [&node.counters.reads, &node.counters.writes].map(|ops| ops.load(Relaxed));
            (Instant::now(), ops, node.timings.read.counts())
        };
        let mut earlier = totals();
        loop {
            sleep(SAMPLE_PERIOD).await;
            let now = totals();
            let per_s =
                |at: usize| (now.1[at] - earlier.1[at]) as f64 / (now.0 - earlier.0).as_secs_f64();
            let reads = now.2.since(&earlier.2);
            let sample = Sample {
                reads_per_s: per_s(0),
                writes_per_s: per_s(1),
                read_p50_ms: reads.quantile_ms(0.5),
                read_p99_ms: reads.quantile_ms(0.99),
                reads_before: earlier.2,
            };
            let mut samples = self.samples.lock();
            if samples.len() == SAMPLES {
                samples.pop_front();
            }
            samples.push_back(sample);
            earlier = now;
        }
    }

    /// Holds no store while it waits, since a copy of the state starts only once that is gone.
    pub async fn follow_chain(&self, node: &Node) {
        let mut stores = node.replica.watch_store();
        loop {
            let tips = stores.borrow_and_update().as_ref().map(|store| store.watch_tip());
            let follow = async {
                let Some(mut tips) = tips else { return };
                tips.mark_changed();
                while tips.changed().await.is_ok() {
                    let tip = tips.borrow_and_update().clone();
                    if let Some(time) = node.timings.tip_changed(&tip) {
                        self.add_slot(tip.number, time);
                    }
                }
            };
            let replaced = tokio::select! {
                replaced = stores.changed() => replaced,
                () = follow => stores.changed().await,
            };
            if replaced.is_err() {
                return;
            }
        }
    }

    fn add_slot(&self, block: BlockNumber, time: Duration) {
        let mut slots = self.slots.lock();
        slots.insert(block, time);
        if slots.len() > BLOCKS {
            slots.pop_first();
        }
    }
}
