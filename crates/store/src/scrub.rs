//! The scrub: slowly checks what nobody reads, and notes what fails.
//!
//! One pass checks every checksum of the layers, the base and the key indexes. A far slower one, the
//! *audit*, hashes each piece of the base up to a header's root, and so also finds content that is
//! wrong under a sound checksum.

use crate::base::damage::Suspect;
use crate::base::layout::{self, Layout};
use crate::base::{HeldParts, PartId};
use crate::chain::Chain;
use crate::layer::Layer;
use crate::piece::Piece;
use crate::storage::Storage;
use crate::stored::StoredState;
use forkwood_trees::{Code, Result, TreeId};
use parking_lot::RwLock;

/// An index keeps its merged-away files while it is being read, so it is read this much faster.
const KEYS_HASTE: u64 = 4;
/// What hashing a leaf is paced as. At the default rate the audit takes a stripe every
/// two seconds, which is about 1% of a core.
pub(crate) const AUDIT_BYTES_PER_LEAF: u64 = 4096;

/// Told the bytes just read. It may sleep, and its error ends the pass.
type Throttle<'a> = &'a mut dyn FnMut(u64) -> Result<()>;

impl Storage {
    /// One pass over the checksums. It blocks.
    pub fn scrub(&self, throttle: Throttle) -> Result<()> {
        self.base.mend_manifests();
        let blocks: Vec<_> =
            self.layer_set.load().layers.values().map(|layer| layer.number()).collect();
        for block in blocks {
            let Some(layer) = self.layer_set.load().layers.get(&block).cloned() else { continue };
            self.scrub_layer(&layer);
            let bytes = layer.disk_bytes();
            drop(layer);
            throttle(bytes)?;
        }
        for layout in self.base.layouts.iter() {
            let top = layout::top_records(self.base.size(layout.tree));
            throttle(self.base.check_records(layout, top).unwrap_or(0))?;
        }
        self.base.scrub(throttle)
    }

    pub fn scrub_layer(&self, layer: &Layer) {
        if layer.check_body().and_then(|()| layer.check_all_links()).is_err() {
            self.base.damage.lock().layers = true;
        }
    }

    /// One pass of the audit. It blocks.
    pub fn audit(&self, chain: &RwLock<Chain>, throttle: Throttle) -> Result<()> {
        let base = &self.base;
        for (layout, piece) in base.pieces_from_anywhere(|_| true) {
            if base.part(piece.part(layout.cut)).is_err() {
                continue;
            }
            // At the oldest block the base gives every record. At the tip, layers give the newest.
            let oldest = base.started();
            let block = if rand::random_ratio(1, 4) { chain.read().tip().number } else { oldest };
            let layer_set = self.layer_set.load_full();
            let stored = StoredState { base, chain, layer_set: &layer_set }.stored(layout, block);
            // A fold meanwhile can fail a sound piece. The repair looks again while none runs.
            if !stored.is_ok_and(|stored| stored.is_sound(piece)) {
                base.suspect(Suspect { piece, block: Some(block) });
            }
            drop(layer_set);
            let row = piece.row(base.size(layout.tree));
            throttle((row.end - row.start) * AUDIT_BYTES_PER_LEAF)?;
        }
        Ok(())
    }
}

impl HeldParts {
    /// One pass over the checksums of the stripes and the indexes. It blocks.
    pub(crate) fn scrub(&self, throttle: Throttle) -> Result<()> {
        for (layout, piece) in self.pieces_from_anywhere(|part| part != PartId::TOP) {
            // Damage is seldom alone, so the next stripe then follows at once.
            throttle(self.check_stripe(layout, piece.index).unwrap_or(0))?;
        }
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
    pub(crate) fn pieces_from_anywhere(
        &self,
        is_wanted: fn(PartId) -> bool,
    ) -> Vec<(&Layout, Piece)> {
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
