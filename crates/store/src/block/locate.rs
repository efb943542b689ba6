//! Finding the layer, or the base, that has a block's version of a record.

use super::shortcuts::Newest;
use super::{Block, Few};
use crate::forest::Shelf;
use crate::layer::{Layer, links::Place};
use crate::record::{NodeAt, top_level};
use forkwood_disk::Prefetch;
use forkwood_trees::{Result, TreeId};
use std::cmp::Reverse;
use std::ops::Range;

/// Which of the wanted nodes are where. The numbers are places in the list of wants.
#[derive(Default)]
pub(super) struct Located<'a> {
    pub in_layers: Few<(usize, &'a Layer, u32)>,
    pub in_base: Few<usize>,
    pub empty: Vec<usize>,
}

/// A node of a layer, on the way down to a span of the wants.
struct Step<'a> {
    layer: &'a Layer,
    ordinal: u32,
    level: u8,
    span: Range<usize>,
}

/// The search for one batch of stored nodes.
struct Search<'a, 'w> {
    shelf: &'a Shelf,
    tree: TreeId,
    wants: &'w [NodeAt],
    /// The wants that must follow links. Those of one subtree are adjacent, its own root first.
    walking: Vec<usize>,
    steps: Vec<Step<'a>>,
    located: Located<'a>,
}

impl Block {
    /// Takes shortcuts where they hold, and otherwise follows links. Either is done for all the
    /// wants at once, so that their cache misses and cold reads overlap. Those in layers are in
    /// memory on return, as far as `want_record` asks.
    pub(super) async fn locate<'a>(
        &self,
        shelf: &'a Shelf,
        tree: TreeId,
        wants: &[NodeAt],
        want_record: impl Fn(&Layer, &mut Prefetch, TreeId, u32),
    ) -> Result<Located<'a>> {
        if self.root(tree).block <= shelf.folded {
            return Ok(Located { in_base: (0..wants.len()).collect(), ..Located::default() });
        }
        let (walking, steps, located) = Default::default();
        let mut search = Search { shelf, tree, wants, walking, steps, located };
        search.take_shortcuts(self)?;
        let mut fetched = 0;
        loop {
            let mut prefetch = Prefetch::new();
            search.collect_arrivals();
            for &(_, layer, ordinal) in &search.located.in_layers[fetched..] {
                want_record(layer, &mut prefetch, tree, ordinal);
            }
            fetched = search.located.in_layers.len();
            search.steps.iter().for_each(|s| s.layer.want_children(&mut prefetch, tree, s.ordinal));
            crate::pace::wait_for_pages(prefetch).await?;
            if search.steps.is_empty() {
                return Ok(search.located);
            }
            search.step_down()?;
        }
    }
}

impl Search<'_, '_> {
    fn take_shortcuts(&mut self, block: &Block) -> Result<()> {
        let (wants, folded) = (self.wants, self.shelf.folded);
        let Newest { lowest, folded_size, places } =
            block.forest.shortcuts(self.tree).look_up(wants);
        let top = top_level(block.size(self.tree));
        let mut from_root = Vec::new();
        self.located.in_base.reserve(wants.len());
        self.located.in_layers.reserve(wants.len());
        for (want, (at, place)) in wants.iter().zip(&places).enumerate() {
            // A tree that is lower than the table, after a rewind, has entered nothing in it.
            if lowest <= top && place.block <= folded && at.first_leaf() < folded_size {
                self.located.in_base.push(want);
            } else if place.block <= folded || !block.includes(place.block) || lowest > top {
                from_root.push(want);
            } else if at.level < lowest {
                self.walking.push(want);
            } else {
                self.located.in_layers.push((want, self.shelf.layer(place.block)?, place.ordinal));
            }
        }

        let in_order = |&want: &usize| (wants[want].first_leaf(), Reverse(wants[want].level));
        self.walking.sort_unstable_by_key(in_order);
        let mut start = 0;
        while let Some(&first) = self.walking.get(start) {
            let subtree = |want: usize| wants[want].first_leaf() >> lowest;
            let together =
                self.walking[start..].iter().take_while(|&&w| subtree(w) == subtree(first));
            let end = start + together.count();
            self.go_to(places[first], lowest, start..end)?;
            start = end;
        }
        from_root.sort_unstable_by_key(in_order);
        self.walking.extend(from_root);
        self.go_to(block.root(self.tree), top, start..self.walking.len())
    }

    /// Takes the wants that have reached their nodes out of the steps.
    fn collect_arrivals(&mut self) {
        self.steps.retain_mut(|Step { layer, ordinal, level, span }| {
            while span.start < span.end && self.wants[self.walking[span.start]].level == *level {
                self.located.in_layers.push((self.walking[span.start], layer, *ordinal));
                span.start += 1;
            }
            span.start < span.end
        });
    }

    fn step_down(&mut self) -> Result<()> {
        for Step { layer, ordinal, level, span } in std::mem::take(&mut self.steps) {
            let level = level - 1;
            let is_left = |&want: &usize| self.wants[want].first_leaf() >> level & 1 == 0;
            let middle = span.start + self.walking[span.clone()].partition_point(is_left);
            let [left, right] = layer.children(self.tree, ordinal)?;
            self.go_to(left, level, span.start..middle)?;
            self.go_to(right, level, middle..span.end)?;
        }
        Ok(())
    }

    /// Sends a span of the walking wants to the node at `place`, which is above or at them all.
    fn go_to(&mut self, place: Place, level: u8, span: Range<usize>) -> Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        match self.shelf.holder(place)? {
            Some(layer) => self.steps.push(Step { layer, ordinal: place.ordinal, level, span }),
            None if place == Place::EMPTY => self.located.empty.extend(&self.walking[span]),
            None => self.located.in_base.extend_from_slice(&self.walking[span]),
        }
        Ok(())
    }
}
