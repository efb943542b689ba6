//! The parts that are in a base's directory, whatever its top says of them.

use super::manifest::{self, Folding, Manifest};
use super::{Cut, PartId};
use forkwood_disk::Disk;
use forkwood_trees::Result;
use std::io::ErrorKind::NotFound;
use std::path::Path;

/// One part's directory.
pub struct KeptPart {
    pub id: PartId,
    /// `None` if release 0.1.0 wrote it.
    pub manifest: Option<Manifest>,
}

impl KeptPart {
    /// All in `dir` that have a sound manifest, but the top.
    pub fn all_in(disk: &Disk, dir: &Path) -> Result<Vec<Self>> {
        let names = if disk.exists(dir)? { disk.list(dir)? } else { Vec::new() };
        let ids = names.iter().filter_map(|name| name.strip_prefix("part-")?.parse().ok());
        let mut parts = Vec::new();
        for id in ids.map(PartId).filter(|&id| id != PartId::TOP) {
            let dir = dir.join(id.to_string());
            let sector = match disk.read(&dir.join(manifest::FILE_NAME)) {
                Err(error) if error.kind() == NotFound => continue,
                read => read?,
            };
            let manifest = Manifest::decode(&sector, id).ok();
            if manifest.is_some() || manifest::has_format_1(disk, &dir, id) {
                parts.push(Self { id, manifest });
            }
        }
        parts.sort_by_key(|part| part.id);
        Ok(parts)
    }

    pub fn cut(&self) -> Option<Cut> {
        self.manifest.as_ref().map(|manifest| manifest.cut)
    }
}

/// The stride of the parts in `dir` that a top with this folding could read. A copy of the state by
/// release 0.4.0 could put a top alone beside them.
pub(super) fn unread_stride(disk: &Disk, dir: &Path, top: Folding) -> Result<Option<Cut>> {
    let fits = |it: &Manifest| it.folding.folded >= top.folded && it.folding.started <= top.started;
    let manifests = KeptPart::all_in(disk, dir)?.into_iter().filter_map(|part| part.manifest);
    Ok(manifests.filter(fits).map(|it| it.cut).find(|cut| matches!(cut, Cut::Strided(_))))
}
