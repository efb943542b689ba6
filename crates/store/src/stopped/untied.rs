//! Whose volumes a store has, if it is from before there were ties. Their content has to show it.

use super::Stopped;
use crate::base::{PartId, Spread, manifest};
use crate::directory::{BASE, Volumes};
use crate::layer::files::LAYERS;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::collections::BTreeSet;
use std::path::Path;

/// While this file exists, the drafts of an upgrade from format 1 are the store.
pub(crate) const UPGRADE_MARKER: &str = "upgrade-checked";

/// Refuses a volume without a tie unless the store opens on it. It only reads, and comes before any
/// opening that writes.
pub(crate) fn check_volumes_fit(disk: &Disk, dir: &Path, spread: Option<&Spread>) -> Result<()> {
    let volumes = Volumes::of(dir)?;
    if disk.is_read_only() || !volumes.are_in_doubt() {
        return Ok(());
    }
    fit(&disk.reader(), dir, &volumes, spread).or_else(|fault| match fault.code {
        Code::Corrupt => volumes.check_are_tied(&fault),
        _ => Err(fault),
    })
}

fn fit(disk: &Disk, dir: &Path, volumes: &Volumes, spread: Option<&Spread>) -> Result<()> {
    let base = dir.join(BASE);
    if let Some(spread) = spread
        && volumes.is_in_doubt(BASE)
        && is_another_share(spread, &disk.list(&base)?)
    {
        return Err(Code::Corrupt.because("it has other parts than its config names"));
    }
    // An upgrade checks the old files against the chain's roots before it replaces any.
    let top = base.join(PartId::TOP.to_string());
    if manifest::has_format_1(disk, &top, PartId::TOP) || disk.exists(&dir.join(UPGRADE_MARKER))? {
        return Ok(());
    }
    let needs_no_layer = Stopped::open(disk, dir)?.layer_set.layers.values().next().is_none();
    let is_a_layer = |name: &String| name.parse::<u64>().is_ok();
    if needs_no_layer
        && volumes.is_in_doubt(LAYERS)
        && disk.list(&dir.join(LAYERS))?.iter().any(is_a_layer)
    {
        return Err(Code::Corrupt.because("its chain needs none of the layers"));
    }
    Ok(())
}

/// All holders have the same top. One that is taking parts over or giving them up differs from its
/// config in one way only.
fn is_another_share(spread: &Spread, names: &[String]) -> bool {
    let parts = spread.part_ids().filter(|part| names.contains(&part.to_string()));
    let parts = BTreeSet::from_iter(parts);
    let may_be_whole = spread.from_whole_base && parts.iter().eq([&PartId(1)]);
    !may_be_whole && !parts.is_subset(&spread.holds) && !parts.is_superset(&spread.holds)
}
