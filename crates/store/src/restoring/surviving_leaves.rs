//! Restoring from holders that have outlived their cluster.

use crate::Store;
use bytes::Bytes;
use forkwood_holder::{Fit, Holder};
use forkwood_spread::Route;
use forkwood_state::command::{Command, NoPeers, Setting};
use forkwood_transfer::peers::{Lane, Peers};
use forkwood_trees::{AttemptId, BlockNumber, Code, ExtentLevel, Result, ServerId, TreeId};
use futures::future::BoxFuture;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The stopped holders that have, between them, every leaf that a store lacks.
pub struct SurvivingLeaves {
    holders: Arc<OpenHolders>,
    routes: Vec<Route>,
    /// The oldest block that can be read through them.
    pub oldest: BlockNumber,
}

impl SurvivingLeaves {
    /// The error names an extent that none of the holders can give. It blocks.
    pub fn find(holders: &[Holder], level: ExtentLevel, store: &Store) -> Result<Self> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (at, holder) in holders.iter().enumerate() {
            holder.check_is_like(store, level)?;
            for (extent, fit) in holder.fits(store)? {
                if let (Fit::Usable(block), true) = (fit, holder.serves(extent)) {
                    copies.entry(extent).or_default().push((block, at));
                }
            }
        }
        let mut oldest = store.chain().oldest.number;
        let sizes = (0..).map(TreeId).zip(store.inner.forest.base.manifest().sizes);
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
