//! Whose volumes a store has, if it is of release 0.2.0 or earlier. Their content has to show it.

use crate::base::{PartId, manifest};
use crate::directory::{BASE, Volumes};
use crate::layer::files::LAYERS;
use crate::offline::OfflineStore;
use crate::superblock::Place;
use forkwood_disk::{Disk, is_attached};
use forkwood_trees::{Code, Result};
use std::collections::BTreeSet;
use std::path::Path;

/// While this file exists, the drafts of an upgrade from format 1 are the store.
pub(crate) const UPGRADE_MARKER: &str = "upgrade-checked";

/// Refuses a volume without a superblock unless it lies in the directory, and the store opens on it. It only
/// reads, and comes before any opening that writes.
pub(crate) fn check_volumes_fit(disk: &Disk, dir: &Path) -> Result<()> {
    let volumes = Volumes::of(dir)?;
    if disk.is_read_only() || !volumes.are_in_doubt() {
        return Ok(());
    }
    // Another store may have the very same state behind a link or a mount.
    let is_doubtful = |it: &Place| volumes.is_in_doubt(*it) && is_attached(&it.within(dir));
    if let Some(place) = [Place::Base, Place::Layers].into_iter().find(is_doubtful) {
        return Err(volumes.refusal(&format!(
            "is of release 0.2.0 or earlier, and nothing shows whether the link or mount at its {}/ \
             is another store's. If its volumes are its own",
            place.name()
        )));
    }
    fit(&disk.reader(), dir, &volumes).or_else(|fault| match fault.code {
        Code::Corrupt => volumes.check_are_tied(&fault),
        _ => Err(fault),
    })
}

fn fit(disk: &Disk, dir: &Path, volumes: &Volumes) -> Result<()> {
    let base = dir.join(BASE);
    // An upgrade checks the old files against the chain's roots before it replaces any.
    let top = base.join(PartId::TOP.to_string());
    if manifest::has_format_1(disk, &top, PartId::TOP) || disk.exists(&dir.join(UPGRADE_MARKER))? {
        return Ok(());
    }
    let needs_no_layer = OfflineStore::open(disk, dir)?.layer_set.layers.is_empty();
    let is_a_layer = |name: &String| name.parse::<u64>().is_ok();
    if needs_no_layer
        && volumes.is_in_doubt(Place::Layers)
        && disk.list(&dir.join(LAYERS))?.iter().any(is_a_layer)
    {
        return Err(Code::Corrupt.because("its chain needs none of the layers"));
    }
    Ok(())
}

/// Refuses a base without a superblock that has other parts than `holds`. All shares have the same top, and
/// one that was taking parts over or giving them up differs from its config in one way only.
pub fn check_share_fits(dir: &Path, holds: &BTreeSet<PartId>) -> Result<()> {
    let volumes = Volumes::of(dir)?;
    if !volumes.is_in_doubt(Place::Base) {
        return Ok(());
    }
    let names = Disk::read_only().list(&dir.join(BASE))?;
    let id = |name: &String| name.strip_prefix("part-")?.parse().ok().map(PartId);
    let parts = BTreeSet::from_iter(names.iter().filter_map(id));
    if parts.iter().eq([&PartId::WHOLE]) || parts.is_subset(holds) || parts.is_superset(holds) {
        return Ok(());
    }
    volumes.check_are_tied(&Code::Corrupt.because("it has other parts than its config names"))
}
