//! A builder and a validator that execute transfers on executor's views.

use super::{Shared, traffic::Transfer};
use crate::probe::RecordedView;
use forkwood_client::{ExecutorView, ViewOptions};
use forkwood_trees::{Item, TreeId};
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

    let Ok(mut builder) = shared.probe.as_committer(rng).executor_view(None, options).await else {
        return;
    };
    if rng.random() {
        drop(builder.unrecorded().dry_run(&transfers, read_only).await);
    }
    if execute(&mut builder, &transfers).await.is_none() || !builder.publish().await {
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

async fn read_only(view: ExecutorView, transfer: &Transfer) {
    drop(view.get(TreeId::PUBLIC_DATA, transfer.from).await);
    drop(view.get(TreeId::NULLIFIERS, transfer.nullifier).await);
}

/// `None` once a call has failed.
async fn execute(view: &mut RecordedView, transfers: &[Transfer]) -> Option<()> {
    let alive = |lives: bool| lives.then_some(());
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
