//! A state as plain files, for taking it out of Forkwood and bringing one in.
//!
//! ```text
//! TREE.csv       a header, then one leaf a row, in index order; padding is a row of zeros
//! genesis.toml   the trees
//! roots.toml     each tree's root and size, which an import must arrive at
//! ```
//!
//! An indexed tree's links follow from its keys, so they are not in the files.

pub mod export;
pub mod import;
mod rows;
mod staged;

use anyhow::{Result, ensure};
use forkwood_trees::{BlockNumber, TreeKind, TreeSpec, TreeState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

pub const GENESIS_FILE: &str = "genesis.toml";
pub const ROOTS_FILE: &str = "roots.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roots {
    /// Where the leaves were read. For people: an import starts again at block 0.
    pub block: Option<BlockNumber>,
    pub trees: BTreeMap<String, TreeState>,
}

fn columns(kind: TreeKind) -> &'static [&'static str] {
    match kind {
        TreeKind::AppendOnly => &["value"],
        TreeKind::IndexedSet => &["key"],
        TreeKind::IndexedMap => &["key", "value"],
    }
}

fn tree_file(dir: &Path, tree: &TreeSpec) -> Result<PathBuf> {
    ensure!(!tree.name.contains('/'), "tree {:?} has a name that no file can have", tree.name);
    Ok(dir.join(format!("{}.csv", tree.name)))
}
