//! Filling the hollow layers in the background.

use super::Filling;
use crate::layer::Layer;
use crate::peers::Link;
use crate::repair::pull_layer;
use crate::store::Inner;
use forkwood_trees::{Code, Error, Result};
use std::sync::Arc;

/// Layers this near to being folded are filled first, so that no server's folding waits.
const BLOCKS_BEFORE_DUE: u64 = 4;

impl Filling {
    /// Why a hollow layer may never be filled: a peer has pruned it, and none has given it.
    pub fn loss(&self) -> Option<Error> {
        self.failure.lock().clone().filter(|error| error.code == Code::BlockPruned)
    }
}

impl Inner {
    /// Returns whether there was a layer to fill. It blocks.
    pub(crate) fn fill_a_layer(&self) -> Result<bool> {
        let filled = match self.link.get().zip(self.next_to_fill()) {
            Some((link, layer)) => self.fill(link, &layer).map(|()| true),
            None => Ok(false),
        };
        let failure = filled.as_ref().err().cloned();
        let before = std::mem::replace(&mut *self.forest.filling.failure.lock(), failure);
        if let (Err(error), None) = (&filled, before) {
            tracing::warn!(%error, "a hollow layer could not be filled, and will be tried again");
        }
        filled
    }

    /// Otherwise the newest, since every path at the tip starts in the newest layers.
    fn next_to_fill(&self) -> Option<Arc<Layer>> {
        let shelf = self.forest.shelf.load();
        let oldest = shelf.hollow().min_by_key(|layer| layer.number())?;
        if oldest.number().0 <= self.chain.read().oldest().number.0 + BLOCKS_BEFORE_DUE {
            return Some(oldest.clone());
        }
        shelf.hollow().max_by_key(|layer| layer.number()).cloned()
    }

    fn fill(&self, link: &Link, layer: &Layer) -> Result<()> {
        let (filling, lookup) = (&self.forest.filling, self.chain.read().header(layer.number()));
        let header = lookup.read()?;
        let mut failure = Code::Unavailable.because("there is no peer");
        for peer in filling.peers_in_turn(link) {
            match pull_layer(link, peer, &header, layer.body().len()) {
                Ok(body) => {
                    *filling.favourite.lock() = Some(peer);
                    return self.layer_files.fill(layer, &body);
                }
                Err(_) if failure.code == Code::BlockPruned => {}
                Err(error) => failure = error,
            }
        }
        let why = format!("no peer gave layer {}: {}", layer.number(), failure.message);
        Err(failure.code.because(why))
    }
}
