//! The bulk loader: writes a base from its leaves, a stripe at a time on every core.
//!
//! It keeps one stripe a thread in memory, and one hash a stripe. For a top alone it hashes
//! every stripe too, unless it is told their roots.

mod roots;
mod source;
pub mod stripe;
pub mod subtree;
mod summit;
mod tree;

pub use roots::StripeRoots;
pub use source::{LeafSource, Seeded};
pub use summit::{ExtentRoots, Summit};
pub use tree::TreeLoader;

use crate::base::ages::{LogEnd, Salt};
use crate::base::manifest::{self, Manifest};
use crate::base::{Base, Cut};
use crate::base::{Folding, PartId, layout::Column, layout::Layout, part::column_path};
use crate::directory::entries;
use crate::record::{Record, encode_node};
use crate::superblock::Superblock;
use forkwood_disk::Disk;
use forkwood_trees::{Genesis, Result, TreeHasher, TreeSpec, TreeState};
use rayon::prelude::*;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use stripe::TopImage;

/// Makes a whole base in `dir`, replacing whatever is there, and returns its roots. `progress` is
/// told the number of leaves loaded so far. Until this returns, the base cannot be opened.
pub fn load(
    disk: &Disk,
    dir: &Path,
    genesis: &Genesis,
    source: &dyn LeafSource,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Vec<TreeState>> {
    load_parts(disk, dir, genesis, source, (Cut::Whole, &[PartId::WHOLE]), progress)
}

/// [`load`] for a store whose leaves holders keep. It writes only the top.
pub fn load_top(
    disk: &Disk,
    dir: &Path,
    genesis: &Genesis,
    source: &dyn LeafSource,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Vec<TreeState>> {
    load_parts(disk, dir, genesis, source, (Cut::TopOnly, &[]), progress)
}

/// [`load`] for these parts of a base with any cut. Tests make the bases of earlier releases with it.
#[doc(hidden)]
pub fn load_parts(
    disk: &Disk,
    dir: &Path,
    genesis: &Genesis,
    source: &dyn LeafSource,
    (cut, held): (Cut, &[PartId]),
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Vec<TreeState>> {
    let dirs = held.iter().chain([&PartId::TOP]).map(|&id| (id, dir.join(id.to_string())));
    for name in entries(dir)?.iter().filter(|name| !Superblock::has_name(name)) {
        disk.remove_all(&dir.join(name))?;
    }
    dirs.clone().try_for_each(|(_, dir)| disk.create_dir(&dir))?;

    let loaded = AtomicU64::new(0);
    let advance = |leaves| progress(loaded.fetch_add(leaves, Relaxed) + leaves);
    let salt = Salt::random();
    let load_tree = |(tree, spec): (_, &TreeSpec)| {
        let layout = Layout { tree, kind: spec.kind, cut };
        let roots = TreeLoader::new(disk, dir, spec, layout, salt, held, source)?.run(&advance)?;
        let mut top = TopImage::new(&layout, salt);
        let put = |at, hash| top.put(Record::Node(at), &encode_node(at, hash));
        let state = subtree::hash_top(&TreeHasher::new(spec), source.size(tree), roots, put);
        let path = column_path(&dir.join(PartId::TOP.to_string()), tree, Column::Nodes);
        top.write(&disk.create(&path)?).map(|()| state)
    };
    let trees: Vec<_> = genesis.iter().collect();
    let states: Vec<TreeState> = trees.into_par_iter().map(load_tree).collect::<Result<_>>()?;
    if held.is_empty() {
        // Nothing reads the indexes of a base without leaves, so nothing would repair them.
        disk.remove_all(&dir.join(crate::base::index::KEYS))?;
        disk.sync_dir(dir)?;
    }
    for (part, dir) in dirs {
        let sizes = states.iter().map(|state| state.size).collect();
        let manifest = Manifest {
            written_to: None,
            part,
            cut,
            folding: Folding::default(),
            sizes,
            salt,
            ages: LogEnd::default(),
            state: None,
        };
        disk.sync_dir(&dir)?;
        disk.write_atomic(&dir.join(manifest::FILE_NAME), &manifest.encode())?;
    }
    Ok(states)
}

impl Base {
    /// Makes the whole base of block 0 in `dir`, replacing whatever is there, and returns its
    /// roots. `progress` is told the number of leaves loaded so far.
    pub fn create(
        disk: &Disk,
        dir: &Path,
        genesis: &Genesis,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<TreeState>> {
        load(disk, dir, genesis, &Seeded::new(genesis)?, progress)
    }
}
