//! Renewing a fork's lease. An idle fork outlasts an outage, so a renewal that meets one fails
//! alone, and the fork waits for its next use. So do the reads of a fork that rebuilds by itself.

use super::{Job, Pipeline, Reply, Unanswered};
use forkwood_trees::{Code, Error, Op, Read};
use smallvec::smallvec;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

/// Lets a fork's caller try a rebuild at a read's `fork_not_found`, and come back if that fails.
#[derive(Default)]
pub(crate) struct Patience {
    is_wanted: AtomicBool,
    has_outlasted: AtomicBool,
}

impl Patience {
    pub fn outlast_reads(&self) {
        self.is_wanted.store(true, Relaxed);
    }

    /// Whether the fork has failed reads, and has since been neither answered nor given up.
    pub fn has_outlasted(&self) -> bool {
        self.has_outlasted.load(Relaxed)
    }

    pub(super) fn note_answer(&self) {
        self.has_outlasted.store(false, Relaxed);
    }

    pub(super) fn note_loss(&self) {
        self.has_outlasted.store(false, Relaxed);
    }
}

impl Pipeline {
    pub(super) async fn start_renewal(&mut self, reply: Reply) {
        let request = Unanswered::new(vec![Read::Sizes.into()], 0, smallvec![(1, reply)]);
        self.unanswered.push_back(Unanswered { is_renewal: true, ..request });
        self.send(self.unanswered.len() - 1).await;
    }

    pub(super) fn only_renews(&self) -> bool {
        !self.unanswered.is_empty()
            && self.unanswered.iter().all(|request| request.is_renewal)
            && self.seal.is_none()
            && matches!(self.next_job, None | Some(Job::Renew(_)))
    }

    /// After a lease the fork is gone, and its reads must say so.
    pub(super) fn may_outlast_reads(&self, broken: Instant) -> bool {
        self.patience.is_wanted.load(Relaxed)
            && broken.elapsed() < self.client.lease()
            && !self.unanswered.is_empty()
            && self.unanswered.iter().all(|request| are_reads(&request.ops))
            && self.seal.is_none()
            && match &self.next_job {
                Some(Job::Ops { ops, .. }) => are_reads(ops),
                job => matches!(job, None | Some(Job::Renew(_))),
            }
    }

    /// Fails the calls so far, and waits for the next job. False if the fork is dropped.
    pub(super) async fn rest(&mut self, outage: &Error) -> bool {
        let fail = |reply: Reply| drop(reply.send(vec![Err(outage.clone())].into()));
        let fail_reads = |count, reply: Reply| {
            self.patience.has_outlasted.store(true, Relaxed);
            _ = reply.send(vec![Err(Code::ForkNotFound.because(&outage.message)); count].into());
        };
        // Their requests keep their numbers, since they may have arrived.
        for request in &mut self.unanswered {
            for (count, reply) in request.replies.drain(..) {
                if request.is_renewal { fail(reply) } else { fail_reads(count, reply) }
            }
        }
        // It has had its try. Reads that have only been queued get one of their own.
        if let Some(Job::Ops { ops, reply, .. }) =
            self.next_job.take_if(|job| matches!(job, Job::Ops { .. }))
        {
            fail_reads(ops.len(), reply);
        }
        self.next_job = loop {
            match self.next_job.take().or_else(|| self.jobs.try_recv().ok()) {
                Some(Job::Renew(reply)) => fail(reply),
                Some(job) => break Some(job),
                None => break self.jobs.recv().await,
            }
        };
        self.next_job.is_some()
    }
}

fn are_reads(ops: &[Op]) -> bool {
    ops.iter().all(|op| matches!(op, Op::Read(_)))
}
