//! The report of a run. Its JSON form is these structs; `docs/workload.md` explains the keys.

pub mod cost;
mod html;
mod plot;
mod text;

use crate::coordinator::Results;
use crate::tally::{Percentiles, Tally, millis};
use crate::{Workload, audit::Audited, workload::WARM_UP_SLOTS};
use cost::{Reading, growth};
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Header};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub slots: u32,
    pub measured_s: f64,
    pub slot_ms: Percentiles,
    pub build_ms: Percentiles,
    pub validate_ms: Percentiles,
    pub commit_ms: Percentiles,
    pub rewind_ms: Percentiles,
    /// Of validators.
    pub read_ms: Percentiles,
    pub history_read_ms: Percentiles,
    pub missed_slots: u64,
    pub late_validators: u64,
    pub restarts: u64,
    pub rewinds: u64,

    pub wrong: u64,
    pub wrong_examples: Vec<String>,
    pub audited: Audited,

    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub bulk_writes: u64,
    pub replays: u64,
    pub peak_live_forks: u64,
    pub forks_lost: u64,
    pub refusals: BTreeMap<Code, u64>,
    pub refusal_examples: BTreeMap<Code, String>,

    pub servers: u64,
    /// The sum of what each server may use, so cores that they share count more than once.
    pub server_cores: u64,
    /// Their hash kernels, which decide most of their speed.
    pub hash_kernels: BTreeSet<String>,
    pub server_cpu_s_per_slot: f64,
    pub server_bytes_sent_per_slot: f64,
    pub server_bytes_received_per_slot: f64,
    /// Of the server that needed the most.
    pub server_peak_memory_bytes: u64,
    pub server_disk_bytes: u64,
    /// How much each of the servers' own counters grew, over all servers.
    pub server_counters: BTreeMap<String, u64>,
    pub generator_processes: u32,
    pub generator_cpu_s_per_slot: f64,
    pub leaves_stored: u64,
    pub disk_bytes_per_leaf: f64,
    pub history_blocks: u64,
    /// Whether blocks were leaving the window, and so being folded, from the first slot on.
    pub window_full: bool,
    pub filled_blocks: u64,

    /// Whatever makes this run differ from what its workload asked for.
    pub notes: Vec<String>,
    pub workload: Workload,
    pub per_slot: Vec<SlotRow>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SlotRow {
    pub slot_ms: f64,
    pub build_ms: f64,
    pub validate_ms: f64,
    pub commit_ms: Option<f64>,
    pub missed: bool,
    pub late_validators: u32,
    pub read_ms: Percentiles,
    pub history_read_ms: Percentiles,
    pub peak_live_forks: u64,
    pub server_cpu_s: f64,
    pub generator_cpu_s: f64,
    /// These three are over all servers.
    pub server_memory_bytes: u64,
    pub server_disk_bytes: u64,
    pub server_bytes_sent: u64,
}

/// What the coordinator knows of a run besides its [`Results`].
pub(crate) struct Run {
    pub processes: u32,
    pub first_tip: Header,
    pub measured: Duration,
    /// At the start of each measured slot, and at the end of the last.
    pub readings: Vec<Reading>,
    pub audited: Audited,
}

impl Report {
    pub(crate) async fn new(
        workload: &Workload,
        client: &Client,
        run: Run,
        results: Results,
    ) -> Self {
        let times = || results.times.range(WARM_UP_SLOTS..).map(|(_, times)| times);
        let mut total = Tally::default();
        results.tallies.values().for_each(|tally| total.add(tally));
        let per_slot = rows(&run.readings, &results);
        let (slots, seconds) = (f64::from(workload.slots), run.measured.as_secs_f64());
        let mean = |values: Vec<f64>| rounded(values.iter().sum::<f64>() / slots);

        let last = run.readings.iter().rfind(|reading| !reading.0.is_empty());
        let last = last.cloned().unwrap_or_default();
        let most = |of: fn(&Reading) -> u64| run.readings.iter().map(of).max().unwrap_or(0);
        let counter = |name: &String| {
            let count = |status: &forkwood_client::ServerStatus| {
                status.counters.get(name).map_or(0.0, |n| *n as f64)
            };
            (name.clone(), growth(&run.readings, count).iter().sum::<f64>() as u64)
        };
        let tip = client.tip().await.unwrap_or(run.first_tip.clone());
        // The base holds the leaves up to the folded block; later ones are in layers.
        let based = client.header(BlockNumber(last.max(|status| status.folded))).await;
        let based_leaves = leaves_of(based.as_ref().unwrap_or(&tip));
        let history_blocks = last.max(|status| status.history_blocks);

        let mut report = Self {
            slots: workload.slots,
            measured_s: rounded(seconds),
            slot_ms: Percentiles::of(times().map(|times| times.slot)),
            build_ms: Percentiles::of(times().map(|times| times.build)),
            validate_ms: Percentiles::of(times().map(|times| times.slot - times.build)),
            commit_ms: Percentiles::of(times().filter_map(|times| times.commit)),
            rewind_ms: Percentiles::of(results.rewinds.iter().copied()),
            read_ms: total.validator_reads.percentiles(),
            history_read_ms: total.history_reads.percentiles(),
            missed_slots: times().filter(|times| times.missed).count() as u64,
            late_validators: times().map(|times| u64::from(times.late_validators)).sum(),
            restarts: times().map(|times| u64::from(times.restarts)).sum(),
            rewinds: results.rewinds.len() as u64,
            wrong: total.wrong + results.unmeasured.wrong,
            wrong_examples: [results.unmeasured.wrong_examples, total.wrong_examples].concat(),
            audited: run.audited,
            reads_per_s: rounded(total.reads as f64 / seconds),
            writes_per_s: rounded(total.writes as f64 / seconds),
            bulk_writes: total.bulk_writes,
            replays: total.replays,
            peak_live_forks: per_slot.iter().map(|row| row.peak_live_forks).max().unwrap_or(0),
            forks_lost: total.forks_lost,
            refusals: total.refusals,
            refusal_examples: total.refusal_examples,
            servers: client.servers().len() as u64,
            server_cores: most(|reading| reading.sum(|status| status.cores.into())),
            hash_kernels: last.0.values().map(|status| status.hash_kernel.clone()).collect(),
            server_cpu_s_per_slot: mean(growth(&run.readings, |status| status.cpu_s)),
            server_bytes_sent_per_slot: mean(growth(&run.readings, |s| s.bytes_sent as f64)),
            server_bytes_received_per_slot: mean(growth(&run.readings, |s| {
                s.bytes_received as f64
            })),
            server_peak_memory_bytes: most(|reading| {
                reading.max(|status| status.peak_memory_bytes)
            }),
            server_disk_bytes: last.sum(|status| status.disk_bytes),
            server_counters: last
                .0
                .values()
                .flat_map(|status| status.counters.keys())
                .map(counter)
                .collect(),
            generator_processes: run.processes,
            generator_cpu_s_per_slot: rounded(total.generator_cpu.as_secs_f64() / slots),
            leaves_stored: leaves_of(&tip),
            disk_bytes_per_leaf: rounded(last.bytes_of_one_base() / based_leaves as f64),
            history_blocks,
            window_full: run.first_tip.height.0 + u64::from(WARM_UP_SLOTS) >= history_blocks,
            filled_blocks: results.filled_blocks,
            notes: results.notes,
            workload: workload.clone(),
            per_slot,
        };
        report.note_departures(client.genesis().seed.map_or(0, |seed| seed.leaves), &run.first_tip);
        report
    }

    fn note_departures(&mut self, seeded_leaves: u64, first_tip: &Header) {
        let Workload { initial_leaves, history_depth, history_readers, .. } = self.workload;
        if seeded_leaves != initial_leaves {
            self.notes.push(format!(
                "the cluster was used as it is: it held {} leaves, not initial_leaves = {initial_leaves}",
                leaves_of(first_tip)
            ));
        }
        if !self.window_full {
            self.notes.push(format!(
                "the history window of {} blocks was not full at the start, so the figures may \
                 leave out folding (see --fill-window)",
                self.history_blocks
            ));
        }
        if history_readers > 0 && u64::from(history_depth) >= self.history_blocks {
            self.notes.push(format!("history_depth = {history_depth} reaches past the window"));
        }
        if self.audited.answers == 0 {
            self.notes.push("the reference checked no answer: no sampled base was readable".into());
        }
    }
}

fn rows(readings: &[Reading], results: &Results) -> Vec<SlotRow> {
    let cpu_s = growth(readings, |status| status.cpu_s);
    let bytes_sent = growth(readings, |status| status.bytes_sent as f64);
    let nothing = Tally::default();
    let row = |(slot, times): (&u32, &crate::coordinator::SlotTimes)| {
        let (place, tally) = ((slot - WARM_UP_SLOTS) as usize, results.tallies.get(slot));
        let (after, tally) = (&readings[place + 1], tally.unwrap_or(&nothing));
        SlotRow {
            slot_ms: millis(times.slot),
            build_ms: millis(times.build),
            validate_ms: millis(times.slot - times.build),
            commit_ms: times.commit.map(millis),
            missed: times.missed,
            late_validators: times.late_validators,
            read_ms: tally.validator_reads.percentiles(),
            history_read_ms: tally.history_reads.percentiles(),
            peak_live_forks: tally.peak_live_forks,
            server_cpu_s: rounded(cpu_s[place]),
            generator_cpu_s: rounded(tally.generator_cpu.as_secs_f64()),
            server_memory_bytes: after.sum(|status| status.memory_bytes),
            server_disk_bytes: after.sum(|status| status.disk_bytes),
            server_bytes_sent: bytes_sent[place] as u64,
        }
    };
    results.times.range(WARM_UP_SLOTS..).map(row).collect()
}

fn leaves_of(header: &Header) -> u64 {
    header.trees.iter().map(|tree| tree.size).sum()
}

fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
