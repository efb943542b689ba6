//! One tree of one block, read record by record from the layers and the local parts.

use crate::base::damage::Suspect;
use crate::base::layout::{Layout, STRIPE_LEVEL};
use crate::base::piece::Piece;
use crate::base::{Base, Record};
use crate::chain::Chain;
use crate::layer::set::LayerSet;
use crate::layer::{Layer, links::NodePointer};
use crate::record::{self, Group, NodeAt};
use forkwood_trees::{
    BlockNumber, Code, Error, Field, Header, Leaf, Result, TreeHasher, TreeState,
};
use parking_lot::RwLock;
use std::sync::Arc;

/// What a store has on its own disk, whether it runs or not.
#[derive(Clone, Copy)]
pub struct DiskState<'a> {
    pub base: &'a Base,
    pub chain: &'a RwLock<Chain>,
    pub layer_set: &'a LayerSet,
}

/// One tree of one block, read from the files. Damage that it meets is noted. A fold that runs
/// meanwhile can make it read anything.
pub struct DiskTree<'a> {
    pub(crate) base: &'a Base,
    layer_set: &'a LayerSet,
    pub(crate) layout: &'a Layout,
    pub hasher: &'a TreeHasher,
    pub block: BlockNumber,
    pub state: TreeState,
    root: NodePointer,
    pub(crate) is_written: IsWritten<'a>,
}

/// Whether a stripe of a part that is here has its records. One that has not is read as if its part
/// were elsewhere. Only an upgrade makes such parts.
pub(crate) type IsWritten<'a> = &'a (dyn Fn(&Layout, u64) -> bool + Sync);
pub(crate) const ALL_WRITTEN: IsWritten = &|_, _| true;

pub enum Home<'a> {
    Layer(&'a Layer, u32),
    Base,
    Empty,
}

impl<'a> DiskState<'a> {
    /// `block` must be one that it [can read](DiskState::can_read).
    pub fn tree(self, layout: &'a Layout, block: BlockNumber) -> Result<DiskTree<'a>> {
        let tree = layout.tree;
        let layer = self.layer_set.holder(NodePointer { serial: block.serial(), ordinal: 0 })?;
        let root = layer.map_or(Ok(NodePointer::BASE), |layer| layer.root(tree));
        Ok(DiskTree {
            base: self.base,
            layer_set: self.layer_set,
            layout,
            hasher: &self.base.hashers[tree.at()],
            block,
            state: self.header(block)?.trees[tree.at()],
            root: root.inspect_err(|_| self.base.damage.lock().layers = true)?,
            is_written: ALL_WRITTEN,
        })
    }

    /// Whether `block` descends from the newest block whose fold began, and its layers are here.
    pub fn can_read(self, block: BlockNumber) -> bool {
        self.can_read_over(self.base.started(), block)
    }

    /// [`DiskState::can_read`] for records into which no block after `started` was folded.
    pub(crate) fn can_read_over(self, started: BlockNumber, block: BlockNumber) -> bool {
        let chain = self.chain.read();
        let mut lineage = chain.lineage(block).map(|header| header.number);
        let is_here =
            |block| block == self.layer_set.folded || self.layer_set.layers.contains_key(&block);
        lineage.find(|&block| block <= started || !is_here(block)) == Some(started)
            && is_here(started)
    }

    pub fn header(self, block: BlockNumber) -> Result<Arc<Header>> {
        let lookup = self.chain.read().header(block);
        lookup.read()
    }

    /// The header of a block that has left the window or is its oldest, unless it was dropped. A
    /// later block is `Unavailable` if it is canonical, and else `BlockNotFound`.
    pub fn final_header(self, block: BlockNumber) -> Result<Option<Arc<Header>>> {
        let chain = self.chain.read();
        let header = chain.if_canonical(block)?.ok();
        if block > chain.oldest().number {
            let message = format!("this server's window has not reached block {block}");
            return Err(header.map_or(Code::BlockNotFound, |_| Code::Unavailable).because(message));
        }
        Ok(header)
    }
}

impl<'a> DiskTree<'a> {
    pub(crate) fn with_only(self, is_written: IsWritten<'a>) -> Self {
        Self { is_written, ..self }
    }

    /// A node's hash, or `None` if it is in a part that is not here.
    pub fn node(&self, at: NodeAt) -> Result<Option<Field>> {
        if at.first_leaf() >= self.state.size {
            return Ok(Some(self.hasher.zero(at.level)));
        }
        match self.home(at)? {
            Home::Layer(layer, ordinal) => {
                self.of_layer(layer.node(self.layout.tree, ordinal, at)).map(Some)
            }
            Home::Empty => Ok(Some(self.hasher.zero(at.level))),
            Home::Base => self.in_base(Record::Node(at), |bytes| record::decode_node(at, bytes)),
        }
    }

    pub(crate) fn group(&self, position: u64) -> Result<Option<Vec<Leaf>>> {
        let found = self.group_with_hashes(position)?;
        Ok(found.map(|leaves| leaves.into_iter().map(|(leaf, _)| leaf).collect()))
    }

    /// Each leaf with its stored hash.
    pub(crate) fn group_with_hashes(&self, position: u64) -> Result<Option<Vec<(Leaf, Field)>>> {
        let at = NodeAt { level: record::group_level(self.layout.kind), position };
        if at.first_leaf() >= self.state.size {
            return Ok(Some(vec![(Leaf::EMPTY, Field::ZERO); 1 << at.level]));
        }
        let all = |group: Group| {
            (0..1 << at.level).map(|offset| (group.leaf(offset), group.leaf_hash(offset))).collect()
        };
        let leaves: Option<Vec<_>> = match self.home(at)? {
            Home::Empty => Some(all(Group::empty(self.layout.kind))),
            Home::Layer(layer, ordinal) => {
                Some(all(self.of_layer(layer.group(self.layout.tree, ordinal, position))?))
            }
            Home::Base => self.in_base(Record::Group(position), |bytes| {
                Group::decode(self.layout.kind, position, bytes).map(all)
            })?,
        };
        let filled = (self.state.size - at.first_leaf()) as usize;
        if leaves.iter().flatten().skip(filled).any(|(leaf, _)| !leaf.is_empty()) {
            return Err(self.fault("a leaf lies past the size"));
        }
        Ok(leaves)
    }

    /// Hashes leaves, and checks that their `stored` hashes are the same.
    pub(crate) fn hash_leaves(&self, leaves: &[Leaf], stored: &[Field]) -> Result<Vec<Field>> {
        let hashes = self.hasher.leaves(leaves);
        let is_right = hashes.iter().zip(stored).all(|(hash, stored)| hash == stored);
        if is_right { Ok(hashes) } else { Err(self.fault("a leaf's stored hash is not its hash")) }
    }

    /// Checks that the stored node is `hash`.
    pub(crate) fn expect(&self, at: NodeAt, hash: Field) -> Result<()> {
        match self.node(at)? {
            Some(stored) if stored != hash => {
                let piece = Piece::of(self.layout, Record::Node(at));
                self.base.suspect(Suspect { piece, block: Some(self.block) });
                Err(self.fault(format!("{at:?} is not its children's hash")))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn expect_root(&self) -> Result<()> {
        let level = record::top_level(self.state.size);
        match self.node(NodeAt { level, position: 0 })? {
            Some(top) if self.hasher.lift(top, level, self.hasher.height()) != self.state.root => {
                Err(self.fault("the nodes do not give the root in the header"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn fault(&self, what: impl std::fmt::Display) -> Error {
        Code::Corrupt.because(format!("tree {} at block {}: {what}", self.layout.tree, self.block))
    }

    pub(crate) fn home(&self, at: NodeAt) -> Result<Home<'_>> {
        let mut place = self.root;
        let (mut level, mut serial) = (record::top_level(self.state.size), self.block.serial());
        while let Some(layer) = self.layer_set.holder(place).map_err(|e| self.fault(e.message))? {
            if level == at.level {
                return Ok(Home::Layer(layer, place.ordinal));
            }
            if std::mem::replace(&mut serial, place.serial) != place.serial {
                let ancestor = NodeAt { level, position: at.first_leaf() >> level };
                self.of_layer(layer.check_arrival(self.layout.tree, place.ordinal, ancestor))?;
            }
            level -= 1;
            place = self.of_layer(layer.children(self.layout.tree, place.ordinal))?
                [(at.first_leaf() >> level & 1) as usize];
        }
        Ok(if place == NodePointer::EMPTY { Home::Empty } else { Home::Base })
    }

    fn of_layer<T>(&self, read: Result<T>) -> Result<T> {
        read.inspect_err(|_| self.base.damage.lock().layers = true)
    }

    fn in_base<T>(&self, record: Record, decode: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
        let (base, layout) = (self.base, self.layout);
        let at = record.subtree(layout.kind);
        if at.level < STRIPE_LEVEL && !(self.is_written)(layout, at.first_leaf() >> STRIPE_LEVEL) {
            return Ok(None);
        }
        let found = base
            .with_part(layout.locate(record).part, |part| part.with_record(layout, record, decode));
        found.transpose().map_err(|error| base.damaged_record(layout.tree, record, error))
    }
}
