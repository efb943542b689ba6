//! A store's sizes and counts.

use crate::Store;
use forkwood_trees::BlockNumber;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A store's present sizes, and its counts since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Live forks.
    pub forks: u64,
    /// Live proposals that are not committed.
    pub proposals: u64,
    /// Pruned blocks that forks or snapshots keep.
    pub pins: u64,
    /// The memory of all forks' changes. What several share counts once.
    pub fork_bytes: u64,
    /// Blocks that have a layer file, since they are not yet folded or deleted.
    pub layers: u64,
    /// The disk space of those layers.
    pub layer_bytes: u64,
    /// The layers' keys, which are indexed in memory.
    pub window_keys: u64,
    /// How much of the hash cache is filled.
    pub hash_cache_bytes: u64,
    /// The disk space of the base.
    pub base_bytes: u64,
    /// The bytes written to the base since the store was opened.
    pub folded_bytes: u64,
    /// The newest block that has been folded into the base.
    pub folded: BlockNumber,
    /// How many blocks have come after the newest that a client has finalized, if any has. From
    /// `history_blocks` on, the window makes blocks final first.
    pub finality_lag_blocks: u64,
    /// Blocks whose hashes came from a fork or a publication here.
    pub blocks_adopted: u64,
    /// Blocks whose hashes came from a peer.
    pub blocks_pulled: u64,
    /// Blocks whose steps had to be hashed again.
    pub blocks_rehashed: u64,
    /// Blocks that were published on another server, and were proved and run here.
    pub previews: u64,
    /// Published blocks that there was no memory for, whose validators here shared no work.
    pub publications_refused: u64,
    /// Times that this store's records did not hash to their block's root.
    pub proofs_failed: u64,
    /// Pieces of the base, layers and indexes that were found damaged and replaced.
    pub repairs: u64,
    /// Steps that have moved keys to a lower level of the base's index.
    pub key_merges: u64,
    /// How often a request has waited for the holders of a spread base.
    pub holder_rounds: u64,
    /// Keys that this holder has searched its index for.
    pub keys_searched: u64,
    /// Leaves that the index suggested for those keys, and that then had to be read.
    pub leaves_suggested: u64,
    /// Finished passes of the scrub.
    pub scrubs: u64,
    /// Finished passes of the scrub that hashed the base against the roots.
    pub audits: u64,
    /// The parts of the base that this store serves. A whole base is one part.
    pub parts: Vec<u16>,
}

/// The counts of [`Stats`] that the store keeps itself.
#[derive(Default)]
pub(crate) struct Counters {
    pub audits: AtomicU64,
    pub repairs: AtomicU64,
    pub repairs_under_way: AtomicU64,
    pub scrubs: AtomicU64,
    pub blocks_adopted: AtomicU64,
    pub blocks_pulled: AtomicU64,
    pub blocks_rehashed: AtomicU64,
}

impl Store {
    /// The store's sizes and counts. It takes time in proportion to the forks and pins.
    pub fn stats(&self) -> Stats {
        let (inner, forest) = (&self.inner, &self.inner.forest);
        let layer_set = forest.layer_set.load();
        let pins = inner.blocks.read().pruned.iter().filter(|b| b.0.strong_count() > 0).count();
        let finality_lag_blocks = inner.chain.read().finality_lag_blocks();
        Stats {
            forks: self.forks().len() as u64,
            proposals: inner.proposals.count() as u64,
            pins: pins as u64,
            fork_bytes: forest.fork_bytes.load(Relaxed),
            layers: layer_set.layers.len() as u64,
            layer_bytes: layer_set.layers.disk_bytes(),
            window_keys: layer_set.layers.all_keys(),
            hash_cache_bytes: forest.group_hashes.load().filled_bytes.load(Relaxed),
            base_bytes: forest.base.disk_bytes(),
            folded_bytes: forest.base.written_bytes(),
            folded: layer_set.folded,
            finality_lag_blocks,
            key_merges: forest.base.key_merges.load(Relaxed),
            holder_rounds: inner.reader.rounds.load(Relaxed),
            keys_searched: forest.base.keys_searched.load(Relaxed),
            leaves_suggested: forest.base.leaves_suggested.load(Relaxed),
            scrubs: inner.counters.scrubs.load(Relaxed),
            audits: inner.counters.audits.load(Relaxed),
            repairs: inner.counters.repairs.load(Relaxed),
            parts: forest.base.held().iter().skip(1).map(|part| part.id.number()).collect(),
            blocks_adopted: inner.counters.blocks_adopted.load(Relaxed),
            blocks_pulled: inner.counters.blocks_pulled.load(Relaxed),
            previews: inner.publications.runs.load(Relaxed),
            publications_refused: inner.publications.refusals.load(Relaxed),
            proofs_failed: forest.proofs_failed.load(Relaxed),
            blocks_rehashed: inner.counters.blocks_rehashed.load(Relaxed),
        }
    }
}
