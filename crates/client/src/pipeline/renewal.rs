//! Renewing a fork's lease. An idle fork outlasts an outage, so a renewal that meets one fails
//! alone, and the fork waits for its next use.

use super::{Job, Pipeline, Reply, Unanswered};
use forkwood_trees::{Error, Read};
use smallvec::smallvec;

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

    /// Fails the renewals so far, and waits for the next job. False if the fork is dropped.
    pub(super) async fn rest(&mut self, outage: &Error) -> bool {
        let fail = |reply: Reply| drop(reply.send(vec![Err(outage.clone())].into()));
        // Their requests keep their numbers, since they may have arrived.
        for request in &mut self.unanswered {
            request.replies.drain(..).for_each(|(_, reply)| fail(reply));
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
