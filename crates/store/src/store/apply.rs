//! Applying a command: deciding it, getting a new block's layer, and publishing the result.

use super::{Inner, Store};
use crate::block::Block;
use crate::chain::Event;
use crate::command::{Command, LayerSource, Proposal, Verdict};
use crate::layer::Layer;
use crate::layer::links::{self, ParentTree};
use crate::layer::write::{self, TreeBody};
use crate::pace;
use crate::view::{Steps, View, decode_steps};
use bytes::Bytes;
use forkwood_disk::File;
use forkwood_trees::{BlockNumber, Code, Header, Result, TreeState};
use futures::future::{FutureExt, try_join_all};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use tokio::sync::OnceCell;

/// The layer of the proposal that is likely to win next, adopted from a local fork.
pub(super) struct Prepared {
    base: BlockNumber,
    trees: Vec<TreeState>,
    view: View,
    bodies: OnceCell<Vec<TreeBody>>,
}

impl Prepared {
    async fn bodies(&self) -> Result<&[TreeBody]> {
        Ok(self.bodies.get_or_try_init(|| self.view.clone().into_bodies(&self.trees)).await?)
    }
}

/// A layer's body in pieces, and for each tree the positions of its groups.
type Body = (Vec<Bytes>, Vec<Vec<u64>>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Durability {
    /// The caller's log has the command, and will apply it again after a crash.
    InCallersLog,
    BeforeVisible,
}

impl Store {
    /// Applies the next command of a replicated log, and saves `stamp` with the state.
    ///
    /// The outer error means that this store could not apply it and has not changed. The result
    /// is durable only after [`Store::sync`]: the log must keep the command until then.
    pub async fn apply(
        &self,
        stamp: Vec<u8>,
        command: &Command,
        peers: &dyn LayerSource,
    ) -> Result<Verdict> {
        self.inner.apply(stamp, command, peers, Durability::InCallersLog).await
    }

    /// Starts to build a proposal's layer before its verdict, if no other proposal came first.
    pub fn prepare(&self, proposal: &Proposal) {
        let is_first = self.inner.prepared.lock().as_ref().is_none_or(|p| p.base != proposal.base);
        if is_first && let Some(prepared) = self.inner.prepared_for(proposal) {
            tokio::spawn(async move { prepared.bodies().await.map(drop) });
        }
    }
}

impl Inner {
    pub(super) async fn apply(
        self: &Arc<Self>,
        stamp: Vec<u8>,
        command: &Command,
        peers: &dyn LayerSource,
        durability: Durability,
    ) -> Result<Verdict> {
        let mut writer = self.writer.clone().lock_owned().await;
        writer.clone().map_or(Ok(()), Err)?;
        self.wait_for_archiving().await?;
        let (inner, asked) = (self.clone(), command.clone());
        let (event, verdict) = pace::off_thread(move || inner.chain.read().decide(&asked)).await?;
        let mut new_layer = None;
        if let (Event::Committed { header, .. }, Command::Commit(proposal)) = (&event, command) {
            self.wait_for_folding().await?;
            let parent = self.view(Some(header.parent))?;
            let (pieces, positions) = self.body(&parent, header, proposal, peers).await?;
            let links = link(&parent.block, header, positions.clone()).await?;
            new_layer = Some((header.clone(), [pieces, links].concat(), positions));
        }

        // From here on nothing can be cancelled, and `writer` is held to the end.
        let inner = self.clone();
        let finish = pace::off_thread(move || {
            let written = new_layer
                .map(|(header, pieces, positions)| inner.write_layer(&header, &pieces, positions));
            let (layer, file) = written.transpose()?.unzip();
            inner.ledger.add(event.clone(), stamp, file);
            if durability == Durability::BeforeVisible
                && let Err(error) = inner.ledger.sync()
            {
                let message =
                    format!("reopen the store to learn what was saved: {}", error.message);
                return Err(writer.insert(Code::OutcomeUnknown.because(message)).clone());
            }
            inner.publish(event, layer);
            Ok(())
        });
        finish.await.map(|()| verdict)
    }

    /// Adopted from a local fork, or else pulled from a peer, or else hashed again.
    async fn body(
        &self,
        parent: &View,
        header: &Header,
        proposal: &Proposal,
        peers: &dyn LayerSource,
    ) -> Result<Body> {
        let assemble = |bodies: &[TreeBody]| {
            (write::body(header, bodies), bodies.iter().map(|b| b.positions.clone()).collect())
        };
        if let Some(prepared) = self.prepared_for(proposal) {
            let body = assemble(prepared.bodies().await?);
            self.blocks_adopted.fetch_add(1, Relaxed);
            return Ok(body);
        }
        if let Some(bytes) = peers.pull(header.number).await {
            match check_pulled(bytes, header).await {
                Ok(body) => {
                    self.blocks_pulled.fetch_add(1, Relaxed);
                    return Ok(body);
                }
                Err(error) => tracing::warn!(%error, "a peer sent a damaged layer"),
            }
        }
        let mut view = parent.clone();
        let (forest, steps) = (self.forest.clone(), proposal.steps.clone());
        let steps = pace::off_thread(move || decode_steps(&forest.genesis, &steps)).await?;
        view.take_steps(steps.into_iter().map(Steps::Own).collect()).boxed().await?;
        if view.roots().await? != header.trees {
            let message = format!("the steps of block {} do not give its roots", header.number);
            return Err(Code::Corrupt.because(message));
        }
        let body = assemble(&view.into_bodies(&header.trees).await?);
        self.blocks_rehashed.fetch_add(1, Relaxed);
        Ok(body)
    }

    /// `None` unless the proposal is on the tip and local forks have its content.
    fn prepared_for(&self, proposal: &Proposal) -> Option<Arc<Prepared>> {
        let mut view = self.view(None).ok()?;
        let (base, trees) = (view.block.header.number, &proposal.trees);
        if base != proposal.base {
            return None;
        }
        let mut prepared = self.prepared.lock();
        if !prepared.as_ref().is_some_and(|p| p.base == base && p.trees == *trees) {
            view.find_content(trees).then_some(())?;
            let bodies = OnceCell::new();
            *prepared = Some(Arc::new(Prepared { base, trees: trees.clone(), view, bodies }));
        }
        prepared.clone()
    }

    fn write_layer(
        &self,
        header: &Header,
        pieces: &[Bytes],
        positions: Vec<Vec<u64>>,
    ) -> Result<(NewLayer, File)> {
        let (layer, file) = self.layer_files.write(header, pieces)?;
        let roots = layer.trees().map(|tree| layer.root(tree)).collect::<Result<_>>()?;
        self.forest.index_keys(std::slice::from_ref(&layer))?;
        // This cannot be undone, so it comes after all that can fail and leave the number unused.
        for (tree, positions) in layer.trees().zip(positions) {
            self.forest.shortcuts(tree).add(header.number, layer.size(tree), positions);
        }
        Ok(((layer, roots), file))
    }

    /// Makes an event visible, all at once.
    fn publish(&self, event: Event, layer: Option<NewLayer>) {
        let (mut blocks, mut chain) = (self.blocks.write(), self.chain.write());
        chain.record(event);
        if let Some((layer, roots)) = layer {
            let number = layer.number();
            self.forest.change_shelf(|shelf| drop(shelf.layers.insert(number, layer.clone())));
            let block = Block::new(self.forest.clone(), &chain, number, roots);
            blocks.readable.insert(number, Arc::new(block));
        }
        let gone = blocks.readable.extract_if(.., |block, _| !chain.is_readable(*block));
        let gone: Vec<_> = gone.map(|(_, block)| block).collect();
        blocks.pruned.extend(gone.iter().map(|block| (Arc::downgrade(block), Instant::now())));
        let tip = chain.tip().clone();
        drop((blocks, chain));

        self.prepared.lock().take_if(|prepared| prepared.base != tip.number);
        self.tip.send_if_modified(|seen| std::mem::replace(seen, tip.clone()).number != tip.number);
    }
}

type NewLayer = (Arc<Layer>, Vec<links::Place>);

async fn check_pulled(bytes: Bytes, header: &Header) -> Result<Body> {
    let layer = Arc::new(Layer::parse(bytes)?);
    layer.check_belongs_to(header)?;
    let check = |tree| {
        let layer = layer.clone();
        pace::off_thread(move || layer.check_tree(tree).and_then(|()| layer.positions(tree)))
    };
    Ok((vec![layer.body()], try_join_all(layer.trees().map(check)).await?))
}

/// The links of a new layer, one piece for each tree.
async fn link(
    parent: &Arc<Block>,
    header: &Header,
    positions: Vec<Vec<u64>>,
) -> Result<Vec<Bytes>> {
    let link_tree = |(tree, positions): (forkwood_trees::TreeId, Vec<u64>)| {
        let (parent, number, size) = (parent.clone(), header.number, header.trees[tree.at()].size);
        pace::sized(16 * positions.len(), move || {
            let shelf = parent.forest.shelf.load_full();
            let children = |place| shelf.children(tree, place);
            let kind = parent.hasher(tree).kind();
            let parent = ParentTree { root: parent.root(tree), size: parent.size(tree), children };
            links::link(number, kind, size, positions, parent).map(Bytes::from)
        })
    };
    try_join_all(parent.forest.trees().zip(positions).map(link_tree)).await
}
