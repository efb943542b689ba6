//! When each step between a block's publication and its commit ended on this server.
//!
//! Times count from the announcement, as this server made or heard it, so no clocks need agree.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Each is named for what the server has once it has ended, for all trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    /// Forks here can follow its start.
    FirstOpened,
    StepsFetched,
    ProofRead,
    ProofFetched,
    ProofChecked,
    StepsRun,
    Hashed,
    /// Forks here can follow it.
    Opened,
    LayerFetched,
    LayerStaged,
    /// Another server has made the same layer.
    Seconded,
    Committed,
}

/// What a server does for a published block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Origin,
    Runner,
    /// It only fetches the layer.
    Fetcher,
}

/// One publication's times.
pub(super) struct Timing {
    since: Instant,
    ends: Mutex<BTreeMap<Step, Duration>>,
}

/// Over all published blocks that were committed: how many got to each step, and when.
#[derive(Default)]
pub(super) struct Totals(Mutex<BTreeMap<(Part, Step), (u64, Duration)>>);

impl Timing {
    pub fn start() -> Self {
        Self { since: Instant::now(), ends: Mutex::default() }
    }

    pub fn age(&self) -> Duration {
        self.since.elapsed()
    }

    /// Where each tree has the step, the last call counts.
    pub fn ended(&self, step: Step) {
        self.ends.lock().insert(step, self.age());
    }
}

impl Totals {
    pub fn add(&self, part: Part, timing: &Timing) {
        let (ends, mut totals) = (timing.ends.lock().clone(), self.0.lock());
        for (step, end) in ends {
            let (count, sum) = totals.entry((part, step)).or_default();
            (*count, *sum) = (*count + 1, *sum + end);
        }
    }

    /// Counters named `published.PART.STEP.count` and `published.PART.STEP.us`.
    pub fn counters(&self) -> Vec<(String, u64)> {
        let both = |((part, step), (count, sum)): (&(Part, Step), &(u64, Duration))| {
            let name = format!("published.{}.{}", part.name(), step.name());
            [(format!("{name}.count"), *count), (format!("{name}.us"), sum.as_micros() as u64)]
        };
        self.0.lock().iter().flat_map(both).collect()
    }
}

impl Part {
    fn name(self) -> &'static str {
        match self {
            Self::Origin => "origin",
            Self::Runner => "runner",
            Self::Fetcher => "fetcher",
        }
    }
}

impl Step {
    fn name(self) -> &'static str {
        match self {
            Self::FirstOpened => "first_opened",
            Self::StepsFetched => "steps_fetched",
            Self::ProofRead => "proof_read",
            Self::ProofFetched => "proof_fetched",
            Self::ProofChecked => "proof_checked",
            Self::StepsRun => "steps_run",
            Self::Hashed => "hashed",
            Self::Opened => "opened",
            Self::LayerFetched => "layer_fetched",
            Self::LayerStaged => "layer_staged",
            Self::Seconded => "seconded",
            Self::Committed => "committed",
        }
    }
}
