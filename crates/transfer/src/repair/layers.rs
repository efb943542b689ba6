//! Repairing a layer: its body from a peer, and its links from the body.

use super::{Repair, Repaired, Unrepaired};
use crate::peers::{Link, Request};
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::Layer;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::layer::set::LayerSet;
use forkwood_trees::{BlockNumber, Code, Header, Result, ServerId};
use std::sync::Arc;

const CHUNK_BYTES: u64 = 1 << 20;

impl Repair<'_> {
    /// Repairs what fails its checksums, and links that are astray. The mapping shows the new bytes at once.
    pub(super) fn damaged_layer(&mut self, layer: &Layer) -> Repaired {
        if layer.check_body().is_err() {
            let is_dropped = self.state.chain.read().if_canonical(layer.number())?.is_err();
            match self.replace_body(layer) {
                // It is never folded, and a copy of the state would not bring it back.
                Err(Unrepaired::PeersMovedOn(_)) if is_dropped => return Ok(()),
                replaced => replaced?,
            }
        }
        let layer_set = self.state.layer_set;
        match self.files.relink(layer, layer_set) {
            // Its parent has been dropped and pruned, so nobody reads it any more.
            Err(error) if error.code == Code::BlockPruned && layer.check_all_links().is_ok() => {}
            relinked => self.outcome.repaired += u64::from(relinked?),
        }
        Ok(())
    }

    /// Overwrites the pages that differ from the first peer's body that gives the block's roots.
    pub(super) fn replace_body(&mut self, layer: &Layer) -> Repaired {
        let (block, state) = (layer.number(), self.state);
        let header = state.header(block)?;
        let unrepaired = |why: &str| {
            Code::Corrupt.because(format!("layer {block} is damaged and not yet repaired: {why}"))
        };
        let mut failure = Unrepaired::Waiting(unrepaired("no peer answers"));
        let Some((link, donors)) = self.peers else { return Err(failure) };
        for peer in donors.answering() {
            let checked = pull_layer(link, peer, block).and_then(|pulled| {
                pulled.check_belongs_to(&header)?;
                if !pulled.is_laid_out_as(layer) {
                    return Err(Code::Corrupt.because("an earlier release gave it another body"));
                }
                let candidate =
                    Arc::new(Layer::parse(pulled.linked_into(state.layer_set)?.concat().into())?);
                let mut layer_set = state.layer_set.clone();
                layer_set.layers.insert(block, candidate.clone());
                DiskState { layer_set: &layer_set, ..state }
                    .verify_layer(&candidate)
                    .map(|()| pulled)
            });
            match checked {
                Ok(pulled) => {
                    self.files.restore_body(layer, &pulled.body())?;
                    tracing::warn!(peer = peer.0, "repaired layer {block}");
                    self.outcome.repaired += 1;
                    return Ok(());
                }
                Err(error) => {
                    let why = format!("server {peer}: {}", error.message);
                    failure = Unrepaired::PeersMovedOn(unrepaired(&why));
                }
            }
        }
        Err(failure)
    }
}

/// Writes a peer's copy of a layer whose file is lost or cannot be opened. `layer_set` has the
/// earlier layers. The caller checks it against the roots. It blocks.
pub(crate) fn fetch_missing_layer(
    link: &Link,
    files: &LayerFiles,
    header: &Header,
    layer_set: &LayerSet,
) -> Result<Arc<Layer>> {
    let mut failure = Code::Unavailable.because("there is no peer");
    for peer in link.peers.ids() {
        match pull_layer(link, peer, header.number) {
            Ok(pulled) if pulled.check_belongs_to(header).is_ok() => {
                tracing::warn!(peer = peer.0, "fetched layer {} again", header.number);
                return files.write_durably(header.number, &pulled.linked_into(layer_set)?);
            }
            Ok(_) => {}
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// A peer's body of a layer, whose checksums hold. A peer that sends a damaged one is told. It
/// blocks.
pub fn pull_layer(link: &Link, peer: ServerId, block: BlockNumber) -> Result<Layer> {
    let mut body = Vec::new();
    loop {
        // In chunks, since a backup's connection carries only small messages.
        let bytes = body.len() as u64..body.len() as u64 + CHUNK_BYTES;
        match link.wait(link.ask_raw(peer, &Request::Layer { block, bytes }))? {
            chunk if chunk.is_empty() => break,
            chunk => body.extend_from_slice(&chunk),
        }
    }
    Layer::parse_checked(body.into()).inspect_err(|_| link.suspect_layers_of(peer))
}
