//! Makes each founder's share of block 0.

use crate::Gatherer;
use forkwood_control::{FirstHolders, Map, leaf_bytes};
use forkwood_server::{Member, Role};
use forkwood_store::load::{LeafSource, Seeded, load, load_top};
use forkwood_store::{EXTENTS, Holder, Options, Store};
use forkwood_trees::{BlockNumber, Code, ExtentId, Genesis, Result};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Seeding<'a> {
    genesis: &'a Genesis,
    history_blocks: u64,
    source: Seeded,
    map: Map,
    gatherer: Option<Gatherer<'a>>,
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
        let map = first.map(genesis, BlockNumber(0), &source.sizes())?;
        Ok(Self { genesis, history_blocks, source, map, gatherer: None })
    }

    /// Has a holder hash only its own extents, and get the rest from there.
    pub fn with(self, gatherer: Option<Gatherer<'a>>) -> Self {
        Self { gatherer, ..self }
    }

    /// Refuses at once a share that would fill the disk of `dir` part of the way through.
    fn check_room(&self, share: &Share, dir: &Path, options: &Options) -> Result<()> {
        let bytes = |&extent: &ExtentId| {
            let (span, size) = (self.map.level.span(extent), self.source.size(extent.tree));
            let leaves = span.end.min(size).saturating_sub(span.start);
            leaves * leaf_bytes(self.genesis.trees[extent.tree.at()].kind)
        };
        let needed: u64 = share.extents.iter().flatten().map(bytes).sum();
        let free = options.disk.free_bytes(dir)?;
        (needed <= free).then_some(()).ok_or_else(|| {
            Code::Storage.because(format!(
                "this holder's extents take {} MB, and {} has {} MB free. `forkwood init` with \
                 --holder-disk and --holder-memory deals each holder only what fits",
                needed.div_ceil(1_000_000),
                dir.display(),
                free / 1_000_000
            ))
        })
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
            options.disk.remove_all(&dir.join(EXTENTS))?;
            options.disk.create_dir(dir)?;
            self.check_room(share, dir, options)?;
            let dir = dir.join(EXTENTS);
            let (extents, options) = ((map.level, extents), Options::default());
            let Some(gatherer) = self.gatherer else {
                return Holder::seed(&dir, genesis, extents, source, &options, progress).map(drop);
            };
            let loaded = AtomicU64::new(0);
            let advance = |leaves| progress(loaded.fetch_add(leaves, Relaxed) + leaves);
            let exchange = |own: &_| gatherer.summits(own);
            Holder::seed_among_others(&dir, genesis, extents, source, &options, &advance, exchange)
                .map(drop)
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
