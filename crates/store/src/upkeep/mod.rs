//! The store's background threads, and closing it.

mod repair;

pub use repair::NeedsCopy;

use crate::Inner;
use crate::archiving::Archived;
use forkwood_forks::trail::{Trail, TrailedBlock};
use forkwood_sched::Threads;
use forkwood_state::directory::DirectoryLock;
use forkwood_trees::Result;
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);
/// The most layers that are locked in memory. Each has several locked ranges, and the kernel limits
/// a process to 65,530 ranges in all.
const MAX_LOCKED_LAYERS: usize = 1024;

pub(crate) struct Upkeep {
    inner: Arc<Inner>,
    threads: Threads,
    _directory_lock: DirectoryLock,
}

impl Upkeep {
    pub fn start(inner: Arc<Inner>, directory_lock: DirectoryLock) -> Result<Self> {
        let mut upkeep =
            Self { inner, threads: Threads::default(), _directory_lock: directory_lock };
        // Leases have their own thread, so that a slow fold does not keep memory from being freed.
        upkeep.every_tick("leases", |inner, _| inner.sweep())?;
        if upkeep.inner.forest.options.disk.is_read_only() {
            return Ok(upkeep);
        }
        upkeep.every_tick("pruning", |inner, open| {
            let was_failing = inner.failures.pruning.lock().is_some();
            if let Err(error) = inner.prune(|| open.load(Relaxed))
                && !was_failing
            {
                tracing::error!(%error, "pruning failed, and will be tried again");
            }
        })?;
        upkeep.every_tick("resident", Inner::keep_resident)?;
        upkeep.every_tick("indexing", Inner::keep_indexing)?;
        upkeep.every_tick("repair", Inner::repair)?;
        upkeep.every_tick("scrub", Inner::scrub)?;
        upkeep.every_tick("audit", Inner::keep_auditing)?;
        // A mirror's are of no use to its cluster.
        if upkeep.inner.archived.is_some() || !upkeep.inner.forest.options.mirror {
            upkeep.every_tick("orders", Inner::keep_gathering_orders)?;
        }
        if upkeep.inner.archived.is_some() {
            upkeep.every_tick("archive-repair", Inner::repair_archive)?;
            upkeep.every_tick("archive-backfill", Inner::keep_backfilling)?;
            upkeep.every_tick("archive-reading", Inner::read_history)?;
            upkeep.every_tick("archive-scrub", Inner::keep_scrubbing_archive)?;
        }
        Ok(upkeep)
    }

    fn every_tick(&mut self, name: &str, work: fn(&Inner, &AtomicBool)) -> Result<()> {
        self.threads.every(TICK, name, &self.inner, work)
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.threads.close();
        self.inner.link.get().inspect(|link| link.close());
        self.threads.join();
        if let Err(error) = self.inner.chain_log.sync() {
            tracing::warn!(%error, "the last commands were not saved");
        }
        // Whoever opens the directory next will fold under any view that is left.
        let blocks = self.inner.blocks.read();
        let pinned = blocks.pruned.iter().filter_map(|(block, _)| block.upgrade());
        for block in blocks.readable.values().map(|block| block.bare.clone()).chain(pinned) {
            block.close();
        }
        self.inner.archived.iter().for_each(Archived::close);
    }
}

impl Inner {
    /// Layers are locked only while the page cache is turning over, the newest first.
    fn keep_resident(&self, open: &AtomicBool) {
        self.forest.resize_caches();
        self.forest.options.choose_reads(|| self.forest.base.disk_bytes());
        self.forest.base.load_resident(&|| open.load(Relaxed));
        if forkwood_disk::is_churning() {
            let mut layers: Vec<_> =
                self.forest.layer_set.load().layers.values().cloned().collect();
            layers.sort_unstable_by_key(|layer| Reverse(layer.number()));
            for layer in layers.iter().take(MAX_LOCKED_LAYERS).take_while(|_| open.load(Relaxed)) {
                layer.keep_resident(&self.forest.options.disk);
            }
        }
    }

    fn sweep(&self) {
        self.end_overdue_pins();
        self.watch_pile();
        self.sessions.end_idle();
        self.bases.sweep();
        self.publications.sweep(&self.forest);
        self.forest.drafts.sweep();
        self.forest.kept_paths.sweep();
        self.proposals.sweep(self.forest.options.budgets().lease);
        self.renew_spare_copies();
        let mut forks = self.forks.lock().clone();
        let swept = forks.len();
        forks.retain(|fork| fork.sweep(self.forest.options.budgets().lease));
        // Only this thread removes forks, so the first `swept` are still the same ones.
        self.forks.lock().splice(..swept, forks);
        // To hold the blocks themselves would pin one that leaves the window meanwhile.
        let trails_of = |block: &Arc<TrailedBlock>| block.trails.clone();
        let mut trails = Vec::from_iter(self.blocks.read().readable.values().map(trails_of));
        trails
            .extend(self.archived.iter().flat_map(Archived::open_blocks).map(|it| trails_of(&it)));
        trails.iter().flat_map(|trails| trails.iter()).for_each(Trail::sweep);
    }
}

// Only such a build counts visits and walks.
#[cfg(debug_assertions)]
#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;
    use forkwood_disk::Simulator;
    use forkwood_state::options::Options;
    use forkwood_trees::Genesis;

    /// The blocks that an empty commit visits and the layers whose entries it copies, after so many
    /// others beside one pin, with a window of this length.
    async fn work_of_a_commit_after(blocks: usize, history_blocks: u64) -> (u64, usize) {
        let dir = tempfile::tempdir().unwrap();
        let disk = Simulator::new(dir.path()).unwrap().disk();
        let options = Options { disk, hash_cache_bytes: 1 << 14, ..Options::default() };
        Store::create(dir.path(), &Genesis::default(), history_blocks, &options, &|_| ()).unwrap();
        let store = Store::open(dir.path(), options).unwrap();
        let _pin = store.snapshot(store.tip().number).unwrap();
        let commit = async || store.commit(&mut store.fork(None).unwrap(), vec![]).await.unwrap();
        for _ in 0..blocks {
            commit().await;
        }
        // Upkeep visits every layer at each tick, which must not count.
        store._upkeep.threads.close();
        while !store._upkeep.threads.have_ended() {
            tokio::time::sleep(TICK).await;
        }
        let old = store.inner.forest.layer_set.load_full();
        assert_eq!(old.layers.len(), blocks);
        let entries = || old.layers.values().map(Arc::strong_count).sum::<usize>();
        let visits = || *store.inner.chain.read().visits.lock();
        let before = (visits(), entries());
        let walks = old.layers.walks.load(Relaxed);
        // A server asks this before each commit, and for the others several times a second.
        assert_eq!((store.window_keys(), store.stats().layers), (0, blocks as u64));
        commit().await;
        assert_eq!(old.layers.walks.load(Relaxed), walks, "all layers were listed");
        (visits() - before.0, entries() - before.1)
    }

    #[tokio::test]
    async fn a_commit_does_no_more_work_for_the_layers_that_a_pin_keeps() {
        let (few, many) =
            (work_of_a_commit_after(100, 4).await, work_of_a_commit_after(600, 4).await);
        let is_flat = 0 < few.0 && many.0 <= few.0 && many.1 <= few.1;
        assert!(is_flat, "{few:?} visits and copies beside 100 layers, and {many:?} beside 600");
    }

    #[tokio::test]
    async fn nor_for_a_longer_window() {
        let (short, long) = (work_of_a_commit_after(100, 96), work_of_a_commit_after(600, 596));
        let ((short, _), (long, _)) = (short.await, long.await);
        assert!(long <= short, "{short} visits with a window of 96, and {long} with one of 596");
    }
}
