//! A block's content as a pure function of a few numbers.
//!
//! A proposal carries only the recipe, and a committed block keeps it as its metadata, so any
//! process, and any later run, can name each leaf of the block without having seen it.

use crate::{Execution, KeyShape, Workload, rng::SeededRng};
use anyhow::{Result, ensure};
use forkwood_trees::seed::{SeededTree, mix};
use forkwood_trees::{BlockNumber, Field, Genesis, Item, LeafIndex, TreeId, Write};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const MESSAGES_PER_BLOCK: u64 = 16;
const CLUSTERS: u64 = 16;
const METADATA_TAG: &[u8] = b"forkwood bench 1";
/// A recipe does not name the leaves of such a block, since they depend on the state.
const TRANSFERS_TAG: &[u8] = b"forkwood bench transfers";

/// The trees that transactions write to. Their ids are 0, 1 and 2.
pub const STATE_TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

/// A cluster's genesis, and the leaves that it put in the `STATE_TREES`.
pub struct Origin {
    pub genesis: Genesis,
    seeded: Vec<SeededTree>,
}

impl Origin {
    pub fn new(genesis: &Genesis) -> Result<Self> {
        let layout = |genesis: &Genesis| -> Vec<_> {
            genesis.trees.iter().take(5).map(|tree| (tree.name.clone(), tree.kind)).collect()
        };
        let needed = layout(&Genesis::default());
        ensure!(
            layout(genesis) == needed,
            "the workload needs a genesis that starts with {needed:?}"
        );
        let seeded = STATE_TREES.iter().map(|&tree| SeededTree::new(genesis, tree));
        Ok(Self { genesis: genesis.clone(), seeded: seeded.collect::<Result<_, _>>()? })
    }

    pub fn seeded(&self, tree: TreeId) -> &SeededTree {
        &self.seeded[tree.at()]
    }

    pub fn height(&self, tree: TreeId) -> u8 {
        self.genesis.trees[tree.at()].height
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    pub base: BlockNumber,
    /// Tells this block from all others. It depends on the base, so no ancestor has its keys.
    pub id: u64,
    pub txs: u64,
    /// From this transaction on, the leaves are those of another id.
    pub detour: Option<(u64, u64)>,
    /// Items a transaction, for each of the `STATE_TREES`.
    pub per_tx: [f64; 3],
    pub update_share: f64,
    pub key_skew: f64,
    pub key_shape: KeyShape,
    /// Fixes the prefixes of clustered keys, which all blocks of a run share.
    pub cluster_seed: u64,
}

impl Recipe {
    pub fn new(workload: &Workload, base: BlockNumber, rng: &mut SeededRng) -> Self {
        Self {
            base,
            id: mix(rng.word(), base.0),
            txs: rng.whole(workload.txs_per_block),
            detour: None,
            per_tx: [
                workload.notes_per_tx,
                workload.nullifiers_per_tx,
                workload.public_writes_per_tx,
            ],
            update_share: workload.update_share,
            key_skew: workload.key_skew,
            key_shape: workload.key_shape,
            cluster_seed: workload.seed,
        }
    }

    /// About this many new leaves, in the workload's mix.
    pub fn bulk(workload: &Workload, base: BlockNumber, leaves: u64, rng: &mut SeededRng) -> Self {
        let txs = (leaves as f64 / workload.leaves_per_tx().max(1e-3)).ceil() as u64;
        Self { txs, update_share: 0.0, ..Self::new(workload, base, rng) }
    }

    pub fn to_metadata(self, execution: Execution) -> Vec<u8> {
        let tag = if execution == Execution::Transfers { TRANSFERS_TAG } else { METADATA_TAG };
        postcard::to_extend(&self, tag.to_vec()).expect("a recipe holds only numbers")
    }

    /// Whether a block with this metadata is the generator's.
    pub fn is_generated(metadata: &[u8]) -> bool {
        [METADATA_TAG, TRANSFERS_TAG].iter().any(|tag| metadata.starts_with(tag))
    }

    /// `None` for a block of transfers, or one that something else committed.
    pub fn from_metadata(metadata: &[u8]) -> Option<Self> {
        postcard::from_bytes(metadata.strip_prefix(METADATA_TAG)?).ok()
    }

    /// The position after the last write. A block with no transactions still takes one.
    pub fn end(&self) -> u64 {
        self.txs.max(1)
    }

    /// The items of these transactions. The first brings the messages, the last the archive leaf.
    pub fn write(&self, origin: &Origin, txs: Range<u64>) -> Write {
        let mut trees = Vec::with_capacity(5);
        for tree in STATE_TREES {
            trees.push((tree, self.items(origin, tree, txs.clone()).collect()));
        }
        let plain = |tree: TreeId, id, count| {
            let leaf = |nth| Field::from_noise(mix(mix(id, tree.0.into()), nth)).into();
            (tree, (0..count).map(leaf).collect::<Vec<Item>>())
        };
        if txs.contains(&0) {
            trees.push(plain(TreeId::MESSAGES, self.id_of(|from| from == 0), MESSAGES_PER_BLOCK));
        }
        if txs.contains(&(self.end() - 1)) {
            trees.push(plain(TreeId::ARCHIVE, self.id_of(|from| from < self.end()), 1));
        }
        trees.retain(|(_, items)| !items.is_empty());
        Write { trees }
    }

    /// The items of these transactions in one of the `STATE_TREES`.
    pub fn items(
        &self,
        origin: &Origin,
        tree: TreeId,
        txs: Range<u64>,
    ) -> impl Iterator<Item = Item> {
        let items = self.items_before(tree, txs.start)..self.items_before(tree, txs.end);
        items.map(move |nth| self.item(origin, tree, nth))
    }

    /// How many leaves the transactions before this one add to the tree.
    pub fn leaves_before(&self, tree: TreeId, tx: u64) -> u64 {
        let items = self.items_before(tree, tx);
        items - self.updates_before(tree, items)
    }

    /// The key of the `nth` leaf that the block adds to the tree.
    pub fn new_key(&self, tree: TreeId, nth: u64) -> Field {
        let id = self.id_of(|from| nth >= self.leaves_before(tree, from));
        let noise = mix(mix(id, tree.0.into()), nth);
        if tree == TreeId::NOTES {
            return Field::from_noise(noise);
        }
        // Seeded keys lie between these two runs, and block numbers grow along a chain.
        let words = match self.key_shape {
            KeyShape::Random => return Field::from_noise(noise),
            KeyShape::Ascending => [Field::FIRST_WORD_LIMIT - 1, self.base.0, nth, noise],
            KeyShape::Descending => [0, !self.base.0, !nth, noise],
            KeyShape::Clustered => {
                let prefix = Field::from_noise(mix(!self.cluster_seed, mix(noise, 0) % CLUSTERS));
                [prefix.word(0), prefix.word(1), prefix.word(2), noise]
            }
        };
        let mut bytes = [0; 32];
        bytes.copy_from_slice(words.map(u64::to_be_bytes).as_flattened());
        Field::from_bytes(bytes).expect("the first word is below the modulus's")
    }

    /// The value of the `nth` slot that the block adds.
    pub fn new_value(&self, origin: &Origin, nth: u64) -> Field {
        let tree = TreeId::PUBLIC_DATA;
        // Bisects for the first item after which the block has added more than `nth` slots.
        let (mut low, mut high) = (0, self.items_before(tree, self.txs));
        while low < high {
            let middle = low.midpoint(high);
            if middle + 1 - self.updates_before(tree, middle + 1) > nth {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Field::from_noise(self.public_write(origin, low).1)
    }

    /// The genesis's slots that the block writes, in order, each with the noise of its new value.
    pub fn updates(&self, origin: &Origin) -> impl Iterator<Item = (LeafIndex, u64)> {
        let items = 0..self.items_before(TreeId::PUBLIC_DATA, self.txs);
        items.filter_map(|nth| {
            let (updated, noise) = self.public_write(origin, nth);
            Some((updated?, noise))
        })
    }

    fn item(&self, origin: &Origin, tree: TreeId, nth: u64) -> Item {
        if tree != TreeId::PUBLIC_DATA {
            return self.new_key(tree, nth).into();
        }
        let (updated, noise) = self.public_write(origin, nth);
        let key = match updated {
            Some(index) => origin.seeded(tree).key(index),
            None => self.new_key(tree, nth - self.updates_before(tree, nth)),
        };
        Item { key, value: Field::from_noise(noise) }
    }

    /// The slot that the `nth` public write updates, unless it adds one, and its value's noise.
    fn public_write(&self, origin: &Origin, nth: u64) -> (Option<LeafIndex>, u64) {
        let tree = TreeId::PUBLIC_DATA;
        let id = self.id_of(|from| nth >= self.items_before(tree, from));
        let mut rng = SeededRng::new(id).numbered(nth);
        let is_update = self.updates_before(tree, nth + 1) > self.updates_before(tree, nth);
        // Only the genesis's slots, so that a recipe means the same whatever its ancestors are.
        let slots = origin.seeded(tree).size();
        let updated = is_update.then(|| LeafIndex(rng.skewed(slots, self.key_skew)));
        (updated, rng.word())
    }

    fn items_before(&self, tree: TreeId, tx: u64) -> u64 {
        (tx.min(self.txs) as f64 * self.per_tx[tree.at()]) as u64
    }

    /// Updates are spread evenly, so that every new leaf's index is known without counting.
    fn updates_before(&self, tree: TreeId, item: u64) -> u64 {
        if tree == TreeId::PUBLIC_DATA { (item as f64 * self.update_share) as u64 } else { 0 }
    }

    pub(crate) fn id_of(&self, is_past: impl Fn(u64) -> bool) -> u64 {
        self.detour.filter(|&(from, _)| is_past(from)).map_or(self.id, |(_, id)| id)
    }
}
