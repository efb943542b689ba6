//! Prefetching what a request needs of a spread base, so that it waits for the holders once, and
//! of a cold one, so that all its reads go to the disk at once.
//!
//! What a read or a write needs from the base does not depend on the writes before it. So all of it
//! is fetched before the request runs.

use super::View;
use super::look_ahead::LookAhead;
use crate::forest::kept_paths::{FEWEST_KEYS, ListPaths};
use forkwood_state::base::fetched::Retained;
use forkwood_state::base::query::{Query, Wanted};
use forkwood_state::keys::Search;
use forkwood_trees::{Field, LeafIndex, Op, Read, TreeId, Write};
use std::sync::{Weak, atomic::Ordering::Relaxed};

/// Bounds what a request's reads keep at hand, to about 4 MB. The rest is fetched as it is needed.
const MAX_QUERIES: usize = 4096;
/// Bounds what is fetched for a request's writes, whose paths their trail goes on to keep.
const MAX_WRITTEN_ITEMS: usize = 8192;
/// What one request sends to the disk ahead of time. Its own batches of reads are no larger.
pub(crate) const MAX_READ_AHEAD: usize = 512;
/// The operations that are prefetched together.
pub(super) const OPS_PER_PREFETCH: usize = 2048;

/// Cuts `ops` into the runs that are prefetched together. Each write that one prefetch left out
/// would wait for the holders by itself.
pub(crate) fn stretches(mut ops: &[Op]) -> impl Iterator<Item = &[Op]> {
    std::iter::from_fn(move || {
        let mut items = 0;
        let fits = |op: &&Op| {
            items += if let Op::Write(write) = op { write.item_count() } else { 0 };
            items <= MAX_WRITTEN_ITEMS
        };
        let length = ops.iter().take(OPS_PER_PREFETCH).take_while(fits).count();
        ops.split_off(..length.max(1))
    })
}

/// Is shown each query of a round as soon as its answer is at hand.
pub(crate) type Arrived<'a> = &'a (dyn Fn(&Query) + Sync);

/// What a fork's request adds to a prefetch.
#[derive(Default)]
pub(crate) struct Fetching<'a> {
    pub look_ahead: Option<&'a LookAhead>,
    pub arrived: Option<Arrived<'a>>,
    /// Whether the leaves that the fork has added may be gone by the time of its writes.
    pub may_revert: bool,
}

impl View {
    /// Keeps what it has fetched at hand for as long as the result lives. With a whole base it
    /// only starts the reads of cold leaves.
    pub(crate) async fn prefetch<'a>(
        &self,
        writes: impl Iterator<Item = &'a Write> + Clone,
        reads: impl Iterator<Item = &'a Read>,
        Fetching { look_ahead, arrived, may_revert }: Fetching<'_>,
    ) -> Retained {
        let base = &self.block.forest.base;
        if base.searches_alone() {
            if forkwood_disk::is_churning() && writes.clone().nth(1).is_some() {
                Box::pin(self.read_ahead(writes, reads)).await;
            }
            return Retained::default();
        }
        let mut queries = Vec::new();
        reads.for_each(|read| self.add_queries(read, &mut queries));
        let is_in_block =
            |&(tree, key): &(TreeId, Field)| may_revert || !self.adds_low_leaf(tree, key);
        let written = self.keys_to_look_up(writes.clone()).take(MAX_WRITTEN_ITEMS);
        let for_reads = queries.len();
        queries.extend(written.filter(is_in_block).map(to_change));
        for cursor in &self.cursors {
            let mut lists = writes.clone().flat_map(|write| &write.trees);
            if let Some(end) = self.beside_end(cursor.tree)
                && let Some((_, items)) = lists.find(|(tree, _)| *tree == cursor.tree)
                && !cursor.may_follow_published(&self.block, items)
            {
                queries.push(end);
            }
        }
        if queries.len() > for_reads && self.block.forest.kept_paths.has_any() {
            // The trees' ends came with its lists.
            let mut at_hand = base.are_at_hand(&queries[for_reads..]);
            let is_kept = |it: &mut Query| {
                at_hand.next() == Some(true) || matches!(it.wanted, Wanted::Record(_))
            };
            queries.extract_if(for_reads.., is_kept).for_each(drop);
        }
        match (look_ahead, arrived) {
            (Some(look_ahead), _) => Box::pin(look_ahead.prefetch(base, &queries)).await,
            (None, Some(arrived)) => Box::pin(base.prefetch_by_reply(&queries, arrived)).await,
            (None, None) => Box::pin(base.prefetch(&queries)).await,
        }
    }

    /// Whether the client that reads so many values may go on to write them.
    pub(super) fn may_keep_paths(&self, keys: usize) -> bool {
        let forest = &self.block.forest;
        keys >= FEWEST_KEYS
            && !forest.base.searches_alone()
            && self.block.past.is_none()
            && forest.kept_paths.are_expected()
    }

    /// Fetches what writes to `keys` would, and leaves that in `kept`. The first step of a list also
    /// brings what is beside each tree's end.
    pub(super) async fn fetch_paths(&self, tree: TreeId, keys: &[Field], kept: &Weak<ListPaths>) {
        let Some(kept) = kept.upgrade() else { return };
        let searches = keys.iter().filter_map(|key| self.search(tree, Search::Low, *key));
        let mut queries = Vec::from_iter(searches.map(|query| Query { with_path: true, ..query }));
        if !kept.has_ends.swap(true, Relaxed) {
            queries.extend(self.block.forest.trees().filter_map(|tree| self.beside_end(tree)));
        }
        let fetched = self.block.forest.base.prefetch(&queries).await;
        kept.replies.lock().push(fetched);
    }

    /// Adds what [`View::prefetch`] may ask for a request whose turn has yet to come.
    pub(crate) fn add_later_queries<'a>(
        &self,
        writes: impl Iterator<Item = &'a Write>,
        reads: impl Iterator<Item = &'a Read>,
        with_keys: bool,
        queries: &mut Vec<Query>,
    ) {
        reads.for_each(|read| self.add_queries(read, queries));
        for (tree, items) in writes.flat_map(|write| &write.trees) {
            let Ok(spec) = self.spec(*tree) else { continue };
            queries.extend(self.beside_end(*tree).filter(|end| !queries.contains(end)));
            if with_keys && spec.kind.is_indexed() {
                let room = MAX_QUERIES.saturating_sub(queries.len());
                let filled = items.iter().take(room).filter(|item| !item.is_empty());
                queries.extend(filled.map(|item| to_change((*tree, item.key))));
            }
        }
    }

    /// Hashing new leaves needs the nodes beside the tree's end. Only the base's last stripe has
    /// any.
    pub(crate) fn beside_end(&self, tree: TreeId) -> Option<Query> {
        self.block.forest.base.position_query(tree, self.block.size(tree), true)
    }

    /// Starts the reads of several writes, which would otherwise wait for the disk one after
    /// another. For a single write, the second search of the index costs more than it saves.
    async fn read_ahead<'a>(
        &self,
        writes: impl Iterator<Item = &'a Write> + Clone,
        reads: impl Iterator<Item = &'a Read>,
    ) {
        let written: Vec<_> = self.keys_to_look_up(writes).take(MAX_READ_AHEAD).collect();
        if written.is_empty() {
            return;
        }
        let mut queries = Vec::new();
        reads.take(MAX_READ_AHEAD).for_each(|read| self.add_queries(read, &mut queries));
        queries.extend(written.into_iter().map(to_change));
        queries.truncate(MAX_READ_AHEAD);
        self.block.forest.base.read_ahead(&queries).await;
    }

    /// Adds what `read` needs of the base to `queries`. An invalid read adds nothing.
    fn add_queries(&self, read: &Read, queries: &mut Vec<Query>) {
        let room = MAX_QUERIES.saturating_sub(queries.len());
        match *read {
            Read::Leaf { tree, index } | Read::Path { tree, index } if room > 0 => {
                let with_path = matches!(read, Read::Path { .. });
                queries.extend(self.block.forest.base.position_query(tree, index.0, with_path));
            }
            Read::LowLeaf { tree, key } if room > 0 => {
                queries.extend(self.search(tree, Search::Low, key))
            }
            Read::Find { tree, ref values, from } => {
                let search = |value: &Field| self.search(tree, Search::Find { from }, *value);
                queries.extend(values.iter().take(room).filter_map(search));
            }
            // It makes its own round, whose replies outlast the request.
            Read::Values { ref keys, .. } if self.may_keep_paths(keys.len()) => {}
            // Longer lists are asked for in steps that all leave at once, on any idle cores.
            Read::Get { tree, ref keys, .. }
            | Read::Values { tree, ref keys }
            | Read::Multiproof { tree, ref keys }
                if keys.len() <= room =>
            {
                let with_path =
                    matches!(read, Read::Get { paths: true, .. } | Read::Multiproof { .. });
                let first = Search::Find { from: LeafIndex(0) };
                let searches = keys.iter().filter_map(|key| self.search(tree, first, *key));
                queries.extend(searches.map(|query| Query { with_path, ..query }));
                // A leaf that is newer than the base has its other siblings there.
                if with_path && self.spec(tree).is_ok() {
                    queries.extend(self.beside_end(tree));
                }
            }
            _ => {}
        }
    }

    /// Whether the low leaf of `key` is one that this view's own writes have added.
    fn adds_low_leaf(&self, tree: TreeId, key: Field) -> bool {
        self.cursors[tree.at()].logs().low_leaf(key).is_some()
    }

    /// The query for a search, or `None` if this view's own writes answer it.
    fn search(&self, tree: TreeId, search: Search, key: Field) -> Option<Query> {
        if self.spec(tree).ok()?.kind.is_indexed() {
            return (!self.adds_low_leaf(tree, key)).then(|| Query::key(tree, Search::Low, key));
        }
        (search != Search::Low && !key.is_zero()).then(|| Query::key(tree, search, key))
    }
}

/// A write changes its low leaves, so hashing will need the nodes beside their paths.
fn to_change((tree, key): (TreeId, Field)) -> Query {
    Query { with_path: true, ..Query::key(tree, Search::Low, key) }
}
