//! Reading a few unrelated records of several trees, a stage at a time for all of them.
//!
//! [`super::locate`] serves one tree, and shares the way down between neighbouring records.

use super::Block;
use super::locate::Start;
use crate::forest::latest_writers::Reader;
use forkwood_disk::Prefetch;
use forkwood_state::base::Record;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::layer::{Layer, links::NodePointer};
use forkwood_state::record::{self, Group, NodeAt, top_level};
use forkwood_trees::{Field, Result, TreeId};
use smallvec::SmallVec;

/// A stored record of the block, and what its reader wants it for.
#[derive(Clone, Copy)]
pub struct Want<T> {
    pub(crate) tree: TreeId,
    pub(crate) record: Record,
    pub(crate) purpose: T,
}

/// A record whose checksum has held.
pub enum Content<'a> {
    Node(Field),
    Group(Group<'a>),
}

/// How far the search for a record has come.
#[derive(Clone, Copy)]
enum Progress<'a> {
    InBase,
    /// The record is all padding.
    Empty,
    /// At the node of this level, which is the record's own or an ancestor.
    InLayer {
        layer: &'a Layer,
        ordinal: u32,
        level: u8,
        /// Whether a link of another layer has led here.
        has_arrived: bool,
    },
}

impl Block {
    /// Whether it is read from layers and the base, as [`Block::read_scattered`] needs.
    pub(crate) fn is_in_window(&self) -> bool {
        self.past.is_none() && self.pending.is_none()
    }

    /// Visits each wanted record once, in any order.
    pub(crate) async fn read_scattered<T: Sync>(
        &self,
        wants: &[Want<T>],
        mut visit: impl FnMut(&Want<T>, Content),
    ) -> Result<()> {
        debug_assert!(self.past.is_none() && self.pending.is_none());
        let layer_set = self.forest.layer_set.load();
        let mut searches = self.start_searches(&layer_set, wants)?;
        loop {
            let mut prefetch = Prefetch::new();
            let mut are_all_found = true;
            for (want, search) in wants.iter().zip(&searches) {
                are_all_found &= self.want_next(&mut prefetch, want, *search);
            }
            if !prefetch.is_warm() {
                Box::pin(forkwood_sched::wait_for_pages(prefetch)).await?;
            }
            if are_all_found {
                break;
            }
            for (want, search) in wants.iter().zip(&mut searches) {
                *search = self.step_down(&layer_set, want, *search)?;
            }
        }

        let in_base = (0..wants.len()).filter(|&at| matches!(searches[at], Progress::InBase));
        let in_base = in_base.map(|at| (at, wants[at].tree, wants[at].record));
        let decode = |at: usize, bytes: &[u8]| {
            let kind = self.hasher(wants[at].tree).kind();
            let content = match wants[at].record {
                Record::Node(node) => Content::Node(record::decode_node(node, bytes)?),
                Record::Group(group) => Content::Group(Group::decode(kind, group, bytes)?),
            };
            visit(&wants[at], content);
            Ok(())
        };
        self.forest.base.records_of_trees(in_base, decode).await?;

        for (want, search) in wants.iter().zip(&searches) {
            let (tree, hasher) = (want.tree, self.hasher(want.tree));
            let content = match (*search, want.record) {
                (Progress::InBase, _) => continue,
                (Progress::Empty, Record::Node(at)) => Content::Node(hasher.zero(at.level)),
                (Progress::Empty, Record::Group(_)) => Content::Group(Group::empty(hasher.kind())),
                (Progress::InLayer { layer, ordinal, .. }, Record::Node(at)) => {
                    Content::Node(layer.node(tree, ordinal, at)?)
                }
                (Progress::InLayer { layer, ordinal, .. }, Record::Group(group)) => {
                    Content::Group(layer.group(tree, ordinal, group)?)
                }
            };
            visit(want, content);
        }
        Ok(())
    }

    fn start_searches<'a, T>(
        &self,
        layer_set: &'a LayerSet,
        wants: &[Want<T>],
    ) -> Result<SmallVec<[Progress<'a>; 32]>> {
        let runs = || wants.chunk_by(|a, b| a.tree == b.tree);
        let reader = |tree| -> Option<Reader> {
            (self.root(tree).serial > layer_set.folded.serial())
                .then(|| self.forest.latest_writers(tree).reader())
        };
        for run in runs() {
            if let Some(latest_writers) = reader(run[0].tree) {
                run.iter().for_each(|want| latest_writers.hint(self.subtree(want)));
            }
        }
        let mut searches = SmallVec::with_capacity(wants.len());
        for run in runs() {
            let tree = run[0].tree;
            let Some(latest_writers) = reader(tree) else {
                searches.extend(run.iter().map(|_| Progress::InBase));
                continue;
            };
            let top = top_level(self.size(tree));
            for at in run.iter().map(|want| self.subtree(want)) {
                searches.push(match self.start_for(&latest_writers, layer_set, top, at) {
                    Start::Base => Progress::InBase,
                    Start::Root => {
                        Progress::at(layer_set, self.header.number.serial(), self.root(tree), top)?
                    }
                    Start::LatestWriter(place) => {
                        let level = at.level.max(latest_writers.lowest());
                        Progress::at(layer_set, place.serial, place, level)?
                    }
                });
            }
        }
        Ok(searches)
    }

    /// Asks for the record or for the next link on the way to it. Returns whether it is found.
    fn want_next<T>(&self, prefetch: &mut Prefetch, want: &Want<T>, search: Progress) -> bool {
        let Progress::InLayer { layer, ordinal, level, has_arrived } = search else { return true };
        let is_found = level == self.subtree(want).level;
        if has_arrived && !is_found {
            layer.want_node(prefetch, want.tree, ordinal);
        }
        match want.record {
            _ if !is_found => layer.want_children(prefetch, want.tree, ordinal),
            Record::Node(_) => layer.want_node(prefetch, want.tree, ordinal),
            Record::Group(_) => layer.want_group(prefetch, want.tree, ordinal),
        }
        is_found
    }

    fn step_down<'a, T>(
        &self,
        layer_set: &'a LayerSet,
        want: &Want<T>,
        search: Progress<'a>,
    ) -> Result<Progress<'a>> {
        let at = self.subtree(want);
        match search {
            Progress::InLayer { layer, ordinal, level, has_arrived } if level > at.level => {
                if has_arrived {
                    let ancestor = NodeAt { level, position: at.first_leaf() >> level };
                    layer.check_arrival(want.tree, ordinal, ancestor)?;
                }
                let side = (at.first_leaf() >> (level - 1) & 1) as usize;
                let child = layer.children(want.tree, ordinal)?[side];
                Progress::at(layer_set, layer.number().serial(), child, level - 1)
            }
            _ => Ok(search),
        }
    }

    #[inline]
    fn subtree<T>(&self, want: &Want<T>) -> NodeAt {
        want.record.subtree(self.hasher(want.tree).kind())
    }
}

impl<'a> Progress<'a> {
    /// `from` is the serial of the layer that names `place`.
    #[inline]
    fn at(layer_set: &'a LayerSet, from: u32, place: NodePointer, level: u8) -> Result<Self> {
        let (ordinal, has_arrived) = (place.ordinal, place.serial != from);
        Ok(match layer_set.holder(place)? {
            Some(layer) => Self::InLayer { layer, ordinal, level, has_arrived },
            None if place == NodePointer::EMPTY => Self::Empty,
            None => Self::InBase,
        })
    }
}
