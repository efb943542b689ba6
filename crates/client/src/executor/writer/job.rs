//! What a view gives its writer's task to do, and what it learns back.

use crate::executor::{base::Unanswered, parent::PendingParent};
use crate::fate::Fate;
use crate::interest::Interest;
use crate::refusals::{Refusals, Report};
use crate::replay::Recipe;
use crate::withheld::Withheld;
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{Answer, AttemptId, Error, Header, Op, Proposal, Result};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use tokio::sync::{Notify, mpsc, oneshot};

pub(super) type Queue = mpsc::UnboundedReceiver<Job>;

#[derive(Default)]
pub(super) struct Progress {
    pub is_open: AtomicBool,
    /// Shared with the view's reader.
    pub server: Arc<AtomicU64>,
    /// Why the fork lacks a change that the view has, or the loss that a caller was told of.
    pub failure: OnceLock<Error>,
    /// The refusals of the changes that a caller waits for.
    pub refusals: Refusals,
    pub rebuilds: AtomicU64,
    /// Counts the view's commits from 1.
    pub last_refused_commit: AtomicU64,
    pub attempt_in_doubt: Mutex<Option<AttemptId>>,
    pub proposal: Mutex<Option<Proposal>>,
    /// Whether the view has been used since its lease was last renewed.
    pub is_used: AtomicBool,
    pub first_use: Notify,
}

pub(super) enum Job {
    Ops(Ops),
    /// Ops with a publish among them, and [`Refusals::first_unheard`] as of their call.
    Publish(Ops, u64),
    /// Changes that nobody waits for, and that stay here until the fork is needed.
    Defer(Ops),
    ExpectPublished,
    Renew,
    /// Holds the later jobs back until some misses are answered, by the base or else by the fork.
    StandBy(oneshot::Receiver<Unanswered>),
    /// A change that the view has refused by itself, in its place among the others.
    Refused(Error, oneshot::Sender<Report<()>>),
    /// Kept until the jobs before it have run, so that they do even if nobody waits for them.
    Finish(Interest),
    Fate(oneshot::Sender<Result<Fate>>),
    Branch {
        first_unheard: u64,
        reply: oneshot::Sender<Result<Recipe>>,
    },
    Seal {
        /// The last ones before it. In a job of their own they might be sent and waited for alone.
        changes: Ops,
        parent: PendingParent,
        first_unheard: u64,
        reply: oneshot::Sender<Report<Result<Proposal>>>,
    },
    Commit {
        terms: CommitTerms,
        serial: u64,
        /// As [`Refusals::first_unheard`] gave it at the call.
        first_unheard: u64,
        reply: oneshot::Sender<Report<Result<Header>>>,
    },
}

pub(super) struct Ops {
    pub ops: Vec<Op>,
    /// The places of the ops whose answers go to `reply`, ascending. The view has reported the
    /// others as done.
    pub awaited: Vec<usize>,
    pub reply: Option<oneshot::Sender<Report<Vec<Result<Answer>>>>>,
    pub withheld: Option<Withheld>,
}

impl Ops {
    pub fn unawaited(ops: Vec<Op>) -> Self {
        Self { ops, awaited: Vec::new(), reply: None, withheld: None }
    }
}

impl Progress {
    /// Fails if a branch would lack a change that its caller believes in. Ask once the jobs before
    /// it are answered.
    pub fn check_branch(&self, first_unheard: u64) -> Result<()> {
        let refusal = || self.refusals.overtaken(first_unheard, "the view was branched");
        self.failure.get().cloned().or_else(refusal).map_or(Ok(()), Err)
    }
}
