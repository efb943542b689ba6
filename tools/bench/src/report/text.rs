//! The report as lines for people, which the terminal and the HTML page both show.

use super::{Operations, Report};
use crate::tally::Witnesses;
use crate::{latencies::Percentiles, outcome::Kind, tails::Tails};
use std::fmt;

/// Figures with a name for each row. The first column's name is the table's.
pub(super) struct Table {
    pub columns: &'static [&'static str],
    pub rows: Vec<(String, Vec<f64>)>,
}

impl Report {
    /// The times that the run measured.
    pub(super) fn timings(&self) -> Vec<(&'static str, Percentiles)> {
        let mut timings = vec![
            ("slot", self.slot_ms),
            ("build", self.build_ms),
            ("any builder", self.operations.get(&Kind::Build).map(|of| of.ms).unwrap_or_default()),
            ("validate", self.validate_ms),
            ("commit", self.commit_ms),
            ("rewind", self.rewind_ms),
            ("validator read", self.read_ms),
            ("history read", self.history_read_ms),
        ];
        timings.retain(|(_, ms)| ms.max > 0.0);
        timings
    }

    /// Where the time goes.
    pub(super) fn splits(&self) -> Vec<Table> {
        let steps = self.steps.rows().map(|(name, ms)| (name.into(), vec![ms]));
        let on_servers = self.server_steps.iter().map(|it| {
            let name = format!("{}: {}", it.part, it.step.replace('_', " "));
            (name, vec![it.servers, it.mean_ms, it.p90_ms, it.slowest_ms])
        });
        let Tails { builds, votes, forkable } = self.tails;
        let tails = [("built", builds), ("voted", votes), ("forkable", forkable)]
            .map(|(name, it)| (name.into(), vec![it.p50_ms, it.p90_ms, it.last_ms]));
        let chains = self.chains.rows().into_iter().map(|(name, ms)| (name.into(), ms.into()));
        let mut tables = vec![
            Table { columns: &["a slot's steps", "mean ms"], rows: steps.into() },
            Table {
                columns: &["a slot's tails", "half ms", "90% ms", "last ms"],
                rows: tails.into(),
            },
            Table {
                columns: &["since the announcement", "servers", "mean ms", "90% ms", "slowest ms"],
                rows: on_servers.collect(),
            },
            Table {
                columns: &["a slot's chains", "proposer", "slowest validators", "mean validator"],
                rows: chains.collect(),
            },
        ];
        tables.retain(|table| !table.rows.is_empty());
        tables
    }

    pub(super) fn facts(&self) -> Vec<(&'static str, String)> {
        let refusal = |(code, count)| format!("{count} {code} ({})", self.refusal_examples[code]);
        let mut facts = [self.outcome_facts(), self.cost_facts()].concat();
        for (kind, fetched) in &self.fetches {
            let [round_trips, keys, misses] = [fetched.round_trips, fetched.keys, fetched.misses]
                .map(|total| total as f64 / fetched.executions as f64);
            let cost =
                format!("{keys:.0} keys in {round_trips:.1} round trips, {misses:.1} misses");
            facts.push(("fetched", format!("a {kind}: {cost}")));
        }
        if let Witnesses { fetched: fetched @ 1.., bytes, checked, check_cpu_s } = self.witnesses {
            let each_mb = bytes as f64 / 1e6 / fetched as f64;
            let each_s = check_cpu_s / checked.max(1) as f64;
            let checks = format!("{checked} checked and executed, in {each_s:.2} s of CPU each");
            facts.push((
                "witnesses",
                format!("{fetched} fetched, of {each_mb:.1} MB each; {checks}"),
            ));
        }
        for (kind, Operations { answered, refused, abandoned, .. }) in &self.operations {
            if refused + abandoned > 0 {
                let counts =
                    format!("{answered} answered, {refused} refused, {abandoned} abandoned");
                facts.push(("unanswered", format!("{kind}: {counts}")));
            }
        }
        facts.extend(self.refusals.iter().map(|counted| ("refused", refusal(counted))));
        facts.extend(self.wrong_examples.iter().map(|example| ("WRONG", example.clone())));
        facts.extend(self.notes.iter().map(|note| ("note", note.clone())));
        facts
    }

    /// What the clients did, and how it went.
    fn outcome_facts(&self) -> Vec<(&'static str, String)> {
        let Self { slots, measured_s, restarts, rewinds, audited, .. } = self;
        vec![
            (
                "slots",
                format!(
                    "{slots} in {measured_s:.1} s, {} committed, {restarts} restarts, {rewinds} rewinds",
                    self.blocks_committed
                ),
            ),
            (
                "missed",
                format!(
                    "{} slots, {} validator runs, {} builder runs",
                    self.missed_slots, self.late_validators, self.late_builders
                ),
            ),
            (
                "wrong",
                format!(
                    "{} (the reference checked {} answers of {} views, and {} proofs)",
                    self.wrong, audited.answers, audited.views, audited.spot_checked_leaves
                ),
            ),
            (
                "unchecked",
                format!(
                    "{} of {} sampled answers; {} views were read during the run, and {} could not be",
                    audited.samples_unchecked,
                    audited.samples,
                    audited.views_read_early,
                    audited.views_unreadable
                ),
            ),
            (
                "load",
                format!(
                    "{:.0} reads/s, {:.0} writes/s, {} bulk writes, {} replays",
                    self.reads_per_s, self.writes_per_s, self.bulk_writes, self.replays
                ),
            ),
            (
                "forks",
                format!(
                    "{} live at most, {} lost, {} rebuilt elsewhere",
                    self.peak_live_forks, self.forks_lost, self.forks_rebuilt
                ),
            ),
        ]
    }

    /// What the servers had and used.
    fn cost_facts(&self) -> Vec<(&'static str, String)> {
        let mb = |bytes: f64| format!("{:.1} MB", bytes / 1e6);
        let window = if self.window_full { "full" } else { "not full" };
        let digests = if self.digests { " (known writes as digests)" } else { "" };
        vec![
            (
                "servers",
                format!(
                    "{} with {} cores ({}); {} of disk; the largest used {} of memory",
                    self.servers,
                    self.server_cores,
                    Vec::from_iter(self.hash_kernels.iter().cloned()).join(", "),
                    mb(self.server_disk_bytes as f64),
                    mb(self.server_peak_memory_bytes as f64)
                ),
            ),
            (
                "a slot costs",
                format!(
                    "{:.2} s of server CPU, {} in{digests}, {} out; {:.2} s of generator CPU",
                    self.server_cpu_s_per_slot,
                    mb(self.server_bytes_received_per_slot),
                    mb(self.server_bytes_sent_per_slot),
                    self.generator_cpu_s_per_slot
                ),
            ),
            (
                "state",
                format!(
                    "{} leaves, {:.1} bytes a leaf; window of {} blocks {window}, {} filled in first",
                    self.leaves_stored,
                    self.disk_bytes_per_leaf,
                    self.history_blocks,
                    self.filled_blocks
                ),
            ),
        ]
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (title, columns) = self.columns.split_first().expect("a table has a name");
        let width = |column: &str| column.len().max(8) + 2;
        write!(f, "{title:<26}")?;
        columns.iter().try_for_each(|column| write!(f, "{column:>0$}", width(column)))?;
        for (name, figures) in &self.rows {
            write!(f, "\n{name:<26}")?;
            for (figure, column) in figures.iter().zip(columns) {
                write!(f, "{figure:>0$.1}", width(column))?;
            }
        }
        writeln!(f)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.facts().iter().try_for_each(|(name, fact)| writeln!(f, "{name:<14} {fact}"))?;
        self.splits().iter().try_for_each(|table| write!(f, "\n{table}"))?;
        write!(f, "\n{:<14} {:>10} {:>10} {:>10}", "ms", "p50", "p99", "max")?;
        self.timings().iter().try_for_each(|(name, Percentiles { p50, p99, max, lower_bound })| {
            let mark = if *lower_bound { " or more" } else { "" };
            write!(f, "\n{name:<14} {p50:>10.2} {p99:>10.2} {max:>10.2}{mark}")
        })
    }
}
