//! Reading a stopped holder as it will be once the fold in its journal has been finished.

use crate::Inner;
use crate::copies::ExtentCopy;
use forkwood_state::base::layout::Layout;
use forkwood_state::layer::Layer;
use forkwood_state::piece::{Content, Piece};
use forkwood_state::record::{Group, Record, group_leaves};
use forkwood_transfer::slice::Crown;
use forkwood_trees::{ExtentId, Leaf, Result};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The journal of a holder that is open only for reading, and so cannot finish it.
pub(crate) struct CutFold {
    /// Of each copy that takes part, after the fold.
    crowns: BTreeMap<ExtentId, Arc<Crown>>,
    layer: Layer,
    /// Of the layer's groups, in each tree.
    positions: Vec<Vec<u64>>,
}

/// A copy as it is once any fold that is under way has been finished.
pub(crate) struct Finished<'a> {
    pub inner: &'a Inner,
    pub copy: &'a ExtentCopy,
    pub crown: &'a Crown,
    /// The layer of that fold, and the positions of its groups in this tree.
    pub coming: Option<(&'a Layer, &'a [u64])>,
}

impl Inner {
    /// Takes the journal, if there is one.
    pub(crate) fn read_cut_fold(&self) -> Result<()> {
        let Some(journal) = self.work.lock().take() else { return Ok(()) };
        let (layer, mut crowns) = (journal.layer()?, BTreeMap::new());
        for copy in self.copies(|_| true) {
            let Some(crown) = journal.crown_for(&copy).cloned().map(Arc::new) else { continue };
            crowns.insert(copy.extent, crown.clone());
            // The file of crowns is the last that a fold writes.
            if copy.folding().folded == crown.block {
                let crown = Some(crown);
                self.update(copy.extent, |entry| entry.copy = Some(ExtentCopy { crown, ..copy }));
            }
        }
        let of = |layout: &Layout| match crowns.keys().any(|it| it.tree == layout.tree) {
            true => layer.positions(layout.tree),
            false => Ok(Vec::new()),
        };
        let positions = self.here.layouts.iter().map(of).collect::<Result<_>>()?;
        self.cut_fold.get_or_init(|| CutFold { crowns, layer, positions });
        Ok(())
    }

    /// `None` if it has no crown, before the fold or after it.
    pub(crate) fn finished<'a>(&'a self, copy: &'a ExtentCopy) -> Option<Finished<'a>> {
        let fold = self.cut_fold.get().filter(|fold| fold.crowns.contains_key(&copy.extent));
        let crown = fold.map(|fold| &fold.crowns[&copy.extent]).or(copy.crown.as_ref())?;
        let coming = fold.map(|fold| (&fold.layer, &*fold.positions[copy.extent.tree.at()]));
        Some(Finished { inner: self, copy, crown, coming })
    }
}

impl Finished<'_> {
    pub fn content(&self, piece: Piece) -> Option<Content> {
        self.inner.content_under(self.copy, self.crown, piece, |position| self.group(position))
    }

    pub fn group(&self, position: u64) -> Option<Vec<Leaf>> {
        let layout = &self.inner.here.layouts[self.copy.extent.tree.at()];
        if let Some((layer, positions)) = &self.coming
            && let Ok(ordinal) = positions.binary_search(&position)
        {
            return layer.group(layout.tree, ordinal as u32, position).ok().map(leaves_of(layout));
        }
        match Record::Group(position).is_stored(layout.kind, self.copy.part.size(layout.tree)) {
            true => self.inner.stored_group(self.copy, layout, position),
            false => Some(leaves_of(layout)(Group::empty(layout.kind))),
        }
    }
}

pub(crate) fn leaves_of(layout: &Layout) -> impl Fn(Group) -> Vec<Leaf> {
    |group| (0..group_leaves(layout.kind) as u64).map(|at| group.leaf(at)).collect()
}
