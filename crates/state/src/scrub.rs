//! The scrub: slowly checks what nobody reads, and notes what fails.
//!
//! One pass checks every checksum of the layers, the base and the key indexes. A far slower one, the
//! *audit*, hashes each piece of the base up to a header's root, and so also finds content that is
//! wrong under a sound checksum.

use crate::base::layout::Layout;
use crate::base::{HeldParts, PartId};
use crate::piece::Piece;
use forkwood_trees::{Code, Result, TreeId};

/// An index keeps its merged-away files while it is being read, so it is read this much faster.
const KEYS_HASTE: u64 = 4;
/// What hashing a leaf is paced as. At the default rate the audit takes a stripe every
/// two seconds, which is about 1% of a core.
pub const AUDIT_BYTES_PER_LEAF: u64 = 4096;

/// Told the bytes just read. It may sleep, and its error ends the pass.
pub type Throttle<'a> = &'a mut dyn FnMut(u64) -> Result<()>;

impl HeldParts {
    /// One pass over the checksums of the stripes and the indexes. It blocks.
    pub fn scrub(&self, throttle: Throttle) -> Result<()> {
        for (layout, piece) in self.pieces_from_anywhere(|part| part != PartId::TOP) {
            // Damage is seldom alone, so the next stripe then follows at once.
            throttle(self.check_stripe(layout, piece.index).unwrap_or(0))?;
        }
        self.scrub_indexes(throttle)
    }

    /// The part of that for the indexes.
    pub fn scrub_indexes(&self, throttle: Throttle) -> Result<()> {
        self.layouts.iter().try_for_each(|layout| self.scrub_keys(layout.tree, throttle))
    }

    fn scrub_keys(&self, tree: TreeId, throttle: Throttle) -> Result<()> {
        let Some(index) = self.index(tree) else { return Ok(()) };
        match index.keys.scrub(&mut |bytes| throttle(bytes / KEYS_HASTE)) {
            Err(error) if error.code == Code::Corrupt => drop(self.damaged_keys(tree, error)),
            result => result?,
        }
        Ok(())
    }

    /// The pieces of those parts that are here. They start at a random one, so that a server that
    /// restarts often still covers them all.
    pub fn pieces_from_anywhere(&self, is_wanted: fn(PartId) -> bool) -> Vec<(&Layout, Piece)> {
        let mut pieces = Vec::new();
        for part in self.held().into_iter().filter(|part| is_wanted(part.id)) {
            for layout in self.layouts.iter() {
                let own = Piece::all_in(layout, part.id, part.size(layout.tree));
                pieces.extend(own.into_iter().map(|piece| (layout, piece)));
            }
        }
        let first = rand::random_range(0..=pieces.len());
        pieces.rotate_left(first);
        pieces
    }
}
