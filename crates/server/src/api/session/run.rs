//! Running one request's ops on the fork, and accounting for their memory and their time.

use super::{Session, Stop, lost};
use crate::{
    admission::Reserved,
    gauges::stats::{Kinds, Stages},
    state::forks::LiveFork,
    transport::{batch::Batch, stream::Stream},
};
use forkwood_proto::{proto::Timing, wire::ResponseBody};
use forkwood_store::Share;
use forkwood_trees::{Answer, Code, Op, Read, Result};
use std::{
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// A small request that takes this long is logged, with where its time went.
const SLOW_REQUEST: Duration = Duration::from_millis(100);

impl Session {
    pub(super) async fn serve_batch(
        &mut self,
        stream: &mut Stream,
        batch: Batch,
        mut stages: Stages,
    ) -> Result<(ResponseBody, Reserved, Timing), Stop> {
        let place = self.place.clone();
        let cost = self.fork.cost_of(&batch.ops);
        let work = place.reserve_work(batch.answers_bytes(), cost.scratch_bytes, cost.growth_bytes);
        let decoded = Instant::now();
        let memory = self.wait_for_memory(work).await?;
        let started = Instant::now();
        stages.memory_wait = started - decoded;
        stages.arrived = stages.arrived.max(self.last_ended).min(stages.taken);

        let (cpu, timeline) = self.caller.cpu.timed(started);
        let write_was_known = batch.write_was_known;
        let kinds = Kinds::of(&batch.ops);
        self.look_ahead(stream, &batch.ops, &cpu);
        let answers = self.run_while_wanted(stream, batch, &cpu).await?;
        self.last_ended = Instant::now();

        let timing = stages.timing(&timeline, self.last_ended);
        self.node.timings.split.add(&timing);
        self.node.timings.ran_on_fork(self.fork.base().number, kinds, started, self.last_ended);
        self.node.counters.refusals.count_among(&answers);
        if self.last_ended - stages.arrived >= SLOW_REQUEST && !memory.is_large() {
            self.log_slow(answers.len(), &timing);
        }
        Ok((ResponseBody::Answers { answers, write_was_known }, memory, timing))
    }

    /// Stops half way if the fork ends, or its client has gone. Under overload a request can queue
    /// for a long time, and would keep the server overloaded for nobody.
    async fn run_while_wanted(
        &mut self,
        stream: &mut Stream,
        batch: Batch,
        cpu: &Share,
    ) -> Result<Vec<Result<Answer>>, Stop> {
        let (fork, node) = (self.fork.watcher(), self.node.clone());
        let deserted = async {
            stream.until_broken().await;
            Box::pin(sleep(node.limiter.budgets().lease)).await;
            // A new stream waits in the session's mailbox until the request has ended.
            let is_resumed =
                |it: &Arc<LiveFork>| it.watcher.id() == fork.id() && it.signals.capacity() == 0;
            if node.forks.all().iter().any(is_resumed) {
                pending::<()>().await;
            }
            fork.revoke("its lease ran out after its stream broke")
        };
        let why = tokio::select! {
            biased;
            answers = self.run_batch(batch, cpu) => return Ok(answers),
            why = fork.until_ended() => why,
            why = deserted => why,
        };
        node.counters.requests_stopped.fetch_add(1, Relaxed);
        Err(lost(why))
    }

    async fn run_batch(&mut self, mut batch: Batch, cpu: &Share) -> Vec<Result<Answer>> {
        let reads = batch.reads();
        let changes = batch.ops.len() - reads;
        self.node.counters.count_ops(reads, changes);
        let runnable = self.doubt.as_mut().map_or(batch.ops.len(), |d| d.runnable(&batch.ops));
        let mut ops = std::mem::take(&mut batch.ops);
        ops.truncate(runnable);
        let has_finished = matches!(ops.last(), Some(Op::Read(Read::Roots)));
        let changes_at: Vec<_> = (0..ops.len()).filter(|at| ops[*at].is_change()).collect();
        let matches_at = changes_at.iter().copied().filter(|at| matches!(ops[*at], Op::Match(_)));
        let matches_at: Vec<_> = matches_at.collect();
        let bytes_before = self.fork.bytes();
        let mut answers = self.fork.run_as(cpu, ops).await;
        if changes > 0 {
            let grown_bytes = self.fork.bytes().saturating_sub(bytes_before);
            self.place.note_growth(grown_bytes, self.fork.all_forks_bytes());
        }
        for (_, key) in batch.readers_writes.iter().filter(|(at, _)| self.fork.has_retraced(*at)) {
            self.node.writes.make_public(*key);
        }
        if batch.has_refusals() || changes_at.iter().any(|at| answers[*at].is_err()) {
            self.last_refusal = self.last_run + 1;
        }
        for _ in matches_at.into_iter().filter(|at| answers[*at].is_err()) {
            self.node.counters.digests_missed.fetch_add(1, Relaxed);
        }
        self.busy.ran(has_finished);
        let frozen = "the fork is frozen until the outcome of its commit is known";
        answers.resize_with(reads + changes, || Err(Code::Unavailable.because(frozen)));
        batch.with_refusals(answers)
    }

    fn log_slow(&self, ops: usize, timing: &Timing) {
        let Some(unlogged) = self.node.counters.slow_request_lines.admit() else { return };
        let ms = |ns: u64| ns / 1_000_000;
        tracing::info!(
            client = self.caller.account.name,
            ops,
            total_ms = ms(timing.total_ns),
            core_wait_ms = ms(timing.core_wait_ns),
            memory_wait_ms = ms(timing.memory_wait_ns),
            lookups_ms = ms(timing.lookups_ns),
            disk_ms = ms(timing.disk_ns),
            hashing_ms = ms(timing.hashing_ns),
            holders_ms = ms(timing.holders_ns),
            holder_rounds = timing.holder_rounds,
            unlogged,
            "a request was slow"
        );
    }
}
