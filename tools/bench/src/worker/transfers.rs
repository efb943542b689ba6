//! Executing a block of transfers through the client's view of a fork.

use super::{echo::Recording, script::ExecutionOptions, shared::Shared};
use crate::outcome::{Kind, Outcome};
use crate::transfers::{Block, State, Transfer};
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
    let block = shared.transfers(recipe);
    let mut state = Metered::new(shared, view.clone(), options.timed);
    let executed = async {
        match proposed {
            _ if !shared.workload.prefetch => {}
            Some(proposed) => state.request(proposed.load(view).map(Ok)).await?,
            None => state.dry_run(&block, &block.transfers).await?,
        }
        // A list has only the keys of its builder's transactions, if it has all of those.
        let mut relies_on_list = shared.workload.prefetch && proposed.is_some();
        for (at, transfer) in block.transfers.iter().enumerate() {
            if relies_on_list && view.fetches().misses > 0 {
                state.dry_run(&block, &block.transfers[at..]).await?;
                relies_on_list = false;
            }
            block.execute_one(&mut state, transfer).await?;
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

    async fn dry_run(&self, block: &Block, transfers: &[Transfer]) -> Result<()> {
        let dry = |view, transfer| async move {
            block.execute_one(&mut Metered::new(self.shared, view, false), transfer).await
        };
        self.request(self.view.dry_run(transfers, dry)).await.map(drop)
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
