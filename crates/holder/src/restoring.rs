//! Holders in a restore: filled from a store, read by one, or kept for a new cluster.

use crate::copies::ExtentCopy;
use crate::{Condition, EXTENTS_AT_ONCE, Holder, LocalStore, OpenStores};
use forkwood_state::base::Floor;
use forkwood_state::base::manifest::StateDigest;
use forkwood_state::options::Options;
use forkwood_trees::{BlockNumber, Code, ExtentId, ExtentLevel, Result, ServerId};
use futures::future::TryFutureExt;
use futures::stream::{self, TryStreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

/// How an extent on a stopped holder stands to a store's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// The store's layers lead on from this block.
    Usable(BlockNumber),
    /// It is older than the store's layers.
    Behind,
    /// The chain lacks this block.
    Foreign(BlockNumber),
}

impl Holder {
    /// Gives the holder in `dir`, which is made if need be, these `extents` of the first of some open
    /// `stores`, such as a backup. The others give the parts that it lacks. Returns the extents'
    /// block, which is the oldest of that store's window. It resumes if it was cut short.
    /// `progress` is called for each extent. Nothing writes to `dir` once it has returned.
    pub async fn restore(
        dir: &Path,
        (level, extents): (ExtentLevel, &BTreeSet<ExtentId>),
        stores: &[impl LocalStore],
        options: &Options,
        progress: &(dyn Fn() + Sync),
    ) -> Result<BlockNumber> {
        let none = || Code::InvalidArgument.because("there is no store to restore from");
        let from = stores.first().ok_or_else(none)?;
        if !Self::exists(dir) {
            Self::create(dir, from.genesis(), level, options)?;
        }
        let holder = Self::open(dir, options.clone())?;
        let filled = holder.fill_from(stores, (level, extents), progress).await;
        holder.close().await;
        filled
    }

    async fn fill_from(
        &self,
        stores: &[impl LocalStore],
        (level, extents): (ExtentLevel, &BTreeSet<ExtentId>),
        progress: &(dyn Fn() + Sync),
    ) -> Result<BlockNumber> {
        let from = &stores[0];
        self.check_is_like(from, level)?;
        self.connect(Arc::new(OpenStores(stores.to_vec())));
        let block = from.shared_chain().read().oldest().number;
        // No slice can end before the block that the store's top is of.
        let floor = Floor { fold_to: block, drop_to: from.base().top_written_to() };
        self.follow(floor).await?;
        let take = |extent| {
            let donors = (0..stores.len() as u64).map(ServerId).collect();
            self.take(extent, floor, donors).map_ok(|()| progress())
        };
        let all = stream::iter(extents.iter().copied().map(Ok));
        all.try_for_each_concurrent(EXTENTS_AT_ONCE, take).await?;
        self.follow(floor).await?;
        let mut all = self.extents().into_iter();
        match all.find(|it| (&it.condition, it.block) != (&Condition::Serving, block)) {
            Some(other) => Err(Code::InvalidArgument.because(format!(
                "{} has an {} that is not of block {block}",
                self.inner.files.dir.display(),
                other.extent
            ))),
            None => Ok(block),
        }
    }

    /// Refuses a holder with other trees than the store's, or with extents of another size.
    pub fn check_is_like(&self, store: &impl LocalStore, level: ExtentLevel) -> Result<()> {
        if (self.genesis(), self.level()) == (store.genesis(), level) {
            return Ok(());
        }
        let dir = self.inner.files.dir.display();
        Err(Code::InvalidArgument
            .because(format!("{dir} has other trees, or extents of another size")))
    }

    /// Compares each extent that has ever been proved with the store's chain. It blocks.
    pub fn fits(&self, store: &impl LocalStore) -> Result<BTreeMap<ExtentId, Fit>> {
        let fit = |ExtentCopy { extent, part, .. }| {
            let ((block, state), folded) = (part.started(), part.folding().folded);
            let header = store.shared_chain().read().if_canonical(block)?.ok();
            let right = header.map(|header| StateDigest::of(header.trees.iter().copied()));
            let fit = match folded < store.base().folded() {
                _ if state != right => Fit::Foreign(block),
                true => Fit::Behind,
                false => Fit::Usable(block),
            };
            Ok((extent, fit))
        };
        let copies = self.inner.copies(|_| true).into_iter();
        copies.filter(|copy| copy.part.manifest().state.is_some()).map(fit).collect()
    }

    /// Whether it answers for `extent` just now.
    pub fn serves(&self, extent: ExtentId) -> bool {
        self.inner.is_served(extent)
    }

    /// Deletes what was being fetched, which may be of blocks that a restore has lost. It blocks.
    pub fn abandon_fetches(&self) -> Result<()> {
        let (_work, entries) = (self.inner.work.lock(), self.inner.entries.lock().clone());
        let mut fetched = entries.into_iter().filter(|(_, entry)| entry.pulled.is_some());
        fetched.try_for_each(|(extent, _)| self.inner.abandon_fetch(extent))
    }
}
