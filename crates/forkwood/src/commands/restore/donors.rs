//! The open sources, and the copies that are made of them.

use super::known::{Allowed, Known, archived_in};
use super::source::Source;
use crate::recorded;
use anyhow::{Context, Result, anyhow, bail, ensure};
use forkwood_access::progress;
use forkwood_access::stopped::check_has_history;
use forkwood_control::{Map, Settings};
use forkwood_replica::{Doubts, Survivors, backup::is_followed, revoked_on};
use forkwood_store::{
    BlockSet, ChainSummary, Floor, Holder, Inspected, Options, RAFT, RAFT_LOG, Shortfall, Stock,
    Store, SurvivingLeaves, restore_state,
};
use forkwood_trees::{BlockNumber, Code, Error, ExtentLevel, Header};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// A store without leaves keeps the layer of each block that it applies, and each is a memory mapping.
const MOST_LAYERS: usize = 1 << 14;
/// Roughly, for the choice between those layers and a whole base.
const LAYER_BYTES_PER_LOG_BYTE: u64 = 14;
const BASE_BYTES_PER_LEAF: u64 = 107;

pub struct Donors {
    /// The furthest comes first.
    pub stores: Vec<Store>,
    /// Of the furthest store, or of the last copy.
    pub chain: ChainSummary,
    pub cluster: String,
    map: Map,
    /// Whether that is from before the first holder of a migration.
    lacks_settings: bool,
    pub level: ExtentLevel,
    /// Whether the furthest source has left its leaves to its cluster's holders.
    pub is_on_holders: bool,
    pub doubts: Doubts,
    /// Those holders or a backup's shares, or why the ones among the sources will not do.
    leaves: Option<Result<SurvivingLeaves, Error>>,
    /// The furthest source, if it is [apart from](apart_from) a backup that leads less far.
    past_backup: Option<PathBuf>,
    /// For [`Self::add_logged_histories`].
    logged_histories: Vec<(Store, PathBuf)>,
    /// Whether the chain is to end at a commit that a log has, and not just at some state's tip.
    pub ends_at_a_commit: bool,
    /// Until some copy has applied their log.
    survivors: Option<Survivors>,
    scratch: PathBuf,
    /// The witnesses that the last copy lacks.
    shortfall: Shortfall,
    known: Known,
    /// The directory of the furthest store, if that is a copy.
    open_copy: Option<PathBuf>,
}

impl Donors {
    pub async fn open(
        sources: &[Source],
        block: Option<BlockNumber>,
        kept: Option<&Holder>,
        scratch: &Path,
    ) -> Result<Self> {
        let (mut stores, mut dirs) = (Vec::new(), Vec::new());
        for (at, source) in sources.iter().enumerate() {
            if let Some(store) = source.store(&scratch.join(format!("upgraded-{at}")))? {
                dirs.push(source.dir.as_path());
                stores.push(store);
            }
        }
        ensure!(
            !stores.is_empty(),
            "holders have no chain; --from needs a voter, a follower, an archive or a backup"
        );
        Self::of((stores, dirs), sources, block, kept, scratch).await
    }

    /// With stores that are open already. Only the holders among `sources` are read.
    async fn of(
        (mut stores, dirs): (Vec<Store>, Vec<&Path>),
        sources: &[Source],
        block: Option<BlockNumber>,
        kept: Option<&Holder>,
        scratch: &Path,
    ) -> Result<Self> {
        let known = Known::to(&Vec::from_iter(dirs.iter().copied().zip(&stores))).await?;
        let busy = progress::spinner("Reading logs");
        let stamps = Vec::from_iter(dirs.iter().copied().zip(stores.iter().map(Store::stamp)));
        let mut survivors = Survivors::read(&stamps)?;
        let apart = apart_from(survivors.backup(), &stores, &dirs)?;
        survivors.pass_over(&apart, &dirs);
        drop(busy);
        if let Some(block) = block {
            survivors.stop_at(block, &stores).await?;
        }
        let furthest = stores[survivors.furthest].chain();
        let has_a_gap = |&(store, dir): &(&Store, &&Path)| {
            is_followed(dir) && store.is_archive() && store.tip().number < furthest.tip.number
        };
        let logged = stores.iter().zip(&dirs).filter(has_a_gap);
        let logged_histories = logged.map(|(store, dir)| (store.clone(), dir.into())).collect();
        stores.swap(0, survivors.furthest);
        let has_shares = sources.iter().any(Source::is_a_share);
        let mut holders = Vec::new();
        if stores[0].is_top_only() || !Store::have_every_leaf(&stores) {
            // A backup's extents have a size of their own, so no holder's can be read beside them.
            for source in sources.iter().filter(|source| source.is_a_share() == has_shares) {
                holders.extend(source.holder()?);
            }
            holders.extend(kept.filter(|_| !has_shares).cloned());
        }
        // The others may have ended a migration, and deleted their parts, after this one stopped.
        let mut map = survivors.map().clone();
        let unknown_holder = holders.first().filter(|_| !has_shares && !map.has_floor());
        if let Some(holder) = unknown_holder {
            let oldest = stores[0].chain().oldest.number;
            (map.level, map.floor.fold_to, map.floor.drop_to) = (holder.level(), oldest, oldest);
        }
        let lacks_settings = unknown_holder.is_some();
        let was_migrating = map.has_floor() || lacks_settings;
        let lacks_leaves =
            stores[0].is_top_only() || was_migrating && !Store::have_every_leaf(&stores);
        // A server that was restored from a backup has no holders, and its fellows must agree.
        let has_run = Inspected::of(dirs[survivors.furthest])?.is_a_servers();
        let is_on_holders = lacks_leaves && !has_shares && (has_run || survivors.keeps_holders());
        let (mut level, mut leaves) = (map.level, None);
        if lacks_leaves {
            level = holders.first().filter(|_| has_shares).map_or(level, Holder::level);
            let found = SurvivingLeaves::find(&holders, level, &stores[0]);
            leaves = Some(found.inspect(|leaves| leaves.lend_to(&stores[0])));
        }
        Ok(Self {
            chain: stores[0].chain(),
            stores,
            cluster: survivors.cluster().into(),
            map,
            lacks_settings,
            level,
            is_on_holders,
            doubts: Doubts { renumbered: survivors.renumbered(), ..Doubts::default() },
            leaves,
            past_backup: apart
                .contains(&survivors.furthest)
                .then(|| dirs[survivors.furthest].into()),
            logged_histories,
            ends_at_a_commit: block.is_some_and(|block| block >= furthest.next_number),
            survivors: Some(survivors),
            scratch: scratch.into(),
            shortfall: Shortfall::default(),
            known,
            open_copy: None,
        })
    }

    /// Has the copy keep the revocations that this holder has saved.
    pub fn add_revocations_of(&mut self, holder: &Holder) -> Result<()> {
        let revoked = revoked_on(holder, &self.cluster)?;
        self.survivors.as_mut().expect("no copy has been made yet").revoke(&revoked);
        Ok(())
    }

    /// Takes the new cluster's settings, if the furthest source has never heard of the old one's.
    pub fn default_to(&mut self, settings: Settings) {
        if self.lacks_settings {
            self.map.settings = settings;
        }
    }

    pub fn furthest(&self) -> &Store {
        &self.stores[0]
    }

    fn leaves(&self) -> Option<&SurvivingLeaves> {
        self.leaves.as_ref()?.as_ref().ok()
    }

    pub fn may_have_leaves(&self) -> bool {
        self.leaves.as_ref().is_none_or(Result::is_ok) || Store::have_every_leaf(&self.stores)
    }

    pub fn check_has_leaves(&self) -> Result<()> {
        match &self.leaves {
            Some(Err(lack)) if !self.may_have_leaves() => Err(self.explain(lack.clone())),
            _ => Ok(()),
        }
    }

    pub fn explain(&self, error: Error) -> anyhow::Error {
        let unit = if self.leaves.is_some() { "extent" } else { "part" };
        match (error.code, &self.past_backup) {
            (Code::Unavailable | Code::BlockNotFound, Some(dir)) => anyhow!(
                "{error}; {} is further than the backup, and its layers may not reach back to it. \
                 Add a holder of each extent to --from, or a voter whose log leads from the one to \
                 the other. To give up what came after the backup, leave that directory out",
                dir.display()
            ),
            (Code::Unavailable, None) => {
                anyhow!("{error}; --from needs a holder of each {unit}, or a whole base")
            }
            _ => error.into(),
        }
    }

    /// Whether the new cluster begins with another window than the furthest store has.
    pub fn is_behind(&self) -> bool {
        self.are_holders_ahead() || self.survivors.iter().any(Survivors::knows_more)
    }

    fn are_holders_ahead(&self) -> bool {
        self.leaves().is_some_and(|leaves| leaves.oldest > self.chain.oldest.number)
    }

    /// Works out the log of each followed backup that has a history and is not the furthest source.
    /// That history ends at the backup's copy, and a further source has only its own window.
    pub async fn add_logged_histories(&mut self) -> Result<()> {
        for (at, (store, dir)) in self.logged_histories.iter().enumerate() {
            let backup = (vec![store.clone()], vec![dir.as_path()]);
            let mut alone = Self::of(backup, &[], None, None, &self.scratch).await?;
            let options = Options { archive: true, ..Options::default() };
            alone.copy_to(&self.scratch.join(format!("history-{at}")), &options, false).await?;
            self.stores.push(alone.stores.swap_remove(0));
        }
        Ok(())
    }

    /// Makes the store that the new cluster begins with, by way of a temporary one if need be.
    pub async fn copy_to(
        &mut self,
        dir: &Path,
        options: &Options,
        keeps_holders: bool,
    ) -> Result<()> {
        let is_whole = !options.top_only;
        let blocks = self.survivors.as_ref().map(Survivors::blocks_to_apply).unwrap_or_default();
        if is_whole || !self.is_on_holders {
            self.check_has_leaves()?;
        }
        if is_whole {
            if self.are_holders_ahead() {
                let top = Options { top_only: true, ..Options::default() };
                self.advance(&self.scratch.join("top"), &top, keeps_holders).await?;
            }
        } else if !blocks.is_empty() {
            self.check_has_leaves().with_context(|| {
                format!(
                    "a voter's log has blocks from {} on, which may have been acknowledged, and \
                     which take the leaves to work out. To give them up, move {RAFT}/{RAFT_LOG} out \
                     of each directory of --from",
                    self.chain.next_number
                )
            })?;
        }
        if !is_whole && !blocks.is_empty() && !self.can_keep_layers(&blocks, keeps_holders) {
            self.advance(&self.scratch.join("whole"), &Options::default(), keeps_holders).await?;
        }
        self.advance(dir, options, keeps_holders).await
    }

    /// Fails if a copy that is to keep a history is sure to lack some of it. It spares the copying.
    pub async fn check_have_history(&self, allowed: Allowed) -> Result<()> {
        self.known.blocks_left_out(&self.stores, self.shown(), allowed).await.map(drop)
    }

    /// What the copy that was made with `options` lacks. It fails if a source knows of some of that,
    /// unless the operator does without it.
    pub async fn left_out(&self, options: &Options, mut allowed: Allowed) -> Result<Stock> {
        let (oldest, mut left) = (self.chain.oldest.number, self.shortfall.clone());
        let mut has = BlockSet::since(oldest);
        if options.archive && self.stores.iter().any(Store::is_archive) {
            has = has.with(&self.shown());
        } else {
            // A log may have moved the window on since the copy.
            left.lacking = left.lacking.within(&BlockSet::after(oldest));
        }
        // The operator has chosen a server that keeps no history.
        allowed.allow_missing_history |= !options.archive;
        let blocks = self.known.blocks_left_out(&self.stores, has, allowed).await?;
        Ok(Stock { blocks, orders: self.known.witnesses_left_out(left, allowed)? })
    }

    /// The blocks of the furthest store's window, and of every history.
    fn shown(&self) -> BlockSet {
        archived_in(&self.stores).with(&BlockSet::since(self.chain.oldest.number))
    }

    /// Records what the finished copy in `dir` has, as a backup does.
    pub async fn record(&self, dir: &Path, options: &Options) -> Result<()> {
        let copy = match self.open_copy.as_deref() == Some(dir) {
            true => self.furthest().clone(),
            false => recorded::open(dir, options)?,
        };
        recorded::write(&copy, dir, &options.disk).await
    }

    /// Whether a store without leaves is to work out blocks of these sizes, and so keep their layers.
    fn can_keep_layers(&self, blocks: &[u64], keeps_holders: bool) -> bool {
        let leaves: u64 = self.chain.tip.trees.iter().map(|tree| tree.size).sum();
        let layer_bytes = blocks.iter().sum::<u64>() * LAYER_BYTES_PER_LOG_BYTE;
        let is_cheaper = blocks.len() <= MOST_LAYERS && layer_bytes <= leaves * BASE_BYTES_PER_LEAF;
        match self.leaves() {
            // Holders that are kept need the layers anyway.
            Some(_) => is_cheaper || keeps_holders,
            None => is_cheaper && self.is_a_whole_backup(),
        }
    }

    /// A stopped server's base may be in no state to be searched.
    fn is_a_whole_backup(&self) -> bool {
        self.survivors.iter().any(Survivors::is_followed)
            && Store::have_every_leaf(&self.stores[..1])
    }

    /// Copies the furthest store. If the copy has to go further, it becomes the furthest.
    async fn advance(&mut self, dir: &Path, options: &Options, keeps_holders: bool) -> Result<()> {
        (self.chain, self.shortfall) = self.copy(dir, options).await?;
        let was_spread = self.survivors.iter().any(|survivors| survivors.map().is_spread());
        if !self.is_behind() && !was_spread && !keeps_holders {
            return Ok(());
        }
        // A history that was copied goes on, and none is begun. No layer goes that an extent needs.
        let floor = (keeps_holders || options.top_only).then(Floor::default);
        let options = Options { archive: false, floor, ..options.clone() };
        let store = Store::open(dir, options)?;
        if let Some(leaves) = self.leaves().filter(|_| store.is_top_only()) {
            leaves.lend_to(&store);
            leaves.fit_window(&store).await?;
        } else if store.is_top_only() && self.is_a_whole_backup() {
            store.read_leaves_from(self.furthest()).await;
        }
        if let Some(survivors) = self.survivors.take() {
            let bar = progress::bar("Applying the log", survivors.entries_to_apply());
            self.doubts = survivors.apply_to(&store, &|| bar.inc(1)).await?;
        }
        if floor.is_none() {
            // No fold may run under the copies that are made of it.
            store.prune().await?;
        }
        Survivors::mark(&store, keeps_holders, &self.map).await?;
        self.chain = store.chain();
        self.stores.insert(0, store);
        self.open_copy = Some(dir.into());
        Ok(())
    }

    /// Copies the state of the furthest store, with the parts and the history that any of them has.
    async fn copy(&self, dir: &Path, options: &Options) -> Result<(ChainSummary, Shortfall)> {
        let histories = self.stores.iter().filter(|_| options.archive).filter_map(Store::archive);
        let history = histories.max_by_key(|history| history.disk_bytes);
        if let Some(damage) = history.as_ref().and_then(|history| history.damage.clone()) {
            bail!("its history is damaged: {damage}");
        }
        ensure!(
            history.as_ref().is_none_or(|history| history.reaches_state),
            "its history ends before its state begins; only a server that is no archive can take it"
        );
        let stats = self.furthest().stats();
        let base_bytes = if options.top_only { 0 } else { stats.base_bytes };
        let bytes = history.as_ref().map_or(0, |history| history.disk_bytes)
            + stats.layer_bytes
            + base_bytes;
        let bar = progress::bytes("Restoring", bytes);
        let restored =
            restore_state(dir, options, self.stores.clone(), move |bytes| bar.inc(bytes));
        let restored = restored.await.map_err(|error| self.explain(error))?;
        if history.is_some() {
            check_has_history(Store::open(dir, options.clone())?, &self.archived().await?)?;
        }
        Ok(restored)
    }

    /// The blocks of all the histories, but for those that were dropped after one had stopped.
    async fn archived(&self) -> Result<Vec<RangeInclusive<BlockNumber>>> {
        let mut blocks = Vec::new();
        for store in &self.stores {
            let Some(history) = store.archive() else { continue };
            let mut last = store.tip();
            while last.height.0 > 0 && !self.is_canonical(&last)? {
                last = store.header(last.parent)?;
            }
            let shown = BlockSet::from_iter(history.blocks.clone());
            let unopened = store.inventory().await?.possible.blocks.without(&shown);
            let ranges = history.blocks.into_iter().chain(unopened.ranges());
            blocks.extend(ranges.map(|it| *it.start()..=last.number.min(*it.end())));
        }
        Ok(blocks)
    }

    fn is_canonical(&self, block: &Header) -> Result<bool> {
        Ok(self.furthest().canonical_at(block.height)?.is_some_and(|it| it.number == block.number))
    }
}

/// The stores that lack leaves, and cannot count on the backup's: their layers do not reach back to
/// it, or do so only by the luck of when their server stopped.
fn apart_from(backup: Option<usize>, stores: &[Store], dirs: &[&Path]) -> Result<Vec<usize>> {
    let Some(copied_at) = backup.map(|at| stores[at].stats().folded) else { return Ok(Vec::new()) };
    let mut apart = Vec::new();
    for (at, store) in stores.iter().enumerate().filter(|(_, store)| store.is_top_only()) {
        if store.stats().folded > copied_at || Inspected::of(dirs[at])?.is_a_servers() {
            apart.push(at);
        }
    }
    Ok(apart)
}
