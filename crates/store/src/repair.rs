//! Repairs what reads, folds and the scrub found damaged, while the store serves.
//!
//! Records and the bodies of layers come from any peer. Links and the key index are worked out
//! again here.

use crate::base::index::Index;
use crate::base::{Base, PartId, Record};
use crate::chain::Chain;
use crate::forest::Shelf;
use crate::layer::Layer;
use crate::layer::files::LayerFiles;
use crate::peers::{Link, PeerId, Request};
use crate::record::damaged;
use crate::store::{Inner, Stopped};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Error, Header, Result, TreeId};
use parking_lot::RwLock;
use std::sync::Arc;

pub(crate) struct Repair<'a> {
    base: &'a Base,
    chain: &'a RwLock<Chain>,
    files: &'a LayerFiles,
    /// Taken before anything is asked of the base, so it has every layer that the base lacks.
    shelf: Arc<Shelf>,
    link: Option<&'a Link>,
}

#[derive(Default)]
pub(crate) struct Outcome {
    pub repaired: u64,
    /// Why something is still damaged. It stays noted.
    pub failure: Option<Error>,
}

impl<'a> Repair<'a> {
    pub fn of_running(inner: &'a Inner) -> Self {
        let (base, shelf) = (&inner.forest.base, inner.forest.shelf.load_full());
        Self { base, chain: &inner.chain, files: &inner.layer_files, shelf, link: inner.link.get() }
    }

    pub fn of_stopped(store: &'a Stopped, link: &'a Link) -> Self {
        let Stopped { base, chain, files, shelf, .. } = store;
        Self { base, chain, files, shelf: Arc::new(shelf.clone()), link: Some(link) }
    }

    /// Blocks.
    pub fn all_noted(&self) -> Outcome {
        let (mut outcome, mut noted) =
            (Outcome::default(), std::mem::take(&mut *self.base.damage.lock()));
        let mut still_damaged = |repaired: Result<bool>| {
            outcome.repaired += u64::from(repaired == Ok(true));
            repaired.map_err(|error| outcome.failure = Some(error)).is_err()
        };
        if noted.layers {
            let mut layers: Vec<_> = self.shelf.layers.values().collect();
            layers.sort_by_key(|layer| layer.number());
            noted.layers =
                layers.iter().filter(|layer| still_damaged(self.layer(layer))).count() > 0;
        }
        noted.records.retain(|&(tree, record)| still_damaged(self.record(tree, record)));
        noted.keys.retain(|&tree| still_damaged(self.keys(tree)));
        let mut damage = self.base.damage.lock();
        damage.layers |= noted.layers;
        damage.records.extend(noted.records);
        damage.keys.extend(noted.keys);
        outcome
    }

    /// Each of these returns whether there was damage.
    fn record(&self, tree: TreeId, record: Record) -> Result<bool> {
        let layout = self.base.layout(tree)?;
        if !self.base.is_damaged(layout, record) {
            return Ok(false);
        }
        let as_of = self.base.part(layout.locate(record).part)?.folding().folded;
        self.with_any_peer(&format!("{record:?} of tree {tree}"), |link, peer| {
            let request = Request::Record { tree, record, as_of };
            let (newest, bytes): (BlockNumber, Bytes) = link.ask_blocking(peer, &request)?;
            if newest_change(self.chain, &self.shelf, tree, record, as_of, newest)?.is_some() {
                return Err(
                    Code::Unavailable.because("it has a later version, as folding will here")
                );
            }
            self.base.restore(layout, record, &bytes)
        })
    }

    fn keys(&self, tree: TreeId) -> Result<bool> {
        let is_sound = |index: Arc<Index>| index.keys.scrub(&mut |_| Ok(())).is_ok();
        if !self.base.unindexed_trees().contains(&tree)
            && self.base.index(tree).is_none_or(is_sound)
        {
            return Ok(false);
        }
        tracing::warn!(%tree, "building the key index again");
        self.base.rebuild_keys(self.base.layout(tree)?, &self.shelf.layers).map(|()| true)
    }

    /// The mapping shows the new bytes at once, and no sound record changes.
    fn layer(&self, layer: &Layer) -> Result<bool> {
        let (block, body_bytes) = (layer.number(), layer.body().len());
        let body_is_damaged = layer.check_body().is_err();
        if body_is_damaged {
            self.with_any_peer(&format!("layer {block}"), |link, peer| {
                let body = pull_layer(link, peer, &*header(self.chain, block)?, body_bytes)?;
                self.files.restore_body(layer, &body)
            })?;
        }
        if layer.check_all_links().is_ok() {
            return Ok(body_is_damaged);
        }
        for tree in layer.trees() {
            self.files.restore_links(layer, tree, &layer.derive_links(tree, &self.shelf)?)?;
        }
        tracing::warn!(%block, "worked out a layer's damaged links again");
        Ok(true)
    }

    fn with_any_peer(
        &self,
        what: &str,
        repair: impl Fn(&Link, PeerId) -> Result<()>,
    ) -> Result<bool> {
        let mut why = "there is no peer".to_string();
        for (link, peer) in
            self.link.iter().flat_map(|l| l.peers.ids().into_iter().map(move |p| (l, p)))
        {
            match repair(link, peer) {
                Ok(()) => {
                    tracing::warn!(peer, "repaired {what}");
                    return Ok(true);
                }
                Err(error) => why = format!("server {peer}: {}", error.message),
            }
        }
        Err(Code::Corrupt.because(format!("{what} is damaged and not yet repaired ({why})")))
    }
}

impl Inner {
    /// The reply to [`Request::Record`]. It blocks.
    pub(crate) fn record_for_repair(
        &self,
        tree: TreeId,
        record: Record,
        as_of: BlockNumber,
    ) -> Result<(BlockNumber, Bytes)> {
        let (base, shelf) = (&self.forest.base, self.forest.shelf.load_full());
        let layout = base.layout(tree)?;
        if !record.is_stored(layout.kind, header(&self.chain, as_of)?.trees[tree.at()].size) {
            return Err(Code::InvalidArgument.because(format!("block {as_of} has no {record:?}")));
        }
        if let Some(bytes) = newest_change(&self.chain, &shelf, tree, record, shelf.folded, as_of)?
        {
            return Ok((as_of, bytes.into()));
        }
        if !record.is_stored(layout.kind, header(&self.chain, shelf.folded)?.trees[tree.at()].size)
        {
            // It is newer than the base, and a layer leaves out only padding.
            return Ok((as_of, base.part(PartId::TOP)?.padding(layout, record).into()));
        }
        let part = base.part(layout.locate(record).part)?;
        let bytes = part.with_record(layout, record, Bytes::copy_from_slice);
        record
            .check(layout.kind, &bytes)
            .map_err(|error| base.damaged_record(tree, record, error))?;
        Ok((part.folding().started.max(as_of), bytes))
    }
}

/// A peer's body of a layer, checked. It blocks.
pub(crate) fn pull_layer(
    link: &Link,
    peer: PeerId,
    header: &Header,
    body_bytes: usize,
) -> Result<Bytes> {
    let (block, mut body) = (header.number, Vec::with_capacity(body_bytes));
    while body.len() < body_bytes {
        let request = Request::Layer { block, offset: body.len() as u64 };
        match link.ask_blocking::<Bytes>(peer, &request)? {
            chunk if chunk.is_empty() => break,
            chunk => body.extend_from_slice(&chunk),
        }
    }
    let pulled = Layer::parse(body.into())?;
    pulled.check_belongs_to(header)?;
    if pulled.body().len() != body_bytes {
        return Err(damaged(format!("the length of a peer's layer {block}")));
    }
    pulled.check_body().map(|()| pulled.body())
}

/// The record in the newest layer that has it, among `through` and its ancestors after `after`.
fn newest_change(
    chain: &RwLock<Chain>,
    shelf: &Shelf,
    tree: TreeId,
    record: Record,
    after: BlockNumber,
    through: BlockNumber,
) -> Result<Option<Vec<u8>>> {
    let mut block = header(chain, through)?.number;
    while block > after {
        let lacking = || Code::Unavailable.because(format!("layer {block} is not at hand"));
        if let Some(bytes) =
            shelf.layers.get(&block).ok_or_else(lacking)?.record_at(tree, record)?
        {
            return Ok(Some(bytes));
        }
        block = header(chain, block)?.parent;
    }
    Ok(None)
}

fn header(chain: &RwLock<Chain>, block: BlockNumber) -> Result<Arc<Header>> {
    let lookup = chain.read().header(block);
    lookup.read()
}
