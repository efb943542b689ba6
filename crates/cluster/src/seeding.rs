//! Makes each founder's share of block 0.

use forkwood_control::{FirstHolders, Map};
use forkwood_server::{Member, Role};
use forkwood_store::load::{LeafSource, Seeded, load, load_top};
use forkwood_store::{EXTENTS, Holder, Options, Store};
use forkwood_trees::{BlockNumber, ExtentId, Genesis, Result};
use std::collections::BTreeSet;
use std::path::Path;

pub struct Seeding<'a> {
    genesis: &'a Genesis,
    history_blocks: u64,
    source: Seeded,
    map: Map,
}

/// What a founder begins with. Those with equal shares may have copies of the same files.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    has_chain: bool,
    /// `None` unless it is a holder.
    extents: Option<BTreeSet<ExtentId>>,
}

impl<'a> Seeding<'a> {
    pub fn new(
        genesis: &'a Genesis,
        history_blocks: u64,
        source: Seeded,
        first: &FirstHolders,
    ) -> Result<Self> {
        let sizes = Vec::from_iter(genesis.iter().map(|(tree, _)| source.size(tree)));
        let map = first.map(genesis, BlockNumber(0), &sizes)?;
        Ok(Self { genesis, history_blocks, source, map })
    }

    pub fn share_of(&self, &Member { id, role, .. }: &Member) -> Share {
        let extents = self.map.holders.contains_key(&id).then(|| self.map.extents_of(id).collect());
        Share { has_chain: role != Role::Holder, extents }
    }

    /// Fills a data directory. `progress` is told the leaves so far.
    pub fn create(
        &self,
        share: &Share,
        (dir, options): (&Path, &Options),
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let Self { genesis, source, map, .. } = self;
        let seed_extents = || {
            let Some(extents) = &share.extents else { return Ok(()) };
            let dir = dir.join(EXTENTS);
            options.disk.remove_all(&dir)?;
            let (extents, options) = ((map.level, extents), Options::default());
            Holder::seed(&dir, genesis, extents, source, &options, progress).map(drop)
        };
        if !share.has_chain {
            return seed_extents();
        }
        Store::create_with(dir, genesis, self.history_blocks, options, |base| {
            seed_extents()?;
            match map.is_spread() && !options.archive {
                true => load_top(&options.disk, base, genesis, source, progress),
                false => load(&options.disk, base, genesis, source, progress),
            }
        })
    }
}
