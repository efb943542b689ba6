//! Restoring, which is a copy whose donors are stores in this process.

mod surviving_leaves;

pub use surviving_leaves::SurvivingLeaves;

use crate::Store;
use bytes::Bytes;
use forkwood_holder::{LocalStore, OpenStores};
use forkwood_state::base::Base;
use forkwood_state::chain::Chain;
use forkwood_state::chain::ChainSummary;
use forkwood_state::options::Options;
use forkwood_transfer::copy;
use forkwood_trees::{Code, Genesis, Result, ServerId};
use itertools::Itertools;
use parking_lot::RwLock;
use std::path::Path;
use std::sync::Arc;

impl Store {
    /// Opens a whole store, or a holder's share, to [restore](restore_state) from.
    pub fn open_as_donor(dir: &Path, options: Options) -> Result<Self> {
        match Self::open(dir, Options { floor: Some(<_>::default()), ..options.clone() }) {
            Err(refusal) if refusal.code == Code::InvalidArgument => {
                Self::open(dir, Options { top_only: true, ..options }).or(Err(refusal))
            }
            opened => opened,
        }
    }

    /// Has a copy of only the top read its leaves from `whole`, which it was made from.
    pub async fn read_leaves_from(&self, whole: &Self) {
        self.connect(ServerId(u64::MAX), Arc::new(OpenStores(vec![whole.clone()])));
        self.read_from_bases_of(&[ServerId(0)]).await;
    }

    /// Whether one of these has a whole base, or they have every part of a strided one between them.
    pub fn have_every_leaf(stores: &[Self]) -> bool {
        let bases = stores.iter().map(|store| &store.inner.forest.base);
        let parts = bases.flat_map(|base| {
            base.held_parts().iter().map(|id| (base.cut().parts(), id)).collect_vec()
        });
        parts.unique().counts_by(|(of, _)| of).into_iter().any(|(of, held)| held == usize::from(of))
    }
}

/// [`forkwood_transfer::copy::copy_state`] from the first of some open stores, such as a backup. The others give the
/// parts that it lacks. With [`Options::top_only`] it makes only the top, and with
/// [`Options::archive`] it copies any archive too. After an error in the state it leaves nothing of
/// the copy behind. Returns the chain, and the witnesses that the copy lacks.
pub async fn restore_state(
    dir: &Path,
    options: &Options,
    from: Vec<Store>,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<(ChainSummary, copy::Shortfall)> {
    if from.is_empty() {
        return Err(Code::InvalidArgument.because("there is no store to restore from"));
    }
    copy::restore(dir, options, Arc::new(OpenStores(from)), fetched).await
}

impl LocalStore for Store {
    fn genesis(&self) -> &Genesis {
        Self::genesis(self)
    }

    fn base(&self) -> &Base {
        &self.inner.forest.base
    }

    fn shared_chain(&self) -> &RwLock<Chain> {
        &self.inner.chain
    }

    fn answer(&self, request: Bytes) -> impl Future<Output = Result<Bytes>> + Send {
        Self::answer(self, request)
    }
}
