//! A branch's writer before it has a fork: it holds the changes back, and sends nothing.

use super::job::{Job, Ops, Progress, Queue};
use super::task::open_within;
use crate::{Fate, ReplayableFork, replay::Recipe};
use forkwood_trees::{Code, Op, Result};
use std::time::Duration;
use tokio::sync::oneshot;

pub(super) struct Dormant<'a> {
    pub progress: &'a Progress,
    /// The jobs that are left for the fork. The first has the changes from before the branch.
    pub held: &'a mut Vec<Job>,
    pub retry_timeout: Duration,
}

impl Dormant<'_> {
    pub async fn open_when_needed(
        mut self,
        recipe: impl Future<Output = Result<Recipe>>,
        queue: &mut Queue,
    ) -> Result<ReplayableFork> {
        let mut empty = recipe.await?;
        self.progress.proposal.lock().clone_from(&empty.proposal);
        let ops = std::mem::take(&mut empty.changes);
        self.held.push(Job::Ops(Ops::unawaited(ops)));
        while let Some(job) = queue.recv().await {
            if let Some(for_fork) = self.serve(job, &empty).await {
                self.held.push(for_fork);
                break;
            }
        }
        // This ends the branch, so its calls must not ask to be tried later.
        open_within(self.retry_timeout, || empty.open()).await.map_err(|why| match why.code {
            Code::Unavailable | Code::Overloaded => {
                Code::ForkNotFound.because(format!("its fork did not open: {why}"))
            }
            _ => why,
        })
    }

    /// Gives the job back if it needs the fork now.
    async fn serve(&mut self, job: Job, empty: &Recipe) -> Option<Job> {
        match job {
            Job::Ops(Ops { reply: None, .. }) | Job::ExpectPublished => self.held.push(job),
            Job::Defer(changes) => self.held.push(Job::Ops(changes)),
            Job::Renew | Job::Finish(_) => {}
            Job::Fate(reply) => _ = reply.send(Ok(Fate::Uncommitted)),
            Job::Refused(refusal, reply) => {
                _ = reply.send(self.progress.refusals.report(refusal, ()));
            }
            Job::Branch { first_unheard, reply } => {
                let recipe = |()| Recipe { changes: self.changes(), ..empty.clone() };
                _ = reply.send(self.progress.check_branch(first_unheard).map(recipe));
            }
            Job::StandBy(misses) => {
                // In an outage only those reads fail. A fork that did not open would end the branch.
                let unanswered = misses.await.ok().filter(|it| it.is_for_a_fork_only())?;
                let (to_fork, misses) = oneshot::channel();
                _ = to_fork.send(unanswered);
                return Some(Job::StandBy(misses));
            }
            Job::Ops(_) | Job::Publish(..) | Job::Seal { .. } | Job::Commit { .. } => {
                return Some(job);
            }
        }
        None
    }

    fn changes(&self) -> Vec<Op> {
        let ops =
            self.held.iter().map(|job| if let Job::Ops(it) = job { &it.ops[..] } else { &[] });
        ops.flatten().cloned().collect()
    }
}
