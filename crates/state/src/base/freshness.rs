//! Checks of a part's files against its manifest that no read of a record makes.

use super::damage::Suspect;
use super::layout::{Column, Layout};
use super::part::Part;
use super::piece::Piece;
use super::{HeldParts, PartId};
use forkwood_disk::{Disk, PAGE_BYTES};
use forkwood_trees::{Code, Error, Result};
use std::time::Duration;

/// A long fold is not waited for, since it ends by writing the manifests anyway.
const FOLD_TIMEOUT: Duration = Duration::from_secs(2);

impl HeldParts {
    /// Writes each file of a part again that has been deleted or replaced. A repair begins with this,
    /// so that a part counts as damaged for as long as it fails. It blocks.
    pub fn put_back(&self, id: PartId) -> Result<()> {
        let _writer = self.writer.lock();
        self.part(id).map_or(Ok(()), |part| put_back(&part, &self.disk))
    }

    /// Writes again what only the next start would miss: each file that has lost its name, and each
    /// damaged manifest and log of ages. It blocks.
    pub fn repair_manifests(&self) {
        for id in self.held().iter().map(|part| part.id) {
            let Some(_writer) = self.writer.try_lock_for(FOLD_TIMEOUT) else { return };
            let Ok(part) = self.part(id) else { continue };
            if put_back(&part, &self.disk).is_err() {
                let of_tree = |it: &Layout| Piece::all_in(it, id, part.size(it.tree));
                let first = self.layouts.iter().flat_map(of_tree).take(1);
                first.for_each(|piece| self.suspect(Suspect { piece, block: None }));
            }
            match part.repair_manifest() {
                Ok(false) => {}
                Ok(true) => tracing::warn!(part = %part.id, "wrote a damaged manifest again"),
                Err(error) => tracing::error!(%error, part = %part.id, "a manifest is damaged"),
            }
        }
        for tree in self.layouts.iter().map(|layout| layout.tree) {
            // No other index may take this one's directory meanwhile.
            let Some(_writer) = self.writer.try_lock_for(FOLD_TIMEOUT) else { return };
            match self.index(tree).map_or(Ok(false), |index| index.keys.repair_manifest()) {
                Ok(false) => {}
                Ok(true) => tracing::warn!(%tree, "wrote a key index's damaged manifest again"),
                Err(error) => tracing::error!(%error, %tree, "a key index's manifest is damaged"),
            }
        }
    }
}

fn put_back(part: &Part, disk: &Disk) -> Result<()> {
    let lost = |error: Error| {
        error.code.because(format!("a file of {} may be missing: {}", part.id, error.message))
    };
    if part.put_back(disk).map_err(lost)? {
        tracing::warn!(part = %part.id, "wrote a file again that was deleted or replaced");
    }
    Ok(())
}

impl Part {
    /// Refuses a part whose files are older than its manifest, as in a copy of a running server.
    ///
    /// Reads would refuse each stale page anyway, but only as they meet it. One stale file may be
    /// one lost write, which is cheaper to repair than the part is to replace.
    pub(super) fn check_is_of_one_moment(&self) -> Result<()> {
        if !self.unsettled().is_empty() {
            // The newest pages may be torn.
            return Ok(());
        }
        let mut stale = Vec::new();
        for file in self.files() {
            let has_records = matches!(file.layout.column, Column::Leaves | Column::Nodes);
            let newest = file.ages.written().max_by_key(|&(page, age)| (age, page));
            let Some((page, age)) = newest.filter(|_| has_records) else { continue };
            let (map, mask) = (file.map(), file.salt.mask(age));
            let mut records = file.layout.ending_in(page * PAGE_BYTES..(page + 1) * PAGE_BYTES);
            if !records.any(|(record, at)| map.get(at).is_some_and(|it| record.mask_of(it) == mask))
            {
                stale.push(file.file().path().display().to_string());
            }
        }
        if stale.len() < 2 {
            return Ok(());
        }
        Err(Code::Corrupt.because(format!(
            "the base's files are from different moments, as in a copy made while the server ran: \
             {} are not what their manifest says",
            stale.join(", ")
        )))
    }
}
