//! A piece as this server has it: reading it, and comparing its records with proved ones.

use super::content::Packed;
use super::{Content, Piece, Proved, Tier};
use crate::base::Record;
use crate::base::layout::STRIPE_LEVEL;
use crate::disk_state::{DiskState, DiskTree, Home};
use crate::record::NodeAt;
use forkwood_trees::{BlockNumber, Code, Leaf, Result};
use std::collections::BTreeSet;

/// Where this server's records differ from a proved piece.
#[derive(Default)]
pub struct Faults {
    /// The right bytes, as of the fold of the part that each is in.
    pub in_base: Vec<(Record, Vec<u8>)>,
    pub in_layers: BTreeSet<BlockNumber>,
}

impl Faults {
    pub fn is_empty(&self) -> bool {
        self.in_base.is_empty() && self.in_layers.is_empty()
    }
}

impl DiskState<'_> {
    /// Whether the piece was proved against this chain's own root for its block.
    pub fn agrees_with(&self, proved: &Proved) -> bool {
        let state = self.header(proved.block).map(|header| header.trees[proved.piece.tree.at()]);
        state == Ok(proved.state)
    }

    /// The piece as at `block`, or if that is past, at the oldest block that can be read. `None` if
    /// a fold began meanwhile.
    pub fn lend_piece(&self, piece: Piece, block: BlockNumber) -> Result<Option<Packed>> {
        let layout = self.base.layout(piece.tree)?;
        let part = self.base.part(piece.part(layout.cut))?;
        // Another server's pin holds back the part, and the asker is to serve that pin too.
        let started = self.base.intact_from(&part);
        self.chain.read().check_exists(block)?;
        let block = if self.can_read_over(started, block) { block } else { started };
        let content = self.tree(layout, block).map(|stored| stored.content(piece));
        if !self.can_read_over(started, block) || self.base.intact_from(&part) != started {
            return Ok(None);
        }
        match content? {
            content if content.row.is_empty() => {
                Err(Code::InvalidArgument.because(format!("block {block} has no {piece}")))
            }
            content => Ok(Some(content.pack(layout.kind))),
        }
    }

    /// A stripe as at `block`, from the layers and what a holder has `held` at an earlier block.
    pub fn advance_piece(
        &self,
        piece: Piece,
        block: BlockNumber,
        held: Option<Packed>,
    ) -> Result<Packed> {
        let layout = self.base.layout(piece.tree)?;
        let from = held.as_ref().map_or(self.layer_set.folded, |held| held.block);
        let gone = || Code::Unavailable.because(format!("no layers lead {piece} to block {block}"));
        self.can_read_over(from, block).then_some(()).ok_or_else(gone)?;
        let own = self.tree(layout, block)?.content(piece);
        let content = match held {
            Some(held) => own.filled_from(&Content::unpack(piece, layout.kind, held)?),
            None => Some(own).filter(Content::is_complete).ok_or_else(gone)?,
        };
        (self.base.top_written_to() <= block).then(|| content.pack(layout.kind)).ok_or_else(gone)
    }
}

impl DiskTree<'_> {
    /// What is damaged is noted and left out, and so is what lies in a part that is not here.
    pub fn content(&self, piece: Piece) -> Content {
        let (kind, places) = (self.layout.kind, piece.row(self.state.size));
        let node = |at| self.node(at).ok().flatten();
        let mut row = Vec::new();
        if piece.tier == Tier::Top {
            let root = |position| node(NodeAt { level: STRIPE_LEVEL, position });
            row.extend(places.map(|at| Some(Leaf { key: root(at)?, ..Leaf::EMPTY })));
        } else if !places.is_empty() {
            if let Ok(part) = self.base.part(self.layout.part_of(piece.index)) {
                // A page that cannot be read fails its checksums below.
                let _ = part.warm_stripe(self.layout, piece.index);
            }
            row = Content::row_of(kind, places, |position| self.group(position).ok()?);
        }
        let path = piece.siblings(self.state.size).map(node).collect();
        Content { piece, block: self.block, state: self.state, row, path }
    }

    /// Compares what is stored with `proved`, which must be of this block. The base is compared
    /// only where no later layer replaces it.
    pub fn faults(&self, proved: &Proved) -> Result<Faults> {
        assert_eq!((proved.block, proved.state), (self.block, self.state));
        let layout = self.layout;
        let mut faults = Faults::default();
        let mut failure = Ok(());
        let parts = self.base.held();
        let manifests: Vec<_> = parts.iter().map(|part| part.manifest()).collect();
        proved.for_each_record(self.state.size, |record, right| {
            let changed_by = match self.home(record.subtree(layout.kind)) {
                Err(error) => return failure = Err(error),
                Ok(Home::Base | Home::Empty) => None,
                Ok(Home::Layer(layer, ordinal)) => {
                    if layer.record_by_ordinal(layout.tree, ordinal, record) != right {
                        faults.in_layers.insert(layer.number());
                    }
                    Some(layer.number())
                }
            };
            let id = layout.locate(record).part;
            if let Some(at) = parts.iter().position(|part| part.id == id)
                && changed_by.is_none_or(|block| block <= manifests[at].folding.folded)
                && record.is_stored(layout.kind, manifests[at].sizes[layout.tree.at()])
                && parts[at].with_record(layout, record, |stored| stored != right)
            {
                faults.in_base.push((record, right.to_vec()));
            }
        });
        failure.map(|()| faults)
    }

    /// Whether the piece and the records that follow from it give this block's root.
    pub fn is_sound(&self, piece: Piece) -> bool {
        let proved = self.content(piece).prove(self.hasher);
        proved.is_some_and(|proved| self.faults(&proved).is_ok_and(|faults| faults.is_empty()))
    }
}
