//! The places in the top's files that have no record yet. Only damage makes them other than zeros.

use super::file_layout::FileLayout;
use super::layout::{Column, Layout};
use super::part::Part;
use super::{HeldParts, PartId};
use crate::record::damaged;
use forkwood_trees::Result;
use std::ops::Range;

impl Part {
    fn damaged_gaps(&self, layout: &Layout) -> Vec<Range<usize>> {
        let manifest = self.manifest();
        // A fold that is under way fills some of them.
        if self.id != PartId::TOP
            || manifest.written_to.unwrap_or(manifest.folding.started) > manifest.folding.folded
        {
            return Vec::new();
        }
        let (map, size) = (self.file(layout.tree, Column::Nodes).map(), self.size(layout.tree));
        let file = FileLayout { layout: *layout, part: self.id, column: Column::Nodes };
        let gaps = file.ending_in(0..map.len()).filter(|(it, _)| !it.is_stored(layout.kind, size));
        gaps.map(|(_, gap)| gap).filter(|gap| map[gap.clone()].iter().any(|&it| it != 0)).collect()
    }

    /// The caller holds the writer's lock, and syncs.
    pub(super) fn clear_gaps(&self, layout: &Layout) -> Result<()> {
        for gap in self.damaged_gaps(layout) {
            let file = self.file(layout.tree, Column::Nodes).file();
            file.write_at(&vec![0; gap.len()], gap.start as u64)?;
        }
        Ok(())
    }
}

impl HeldParts {
    pub(crate) fn check_gaps(&self, layout: &Layout) -> Result<()> {
        match self.part(PartId::TOP)?.damaged_gaps(layout).first() {
            Some(gap) => Err(damaged(format!("byte {} of tree {}'s top", gap.start, layout.tree))),
            None => Ok(()),
        }
    }

    /// It blocks.
    pub fn mend_gaps(&self, layout: &Layout) -> Result<()> {
        match self.check_gaps(layout) {
            Ok(()) => Ok(()),
            Err(_) => {
                let (_writer, top) = (self.writer.lock(), self.part(PartId::TOP)?);
                top.clear_gaps(layout).and_then(|()| top.sync())
            }
        }
    }
}
