//! The options that may change while a store is open.

use arc_swap::ArcSwapOption;
use forkwood_sched::rest;
use forkwood_trees::{Code, Result};
use std::sync::{Arc, atomic::AtomicBool};
use std::time::{Duration, Instant};

/// A scrub that rests notices a new rate this soon.
const RATE_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// The present values of the [`crate::options::Options`] of the same names.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the options describe them")]
pub struct Budgets {
    pub lease: Duration,
    pub pin_deadline: Duration,
    pub pin_budget_bytes: u64,
    pub fork_budget_bytes: u64,
    pub forks_budget_bytes: u64,
    pub hash_cache_bytes: u64,
    pub scrub_bytes_per_s: u64,
    pub fold_batch_bytes: Option<u64>,
    pub direct_read_bytes: u64,
}

/// What [`crate::options::Options::revise`] has last set. Clones share it.
#[derive(Clone, Default)]
pub struct Revision(pub(crate) Arc<ArcSwapOption<Budgets>>);

impl Budgets {
    /// How long `bytes` take at the scrub's rate. It fails if the scrub is off.
    #[doc(hidden)]
    pub fn time_to_scrub(&self, bytes: u64) -> Result<Duration> {
        let time = Duration::try_from_secs_f64(bytes as f64 / self.scrub_bytes_per_s as f64);
        time.map_err(|_| Code::Unavailable.because("the scrub is turned off"))
    }
}

/// Sleeps for a time that may change meanwhile. It fails if `time` does, or the store closes.
pub fn rest_for(time: impl Fn() -> Result<Duration>, open: &AtomicBool) -> Result<()> {
    let began = Instant::now();
    loop {
        let left = time()?.saturating_sub(began.elapsed());
        rest(left.min(RATE_CHECK_PERIOD), open)?;
        if left <= RATE_CHECK_PERIOD {
            return Ok(());
        }
    }
}
