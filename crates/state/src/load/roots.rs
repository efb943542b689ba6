//! The root of every stripe of a seeded genesis, hashed once for all the holders of a spread base.
//! With them, each holder hashes only its own stripes.

use super::{LeafSource, Seeded, subtree};
use crate::base::layout;
use crate::record;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Field, Genesis, Result, TreeHasher, TreeSpec};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The roots of stripes that were hashed earlier, so that a load need not hash their leaves again.
#[derive(Serialize, Deserialize)]
pub struct StripeRoots {
    genesis: Genesis,
    /// By tree, then by stripe.
    pub(super) roots: Vec<Vec<Field>>,
}

impl StripeRoots {
    /// Hashes the whole seed on every core. `progress` is told the number of leaves so far.
    pub fn of_seed(genesis: &Genesis, progress: &(dyn Fn(u64) + Sync)) -> Result<Self> {
        let (source, hashed) = (Seeded::new(genesis)?, AtomicU64::new(0));
        let of_tree = |(tree, spec): (_, &TreeSpec)| {
            let (hasher, size) = (TreeHasher::new(spec), source.size(tree));
            let of_stripe = |stripe| {
                let leaves = source.leaves(tree, layout::stripe_leaves(stripe, size))?;
                progress(hashed.fetch_add(leaves.len() as u64, Relaxed));
                Ok(subtree::hash_stripe(&hasher, size, stripe, &leaves, |_, _| ()))
            };
            layout::stripes(size).into_par_iter().map(of_stripe).collect()
        };
        Ok(Self {
            genesis: genesis.clone(),
            roots: genesis.iter().map(of_tree).collect::<Result<_>>()?,
        })
    }

    /// The encoding that [`StripeRoots::from_bytes`] reads.
    pub fn to_bytes(&self) -> Vec<u8> {
        record::sealed(&postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// [`StripeRoots::from_bytes`] of a file, with errors that name it.
    pub fn read(path: &Path, genesis: &Genesis) -> Result<Self> {
        Self::from_bytes(&Disk::read_only().read(path)?, genesis)
            .map_err(|error| error.code.because(format!("{}: {}", path.display(), error.message)))
    }

    /// Refuses the roots of another genesis.
    pub fn from_bytes(bytes: &[u8], genesis: &Genesis) -> Result<Self> {
        let body =
            record::open(bytes, 0).ok_or_else(|| record::damaged("the file of roots".into()))?;
        let malformed = |error| Code::InvalidArgument.because(format!("malformed roots: {error}"));
        let roots: Self = postcard::from_bytes(body).map_err(malformed)?;
        let found = Some(roots).filter(|roots| roots.genesis == *genesis);
        found.ok_or_else(|| Code::InvalidArgument.because("the roots are those of another genesis"))
    }
}
