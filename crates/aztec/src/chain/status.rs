//! The node's chain in the shapes that Aztec's synchronizer expects.

use super::{Chain, Own};
use crate::{
    replies::{Value, map},
    requests::Tree,
};
use forkwood_access::target::Target;

/// Each tree with its name, and its keys in the two tables of a status.
const TREES: [(Tree, &str, &str, &str); 5] = [
    (Tree::Notes, "NoteHashTree", "noteHashTreeStats", "noteHashTreeMeta"),
    (Tree::Messages, "L1ToL2MessageTree", "messageTreeStats", "messageTreeMeta"),
    (Tree::Archive, "ArchiveTree", "archiveTreeStats", "archiveTreeMeta"),
    (Tree::PublicData, "PublicDataTree", "publicDataTreeStats", "publicDataTreeMeta"),
    (Tree::Nullifiers, "NullifierTree", "nullifierTreeStats", "nullifierTreeMeta"),
];

impl Chain {
    /// The oldest block that can be read, which the window may have taken past the node's own mark.
    /// Aztec expects none above the tip, even from a node that is catching up.
    fn oldest_readable(&self, own: &Own) -> u64 {
        let of_window = match &self.backend.target {
            Target::Embedded { store, .. } => store.chain().oldest.height.0,
            Target::Cluster(_) => self.hold.as_ref().map_or(0, |hold| hold.oldest().0),
        };
        own.oldest.max(of_window.min(own.tip().height))
    }

    pub fn summary(&self) -> Value {
        let own = self.own.read();
        map! {
            "unfinalizedBlockNumber": own.tip().height,
            "finalizedBlockNumber": own.finalized,
            "oldestHistoricalBlock": self.oldest_readable(&own),
            "treesAreSynched": true,
        }
    }

    pub fn full_status(&self) -> Value {
        let summary = self.summary();
        let own = self.own.read();
        let meta = TREES.map(|(tree, name, _, key)| {
            let now = own.tip().trees[tree as usize];
            let first = own.blocks[0].trees[tree as usize];
            let meta = map! {
                "name": name,
                "depth": u64::from(self.backend.spec(tree).height),
                "size": now.size,
                "committedSize": now.size,
                "root": now.root,
                "initialSize": first.size,
                "initialRoot": first.root,
                "oldestHistoricBlock": self.oldest_readable(&own),
                "unfinalizedBlockHeight": own.tip().height,
                "finalizedBlockHeight": own.finalized,
            };
            (key, meta)
        });
        let stats = TREES.map(|(_, _, key, _)| (key, no_lmdb()));
        map! { "summary": summary, "dbStats": Value::Map(stats.into()), "meta": Value::Map(meta.into()) }
    }
}

/// Aztec's metrics insist on figures for LMDB's tables.
fn no_lmdb() -> Value {
    let table = || map! { "name": "", "numDataItems": 0, "totalUsedSize": 0 };
    map! {
        "mapSize": 0,
        "physicalFileSize": 0,
        "blocksDBStats": table(),
        "nodesDBStats": table(),
        "leafPreimagesDBStats": table(),
        "leafIndicesDBStats": table(),
        "blockIndicesDBStats": table(),
    }
}
