//! One pass of the scrub, or of the audit, over an open store.

use super::Forest;
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::layout;
use forkwood_state::chain::Chain;
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::Layer;
use forkwood_state::scrub::{AUDIT_BYTES_PER_LEAF, Throttle};
use forkwood_trees::Result;
use parking_lot::RwLock;

impl Forest {
    /// One pass over the checksums. It blocks.
    pub fn scrub(&self, throttle: Throttle) -> Result<()> {
        self.base.repair_manifests();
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
            if let Err(error) = self.base.mend_gaps(layout) {
                tracing::debug!(%error, "the top's gaps cannot be mended yet");
            }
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
            let stored = DiskState { base, chain, layer_set: &layer_set }.tree(layout, block);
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
