//! The borrower's side of a session: fetching the layers and the chain, and linking the layers
//! here.

use super::CHUNK_BYTES;
use crate::gather::{self, Gathering};
use crate::peers::copy::{CopyRequest, LentFile, Listing, SessionId};
use crate::peers::{Link, Request};
use crate::repair::pull_layer;
use bytes::Bytes;
use forkwood_sched::sync_together;
use forkwood_state::layer::Layer;
use forkwood_state::layer::files::{Draft, LayerFiles};
use forkwood_state::layer::set::LayerSet;
use forkwood_state::orders::{Order, Orders};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

const CHUNKS_IN_FLIGHT: usize = 8;
/// The most layers that are synced together.
pub(super) const BATCH_LAYERS: usize = 16;

/// A block, and the bytes of its layer's body.
type Lent = (BlockNumber, u64);

/// Runs of layers that are synced together. In turn, each would cost the copy more than its commit
/// cost the cluster. A large layer ends a run, so a crash loses little.
pub(super) fn batches(listing: &[Lent]) -> impl Iterator<Item = &[Lent]> {
    let is_large = |lent: &Lent| lent.1 > CHUNK_BYTES as u64;
    listing.chunks(BATCH_LAYERS).flat_map(move |some| some.split_inclusive(is_large))
}

/// The copier's side of a session with a donor. Every call blocks.
pub(super) struct Borrower<'a> {
    pub link: &'a Link,
    pub donor: ServerId,
    pub session: SessionId,
    /// Told the bytes of each reply.
    pub fetched: &'a (dyn Fn(u64) + Sync),
    /// Set if large layers come from several peers, in their spare time.
    pub piece_bytes: OnceLock<u64>,
}

impl Borrower<'_> {
    pub fn ask<R: DeserializeOwned + Send + 'static>(&self, request: CopyRequest) -> Result<R> {
        self.link.ask_blocking(self.donor, &Request::Copy(request))
    }

    /// The layers that the donor has folded after `after`, or `None` if one of them is gone.
    pub fn folded_layers(&self, after: BlockNumber) -> Result<Option<Listing>> {
        self.ask(CopyRequest::FoldedLayers { session: self.session, after })
    }

    /// Whether a piece as of `block` can lie under the donor's window.
    pub fn has_passed(&self, block: BlockNumber) -> Result<bool> {
        self.ask(CopyRequest::HasPassed(block))
    }

    /// From now on it takes large layers as a server that catches up does.
    pub fn spare_the_donor(&self) -> Result<()> {
        let mut round_trip = Duration::MAX;
        for _ in 0..3 {
            let began = Instant::now();
            self.has_passed(BlockNumber(0))?;
            round_trip = round_trip.min(began.elapsed());
        }
        self.piece_bytes.get_or_init(|| gather::piece_bytes(round_trip));
        Ok(())
    }

    /// `None` if only the session has it, or it is not worth gathering.
    fn gather(&self, block: BlockNumber, body_bytes: u64) -> Option<Layer> {
        let &piece_bytes = self.piece_bytes.get().filter(|_| body_bytes > CHUNK_BYTES as u64)?;
        let (link, mut well) = (self.link.clone(), self.link.peers.ids());
        well.retain(|&peer| !link.peers.is_unwell(peer));
        let donors = gather::some_donors(well);
        let gathering = Gathering { block, body_bytes, piece_bytes, donors, gives_way: true };
        let ask = move |donor, request| link.ask_raw(donor, &request);
        let body = self.link.wait(gathering.run(&[], ask)).ok()?;
        (self.fetched)(body_bytes);
        Layer::parse_checked(body).ok()
    }

    fn read_layer(&self, block: BlockNumber, bytes: u64) -> Result<Layer> {
        let body = self.read(LentFile::LayerBody(block), 0..bytes)?;
        Layer::parse_checked(body.into()).or_else(|error| {
            self.link.suspect_layers_of(self.donor);
            let mut others = self.link.peers.ids().into_iter().filter(|&peer| peer != self.donor);
            others.find_map(|peer| pull_layer(self.link, peer, block).ok()).ok_or(error)
        })
    }

    /// Reads a range of a lent file.
    pub fn read(&self, file: LentFile, bytes: Range<u64>) -> Result<Vec<u8>> {
        let (link, donor, session) = (self.link.clone(), self.donor, self.session);
        let ask = move |offset| {
            link.ask::<Bytes>(donor, &Request::Copy(CopyRequest::File { session, file, offset }))
        };
        let chunks = stream::iter(bytes.clone().step_by(CHUNK_BYTES)).map(ask);
        let chunks: Vec<Bytes> = self.link.wait(chunks.buffered(CHUNKS_IN_FLIGHT).try_collect())?;
        let content = chunks.concat();
        (self.fetched)(content.len() as u64);
        if content.len() as u64 != bytes.end - bytes.start {
            return Err(Code::Unavailable.because(format!("the lent {file:?} has another length")));
        }
        Ok(content)
    }

    /// Adds one of the [`batches`] to `files` and `layer_set`.
    pub fn add_layers(
        &self,
        files: &LayerFiles,
        layer_set: &mut LayerSet,
        batch: &[Lent],
    ) -> Result<()> {
        let mut grown = layer_set.clone();
        files.keep(batch.iter().filter_map(|&it| self.draft(files, &mut grown, it).transpose()))?;
        *layer_set = grown;
        Ok(())
    }

    /// Adds to `files` what it lacks of a batch that follows `after`, with links that skip the
    /// earlier layers.
    pub fn store_layers(
        &self,
        files: &LayerFiles,
        mut after: BlockNumber,
        batch: &[Lent],
    ) -> Result<()> {
        files.keep(batch.iter().filter_map(|&lent| {
            let (folded, layers) = (std::mem::replace(&mut after, lent.0), <_>::default());
            if files.open_unmatched(lent.0).is_some() {
                return None;
            }
            self.draft(files, &mut LayerSet { folded, layers }, lent).transpose()
        }))
    }

    /// Writes a lent layer and adds it to `layer_set`, unless it is there already or its parent is
    /// not. That is so only for a dropped block that nobody can read. One that only `files` has is
    /// linked anew.
    fn draft(
        &self,
        files: &LayerFiles,
        layer_set: &mut LayerSet,
        (block, bytes): Lent,
    ) -> Result<Option<Draft>> {
        if block <= layer_set.folded || layer_set.layers.contains_key(&block) {
            return Ok(None);
        }
        let fetch = || self.gather(block, bytes).map_or_else(|| self.read_layer(block, bytes), Ok);
        let here = files.open_unmatched(block).filter(|layer| layer.check_body().is_ok());
        let body = here.map_or_else(|| fetch().map(Arc::new), Ok)?;
        if body.parent() != layer_set.folded && !layer_set.layers.contains_key(&body.parent()) {
            return Ok(None);
        }
        let draft = files.draft(block, &body.linked_into(layer_set)?)?;
        layer_set.layers.insert(block, draft.layer.clone());
        Ok(Some(draft))
    }

    /// Adds the orders of a batch to `orders`, but for those that the donor lacks or has damaged.
    pub fn add_orders(&self, orders: &Orders, batch: &[Lent]) -> Result<()> {
        let lacking = batch.iter().filter(|it| !matches!(orders.read_unmatched(it.0), Ok(Some(_))));
        let fetched = lacking.filter_map(|it| self.read_order(it.0).transpose());
        let fetched = fetched.collect::<Result<Vec<_>>>()?;
        sync_together(&fetched, |(block, order)| orders.restore(*block, order))
    }

    fn read_order(&self, block: BlockNumber) -> Result<Option<(BlockNumber, Order)>> {
        let file = match self.ask(CopyRequest::Order { session: self.session, block }) {
            // Its inventory now says so to whoever completes the copy's orders.
            Err(damage) if damage.code == Code::Corrupt => None,
            file => file?,
        };
        let Some(file) = file else { return Ok(None) };
        let damage = || Code::Corrupt.because(format!("the order of block {block} came damaged"));
        Ok(Some((block, Order::checked(file).ok_or_else(damage)?)))
    }

    pub fn end_session(&self) {
        // Otherwise it ends when it has been idle.
        let _ = self.ask::<()>(CopyRequest::Return(self.session));
    }
}
