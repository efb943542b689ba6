//! Reads backups, and other stores that no server has open.

use crate::{progress, setup::upgrade};
use anyhow::ensure;
use forkwood_cluster::local::copy_tree;
use forkwood_store::{Options, Store};
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::ops::RangeInclusive;
use std::path::Path;

/// Opens the store in `dir`, which `reading` has claimed for reading. One of an earlier release is
/// upgraded in a copy in `scratch`, which must outlive the store.
pub fn open_unchanged(dir: &Path, reading: Options, scratch: &Path) -> Result<Store> {
    if !Store::needs_upgrade(dir) {
        return Store::open(dir, reading);
    }
    let (copy, copying) = (scratch.join("upgraded"), progress::spinner("Copying"));
    let copied = copy_tree(dir, &copy).map_err(|error| Code::Storage.because(format!("{error:#}")));
    drop(copying);
    copied.and_then(|()| upgrade(&copy)).map_err(|Error { code, message }| {
        let dir = dir.display();
        code.because(format!("{dir} is of an earlier release, and is read from a copy: {message}"))
    })?;
    Store::open(&copy, reading)
}

/// Fails unless a copy has every block of its source's history. The last range ends with the tip,
/// which may have moved.
///
/// The copy is one that has been opened for writing. That joins its history to its state, which
/// could not be done once it is write-protected.
pub fn check_has_history(
    copy: Store,
    source: &[RangeInclusive<BlockNumber>],
) -> anyhow::Result<()> {
    let copied = copy.archive().map(|archive| archive.blocks).unwrap_or_default();
    for wanted in source {
        let covers = |has: &RangeInclusive<_>| {
            has.start() <= wanted.start()
                && (has.end() >= wanted.end() || Some(has) == copied.last())
        };
        let (first, last) = (wanted.start(), wanted.end());
        ensure!(copied.iter().any(covers), "the copy lacks some of the blocks {first} to {last}");
    }
    Ok(())
}
