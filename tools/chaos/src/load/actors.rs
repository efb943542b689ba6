//! The clients that work beside the slots. Each function is one round of one of them.

use super::{Shared, slot};
use crate::probe::Probe;
use forkwood_trees::{BlockNumber, Code, Header, Height, Read, Result, ServerId};
use futures::future::join_all;
use rand::{Rng, seq::IteratorRandom};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// Rewinds race each other, forks of the tip that they drop, and sometimes a finalize.
pub async fn reorg(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let probe = shared.probe.anywhere(&mut traffic.rng);
    let Ok(tip) = probe.tip().await else { return };
    let mut targets = Vec::new();
    for _ in 0..2 {
        let depth = traffic.rng.random_range(0..=3) * (1 + traffic.rng.random_ratio(1, 8) as u64);
        targets.extend(ancestor(&shared, &probe, &tip, depth).await);
    }
    let (shared, from) = (&*shared, tip.number);
    let rewinds = join_all(targets.iter().map(|&to| {
        let probe = shared.probe.anywhere(&mut traffic.rng);
        async move { probe.rewind(from, to).await }
    }));
    // Empty forks have their base's roots and sizes, so only the number tells them apart.
    let bases = [Some(from), Some(tip.parent), targets.first().copied()];
    let bases = bases.into_iter().filter(|_| !shared.rewinds_starve());
    let racers = join_all(bases.map(|base| async move {
        let mut traffic = shared.traffic();
        if let Some(fork) = slot::execute(&shared.probe, &mut traffic, base, &[]).await {
            slot::race(shared, &mut traffic, fork).await;
        }
    }));
    let to_finalize = traffic.rng.random_ratio(1, 6).then_some(tip.parent.max(shared.start));
    let rewinds = async {
        let verdicts = rewinds.await;
        let is_stale =
            |verdict: &Result<_>| verdict.as_ref().is_err_and(|e| e.code == Code::StaleBase);
        match !verdicts.is_empty() && verdicts.iter().all(is_stale) {
            true => _ = shared.lost_reorgs.fetch_add(1, Relaxed),
            false => shared.lost_reorgs.store(0, Relaxed),
        }
    };
    tokio::join!(rewinds, racers, join_all(to_finalize.map(|block| probe.finalize(block))));
}

async fn ancestor(shared: &Shared, probe: &Probe, of: &Header, depth: u64) -> Option<BlockNumber> {
    let found = probe.canonical_at(Height(of.height.0.checked_sub(depth)?)).await.ok()??;
    Some(found.number).filter(|&block| block >= shared.start)
}

/// Reads a block in, just past or just ahead of the window, by number or through a pin.
pub async fn read_history(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let probe = shared.probe.as_reader(&mut traffic.rng).anywhere(&mut traffic.rng);
    let newest = shared.probe.newest_seen().max(shared.start);
    let Ok(numbers) = shared.probe.numbers_to(newest).await else { return };
    let oldest = newest.serial().saturating_sub(shared.history_blocks as u32 * 3 / 2);
    let serials = oldest.max(shared.start.serial())..=newest.serial() + 1;
    let block = numbers.of(traffic.rng.random_range(serials));
    let Ok(header) = probe.header(block).await else { return };
    drop(probe.read(block, traffic.reads(12, &header.trees)).await);
    let key = header.keys().choose(&mut traffic.rng).expect("every block has metadata");
    drop(probe.find_header(&key).await);
    if block > shared.start && traffic.rng.random_ratio(1, 4) {
        probe.witness(block, header.parent, traffic.reads(12, &header.trees)).await;
    }
    if traffic.rng.random_ratio(1, 3)
        && let Ok(pin) = probe.fork(Some(block)).await
    {
        shared.keep(&mut traffic, pin);
    }
}

/// Reads any block of the run, on the archive or wherever the client takes it, and may fork it.
pub async fn read_archive(shared: Arc<Shared>, archive: ServerId) {
    let mut traffic = shared.traffic();
    let reader = shared.probe.as_reader(&mut traffic.rng);
    drop(reader.on(archive).archived_blocks().await);
    let probe = if traffic.rng.random() { reader.on(archive) } else { reader };
    let newest = shared.probe.newest_seen().max(shared.start);
    let Ok(numbers) = shared.probe.numbers_to(newest).await else { return };
    let block = numbers.of(traffic.rng.random_range(shared.start.serial()..=newest.serial()));
    if block > shared.start
        && traffic.rng.random_ratio(1, 4)
        && let Ok(header) = probe.header(block).await
    {
        probe.witness(block, header.parent, traffic.reads(12, &header.trees)).await;
    }
    if probe.read_old_block(block, &mut traffic).await.is_ok()
        && traffic.rng.random_ratio(1, 3)
        && let Ok(pin) = probe.fork(Some(block)).await
    {
        shared.keep(&mut traffic, pin);
    }
}

/// Comes back to a held fork, whose base may have lost, been dropped or been pruned by now.
pub async fn use_held_fork(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let Some(mut fork) = shared.held.lock().pop_front() else { return };
    let changes = traffic.block(2);
    let ops = traffic.with_reads(&changes, &fork.base().trees);
    if fork.submit(ops).await && fork.read_some(&mut traffic).await {
        shared.keep(&mut traffic, fork);
    }
}

/// Asks every server for the tip.
pub async fn ask_for_tips(shared: Arc<Shared>) {
    let (members, mirror) = (shared.probe.each_server(), shared.probe.on_mirror());
    join_all(members.iter().chain(&mirror).map(Probe::tip)).await;
}

/// Builds slowly on a replayable fork, which is rebuilt when it is lost and sometimes before.
pub async fn build_through_losses(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let builder = shared.probe.as_committer(&mut traffic.rng);
    let Ok(mut fork) = builder.replayable_fork(traffic.rng.random()).await else { return };
    let pause = shared.workload.slot_period * traffic.rng.random_range(0..3);
    for _ in 0..3 {
        let changes = traffic.block(shared.workload.txs_per_block.div_ceil(4));
        let lives = fork.submit(traffic.with_reads(&changes, &fork.base().trees)).await;
        if (!lives || traffic.rng.random_ratio(1, 4)) && fork.rebuild().await.is_err() {
            return;
        }
        tokio::time::sleep(pause).await;
    }
    fork.submit(vec![Read::Roots.into()]).await;
    drop(fork.commit().await);
}
