//! The root of every stripe of a seeded genesis, hashed once for all the holders of a spread base.
//! With them, each holder hashes only its own stripes.

use super::{ExtentRoots, LeafSource, Seeded, subtree};
use crate::base::layout;
use crate::record;
use forkwood_disk::Disk;
use forkwood_trees::{Code, ExtentLevel, Field, Genesis, LeafIndex, Result, TreeHasher, TreeSpec};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The roots of stripes that were hashed earlier, so that a load need not hash their leaves again.
#[derive(Serialize, Deserialize)]
pub struct StripeRoots {
    pub(super) genesis: Genesis,
    /// By tree, then by stripe.
    pub(super) roots: Vec<Vec<Field>>,
}

impl StripeRoots {
    /// Hashes the whole seed on every core. `progress` is told the number of leaves so far.
    pub fn of_seed(genesis: &Genesis, progress: &(dyn Fn(u64) + Sync)) -> Result<Self> {
        let hashed = AtomicU64::new(0);
        let advance = |leaves| progress(hashed.fetch_add(leaves, Relaxed) + leaves);
        Self::beside(
            (ExtentLevel::MAX, &ExtentRoots::new()),
            genesis,
            &Seeded::new(genesis)?,
            &advance,
        )
    }

    /// Hashes the stripes whose roots neither `own` nor `source` has. `advance` is told the leaves
    /// of each stripe that is not among `own`.
    pub fn beside(
        (level, own): (ExtentLevel, &ExtentRoots),
        genesis: &Genesis,
        source: &dyn LeafSource,
        advance: &(dyn Fn(u64) + Sync),
    ) -> Result<Self> {
        let of_tree = |(tree, spec): (_, &TreeSpec)| {
            let (hasher, size) = (TreeHasher::new(spec), source.size(tree));
            let of_stripe = |stripe| {
                let indices = layout::stripe_leaves(stripe, size);
                if let Some(roots) = own.get(&level.extent_of(tree, LeafIndex(indices.start))) {
                    return Ok(
                        roots[((indices.start % level.leaves()) >> layout::STRIPE_LEVEL) as usize]
                    );
                }
                advance(indices.end - indices.start);
                if let Some(root) = source.stripe_root(tree, stripe) {
                    return Ok(root);
                }
                let leaves = source.leaves(tree, indices)?;
                Ok(subtree::hash_stripe(&hasher, size, stripe, &leaves, |_, _| ()))
            };
            layout::stripes(size).into_par_iter().map(of_stripe).collect()
        };
        Ok(Self {
            genesis: genesis.clone(),
            roots: genesis.iter().map(of_tree).collect::<Result<_>>()?,
        })
    }

    /// From the roots of `all` extents of trees with these `sizes`.
    pub fn of_extents(genesis: &Genesis, sizes: &[u64], all: ExtentRoots) -> Result<Self> {
        let mut roots = vec![Vec::new(); sizes.len()];
        all.into_iter().for_each(|(extent, its)| roots[extent.tree.at()].extend(its));
        let stripes = sizes.iter().map(|&size| layout::stripes(size).end as usize);
        let is_whole = stripes.eq(roots.iter().map(Vec::len));
        let misfit = || Code::InvalidArgument.because("the roots are not one for each stripe");
        is_whole.then(|| Self { genesis: genesis.clone(), roots }).ok_or_else(misfit)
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
