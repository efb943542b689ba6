//! Finding the layer, or the base, that has a block's version of a record.

use super::{Block, Few};
use crate::forest::latest_writers::Reader;
use forkwood_disk::Prefetch;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::layer::{Layer, links::NodePointer};
use forkwood_state::record::{NodeAt, top_level};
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

/// Where the search for a stored node begins.
pub(super) enum Start {
    Base,
    Root,
    /// At the node, or if the latest writers do not reach that low, at its lowest ancestor that
    /// they do.
    LatestWriter(NodePointer),
}

/// A node of a layer, on the way down to a span of the wants.
struct Step<'a> {
    layer: &'a Layer,
    ordinal: u32,
    level: u8,
    span: Range<usize>,
    /// Whether a link of another layer has led here.
    has_arrived: bool,
}

/// The search for one batch of stored nodes.
struct Search<'a, 'w> {
    layer_set: &'a LayerSet,
    tree: TreeId,
    wants: &'w [NodeAt],
    /// The wants that must follow links. Those of one subtree are adjacent, its own root first.
    walking: Vec<usize>,
    steps: Vec<Step<'a>>,
    located: Located<'a>,
}

impl Block {
    /// Finds where each wanted node is stored. It takes latest writers where they hold, and
    /// otherwise follows links. Either is done for all the wants at once, so that their cache
    /// misses and cold reads overlap. Those in layers are in memory on return, as far as
    /// `want_record` asks.
    pub(super) async fn locate<'a>(
        &self,
        layer_set: &'a LayerSet,
        tree: TreeId,
        wants: &[NodeAt],
        want_record: impl Fn(&Layer, &mut Prefetch, TreeId, u32),
    ) -> Result<Located<'a>> {
        if self.root(tree).serial <= layer_set.folded.serial() {
            return Ok(Located { in_base: (0..wants.len()).collect(), ..Located::default() });
        }
        let (walking, steps, located) = Default::default();
        let mut search = Search { layer_set, tree, wants, walking, steps, located };
        search.use_latest_writers(self)?;
        let mut fetched = 0;
        loop {
            let mut prefetch = Prefetch::new();
            search.collect_arrivals();
            for &(_, layer, ordinal) in &search.located.in_layers[fetched..] {
                want_record(layer, &mut prefetch, tree, ordinal);
            }
            fetched = search.located.in_layers.len();
            for step in &search.steps {
                step.layer.want_children(&mut prefetch, tree, step.ordinal);
                if step.has_arrived {
                    step.layer.want_node(&mut prefetch, tree, step.ordinal);
                }
            }
            forkwood_sched::wait_for_pages(prefetch).await?;
            if search.steps.is_empty() {
                return Ok(search.located);
            }
            search.step_down()?;
        }
    }

    /// Where the search for a node starts. `top` is the top stored level of the node's tree.
    #[inline]
    pub(super) fn start_for(
        &self,
        latest_writers: &Reader,
        layer_set: &LayerSet,
        top: u8,
        at: NodeAt,
    ) -> Start {
        let place = latest_writers.newest(at);
        // A tree that is lower than the table, after a rewind, has entered nothing in it.
        if latest_writers.lowest() > top {
            Start::Root
        } else if place.serial <= layer_set.folded.serial() {
            if at.first_leaf() < latest_writers.folded_size { Start::Base } else { Start::Root }
        } else if self.includes_serial(place.serial) {
            Start::LatestWriter(place)
        } else {
            Start::Root
        }
    }
}

impl Search<'_, '_> {
    fn use_latest_writers(&mut self, block: &Block) -> Result<()> {
        let wants = self.wants;
        let latest_writers = block.forest.latest_writers(self.tree).reader();
        let lowest = latest_writers.lowest();
        let top = top_level(block.size(self.tree));
        wants.iter().for_each(|at| latest_writers.hint(*at));
        let (mut from_root, mut from_latest_writers) = (Vec::new(), Vec::new());
        self.located.in_base.reserve(wants.len());
        self.located.in_layers.reserve(wants.len());
        for (want, &at) in wants.iter().enumerate() {
            match block.start_for(&latest_writers, self.layer_set, top, at) {
                Start::Base => self.located.in_base.push(want),
                Start::Root => from_root.push(want),
                Start::LatestWriter(place) if at.level < lowest => {
                    from_latest_writers.push((want, place))
                }
                Start::LatestWriter(place) => {
                    self.located.in_layers.push((
                        want,
                        self.layer_set.layer_at(place)?,
                        place.ordinal,
                    ));
                }
            }
        }

        let in_order = |&want: &usize| (wants[want].first_leaf(), Reverse(wants[want].level));
        from_latest_writers.sort_unstable_by_key(|(want, _)| in_order(want));
        let subtree = |want: usize| wants[want].first_leaf() >> lowest;
        for together in from_latest_writers.chunk_by(|a, b| subtree(a.0) == subtree(b.0)) {
            let start = self.walking.len();
            self.walking.extend(together.iter().map(|(want, _)| want));
            let place = together[0].1;
            self.go_to(place.serial, place, lowest, start..self.walking.len())?;
        }
        let start = self.walking.len();
        from_root.sort_unstable_by_key(in_order);
        self.walking.extend(from_root);
        self.go_to(
            block.header.number.serial(),
            block.root(self.tree),
            top,
            start..self.walking.len(),
        )
    }

    /// Takes the wants that have reached their nodes out of the steps.
    fn collect_arrivals(&mut self) {
        self.steps.retain_mut(|Step { layer, ordinal, level, span, .. }| {
            while span.start < span.end && self.wants[self.walking[span.start]].level == *level {
                self.located.in_layers.push((self.walking[span.start], layer, *ordinal));
                span.start += 1;
            }
            span.start < span.end
        });
    }

    fn step_down(&mut self) -> Result<()> {
        for Step { layer, ordinal, level, span, has_arrived } in std::mem::take(&mut self.steps) {
            if has_arrived {
                let position = self.wants[self.walking[span.start]].first_leaf() >> level;
                layer.check_arrival(self.tree, ordinal, NodeAt { level, position })?;
            }
            let (level, from) = (level - 1, layer.number().serial());
            let is_left = |&want: &usize| self.wants[want].first_leaf() >> level & 1 == 0;
            let middle = span.start + self.walking[span.clone()].partition_point(is_left);
            let [left, right] = layer.children(self.tree, ordinal)?;
            self.go_to(from, left, level, span.start..middle)?;
            self.go_to(from, right, level, middle..span.end)?;
        }
        Ok(())
    }

    /// Sends a span of the walking wants to the node at `place`, which is above or at them all.
    /// `from` is the serial of the layer that names it.
    fn go_to(
        &mut self,
        from: u32,
        place: NodePointer,
        level: u8,
        span: Range<usize>,
    ) -> Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        match self.layer_set.holder(place)? {
            Some(layer) => {
                let (ordinal, has_arrived) = (place.ordinal, place.serial != from);
                self.steps.push(Step { layer, ordinal, level, span, has_arrived })
            }
            None if place == NodePointer::EMPTY => self.located.empty.extend(&self.walking[span]),
            None => self.located.in_base.extend_from_slice(&self.walking[span]),
        }
        Ok(())
    }
}
