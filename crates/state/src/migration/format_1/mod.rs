//! Bringing a data directory from format 1, which release 0.1.0 wrote, to the present one.
//!
//! Every part and layer is converted into a draft beside it, and the drafts are checked against the
//! chain's roots. Only then does a marker say that they replace the old files. A crash before the
//! marker leaves a directory of format 1, and after it the replacing is repeated. The key indexes
//! are not converted, but built again from the leaves. To save room, `part` defers some stripes.
//!
//! Release 0.1.0 knows nothing of the marker, and opens the store until its top is replaced. So the
//! top goes first, and until then the drafts count only if they still fit the chain.

mod layer;
mod part;
mod record;

use crate::base::layout::Layout;
use crate::base::manifest::{self, Manifest};
use crate::base::part::open_file;
use crate::base::{PartId, holdings};
use crate::chain_log::ChainLog;
use crate::directory::{BASE, CHAIN};
use crate::layer::files::{LAYERS, LayerFiles};
use crate::migration::untied::UPGRADE_MARKER as MARKER;
use crate::offline::OfflineStore;
use crate::verify::Verified;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Genesis, Result};
use part::{OldPart, Stripes};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const DRAFT_EXTENSION: &str = "format-2";
/// A directory of links to the drafts, in which they have a store's names.
const VIEW: &str = "upgrade-view";

/// Told the work done so far and the work in all.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// Whether the store in `dir` has format 1, or its upgrade was interrupted.
pub fn needs_upgrade(dir: &Path) -> bool {
    forkwood_disk::may_exist(&dir.join(MARKER)) || has_format_1(&Disk::read_only(), dir)
}

/// Refuses a store of format 1 that lacks one of the parts `holds`, or without them, any part.
pub fn check_share(dir: &Path, holds: Option<&BTreeSet<PartId>>) -> Result<()> {
    let (disk, top) = (Disk::read_only(), part_dir(dir, PartId::TOP));
    if !has_format_1(&disk, dir) || dir.join(MARKER).try_exists()? {
        return Ok(());
    }
    let parts = part::OldManifest::read(&top, PartId::TOP)?.cut.ids();
    holdings::check(&dir.join(BASE), holds, parts.collect())
}

/// Returns whether the store had format 1. The caller holds the directory's lock.
pub fn upgrade(disk: &Disk, dir: &Path, progress: Progress) -> Result<bool> {
    let marker = dir.join(MARKER);
    if marker.try_exists()? && has_format_1(disk, dir) && !drafts_fit_chain(disk, dir)? {
        disk.remove(&marker)?;
        disk.sync_dir(dir)?;
    }
    if !marker.try_exists()? {
        if !has_format_1(disk, dir) {
            // It has the present format only if its manifest says so.
            let path = part_dir(dir, PartId::TOP).join(manifest::FILE_NAME);
            return Manifest::decode(&open_file(&disk.reader(), &path)?.map()?, PartId::TOP)
                .map(|_| false);
        }
        let view = dir.join(VIEW);
        let draft_of = |name: &Path| dir.join(name).with_extension(DRAFT_EXTENSION);
        remove_drafts(disk, dir)?;
        let checked = convert_and_check(disk, dir, &view, &draft_of, true, progress);
        disk.remove_all(&view)?;
        if let Err(error) = checked {
            remove_drafts(disk, dir)?;
            let message = format!("{} is left in format 1: {}", dir.display(), error.message);
            return Err(error.code.because(message));
        }
        [BASE, LAYERS].iter().try_for_each(|name| disk.sync_dir(&dir.join(name)))?;
        disk.write_atomic(&marker, &[])?;
    }
    // The process that wrote the marker may have died before its name was synced.
    disk.sync_dir(dir)?;
    replace_by_drafts(disk, dir)?;
    finish_parts(disk, dir)?;
    let OfflineStore { base, layer_set, .. } = OfflineStore::open(disk, dir)?;
    base.index_all_parts(&layer_set.layers)?;
    disk.remove(&marker)?;
    disk.sync_dir(dir)?;
    Ok(true)
}

/// [`upgrade`], with its progress in the log.
pub(super) fn upgrade_logging(disk: &Disk, dir: &Path) -> Result<bool> {
    let next_percent = AtomicU64::new(0);
    upgrade(disk, dir, &|done, total| {
        let percent = done * 20 / total.max(1) * 5;
        if next_percent.fetch_max(percent + 1, Relaxed) <= percent {
            tracing::info!(percent, "upgrading the data from format 1");
        }
    })
}

/// Verifies a store that is yet to be upgraded without changing it, by way of a temporary copy.
/// `None` if it has the present format.
pub fn verify_format_1(dir: &Path, progress: Progress) -> Result<Option<Verified>> {
    let disk = Disk::default();
    if dir.join(MARKER).try_exists()? {
        let message = "its upgrade was interrupted: finish it with `forkwood upgrade`";
        return Err(Code::InvalidArgument.because(message));
    }
    if !has_format_1(&disk, dir) {
        return Ok(None);
    }
    let scratch = tempfile::tempdir()?;
    let draft_of = |name: &Path| scratch.path().join(name.file_name().unwrap_or_default());
    convert_and_check(&disk, dir, &scratch.path().join(VIEW), &draft_of, false, progress).map(Some)
}

fn has_format_1(disk: &Disk, dir: &Path) -> bool {
    manifest::has_format_1(disk, &part_dir(dir, PartId::TOP), PartId::TOP)
}

fn part_dir(dir: &Path, id: PartId) -> PathBuf {
    dir.join(BASE).join(id.to_string())
}

/// Makes a directory with the chain of `dir`, and room for links to a base and layers.
fn start_view(disk: &Disk, dir: &Path, view: &Path) -> Result<()> {
    disk.remove_all(view)?;
    [BASE, LAYERS].iter().try_for_each(|name| disk.create_dir(&view.join(name)))?;
    // Opening a chain may cut its tail and write its index, so the view gets a copy, and one that
    // is not write-protected.
    Ok(disk.copy_temporary(&dir.join(CHAIN), &view.join(CHAIN))?)
}

/// Whether the checked drafts, with what they have replaced so far, have every block of the chain.
fn drafts_fit_chain(disk: &Disk, dir: &Path) -> Result<bool> {
    let view = dir.join(VIEW);
    start_view(disk, dir, &view)?;
    for folder in [BASE, LAYERS] {
        for name in disk.list(&dir.join(folder))? {
            let path = std::path::absolute(dir.join(folder).join(&name))?;
            let is_draft = path.extension().is_some_and(|it| it == DRAFT_EXTENSION);
            // Release 0.2.0 replaced the other parts before the top.
            let is_replaced = folder == BASE
                && name.starts_with("part-")
                && path.extension().is_none()
                && !path.with_extension(DRAFT_EXTENSION).try_exists()?;
            if is_draft || is_replaced {
                disk.link_temporary(&path, &view.join(folder).join(name).with_extension(""))?;
            }
        }
    }
    let fits = match OfflineStore::open(disk, &view) {
        Ok(store) => Ok(store.base.part_fault.is_none()),
        Err(error) if error.code == Code::Corrupt => Ok(false),
        Err(error) => Err(error),
    };
    disk.remove_all(&view)?;
    fits
}

/// Converts each part and layer to `draft_of` its path within `dir`, and verifies them in `view`.
/// If it `may_defer`, the deferred stripes are converted and verified first, and then make way.
fn convert_and_check(
    disk: &Disk,
    dir: &Path,
    view: &Path,
    draft_of: &(dyn Fn(&Path) -> PathBuf + Sync),
    may_defer: bool,
    progress: Progress,
) -> Result<Verified> {
    start_view(disk, dir, view)?;
    let genesis = genesis_of(disk, view)?;
    let show =
        |name: &Path| disk.link_temporary(&std::path::absolute(draft_of(name))?, &view.join(name));

    let part_name = |id: PartId| Path::new(BASE).join(id.to_string());
    let open = |id| OldPart::open(&dir.join(part_name(id)), id, &genesis);
    let mut parts = vec![open(PartId::TOP)?];
    for id in parts[0].cut().ids().filter(|&id| forkwood_disk::may_exist(&dir.join(part_name(id))))
    {
        parts.push(open(id)?);
    }
    let layers = disk.list(&dir.join(LAYERS))?;
    let layers = layers.iter().filter(|name| name.parse::<u64>().is_ok());
    let layers: Vec<PathBuf> = layers.map(|name| Path::new(LAYERS).join(name)).collect();

    // Converting is a third of the bar, and checking the rest.
    let layer_work = |name: &Path| dir.join(name).metadata().map_or(0, |file| file.len() / 64);
    let work = parts.iter().map(OldPart::leaves).sum::<u64>()
        + layers.iter().map(|name| layer_work(name)).sum::<u64>();
    let done = AtomicU64::new(0);
    let advance = |more| progress(done.fetch_add(more, Relaxed) + more, 3 * work);
    parts.iter().try_for_each(|part| show(&part_name(part.id())))?;
    layers.par_iter().try_for_each(|name| -> Result<()> {
        match layer::convert(disk, &dir.join(name), &draft_of(name), &genesis) {
            // A crash leaves layers that the chain does not name. Any other is missed below.
            Err(error) if error.code == Code::Corrupt => {
                tracing::warn!(%error, layer = %name.display(), "a layer could not be converted");
            }
            converted => converted.and_then(|()| Ok(show(name)?))?,
        }
        advance(layer_work(name));
        Ok(())
    })?;
    let pass = |stripes: Stripes, checking_work: u64| {
        for part in &parts {
            let draft = draft_of(&part_name(part.id()));
            // From the copy, so that the check covers what will be converted again.
            let is_copied = stripes == Stripes::Deferred && part.defers_any();
            let copy = is_copied.then(|| part.set_aside(disk, &draft)).transpose()?;
            copy.as_ref().unwrap_or(part).convert(disk, &draft, stripes, &advance)?;
        }
        let is_written = |layout: &Layout, stripe| {
            let part = parts.iter().find(|part| part.id() == layout.part_of(stripe));
            part.is_some_and(|part| part.is_among(stripes, layout, stripe))
        };
        let before = done.fetch_add(checking_work, Relaxed);
        OfflineStore::open(disk, view)?.verify_trees(&is_written, &|checked, total| {
            let share = u128::from(checking_work) * u128::from(checked) / u128::from(total.max(1));
            progress(before + share as u64, 3 * work);
            Ok(())
        })
    };
    if may_defer && parts.iter().any(OldPart::defers_any) {
        pass(Stripes::Deferred, work / 2).and_then(|_| pass(Stripes::Others, 2 * work - work / 2))
    } else {
        pass(Stripes::All, 2 * work)
    }
}

fn finish_parts(disk: &Disk, dir: &Path) -> Result<()> {
    let genesis = genesis_of(disk, dir)?;
    for name in disk.list(&dir.join(BASE))? {
        if let Some(id) = name.strip_prefix("part-").and_then(|id| id.parse().ok()).map(PartId) {
            part::finish(disk, &part_dir(dir, id), id, &genesis)?;
        }
    }
    Ok(())
}

fn genesis_of(disk: &Disk, dir: &Path) -> Result<Genesis> {
    let (_, chain) = ChainLog::open(disk, &dir.join(CHAIN), LayerFiles::new(disk, dir))?;
    chain.genesis().cloned()
}

fn drafts(disk: &Disk, dir: &Path) -> Result<Vec<PathBuf>> {
    let mut drafts = Vec::new();
    for folder in [BASE, LAYERS].map(|name| dir.join(name)) {
        drafts.extend(disk.list(&folder)?.into_iter().map(|name| folder.join(name)));
    }
    drafts.retain(|path| path.extension().is_some_and(|extension| extension == DRAFT_EXTENSION));
    Ok(drafts)
}

fn remove_drafts(disk: &Disk, dir: &Path) -> Result<()> {
    Ok(drafts(disk, dir)?.iter().try_for_each(|draft| disk.remove_all(draft))?)
}

fn replace_by_drafts(disk: &Disk, dir: &Path) -> Result<()> {
    let replace = |draft: &PathBuf| {
        let old = draft.with_extension("");
        disk.remove_all(&old)?;
        disk.rename(draft, &old)
    };
    let top = part_dir(dir, PartId::TOP).with_extension(DRAFT_EXTENSION);
    if top.try_exists()? {
        replace(&top)?;
    }
    disk.sync_dir(&dir.join(BASE))?;
    drafts(disk, dir)?.iter().try_for_each(replace)?;
    disk.remove_all(&dir.join(VIEW))?;
    for folder in [BASE, LAYERS].map(|name| dir.join(name)) {
        for name in disk.list(&folder)? {
            let is_obsolete = name.starts_with("keys-")
                || name == "leaving"
                || [".incoming", ".hollow"].iter().any(|end| name.ends_with(end));
            if is_obsolete {
                disk.remove_all(&folder.join(name))?;
            }
        }
        disk.sync_dir(&folder)?;
    }
    Ok(())
}
