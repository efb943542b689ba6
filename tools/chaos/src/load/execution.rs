//! A builder and a validator that execute transfers on executor's views.

use super::{Shared, traffic::Transfer};
use crate::probe::RecordedView;
use forkwood_client::{ExecutorView, ViewOptions};
use forkwood_trees::{Item, TreeId};
use futures::future::join_all;
use rand::Rng;
use std::sync::Arc;

/// Each call of a view is a line of the history, so these blocks stay small.
const MOST_TRANSFERS: u64 = 8;

pub async fn run(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let count = traffic.rng.random_range(1..=MOST_TRANSFERS);
    let transfers: Vec<_> = (0..count).map(|_| traffic.transfer()).collect();
    // Small enough that the cache forgets, and that writes go out in the middle of a block.
    let rng = &mut traffic.rng;
    let options = ViewOptions {
        cached_keys: rng.random_range(1..40),
        items_per_write: rng.random_range(1..12),
        ..ViewOptions::default()
    };

    let Ok(builder) = shared.probe.as_committer(rng).executor_view(None, options).await else {
        return;
    };
    if rng.random() {
        drop(builder.unrecorded().dry_run(&transfers, read_only).await);
    }
    let (first, second) = transfers.split_at(rng.random_range(0..=transfers.len()));
    let Some(mut builder) = build(builder, first, second, rng.random_range(0..3)).await else {
        return;
    };
    if !builder.publish().await {
        return;
    }
    let base = builder.unrecorded().base().number;
    let keys = builder.unrecorded().keys_read();
    let reader = shared.probe.as_reader(rng);
    let pause = shared.workload.slot_period * rng.random_range(0..8);
    let validation = async {
        let mut validator = reader.executor_view(Some(base), options).await.ok()?;
        validator.unrecorded().load(&keys).await;
        // Its base may leave the window meanwhile, or its server fail.
        tokio::time::sleep(pause).await;
        execute(&mut validator, &transfers).await?;
        Some(validator.roots().await)
    };
    drop(tokio::join!(builder.commit(), validation));
}

/// Executes `second` side by side on `trunk` and two branches, and gives the `chosen` of the three.
async fn build(
    mut trunk: RecordedView,
    first: &[Transfer],
    second: &[Transfer],
    chosen: usize,
) -> Option<RecordedView> {
    execute(&mut trunk, first).await?;
    if second.is_empty() {
        return Some(trunk);
    }
    // The second branch stems from the first, in the middle of another ordering.
    let mut reversed = trunk.branch()?;
    for transfer in second.chunks(1).rev() {
        alive(reversed.checkpoint().await)?;
        execute(&mut reversed, transfer).await?;
    }
    let views = [reversed.branch()?, reversed, trunk];
    join_all(views.map(|view| start_over(view, second))).await.swap_remove(chosen)
}

async fn start_over(mut view: RecordedView, transfers: &[Transfer]) -> Option<RecordedView> {
    alive(view.revert_to(0).await)?;
    execute(&mut view, transfers).await.map(|()| view)
}

fn alive(lives: bool) -> Option<()> {
    lives.then_some(())
}

async fn read_only(view: ExecutorView, transfer: &Transfer) {
    drop(view.get(TreeId::PUBLIC_DATA, transfer.from).await);
    drop(view.get(TreeId::NULLIFIERS, transfer.nullifier).await);
}

/// `None` once a call has failed.
async fn execute(view: &mut RecordedView, transfers: &[Transfer]) -> Option<()> {
    for &Transfer { from, to, nullifier, value } in transfers {
        let balance = view.get(TreeId::PUBLIC_DATA, from).await?.unwrap_or_default();
        alive(view.checkpoint().await)?;
        alive(view.write(TreeId::PUBLIC_DATA, Item { key: from, value }).await)?;
        alive(view.write(TreeId::PUBLIC_DATA, Item { key: to, value: balance }).await)?;
        if view.get(TreeId::NULLIFIERS, nullifier).await?.is_some() {
            alive(view.roots().await && view.revert().await)?;
        } else {
            alive(view.write(TreeId::NULLIFIERS, nullifier.into()).await)?;
            alive(view.write(TreeId::NOTES, value.into()).await && view.keep().await)?;
        }
        view.get(TreeId::PUBLIC_DATA, to).await?;
    }
    Some(())
}
