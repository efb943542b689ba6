//! What a pipeline does when its stream fails: resume the fork, or report its loss truthfully.

use super::{Commit, End, Job, Pipeline, attach, misfit};
use crate::{
    connection::Failure,
    proto,
    turns::Turn,
    wire::{Response, ResponseBody, verdict_or_unknown},
};
use forkwood_trees::{Code, Error, Result};
use std::time::Duration;

const RESUME_TRIES: u32 = 10;

impl Pipeline {
    /// Takes the fork up on a new stream, or says why it is lost.
    pub(super) async fn resume(&mut self, mut failure: Failure) -> Result<()> {
        let pause = self.client.cluster.dialer.liveness() / (2 * RESUME_TRIES);
        for tries in 0..RESUME_TRIES {
            let may_be_there = match &failure {
                Failure::NotSent { gone, .. } | Failure::Cut { gone, .. } => !gone,
                Failure::Refused(error) => error.code == Code::Overloaded,
                Failure::Distrusted(_) => false,
            };
            if !may_be_there {
                break;
            }
            tokio::time::sleep(if tries == 0 { Duration::ZERO } else { pause }).await;
            let resume = Some(proto::Resume {
                fork: self.id.0.to_be_bytes().into(),
                resume_token: self.resume_token.to_be_bytes().into(),
            });
            let request = proto::ForkRequest { acked: self.acked, resume, ..<_>::default() };
            match attach(&Turn::patient(&self.seat.0), request).await {
                Ok((call, Response { seq: last_run, body: ResponseBody::Opened { .. } })) => {
                    self.call = call;
                    self.resend_after(last_run).await;
                    return Ok(());
                }
                Ok(_) => failure = misfit(),
                Err(again) => failure = again,
            }
        }
        if !matches!(failure, Failure::Refused(_)) {
            self.seat.0.shun();
        }
        Err(Code::ForkNotFound.because(Error::from(failure).message))
    }

    /// Answers what is left, and every later job, without the fork's server.
    pub(super) async fn answer_for_good(self, end: End) {
        let Self { client, mut jobs, mut next_job, unanswered, commit, attempt, .. } = self;
        drop((self.seat, self.call));
        let (lost, mut won) = match end {
            End::Closed => return,
            End::Lost(error) => (error, None),
            End::Committed(block) => (
                Code::ForkNotFound.because(format!("it became block {}", block.number)),
                Some(block),
            ),
        };
        for (count, reply) in unanswered.into_iter().flat_map(|request| request.replies) {
            drop(reply.send(vec![Err(lost.clone()); count].into()));
        }
        let attempt = *attempt.lock();
        let mut in_doubt = self.attempt_in_doubt || commit.is_some();
        let mut commit = commit.map(Job::Commit);
        loop {
            let job = match commit.take().or_else(|| next_job.take()) {
                Some(job) => Some(job),
                None => jobs.recv().await,
            };
            match job {
                Some(Job::Ops { ops, reply, .. }) => {
                    drop(reply.send(vec![Err(lost.clone()); ops.len()].into()))
                }
                Some(Job::Commit(Commit { reply, .. })) => {
                    let verdict = match &won {
                        Some(block) => Ok(block.clone()),
                        None if in_doubt => {
                            client.outcome(attempt).await.map_err(verdict_or_unknown)
                        }
                        None => Err(lost.clone()),
                    };
                    won = verdict.as_ref().ok().cloned();
                    let never =
                        verdict.as_ref().is_err_and(|error| error.code == Code::NotCommitted);
                    // A refusal is the verdict on one attempt, and the next finds no fork.
                    in_doubt = verdict.as_ref().is_err_and(|e| e.code == Code::OutcomeUnknown);
                    drop(reply.send(if never { Err(lost.clone()) } else { verdict }.into()));
                }
                Some(Job::Close { .. }) | None => return,
            }
        }
    }
}
