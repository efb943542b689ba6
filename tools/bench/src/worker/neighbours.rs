//! The clients that ignore slots: bulk writers and history readers.

use super::shared::Shared;
use super::{execute::execute, script::ExecutionOptions};
use crate::history::RETRY_PAUSE;
use crate::{
    Execution, WitnessMode, fork::ForkKind, recipe::Recipe, rng::SeededRng, sample::Sample,
};
use crate::{outcome::Kind, targets::Expected, targets::Targets};
use forkwood_client::Client;
use forkwood_trees::{Answer, BlockNumber, Read, Result};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// A history reader with this many reads unanswered sends no more. They stay due, and so late.
const MAX_READS_IN_FLIGHT: usize = 1024;
/// All history readers together give the audit about this many answers a second.
const HISTORY_SAMPLES_PER_S: f64 = 20.0;

pub async fn write_in_bulk(shared: Arc<Shared>, client: Client, number: u32) {
    let workload = &shared.workload;
    let mut rng = SeededRng::new(workload.seed).named("bulk").numbered(number);
    loop {
        let leaves = rng.whole(workload.bulk_leaves);
        let content = SeededRng::new(rng.word());
        let recipe_on = |base| Recipe::bulk(workload, base, leaves, &mut content.clone());
        let options = ExecutionOptions {
            txs_per_write: u64::MAX,
            reads_per_write: 0,
            witness: WitnessMode::None,
            revert_share: 0.0,
            execution: Execution::Batches,
            echoes: false,
            timed: false,
            sampled_in_common: false,
            sampled: number == 0,
        };
        match execute(&shared, &client, None, recipe_on, options, None, &mut rng).await {
            Some(_) => shared.meter().tally().bulk_writes += 1,
            None => sleep(RETRY_PAUSE).await,
        }
    }
}

pub async fn read_history(shared: Arc<Shared>, client: Client, number: u32) {
    let workload = &shared.workload;
    if workload.history_reads_per_s == 0.0 {
        return;
    }
    let mut rng = SeededRng::new(workload.seed).named("history").numbered(number);
    let gap = Duration::from_secs_f64((1.0 / workload.history_reads_per_s).min(1e6));
    let due = Instant::now() + gap.mul_f64(rng.unit());
    let mut reader =
        HistoryReader { shared: &shared, client, pins: number % 2 == 1, rng, gap, due };
    // Or all readers would move at once, and with the defaults just as a slot starts.
    let mut share_of_stay = reader.rng.unit();
    loop {
        let chain = shared.chain();
        let blocks = chain.newest(workload.history_depth as usize);
        let block = blocks[reader.rng.below(blocks.len() as u64) as usize].number;
        let stay = Duration::from_millis(reader.rng.whole(workload.hold_ms).max(1));
        let stay = stay.mul_f64(std::mem::replace(&mut share_of_stay, 1.0));
        if reader.stay_at(block, stay).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

struct HistoryReader<'a> {
    shared: &'a Shared,
    client: Client,
    /// Whether it pins its block with a fork, or names it by number in each read.
    pins: bool,
    rng: SeededRng,
    gap: Duration,
    /// When its next read is due, whatever became of the earlier ones.
    due: Instant,
}

impl HistoryReader<'_> {
    async fn stay_at(&mut self, block: BlockNumber, stay: Duration) -> Result<()> {
        let (shared, workload) = (self.shared, &self.shared.workload);
        let base = self.shared.history.header(&self.client, block).await?;
        let pin = match self.pins {
            true => Some(self.shared.fork(&self.client, Some(block), ForkKind::Plain).await?),
            false => None,
        };
        let recipe = Recipe { id: 0, txs: 0, ..Recipe::new(workload, block, &mut self.rng) };
        let chain = self.shared.chain();
        let targets = shared.targets(&chain, &base, &recipe);
        let leave = self.due + stay;
        let client = self.client.clone();
        let mut in_flight = FuturesUnordered::new();
        while self.due < leave || !in_flight.is_empty() {
            let may_send = self.due < leave && in_flight.len() < MAX_READS_IN_FLIGHT;
            tokio::select! {
                () = sleep_until(self.due), if may_send => {
                    let (read, expected) = targets.pick(0, &mut self.rng);
                    let operation = shared.meter().begin(Kind::HistoryRead, self.due);
                    let answers = match &pin {
                        Some(pin) => pin.fork.submit(vec![read.clone().into()]).left_future(),
                        None => client.read(block, vec![read.clone()]).right_future(),
                    };
                    in_flight.push(answers.map(move |answers| (operation, read, expected, answers)));
                    self.due += self.gap;
                }
                Some((operation, read, expected, mut answers)) = in_flight.next() => {
                    let answer = answers.pop().expect("each read has a result");
                    operation.end(answer.as_ref().err());
                    self.check(targets, read, expected, answer?);
                }
            }
        }
        Ok(())
    }

    fn check(&mut self, view: Targets, read: Read, expected: Expected, answer: Answer) {
        let workload = &self.shared.workload;
        let all_per_s = workload.history_reads_per_s * f64::from(workload.history_readers);
        let fault = self.shared.fault_in(view, &read, expected, &answer);
        let mut tally = self.shared.meter().tally();
        tally.reads += 1;
        fault.into_iter().for_each(|what| tally.found_wrong(what));
        if self.rng.chance(HISTORY_SAMPLES_PER_S / all_per_s) {
            let (execution, recipe) = (Execution::Batches, *view.recipe);
            tally.samples.push(Sample { execution, recipe, txs: 0, read, answer });
        }
    }
}
