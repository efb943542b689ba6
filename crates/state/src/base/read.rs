//! Batched reads of the base, which wait for cold pages and other servers without blocking.

use super::fetched::Retained;
use super::query::Query;
use super::records::RecordBatch;
use super::{Base, PartId, Record};
use crate::keys::{Candidates, Search};
use crate::record::{self, Group, NodeAt};
use forkwood_trees::{Code, Field, LeafIndex, Result, TreeId};

/// Records read between two yields: tens of microseconds if warm, one wait for the disk if not.
const SLICE_RECORDS: usize = 512;

impl Base {
    pub async fn nodes(&self, tree: TreeId, at: &[NodeAt]) -> Result<Vec<Field>> {
        let mut hashes = vec![Field::ZERO; at.len()];
        let decode = |place: usize, bytes: &[u8]| {
            hashes[place] = record::decode_node(at[place], bytes)?;
            Ok(())
        };
        self.records(tree, at.len(), |place| Record::Node(at[place]), decode).await?;
        Ok(hashes)
    }

    /// Visits each group once, with its place in `groups`, in no fixed order.
    pub async fn groups(
        &self,
        tree: TreeId,
        groups: &[u64],
        mut visit: impl FnMut(usize, Group<'_>) + Send,
    ) -> Result<()> {
        let kind = self.layouts[tree.at()].kind;
        let decode = |place: usize, bytes: &[u8]| {
            visit(place, Group::decode(kind, groups[place], bytes)?);
            Ok(())
        };
        self.records(tree, groups.len(), |place| Record::Group(groups[place]), decode).await
    }

    /// For each key, a few indices. If its low leaf is folded, that is one of them. Groups that
    /// come from other servers, with their paths if asked, are at hand while `fetched` lives.
    pub async fn low_candidates(
        &self,
        tree: TreeId,
        keys: &[Field],
        with_path: bool,
        fetched: &mut Retained,
    ) -> Result<Vec<Candidates>> {
        self.search(tree, Search::Low, keys, with_path, fetched).await
    }

    /// [`Base::low_candidates`] without asking another server: none for a key that would need one.
    pub async fn low_candidates_at_hand(
        &self,
        tree: TreeId,
        keys: &[Field],
        with_path: bool,
    ) -> Result<Vec<Candidates>> {
        if let Some(found) = self.search_own_index(tree, Search::Low, keys).await {
            return found;
        }
        let query = |key: &Field| Query { with_path, ..Query::key(tree, Search::Low, *key) };
        let at_hand = self.fetched.candidates(keys.iter().map(query), self.folded());
        Ok(at_hand.into_iter().map(Option::unwrap_or_default).collect())
    }

    /// For each value, a few indices that include its lowest folded one from `from` on.
    pub async fn find_candidates(
        &self,
        tree: TreeId,
        values: &[Field],
        from: LeafIndex,
    ) -> Result<Vec<Candidates>> {
        Ok(self.search_values(tree, values, from).await?.0)
    }

    /// [`Base::find_candidates`], and a handle that keeps their groups at hand.
    pub async fn search_values(
        &self,
        tree: TreeId,
        values: &[Field],
        from: LeafIndex,
    ) -> Result<(Vec<Candidates>, Retained)> {
        let mut fetched = Retained::default();
        let found = self.search(tree, Search::Find { from }, values, false, &mut fetched).await?;
        Ok((found, fetched))
    }

    /// Hands each record's bytes to `decode`, which checks them.
    async fn records(
        &self,
        tree: TreeId,
        count: usize,
        record: impl Fn(usize) -> Record,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (layout, parts) = (&self.layouts[tree.at()], self.parts.load());
        let mut elsewhere = Vec::new();
        for first in (0..count).step_by(SLICE_RECORDS) {
            if first > 0 {
                tokio::task::yield_now().await;
            }
            let places = first..count.min(first + SLICE_RECORDS);
            let mut batch = RecordBatch::default();
            for record in places.clone().map(&record) {
                let spot = layout.locate(record);
                if let Some(part) = parts.get(spot.part) {
                    batch.want(part, layout, record, spot);
                }
            }
            batch.wait().await?;
            for place in places {
                let spot = layout.locate(record(place));
                let Some(part) = parts.get(spot.part) else {
                    elsewhere.push(place);
                    continue;
                };
                let read = |bytes: &[u8]| decode(place, bytes);
                if let Err(error) = batch.with_record(part, layout, record(place), spot, read) {
                    let error = self.damaged_record(tree, record(place), error);
                    if self.searches_alone() || part.id == PartId::TOP {
                        return Err(error);
                    }
                    elsewhere.push(place);
                }
            }
        }
        if elsewhere.is_empty() {
            return Ok(());
        }
        Box::pin(self.remote_records(tree, elsewhere, record, decode)).await
    }

    async fn search(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
        with_path: bool,
        fetched: &mut Retained,
    ) -> Result<Vec<Candidates>> {
        if let Some(found) = self.search_own_index(tree, search, keys).await {
            return found;
        }
        let query = |key: &Field| Query { with_path, ..Query::key(tree, search, *key) };
        let queries: Vec<Query> = keys.iter().map(query).collect();
        Box::pin(self.remote_search(&queries, fetched)).await
    }

    /// Whether look-ups by key involve no other server. Such a base has every part. It may cease to
    /// be one at any moment, so whoever then fails to find a part must turn to the holders.
    #[inline]
    pub fn searches_alone(&self) -> bool {
        self.holders.get().is_none()
    }

    /// `None` unless it [searches alone](Base::searches_alone).
    async fn search_own_index(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Option<Result<Vec<Candidates>>> {
        // This comes first, since the index is dropped only after the holders are known.
        let index = self.indexes[tree.at()].load();
        if !self.searches_alone() {
            return None;
        }
        let Some(index) = index.as_ref().filter(|it| it.covers_all(&self.layouts[tree.at()]))
        else {
            let message = format!("the key index of tree {tree} is being built again");
            return Some(Err(Code::Unavailable.because(message)));
        };
        Some(index.keys.candidates(search, keys).await.map_err(|it| self.damaged_keys(tree, it)))
    }
}
