//! Executing a block of transfers through the client's view of a fork.

use super::{echo::Recording, script::ExecutionOptions, shared::Shared};
use crate::outcome::{Kind, Outcome};
use crate::transfers::State;
use crate::{Execution, recipe::Recipe, sample::Sample};
use forkwood_client::ExecutorView;
use forkwood_trees::{Answer, Field, Read, Result, TreeId, TreeState};
use futures::FutureExt;
use std::{pin::pin, task::Poll};
use tokio::time::Instant;

/// A validator has what was `proposed`. Gives the roots.
pub async fn execute(
    shared: &Shared,
    view: &ExecutorView,
    recipe: Recipe,
    options: ExecutionOptions,
    proposed: Option<&Recording>,
) -> Result<Vec<TreeState>> {
    let block = &*shared.transfers(recipe);
    let mut state = Metered::new(shared, view.clone(), options.timed);
    let executed = async {
        let mut rest = &block.transfers[..];
        if let Some(proposed) = proposed.filter(|_| shared.workload.prefetch) {
            state.request(proposed.load(view).map(Ok)).await?;
        }
        // A list has only the keys of its builder's transactions, if it has all of those.
        let needs_no_dry_run =
            || !shared.workload.prefetch || proposed.is_some() && view.fetches().misses == 0;
        while needs_no_dry_run()
            && let Some(transfer) = rest.split_off_first()
        {
            block.execute_one(&mut state, transfer).await?;
        }
        let dry = |view, transfer| async move {
            block.execute_one(&mut Metered::new(shared, view, false), transfer).await
        };
        let mut parts = view.dry_run_in_parts(rest, dry);
        while !rest.is_empty()
            && let Some(part) = state.request(parts.next()).await?
        {
            rest = &rest[part.len()..];
            for transfer in part {
                block.execute_one(&mut state, transfer).await?;
            }
        }
        block.close(&mut state)?;
        state.is_timed = false;
        state.request(view.roots()).await
    };
    let executed = executed.await;

    let mut tally = shared.meter().tally();
    // A write's failure shows at whichever call comes next, so it is counted here.
    let roots = executed.inspect_err(|error| tally.refused(error))?;
    tally.reads += state.reads;
    tally.writes += recipe.txs;
    let kind = if options.timed { Kind::Validation } else { Kind::Build };
    tally.fetches.entry(kind).or_default().add_run(view.fetches());
    if options.sampled || options.sampled_in_common {
        let (read, answer) = (Read::Roots, Answer::Roots(roots.clone()));
        let execution = Execution::Transfers;
        tally.samples.push(Sample { execution, recipe, txs: recipe.end(), read, answer });
    }
    Ok(roots)
}

/// A view whose waits for a server are metered.
struct Metered<'a> {
    shared: &'a Shared,
    view: ExecutorView,
    /// Whether each wait counts as a validator's read.
    is_timed: bool,
    reads: u64,
    misses: u64,
}

impl<'a> Metered<'a> {
    fn new(shared: &'a Shared, view: ExecutorView, is_timed: bool) -> Self {
        Self { shared, view, is_timed, reads: 0, misses: 0 }
    }

    async fn request<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let request = self.shared.meter().begin(Kind::Request, Instant::now());
        let request = request.with_validator_reads(self.is_timed.into());
        let result = call.await;
        request.end_as(if result.is_ok() { Outcome::Answered } else { Outcome::Refused });
        result
    }
}

impl State for Metered<'_> {
    async fn get(&mut self, tree: TreeId, key: Field) -> Result<Option<Field>> {
        self.reads += 1;
        let mut get = pin!(self.view.get(tree, key));
        let mut value = loop {
            if let Poll::Ready(value) = futures::poll!(&mut get) {
                break value?;
            }
            // A hit may be pending too, when it lets other tasks run.
            let misses = self.view.fetches().misses;
            if std::mem::replace(&mut self.misses, misses) < misses {
                break self.request(get).await?;
            }
            tokio::task::yield_now().await;
        };
        if let Some(tamper) = &self.shared.tamper {
            let mut answer = Answer::Values([value].into());
            tamper(&mut answer);
            value = if let Answer::Values(values) = answer { values[0] } else { None };
        }
        Ok(value)
    }

    fn put(&mut self, tree: TreeId, key: Field, value: Field) -> Result<()> {
        self.view.put(tree, key, value)
    }

    fn insert(&mut self, tree: TreeId, key: Field) -> Result<()> {
        self.view.insert(tree, key)
    }

    fn append(&mut self, tree: TreeId, leaf: Field) -> Result<()> {
        self.view.append(tree, leaf)
    }

    fn checkpoint(&mut self) -> Result<()> {
        self.view.checkpoint().map(drop)
    }

    fn revert(&mut self) -> Result<()> {
        self.view.revert().map(drop)
    }

    fn keep(&mut self) -> Result<()> {
        self.view.keep().map(drop)
    }
}
