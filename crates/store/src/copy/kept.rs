//! A holder's parts outlast a copy of the state.
//!
//! Several holders of a part can fall behind the log together. If each then gave up its share, the
//! last copy could go. Servers keep their layers until a majority of each part's copies has folded
//! them, so a part is either still of use with the donor's layers, or a majority has a newer one.

use crate::base::part::Part;
use crate::base::{Base, PartId, manifest};
use crate::chain::Chain;
use crate::store::BASE;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::path::Path;

/// Where the parts wait, beside the base.
const KEPT: &str = "kept-parts";

/// Moves the parts out of the base of the store in `dir`, which is about to be replaced.
pub(super) fn set_parts_aside(disk: &Disk, dir: &Path, parts: u16) -> Result<()> {
    let (base, kept) = (dir.join(BASE), dir.join(KEPT));
    let names = (1..=parts).map(|id| PartId(id).to_string());
    for name in names.filter(|name| base.join(name).exists()) {
        disk.create_dir(&kept)?;
        disk.remove_all(&kept.join(&name))?;
        disk.rename(&base.join(&name), &kept.join(&name))?;
        disk.sync_dir(&kept)?;
    }
    Ok(())
}

/// Gives `base` the parts that were set aside and that its layers reach, and deletes the others.
pub(crate) fn take_parts_back(disk: &Disk, dir: &Path, base: &Base, chain: &Chain) -> Result<()> {
    let (kept, parts) = (dir.join(KEPT), base.layouts[0].parts);
    for id in (1..=parts).map(PartId).filter(|&id| !base.has(id)) {
        let path = kept.join(id.to_string());
        if !path.join(manifest::FILE_NAME).exists() {
            continue;
        }
        let manifest = match Part::open(disk, &path, id, chain.genesis()?) {
            Err(error) if error.code == Code::Corrupt => continue,
            part => part?.manifest(),
        };
        let folded = manifest.folding.folded;
        // A donor may not have got as far as the part. It then has no header to compare with.
        let is_of_this_chain = folded >= chain.summary().next_number || {
            let header = chain.if_canonical(folded)?;
            header.is_ok_and(|header| header.trees.iter().map(|t| t.size).eq(manifest.sizes))
        };
        if manifest.parts == parts && folded >= base.folded() && is_of_this_chain {
            disk.rename(&path, &base.part_dir(id))?;
            disk.sync_dir(&dir.join(BASE))?;
            base.take_in(id)?;
        }
    }
    Ok(disk.remove_all(&kept)?)
}
