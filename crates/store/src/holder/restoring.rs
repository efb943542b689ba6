//! Holders in a restore: filled from a store, read by one, or kept for a new cluster.

use super::copies::ExtentCopy;
use super::{Condition, EXTENTS_AT_ONCE, Holder};
use crate::base::Floor;
use crate::base::manifest::StateDigest;
use crate::command::{Command, NoPeers, Setting};
use crate::options::Options;
use crate::peers::{Lane, Peers};
use crate::spread::Route;
use crate::store::{OpenStores, Store};
use bytes::Bytes;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, ExtentId, ExtentLevel, Result, ServerId, TreeId,
};
use futures::future::{BoxFuture, TryFutureExt};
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

/// Stopped holders that have, between them, every leaf that a store lacks.
pub struct SurvivingLeaves {
    holders: Arc<OpenHolders>,
    routes: Vec<Route>,
    /// The oldest block that can be read through them.
    pub oldest: BlockNumber,
}

impl Holder {
    /// Gives the holder in `dir`, which is made if need be, these `extents` of the first of some open
    /// `stores`, such as a backup. The others give the parts that it lacks. Returns the extents'
    /// block, which is the oldest of that store's window. It resumes if it was cut short.
    /// `progress` is called for each extent.
    pub async fn restore(
        dir: &Path,
        (level, extents): (ExtentLevel, &BTreeSet<ExtentId>),
        stores: &[Store],
        options: &Options,
        progress: &(dyn Fn() + Sync),
    ) -> Result<BlockNumber> {
        let none = || Code::InvalidArgument.because("there is no store to restore from");
        let from = stores.first().ok_or_else(none)?;
        if !Self::exists(dir) {
            Self::create(dir, from.genesis(), level, options)?;
        }
        let holder = Self::open(dir, options.clone())?;
        holder.check_is_like(from, level)?;
        holder.connect(Arc::new(OpenStores(stores.into())));
        let block = from.chain().oldest.number;
        // No slice can end before the block that the store's top is of.
        let floor = Floor { fold_to: block, drop_to: from.inner.storage.base.top_written_to() };
        holder.follow(floor).await?;
        let take = |extent| {
            let donors = (0..stores.len() as u64).map(ServerId).collect();
            holder.take(extent, floor, donors).map_ok(|()| progress())
        };
        let all = stream::iter(extents.iter().copied().map(Ok));
        all.try_for_each_concurrent(EXTENTS_AT_ONCE, take).await?;
        holder.follow(floor).await?;
        let mut all = holder.extents().into_iter();
        match all.find(|it| (&it.condition, it.block) != (&Condition::Serving, block)) {
            Some(other) => Err(Code::InvalidArgument.because(format!(
                "{} has an {} that is not of block {block}",
                dir.display(),
                other.extent
            ))),
            None => Ok(block),
        }
    }

    /// Refuses a holder with other trees than the store's, or with extents of another size.
    pub fn check_is_like(&self, store: &Store, level: ExtentLevel) -> Result<()> {
        if (self.genesis(), self.level()) == (store.genesis(), level) {
            return Ok(());
        }
        let dir = self.inner.files.dir.display();
        Err(Code::InvalidArgument
            .because(format!("{dir} has other trees, or extents of another size")))
    }

    /// Compares each extent that has ever been proved with the store's chain. It blocks.
    pub fn fits(&self, store: &Store) -> Result<BTreeMap<ExtentId, Fit>> {
        let fit = |ExtentCopy { extent, part, .. }| {
            let ((block, state), folded) = (part.started(), part.folding().folded);
            let header = store.inner.chain.read().if_canonical(block)?.ok();
            let right = header.map(|header| StateDigest::of(header.trees.iter().copied()));
            let fit = match folded < store.inner.storage.base.folded() {
                _ if state != right => Fit::Foreign(block),
                true => Fit::Behind,
                false => Fit::Usable(block),
            };
            Ok((extent, fit))
        };
        let copies = self.inner.copies(|_| true).into_iter();
        copies.filter(|copy| copy.part.manifest().state.is_some()).map(fit).collect()
    }

    /// Deletes what was being fetched, which may be of blocks that a restore has lost. It blocks.
    pub fn abandon_fetches(&self) -> Result<()> {
        let (_work, entries) = (self.inner.work.lock(), self.inner.entries.lock().clone());
        let mut fetched = entries.into_iter().filter(|(_, entry)| entry.pulled.is_some());
        fetched.try_for_each(|(extent, _)| self.inner.abandon_fetch(extent))
    }
}

impl SurvivingLeaves {
    /// The error names an extent that none of the holders can give. It blocks.
    pub fn find(holders: &[Holder], level: ExtentLevel, store: &Store) -> Result<Self> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (at, holder) in holders.iter().enumerate() {
            holder.check_is_like(store, level)?;
            for (extent, fit) in holder.fits(store)? {
                if let (Fit::Usable(block), true) = (fit, holder.inner.is_served(extent)) {
                    copies.entry(extent).or_default().push((block, at));
                }
            }
        }
        let mut oldest = store.chain().oldest.number;
        let sizes = (0..).map(TreeId).zip(store.inner.storage.base.manifest().sizes);
        for extent in sizes.flat_map(|(tree, size)| level.extents(tree, size)) {
            let lacking = || format!("no holder has {extent} at a block that this chain can use");
            let first = copies.get(&extent).and_then(|all| all.iter().min());
            oldest = oldest.max(first.ok_or_else(|| Code::Unavailable.because(lacking()))?.0);
        }
        let blank = |id| Route { holder: ServerId(id), extents: Vec::new(), is_silent: false };
        let mut routes = Vec::from_iter((0..holders.len() as u64).map(blank));
        for (extent, all) in copies {
            let readable = all.into_iter().filter(|&(block, _)| block <= oldest);
            readable.for_each(|(_, at)| routes[at].extents.push(extent));
        }
        Ok(Self { holders: Arc::new(OpenHolders(holders.into(), level)), routes, oldest })
    }

    /// Has the store, or a copy of it, read and relay its leaves from these holders.
    pub fn lend_to(&self, store: &Store) {
        store.connect(ServerId(u64::MAX), self.holders.clone());
        store.set_routes(self.holders.1, self.routes.clone());
    }

    /// Moves the window of such a copy up to the blocks that can still be read.
    pub async fn fit_window(&self, copy: &Store) -> Result<()> {
        if copy.chain().oldest.number < self.oldest {
            // Every founder must give it the same id.
            let attempt = AttemptId(copy.chain_digest());
            let command = Command::Administer { attempt, setting: Setting::Oldest(self.oldest) };
            copy.apply(copy.stamp(), &command, &NoPeers).await??;
        }
        copy.prune().await
    }
}

/// Each one's id is its place.
struct OpenHolders(Vec<Holder>, ExtentLevel);

impl Peers for OpenHolders {
    fn ids(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn ask(&self, id: ServerId, _: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let holder = self.0[id.0 as usize].clone();
        Box::pin(async move { holder.answer(request).await })
    }
}
