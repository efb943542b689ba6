//! The stored trees that all views of one store share: the base, the layers and their indexes.

pub(crate) mod charge;
pub(crate) mod coming_leaves;
pub(crate) mod group_hashes;
pub mod kept_paths;
pub(crate) mod latest_writers;
mod scrub;
pub(crate) mod shared_batches;

use crate::drafts::Drafts;
use arc_swap::ArcSwap;
use charge::Charge;
use forkwood_state::base::Base;
use forkwood_state::keys::{PreparedKeys, WindowKeys};
use forkwood_state::layer::set::LayerSet;
use forkwood_state::layer::{Layer, files::LayerFiles};
use forkwood_state::options::Options;
use forkwood_trees::{Code, Genesis, Result, TreeHasher, TreeId, TreeSpec};
use group_hashes::GroupHashes;
use kept_paths::KeptPaths;
use latest_writers::LatestWriters;
use rayon::prelude::*;
use shared_batches::SharedBatches;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Shared answers take this fraction of `hash_cache_bytes`, beside the hashes.
const SHARED_BATCHES_DIVISOR: u64 = 8;

pub struct Forest {
    pub genesis: Genesis,
    pub options: Options,
    pub base: Base,
    pub(crate) layer_files: LayerFiles,
    pub layer_set: ArcSwap<LayerSet>,
    pub group_hashes: ArcSwap<GroupHashes>,
    pub drafts: Drafts,
    pub shared_batches: SharedBatches,
    pub(crate) coming_leaves: coming_leaves::ComingLeaves,
    pub kept_paths: KeptPaths,
    pub proofs_failed: AtomicU64,
    /// The leaves and nodes that have been hashed for the points of trails.
    pub trail_hashes: AtomicU64,
    /// The memory that forks hold.
    pub fork_bytes: Arc<AtomicU64>,
    window_keys: Vec<WindowKeys>,
    latest_writers: Vec<LatestWriters>,
}

impl Forest {
    /// `layers` are in the order of their numbers. Their links are mended first.
    pub fn new(
        genesis: Genesis,
        options: Options,
        base: Base,
        layer_files: LayerFiles,
        layers: &[Arc<Layer>],
    ) -> Result<Self> {
        let by_number = layers.iter().map(|layer| (layer.number(), layer.clone())).collect();
        let mut layer_set = LayerSet { folded: base.folded(), layers: by_number };
        layer_files.relink_maps(&mut layer_set)?;
        let latest_writers = |(tree, spec): (TreeId, &TreeSpec)| {
            let latest_writers =
                LatestWriters::new(spec.kind, base.size(tree), options.shortcut_bytes);
            for layer in layers {
                latest_writers.add(layer.number(), layer.size(tree), layer.positions(tree)?);
            }
            Ok(latest_writers)
        };
        let trees: Vec<_> = genesis.iter().collect();
        let hash_cache_bytes = options.budgets().hash_cache_bytes;
        let forest = Self {
            latest_writers: trees.into_par_iter().map(latest_writers).collect::<Result<_>>()?,
            layer_set: ArcSwap::from_pointee(layer_set),
            group_hashes: ArcSwap::from_pointee(GroupHashes::new(hash_cache_bytes)),
            drafts: Drafts::default(),
            coming_leaves: Default::default(),
            shared_batches: SharedBatches::new(hash_cache_bytes / SHARED_BATCHES_DIVISOR),
            kept_paths: KeptPaths::default(),
            proofs_failed: AtomicU64::new(0),
            trail_hashes: AtomicU64::new(0),
            fork_bytes: Arc::default(),
            window_keys: genesis.iter().map(|(tree, _)| WindowKeys::new(tree)).collect(),
            genesis,
            options,
            base,
            layer_files,
        };
        forest.index_keys(layers)?;
        Ok(forest)
    }

    /// Follows a revision of `hash_cache_bytes`. The cache of hashes then starts empty. It blocks.
    pub fn resize_caches(&self) {
        let bytes = self.options.budgets().hash_cache_bytes;
        if self.group_hashes.load().budget_bytes != bytes {
            self.group_hashes.store(GroupHashes::new(bytes).into());
        }
        self.shared_batches.approach(bytes / SHARED_BATCHES_DIVISOR);
    }

    /// Adds layers to every tree's window index, or after an error to none.
    pub(crate) fn index_keys(&self, layers: &[Arc<Layer>]) -> Result<()> {
        // Threads of its own, since a commit waits for this and a shared pool may be busy.
        let added: Vec<_> = std::thread::scope(|scope| {
            let adding = self.window_keys.iter().map(|keys| scope.spawn(|| keys.add_all(layers)));
            let adding: Vec<_> = adding.collect();
            let join = std::thread::ScopedJoinHandle::join;
            adding.into_iter().map(|t| join(t).unwrap_or_else(|p| resume_unwind(p))).collect()
        });
        added.into_iter().collect::<Result<()>>().inspect_err(|_| {
            let blocks: Vec<_> = layers.iter().map(|layer| layer.number()).collect();
            self.window_keys.iter().for_each(|keys| keys.remove_all(&blocks));
        })
    }

    /// Indexes the keys of one layer, of which `prepared` may have the work done.
    pub fn index_prepared(&self, layer: &Arc<Layer>, prepared: Vec<PreparedKeys>) -> Result<()> {
        let installed = self.window_keys.iter().zip(prepared).map(|(keys, it)| keys.install(it));
        if installed.filter(|is_installed| *is_installed).count() == self.window_keys.len() {
            return Ok(());
        }
        self.index_keys(std::slice::from_ref(layer))
    }

    #[inline]
    pub(crate) fn hasher(&self, tree: TreeId) -> &TreeHasher {
        &self.base.hashers[tree.at()]
    }

    #[inline]
    pub fn window_keys(&self, tree: TreeId) -> &WindowKeys {
        &self.window_keys[tree.at()]
    }

    #[inline]
    pub fn latest_writers(&self, tree: TreeId) -> &LatestWriters {
        &self.latest_writers[tree.at()]
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> + use<> {
        (0..self.base.hashers.len() as u8).map(TreeId)
    }

    pub fn change_layer_set(&self, change: impl Fn(&mut LayerSet)) {
        self.layer_set.rcu(|layer_set| {
            let mut layer_set = LayerSet::clone(layer_set);
            change(&mut layer_set);
            layer_set
        });
    }

    /// Counts `bytes` against the budget for forks, whether or not they fit.
    pub fn charge(&self, bytes: u64) -> Charge {
        Charge::new(&self.fork_bytes, bytes)
    }

    pub(crate) fn check_room_for_forks(&self) -> Result<()> {
        if self.has_room_for_forks(1.0) {
            return Ok(());
        }
        self.kept_paths.clients().iter().for_each(|client| client.drop_paths());
        let full = || Code::Overloaded.because("the server's memory budget for forks is used up");
        self.has_room_for_forks(1.0).then_some(()).ok_or_else(full)
    }

    pub(crate) fn has_memory_to_spare(&self) -> bool {
        self.would_have_memory_to_spare(self.fork_bytes.load(Relaxed))
    }

    pub(crate) fn would_have_memory_to_spare(&self, fork_bytes: u64) -> bool {
        fork_bytes <= self.options.forks_spare_bytes
            && fork_bytes <= self.options.budgets().forks_budget_bytes / 2
    }

    pub fn has_room_for_forks(&self, share: f64) -> bool {
        self.fork_bytes.load(Relaxed) as f64
            <= self.options.budgets().forks_budget_bytes as f64 * share
    }
}
