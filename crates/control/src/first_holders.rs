//! The holders with which a cluster is founded.

use crate::chain::{Chain, leaf_bytes};
use crate::heartbeat::Capacity;
use crate::map::{Map, Site};
use crate::plan::deal;
use crate::settings::Settings;
use forkwood_trees::{BlockNumber, ExtentLevel, Genesis, Result, ServerId, TreeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The machines are not known yet, so each gets an even share. The planner moves what does not fit.
const AMPLE: Capacity = Capacity { disk_bytes: 1 << 60, extents: u32::MAX };

/// Every founder is given the same, and so works out the same first map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirstHolders {
    /// In a file, whose they are: a host that is used again may have an earlier cluster's.
    pub cluster: Option<String>,
    /// Whether the cluster goes on from a lost one's data, so that no founder may begin at block 0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// The size of the extents.
    pub extent_level: ExtentLevel,
    /// The settings to begin with.
    pub settings: Settings,
    /// With none, the fork servers begin with whole bases.
    pub holders: BTreeMap<ServerId, Site>,
    /// The addresses of the archives that were issued before the founding, and so may be restored
    /// with older blocks than the founders have. Only in these may founders differ.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub archives: BTreeMap<ServerId, String>,
}

impl FirstHolders {
    /// The map of a state whose base is at `block`, where its trees have these `sizes`.
    pub fn map(&self, genesis: &Genesis, block: BlockNumber, sizes: &[u64]) -> Result<Map> {
        let map = Map::new(self.settings, self.extent_level);
        if self.holders.is_empty() {
            return Ok(map);
        }
        let holders = self.holders.iter().map(|(&id, site)| (id, site.clone(), AMPLE));
        deal(map, holders, &OneBlock { genesis, block, sizes })
    }
}

struct OneBlock<'a> {
    genesis: &'a Genesis,
    block: BlockNumber,
    sizes: &'a [u64],
}

impl Chain for OneBlock<'_> {
    fn tip(&self) -> BlockNumber {
        self.block
    }

    fn oldest(&self) -> BlockNumber {
        self.block
    }

    fn overdue(&self) -> BlockNumber {
        self.block
    }

    fn half_due(&self) -> BlockNumber {
        self.block
    }

    fn sizes(&self, _: BlockNumber) -> Vec<u64> {
        self.sizes.into()
    }

    fn leaf_bytes(&self, tree: TreeId) -> u64 {
        leaf_bytes(self.genesis.trees[tree.at()].kind)
    }

    fn fork_servers(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn voter_sets(&self) -> Vec<Vec<ServerId>> {
        Vec::new()
    }
}
