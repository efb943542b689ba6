//! The holders with which a cluster is founded.

use crate::chain::{Chain, leaf_bytes};
use crate::heartbeat::Capacity;
use crate::map::{Map, Site};
use crate::overdue::FloorHistory;
use crate::pile::Pile;
use crate::plan::deal;
use crate::settings::Settings;
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, Genesis, Result, ServerId, TreeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

/// If the machines are not known, each gets an even share. The planner moves what does not fit.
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
    /// The cluster's first version, so that a founder with a later program founds the same cluster.
    /// Without it, that is the oldest which the program supports.
    pub version: Option<u32>,
    /// Where the founders exchange a seed's roots, if nobody has hashed it beforehand.
    pub gatherer: Option<String>,
    /// What each holder has room for, if the operator has said so.
    pub capacity: Option<Capacity>,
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
        let capacity = self.capacity.unwrap_or(AMPLE);
        let holders = self.holders.iter().map(|(&id, site)| (id, site.clone(), capacity));
        deal(map, holders, &OneBlock { genesis, block, sizes })
    }

    /// How many holders of the same capacity, in the same zones, do keep a state that these cannot.
    /// `None` if no number does.
    pub fn holders_for(&self, genesis: &Genesis, sizes: &[u64]) -> Option<usize> {
        let copies = usize::from(self.settings.copies);
        let zones = BTreeSet::from_iter(self.holders.values().map(|it| &it.zone));
        let fits = |&width: &u16| {
            let site = |&zone: &&String| Site { zone: zone.clone(), address: String::new() };
            let all = (1..).map(ServerId).zip(zones.iter().cycle().map(site));
            let holders = all.take(usize::from(width) * copies).collect();
            let settings = Settings { width, ..self.settings };
            Self { settings, holders, ..self.clone() }.map(genesis, BlockNumber(0), sizes).is_ok()
        };
        let doubled = successors(Some(self.settings.width), |it| Some(it * 2));
        let enough = doubled.take_while(|&it| it <= Settings::MOST_WIDTH).find(fits)?;
        let widths = Vec::from_iter(self.settings.width.max(enough / 2)..=enough);
        let fewest = widths[widths.partition_point(|it| !fits(it))..].iter().copied().find(fits);
        Some(usize::from(fewest.unwrap_or(enough)) * copies)
    }

    /// A capacity with which these holders do keep the state. It is no less than the present one.
    pub fn capacity_for(&self, genesis: &Genesis, sizes: &[u64]) -> Result<Capacity> {
        let map = |capacity| Self { capacity, ..self.clone() }.map(genesis, BlockNumber(0), sizes);
        let even = map(None)?;
        let bytes = |it: ExtentId| leaf_bytes(genesis.trees[it.tree.at()].kind) << even.level.get();
        let mut capacity = self.capacity.unwrap_or_default();
        for &id in even.holders.keys() {
            let disk_bytes = Capacity::disk_for(even.extents_of(id).map(bytes).sum()) + 100;
            capacity.disk_bytes = capacity.disk_bytes.max(disk_bytes);
            capacity.extents = capacity.extents.max(even.extents_of(id).count() as u32);
        }
        // The planner deals otherwise when it is short of room.
        while map(Some(capacity)).is_err() {
            capacity.disk_bytes += capacity.disk_bytes / 16;
            capacity.extents = capacity.extents.saturating_add(capacity.extents.div_ceil(16));
        }
        Ok(capacity)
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

    fn pile(&self) -> Pile {
        Pile::default()
    }

    fn floor_history(&self) -> FloorHistory {
        FloorHistory::default()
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
