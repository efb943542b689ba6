//! What the checker found.

use crate::history::Event;
use forkwood_trees::Code;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// Violations of each promise that a printed report spells out.
const SHOWN: usize = 3;

/// The promises of docs/guarantees.md that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    BlocksNeverChange,
    BaseIsTip,
    ForkOrder,
    ForkIsolation,
    NoStaleAnswers,
    OneVerdict,
    Finality,
    Window,
    Recovery,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// With `host`, finds the event in the history.
    pub sent_us: u64,
    pub host: u32,
    pub server: Option<u64>,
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
    pub blocks: u64,
    pub rewinds: u64,
    pub forks: u64,
    /// Answers that were compared with the model's.
    pub answers: u64,
    pub faults: BTreeMap<String, u64>,
    /// Calls that failed, by code.
    pub errors: BTreeMap<Code, u64>,
    pub violations: Vec<Violation>,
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
        writeln!(f, "faults   {}", counts(&self.faults))?;
        writeln!(f, "errors   {}", counts(&self.errors))?;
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

fn counts(counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    match counts.values().sum() {
        0u64 => "none".into(),
        total => format!("{total} ({})", parts.join(", ")),
    }
}
