//! Writing a block into a span. What is written follows from the bodies so far, so a block that a
//! crash cut short, or that was damaged later, is simply written again.

use super::read::TreeAt;
use super::span::{Span, outline_at};
use crate::layer::Layer;
use crate::layer::links::{self, NodePointer, ParentTree};
use crate::layer::outline::Outline;
use crate::record::{NodeAt, group_level, top_level};
use forkwood_trees::{BlockNumber, Code, Header, Result, TreeId};
use futures::executor::block_on;
use rustc_hash::FxHashMap;

/// One sync covers at most this many blocks.
pub(super) const BLOCKS_PER_SYNC: usize = 256;

impl Span {
    /// Adds those of the consecutive canonical `layers` that are new. `check` is called on them
    /// before they count. It blocks, and is durable on return.
    pub fn append(&self, layers: &[&Layer], check: impl Fn(&[&Layer]) -> Result<()>) -> Result<()> {
        let _writer = self.writer()?;
        let mut last = self.last();
        let new = &layers[layers.partition_point(|layer| layer.number() <= last)..];
        for layers in new.chunks(BLOCKS_PER_SYNC) {
            for layer in layers {
                if layer.parent() != last || !self.can_grow() {
                    let (block, dir, end) = (layer.number(), self.dir.display(), self.written());
                    let message = format!("block {block} does not follow block {end} of {dir}");
                    return Err(Code::Corrupt.because(message));
                }
                layer.check_body()?;
                block_on(self.write(layer))?;
                last = layer.number();
            }
            check(layers)?;
            self.commit(last)?;
        }
        Ok(())
    }

    /// The serial of the oldest block that is known to be damaged, except for `skipped`.
    /// `filled_by` names the block that added a leaf.
    pub fn next_to_repair(
        &self,
        skipped: &[u32],
        filled_by: impl Fn(TreeId, u64) -> Option<BlockNumber>,
    ) -> Option<u32> {
        for lows in self.lows.iter().flatten() {
            let index = lows.damaged.lock().take();
            let block = index.and_then(|index| filled_by(lows.tree, index));
            self.damaged.lock().extend(block.map(BlockNumber::serial));
        }
        let mut damaged = self.damaged.lock();
        // A block that failed before it counted is written again by the next append.
        damaged.retain(|&serial| self.origin().serial() < serial && serial <= self.last().serial());
        damaged.iter().copied().find(|serial| !skipped.contains(serial))
    }

    /// Writes a damaged block again, from its own body if that is sound, and otherwise from the first
    /// of `others` that fits. `next` is the canonical block after it. It fails if it needs an older
    /// block that is damaged. It blocks.
    pub fn repair(
        &self,
        header: &Header,
        next: Option<BlockNumber>,
        others: impl Iterator<Item = Layer>,
    ) -> Result<()> {
        let (block, mut misfit) = (header.number, None);
        let own = block_on(self.body_after(header.parent)).into_iter();
        for layer in own.chain(others).filter(|layer| layer.check_belongs_to(header).is_ok()) {
            let _writer = self.writer()?;
            if !block_on(self.fits(header, next, &layer))? {
                misfit.get_or_insert((block, layer.body()));
                continue;
            }
            block_on(self.write(&layer))?;
            self.commit(self.last())?;
            self.damaged.lock().remove(&block.serial());
            self.misfit.lock().take_if(|(misfit, _)| *misfit == block);
            return Ok(());
        }
        let why = match misfit {
            Some(misfit) => {
                self.misfit.lock().get_or_insert(misfit);
                "the only sound body is laid out otherwise, so its span is being made again"
            }
            None => "no peer has it",
        };
        Err(Code::Corrupt.because(format!("block {block} of the archive is damaged, and {why}")))
    }

    /// Whether writing `layer` would move no record, as far as anything sound can tell. Later blocks
    /// lie behind it and link into it, and up to 0.5.0 a squash could give servers different bodies.
    async fn fits(
        &self,
        header: &Header,
        next: Option<BlockNumber>,
        layer: &Layer,
    ) -> Result<bool> {
        if *self.astray_after.lock() == Some(header.number) {
            return Ok(false);
        }
        let end = self.address_after(header.parent).await? + layer.linked_bytes();
        if let Some(next) = next.filter(|&next| next <= self.last())
            && self.address_of(next).await?.is_some_and(|address| address != end)
        {
            return Ok(false);
        }
        match self.layer(header.number).await {
            Ok(own) if own.outline.head().check_belongs_to(header).is_ok() => {
                Ok(own.outline.head().is_laid_out_as(layer))
            }
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ => Ok(true),
        }
    }

    /// The body that follows the layer of `parent`. It does without that body's address.
    pub(super) async fn body_after(&self, parent: BlockNumber) -> Result<Layer> {
        let address = self.address_after(parent).await?;
        let body_bytes = outline_at(&self.layers, address).await?.body_bytes();
        Layer::parse_checked(self.layers.read_one(address..address + body_bytes).await?.into())
    }

    pub(super) async fn address_after(&self, parent: BlockNumber) -> Result<u64> {
        if parent == self.origin() { Ok(0) } else { Ok(self.layer(parent).await?.end()) }
    }

    pub(super) async fn write(&self, layer: &Layer) -> Result<()> {
        let address = self.address_after(layer.parent()).await?;
        let body = layer.body();
        let mut links = Vec::new();
        for tree in layer.trees() {
            links.append(&mut self.link(layer, tree).await?);
        }
        self.layers.write(address, &body)?;
        self.layers.write(address + body.len() as u64, &links)?;
        for lows in self.lows.iter().flatten() {
            lows.write(layer).await?;
        }
        self.write_address(layer.number().serial(), address..address + Outline::head_bytes(&body))
    }

    async fn link(&self, layer: &Layer, tree: TreeId) -> Result<Vec<u8>> {
        let kind = self.base.layouts[tree.at()].kind;
        let size = layer.added(tree).start;
        let parent = TreeAt { span: self, block: layer.parent(), tree, size, root: None };
        let positions = layer.positions(tree)?;

        // Linking asks for the parent's links one by one, so they are first read in batches.
        let groups =
            positions.iter().map(|&position| NodeAt { level: group_level(kind), position });
        let wants: Vec<_> = groups.filter(|at| at.first_leaf() >> top_level(size) == 0).collect();
        let mut known = FxHashMap::default();
        let note = |at: NodePointer, children| _ = known.insert((at.serial, at.ordinal), children);
        parent.locate(&wants, note).await?;
        let children = |place: NodePointer| match place {
            NodePointer::BASE | NodePointer::EMPTY => Ok([place; 2]),
            _ => Ok(known[&(place.serial, place.ordinal)]),
        };
        let parent = ParentTree { root: parent.root_place().await?, size, children };
        links::link(layer.number(), tree, kind, layer.size(tree), positions, parent)
    }
}
