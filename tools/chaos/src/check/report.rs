//! What the checker found.

use crate::history::Event;
use forkwood_trees::{Code, ServerId};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// Violations of each promise that a printed report spells out.
const SHOWN: usize = 3;

/// The promises of docs/guarantees.md that a history can break, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    TrueBlocks,
    BlocksNeverChange,
    BaseIsTip,
    ForkOrder,
    ForkIsolation,
    Secrecy,
    Roles,
    NoStaleAnswers,
    OneVerdict,
    LostForGood,
    Finality,
    Window,
    Events,
    Witnesses,
    Archive,
    Mirror,
    Recovery,
    NoCrash,
    NoNeedlessErrors,
    /// Not a promise of the servers: the run did too little to show anything.
    Coverage,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// With `host`, finds the event in the history.
    pub sent_us: u64,
    pub host: u32,
    pub server: Option<ServerId>,
    pub what: String,
}

impl Promise {
    pub(super) fn broken(self, by: &Event, what: impl Into<String>) -> Violation {
        let Event { sent_us, host, server, .. } = *by;
        Violation { promise: self, sent_us, host, server, what: what.into() }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub calls: u64,
    pub answered: Tally,
    pub refused: Tally,
    pub abandoned: Tally,
    /// Calls that no fault overlapped, and that may therefore fail only for their content.
    pub calm_calls: u64,
    /// Reads, forks and changes that were answered at a block which an archive had put away.
    pub archive_answers: u64,
    /// Witnesses that were checked with no server, and compared with their blocks' headers.
    pub witnesses: u64,
    /// Calls that a mirror answered.
    pub mirror_answers: u64,
    pub blocks: u64,
    pub rewinds: u64,
    pub forks: u64,
    pub proposals: u64,
    /// Proposals that became blocks on a parent that was a proposal too.
    pub pipelined_blocks: u64,
    /// Blocks that absorbed proposals.
    pub squashed_blocks: u64,
    /// Answers that were compared with the model's.
    pub answers: u64,
    pub faults: BTreeMap<String, u64>,
    /// Calls that failed, by code.
    pub errors: BTreeMap<Code, u64>,
    /// The highest value that each counter had on any server.
    pub reached: BTreeMap<String, u64>,
    pub violations: Vec<Violation>,
}

/// The calls that ended in one way.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    pub count: u64,
    pub longest_ms: u64,
}

impl Tally {
    pub(super) fn add(&mut self, event: &Event) {
        self.count += 1;
        self.longest_ms = self.longest_ms.max(event.got_us.saturating_sub(event.sent_us) / 1000);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (longest {} ms)", self.count, self.longest_ms)
    }
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { calls, blocks, rewinds, forks, answers, .. } = self;
        writeln!(f, "history  {calls} calls, {blocks} blocks, {rewinds} rewinds, {forks} forks")?;
        let Self { proposals, pipelined_blocks, squashed_blocks, .. } = self;
        write!(f, "sealed   {proposals} proposals, {pipelined_blocks} committed on another, ")?;
        writeln!(f, "{squashed_blocks} squashed with their ancestors")?;
        let Self { answered, refused, abandoned, calm_calls, .. } = self;
        writeln!(f, "calls    answered {answered}, refused {refused}, abandoned {abandoned}")?;
        writeln!(f, "calm     {calm_calls} calls met no fault")?;
        writeln!(f, "faults   {}", counts(&self.faults))?;
        writeln!(f, "errors   {}", counts(&self.errors))?;
        if self.archive_answers > 0 {
            writeln!(f, "archives {} calls were answered at old blocks", self.archive_answers)?;
        }
        if self.witnesses > 0 {
            writeln!(f, "witness  {} were checked with no server", self.witnesses)?;
        }
        if self.mirror_answers > 0 {
            writeln!(f, "mirror   {} calls were answered by it", self.mirror_answers)?;
        }
        if !self.reached.is_empty() {
            writeln!(f, "reached  {}", listed(&self.reached))?;
        }
        let mut broken = BTreeMap::new();
        for Violation { promise, sent_us, host, server, what } in &self.violations {
            let count = broken.entry(promise).or_insert(0);
            *count += 1;
            if *count <= SHOWN as u64 {
                let server = server.map_or(String::new(), |server| format!(", server {server}"));
                writeln!(
                    f,
                    "BROKEN   {promise} (host {host}, sent_us {sent_us}{server}): {what:.900}"
                )?;
            }
        }
        write!(f, "checked  {answers} answers; violations: {}", counts(&broken))
    }
}

fn listed(counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    parts.join(", ")
}

pub(crate) fn counts(counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    match counts.values().sum() {
        0u64 => "none".into(),
        total => format!("{total} ({})", listed(counts)),
    }
}
