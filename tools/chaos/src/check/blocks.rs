//! Every header that anyone saw, and the ancestry that follows from them.

use super::{Promise, Violation};
use crate::history::{Call, Event};
use forkwood_trees::{BlockNumber, Header, LeafIndex, TreeId};
use std::collections::BTreeMap;

pub struct Blocks<'a> {
    /// Each header, with the event that showed it first.
    seen: BTreeMap<BlockNumber, (&'a Header, &'a Event)>,
}

impl<'a> Blocks<'a> {
    pub fn gather(events: &'a [Event], violations: &mut Vec<Violation>) -> Self {
        let mut seen = BTreeMap::new();
        for event in events {
            let Some(header) = event.call.header() else { continue };
            let (first, _) = *seen.entry(header.number).or_insert((header, event));
            if first != header {
                let what = format!("block {} was {first:?} and is {header:?}", header.number);
                violations.push(Promise::Saved.broken(event, what));
            }
            if let Call::Header { block, .. } | Call::Fork { block: Some(block), .. } = event.call
                && block != header.number
            {
                let what = format!("asked for block {block} and got {}", header.number);
                violations.push(Promise::BlocksNeverChange.broken(event, what));
            }
        }
        let blocks = Self { seen };
        for (header, event) in blocks.after(BlockNumber(0)) {
            let follows = |parent: &Header| {
                parent.number < header.number && parent.height.0 + 1 == header.height.0
            };
            if !blocks.header(header.parent).is_none_or(follows) {
                let what = format!("block {} does not follow its parent", header.number);
                violations.push(Promise::BlocksNeverChange.broken(event, what));
            }
        }
        blocks
    }

    pub fn header(&self, block: BlockNumber) -> Option<&'a Header> {
        self.seen.get(&block).map(|&(header, _)| header)
    }

    /// Whether the numbers have leapt over this one.
    pub fn is_skipped(&self, block: BlockNumber) -> bool {
        self.after(block).next().is_some_and(|(next, _)| next.number.serial() <= block.serial())
            && self.header(block).is_none()
    }

    pub fn after(&self, block: BlockNumber) -> impl Iterator<Item = (&'a Header, &'a Event)> {
        self.seen.range(BlockNumber(block.0 + 1)..).map(|(_, &seen)| seen)
    }

    /// The block and its ancestors, newest first, as far as their headers were seen.
    pub fn lineage(&self, block: BlockNumber) -> impl Iterator<Item = &'a Header> {
        std::iter::successors(self.header(block), |header| {
            self.header(header.parent).filter(|parent| parent.number < header.number)
        })
    }

    pub fn descends(&self, block: BlockNumber, from: BlockNumber) -> bool {
        self.lineage(block).find(|header| header.number <= from).is_some_and(|h| h.number == from)
    }

    /// The newest block that is, or is an ancestor of, both.
    pub fn branch_point(&self, mut a: BlockNumber, mut b: BlockNumber) -> Option<&'a Header> {
        while a != b {
            (a, b) = (self.lineage(a.max(b)).nth(1)?.number, a.min(b));
        }
        self.header(a)
    }

    pub fn added_by(&self, block: BlockNumber, tree: TreeId, at: LeafIndex) -> Option<BlockNumber> {
        let holds = |header: &&Header| header.trees.get(tree.at()).is_some_and(|t| at.0 < t.size);
        self.lineage(block).take_while(holds).last().map(|header| header.number)
    }
}
