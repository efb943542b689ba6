//! The report of a run. These structs are its JSON, which `docs/reference/workloads.md` explains.

pub mod cost;
mod html;
mod plot;
mod published;
mod text;

use crate::latencies::{Percentiles, millis};
use crate::outcome::{Ended, Kind};
use crate::results::{Excuse, Results, SlotTimes};
use crate::split::Chains;
use crate::steps::Steps;
use crate::tails::{Finish, Tail, Tails};
use crate::tally::{Fetched, Tally};
use crate::{Workload, audit::Audited, workload::WARM_UP_SLOTS};
use cost::{Reading, growth};
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Header};
use published::{ServerStep, server_steps};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub slots: u32,
    /// The slots that ended in a block. Each cost "per slot" is divided by these.
    pub blocks_committed: u64,
    /// Slots that were overtaken or given up, whose times are lower bounds.
    pub unfinished_slots: u64,
    pub measured_s: f64,
    pub slot_ms: Percentiles,
    pub build_ms: Percentiles,
    pub validate_ms: Percentiles,
    pub commit_ms: Percentiles,
    pub rewind_ms: Percentiles,
    /// The times of the validators' reads.
    pub read_ms: Percentiles,
    pub history_read_ms: Percentiles,
    pub missed_slots: u64,
    pub late_validators: u64,
    pub late_builders: u64,
    pub restarts: u64,
    pub rewinds: u64,
    pub operations: BTreeMap<Kind, Operations>,
    /// The mean over the slots that finished.
    pub steps: Steps,
    pub server_steps: Vec<ServerStep>,
    /// The mean over the slots.
    pub tails: Tails,
    /// Those of the measured slots. They are too many for the report's JSON.
    #[serde(skip)]
    pub finishes: Vec<Finish>,
    /// The mean over the slots.
    pub chains: Chains,
    /// By server id: the builders and the validators that it took.
    pub placement: BTreeMap<u64, BTreeMap<Kind, Placed>>,

    pub wrong: u64,
    pub wrong_examples: Vec<String>,
    pub audited: Audited,
    /// Why a run that works ahead could not commit its proposals. That fails it.
    pub broke_off: Option<String>,

    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub bulk_writes: u64,
    pub replays: u64,
    pub witnesses: crate::tally::Witnesses,
    pub peak_live_forks: u64,
    pub forks_lost: u64,
    /// Forks that a client replayed on another server, since theirs was silent or had lost them.
    pub forks_rebuilt: u64,
    /// Empty unless the workload executes transfers.
    pub fetches: BTreeMap<Kind, Fetched>,
    pub refusals: BTreeMap<Code, u64>,
    pub refusal_examples: BTreeMap<Code, String>,

    pub servers: u64,
    /// The sum of what each server may use, so cores that they share count more than once.
    pub server_cores: u64,
    /// The servers' hash kernels, which decide most of their speed.
    pub hash_kernels: BTreeSet<String>,
    pub server_cpu_s_per_slot: f64,
    pub server_bytes_sent_per_slot: f64,
    pub server_bytes_received_per_slot: f64,
    /// The peak memory of the server that needed the most.
    pub server_peak_memory_bytes: u64,
    pub server_disk_bytes: u64,
    /// How much each of the servers' own counters grew, over all servers.
    pub server_counters: BTreeMap<String, u64>,
    pub generator_processes: u32,
    /// Whether each client had an identity and a role of its own.
    pub own_identities: bool,
    /// Whether clients sent a digest in place of a write that the server knew.
    pub digests: bool,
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

/// How the operations of one kind ended, and the times of them all.
#[derive(Clone, Debug, Serialize)]
pub struct Operations {
    pub answered: u64,
    pub refused: u64,
    pub abandoned: u64,
    pub ms: Percentiles,
}

/// The executions of one kind on one server.
#[derive(Clone, Debug, Serialize)]
pub struct Placed {
    pub per_slot: f64,
    pub mean_ms: f64,
}

impl From<&Ended> for Operations {
    fn from(ended: &Ended) -> Self {
        let Ended { answered, refused, abandoned, .. } = *ended;
        Self { answered, refused, abandoned, ms: ended.percentiles() }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SlotRow {
    /// By the coordinator's clock, to match the slot with what machines have measured.
    pub due_unix_ms: f64,
    pub slot_ms: f64,
    pub build_ms: f64,
    pub validate_ms: f64,
    pub commit_ms: Option<f64>,
    pub steps: Option<Steps>,
    pub chains: Option<Chains>,
    pub tails: Tails,
    /// The last server that could fork the block.
    pub last_to_fork: Option<u64>,
    /// The servers that the slot did not wait for.
    pub excused: BTreeMap<u64, Excuse>,
    pub proposer: u32,
    pub finished: bool,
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
    pub window_full: bool,
    pub own_identities: bool,
    pub digests: bool,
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
        let mut finishes = std::mem::take(&mut total.finishes);
        finishes.retain(|finish| finish.slot >= WARM_UP_SLOTS);
        finishes.sort_by_key(|finish| (finish.slot, finish.kind, finish.client));
        let per_slot = rows(&run.readings, &results, &finishes);
        let blocks_committed = times().filter(|times| times.block.is_some()).count() as u64;
        let unfinished_slots = times().filter(|times| !times.finished).count() as u64;
        // A slot that is dropped half done costs less, so dividing by all would reward overload.
        let slots = blocks_committed.max(1) as f64;
        let seconds = run.measured.as_secs_f64();
        let of_slots = |time: fn(&SlotTimes) -> Option<Duration>| {
            Percentiles::of(times().filter_map(time)).lower_bound_if(unfinished_slots > 0)
        };
        let mean = |values: Vec<f64>| rounded(values.iter().sum::<f64>() / slots);

        let last = run.readings.iter().rfind(|reading| !reading.statuses.is_empty());
        let last = last.cloned().unwrap_or_default();
        let most = |of: fn(&Reading) -> u64| run.readings.iter().map(of).max().unwrap_or(0);
        let tip = client.tip().await.unwrap_or(run.first_tip.clone());
        // The base holds the leaves up to the folded block; later ones are in layers.
        let based = client.header(BlockNumber(last.folded())).await;
        let based_leaves = leaves_of(based.as_ref().unwrap_or(&tip));
        let history_blocks = last.max(|status| status.history_blocks);

        let mut report = Self {
            slots: workload.slots,
            measured_s: rounded(seconds),
            blocks_committed,
            unfinished_slots,
            slot_ms: of_slots(|times| Some(times.slot)),
            build_ms: of_slots(|times| Some(times.build)),
            validate_ms: of_slots(|times| Some(times.slot - times.build)),
            commit_ms: of_slots(|times| times.commit),
            rewind_ms: total.percentiles(Kind::Rewind),
            read_ms: total.percentiles(Kind::ValidatorRead),
            history_read_ms: total.percentiles(Kind::HistoryRead),
            steps: Steps::mean(&times().filter_map(|times| times.steps).collect::<Vec<_>>()),
            server_steps: server_steps(&run.readings),
            tails: Tails::mean(per_slot.iter().map(|row| row.tails)),
            finishes,
            chains: Chains::mean(&times().filter_map(|times| times.chains).collect::<Vec<_>>()),
            placement: placement(&total, slots),
            late_builders: total.late_builders,
            operations: total.operations.iter().map(|(kind, of)| (*kind, of.into())).collect(),
            missed_slots: times().filter(|times| times.missed).count() as u64,
            late_validators: times().map(|times| u64::from(times.late_validators)).sum(),
            restarts: times().map(|times| u64::from(times.restarts)).sum(),
            rewinds: total.operations.get(&Kind::Rewind).map_or(0, |ended| ended.answered),
            wrong: total.wrong + results.unmeasured.wrong,
            wrong_examples: [results.unmeasured.wrong_examples, total.wrong_examples].concat(),
            audited: run.audited,
            broke_off: results.broke_off,
            reads_per_s: rounded(total.reads as f64 / seconds),
            writes_per_s: rounded(total.writes as f64 / seconds),
            bulk_writes: total.bulk_writes,
            replays: total.replays,
            witnesses: total.witnesses,
            peak_live_forks: per_slot.iter().map(|row| row.peak_live_forks).max().unwrap_or(0),
            forks_lost: total.forks_lost,
            forks_rebuilt: total.forks_rebuilt,
            fetches: total.fetches,
            refusals: total.refusals,
            refusal_examples: total.refusal_examples,
            servers: client.servers().len() as u64,
            server_cores: most(|reading| reading.sum(|status| status.cores.into())),
            hash_kernels: last.statuses.values().map(|status| status.hash_kernel.clone()).collect(),
            server_cpu_s_per_slot: mean(growth(&run.readings, |status| status.cpu_s)),
            server_bytes_sent_per_slot: mean(growth(&run.readings, |s| s.bytes_sent as f64)),
            server_bytes_received_per_slot: mean(growth(&run.readings, |s| {
                s.bytes_received as f64
            })),
            server_peak_memory_bytes: most(|reading| {
                reading.max(|status| status.peak_memory_bytes)
            }),
            server_disk_bytes: last.sum(|status| status.disk_bytes),
            server_counters: counters_grown(&run.readings, &last),
            generator_processes: run.processes,
            own_identities: run.own_identities,
            digests: run.digests,
            generator_cpu_s_per_slot: rounded(total.generator_cpu.as_secs_f64() / slots),
            leaves_stored: leaves_of(&tip),
            disk_bytes_per_leaf: rounded(last.bytes_of_one_base() / based_leaves as f64),
            history_blocks,
            window_full: run.window_full,
            filled_blocks: results.filled_blocks,
            notes: results.notes,
            workload: workload.clone(),
            per_slot,
        };
        for (server, blocks) in results.lagging {
            let count = blocks.len();
            report.notes.push(format!("server {server} was late to fork {count} new blocks"));
        }
        report.note_excused();
        report.note_departures(client.genesis().seed.map_or(0, |seed| seed.leaves), &run.first_tip);
        report
    }

    /// Why the run fails, if it does: an answer was wrong, it broke off, or too few could be checked.
    pub fn failure(&self) -> Option<String> {
        let Audited { answers, least_answers, failures, .. } = &self.audited;
        if self.wrong > 0 {
            Some(format!("{} wrong answers", self.wrong))
        } else if let Some(why) = &self.broke_off {
            Some(why.clone())
        } else if let Some(failure) = failures.first() {
            Some(format!("the reference could not read {failure}"))
        } else if answers < least_answers {
            Some(format!(
                "the reference checked {answers} answers and needs {least_answers}; \
                 it can check only blocks that are still in the history window"
            ))
        } else {
            None
        }
    }

    fn note_excused(&mut self) {
        let mut slots = BTreeMap::<_, u32>::new();
        for excused in self.per_slot.iter().flat_map(|row| &row.excused) {
            *slots.entry(excused).or_default() += 1;
        }
        self.notes.extend(slots.into_iter().map(|((server, excuse), slots)| {
            format!("server {server} was {excuse}, so {slots} slots did not wait for it")
        }));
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
        if self.unfinished_slots > 0 {
            self.notes.push(format!(
                "{} slots were given up, so the slot times are lower bounds; \
                 costs are divided by the {} blocks that were committed",
                self.unfinished_slots, self.blocks_committed
            ));
        }
        if self.workload.echo_share > 0.0 {
            self.notes.push(format!(
                "{} validators executed each block, and the others repeated their requests",
                self.workload.executing_validators()
            ));
        }
        if !self.own_identities {
            self.notes.push(
                "all clients had one identity, so they shared work that a network's clients could \
                 not (see --authority)"
                    .into(),
            );
        }
    }
}

/// `finishes` are sorted by slot and kind.
fn rows(readings: &[Reading], results: &Results, finishes: &[Finish]) -> Vec<SlotRow> {
    let cpu_s = growth(readings, |status| status.cpu_s);
    let bytes_sent = growth(readings, |status| status.bytes_sent as f64);
    let nothing = Tally::default();
    let row = |(slot, times): (&u32, &SlotTimes)| {
        let place = (slot - WARM_UP_SLOTS) as usize;
        let tally = results.tallies.get(slot);
        let (after, tally) = (&readings[place + 1], tally.unwrap_or(&nothing));
        let first = finishes.partition_point(|finish| finish.slot < *slot);
        let builds =
            finishes[first..].iter().take_while(|it| (it.slot, it.kind) == (*slot, Kind::Build));
        let builds = Tail::of(builds.map(|finish| finish.split.total_ms));
        SlotRow {
            due_unix_ms: millis(times.due.duration_since(UNIX_EPOCH).unwrap_or_default()),
            slot_ms: millis(times.slot),
            build_ms: millis(times.build),
            validate_ms: millis(times.slot - times.build),
            commit_ms: times.block.and(times.commit).map(millis),
            steps: times.steps,
            chains: times.chains,
            tails: Tails { builds, votes: times.votes, forkable: times.forkable },
            last_to_fork: times.last_to_fork,
            excused: times.excused.clone(),
            proposer: times.proposer,
            finished: times.finished,
            missed: times.missed,
            late_validators: times.late_validators,
            read_ms: tally.percentiles(Kind::ValidatorRead),
            history_read_ms: tally.percentiles(Kind::HistoryRead),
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

fn placement(total: &Tally, slots: f64) -> BTreeMap<u64, BTreeMap<Kind, Placed>> {
    let mut servers = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (&(server, kind), hosted) in &total.hosted {
        let executions = hosted.executions as f64;
        let placed = Placed {
            per_slot: rounded(executions / slots),
            mean_ms: rounded(millis(hosted.time) / executions),
        };
        servers.entry(server).or_default().insert(kind, placed);
    }
    servers
}

fn leaves_of(header: &Header) -> u64 {
    header.trees.iter().map(|tree| tree.size).sum()
}

fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

/// How much each counter of the `last` reading grew over all `readings`, on all servers together.
fn counters_grown(readings: &[Reading], last: &Reading) -> BTreeMap<String, u64> {
    let grown = |name: &String| {
        let count = |status: &forkwood_client::ServerStatus| {
            status.counters.get(name).map_or(0.0, |count| *count as f64)
        };
        (name.clone(), growth(readings, count).iter().sum::<f64>() as u64)
    };
    let names = last.statuses.values().flat_map(|status| status.counters.keys());
    names.filter(|name| !name.starts_with("published.")).map(grown).collect()
}
