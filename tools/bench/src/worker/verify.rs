//! Validators that open no fork: each fetches the block's witness, and executes on that.

use super::script::ExecutionOptions;
use super::shared::{Shared, may_pass};
use super::transfers;
use crate::history::RETRY_PAUSE;
use crate::message::Proposal;
use crate::outcome::Kind;
use crate::split::Split;
use forkwood_client::{Client, ExecutorView, verifier_memory_bytes};
use forkwood_trees::{Header, Result, TreeState, WitnessOf, WitnessRequest};
use forkwood_witness::PartialState;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// Each check takes a core and tens of megabytes, and more at once would end no sooner.
static CORES: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, usize::from)));

/// Gives the validator's roots, or `None` if it can get none. One that does not `check` only fetches
/// the witness, and takes the proposer's word.
pub async fn validate(
    shared: &Arc<Shared>,
    client: &Client,
    proposal: &Proposal,
    options: ExecutionOptions,
    checks: bool,
) -> Option<(Vec<TreeState>, Box<Split>)> {
    let (started, recipe) = (Instant::now(), proposal.recipe);
    let of = match &proposal.sealed {
        Some(sealed) => WitnessOf::Proposal(sealed.id),
        None => WitnessOf::Published { base: recipe.base.into(), trees: proposal.roots.clone() },
    };
    let request = WitnessRequest { of, reads: proposal.keys.0.clone(), with_writes: false };
    let fetch = async || -> Result<(Header, Vec<u8>)> {
        let chain = shared.chain();
        let pending = chain.pending_as(Some(recipe.base)).map(|it| it.header.clone());
        let base = match pending.or(chain.tip.clone().filter(|tip| tip.number == recipe.base)) {
            Some(base) => base,
            None => shared.history.header(client, recipe.base).await?,
        };
        Ok((base, shared.meter().measure(Kind::Witness, client.witness(&request)).await?))
    };
    let (base, witness) = loop {
        match fetch().await {
            Ok(fetched) => break fetched,
            Err(error) if may_pass(&error) => sleep(RETRY_PAUSE).await,
            Err(_) => return None,
        }
    };
    let (fetched, bytes) = (started.elapsed(), witness.len() as u64);
    let (mut roots, mut check_cpu) = (proposal.roots.clone(), None);
    if checks {
        let (core, runtime) = (CORES.acquire().await, Handle::current());
        let (own, client) = (shared.clone(), client.clone());
        let check = tokio::task::spawn_blocking(move || {
            let (_core, before) = (core, thread_cpu());
            let state = PartialState::verify_within(
                &witness,
                client.genesis(),
                &base.trees,
                verifier_memory_bytes(),
            )?;
            let view = ExecutorView::verifying(state, base);
            let roots = runtime.block_on(transfers::execute(&own, &view, recipe, options, None))?;
            Ok((roots, Some(thread_cpu() - before)))
        });
        let checked: Result<_> = check.await.ok()?;
        let wrong = |error: &_| shared.found_wrong(format!("on block {}: {error}", recipe.base));
        (roots, check_cpu) = checked.inspect_err(wrong).ok()?;
    }
    shared.meter().tally().witnesses.add_one(bytes, check_cpu);
    Some((roots, Box::new(Split::new(started.elapsed(), fetched, <_>::default()))))
}

fn thread_cpu() -> std::time::Duration {
    crate::tally::cpu_time(rustix::time::ClockId::ThreadCPUTime)
}
