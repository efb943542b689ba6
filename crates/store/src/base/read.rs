//! Batched reads of the base, which wait for cold pages and other servers without blocking.

use super::records::Maps;
use super::{Base, PartId, Record};
use crate::keys::{Candidates, Search};
use crate::record::{self, Group, NodeAt};
use forkwood_disk::Prefetch;
use forkwood_trees::{Field, LeafIndex, Result, TreeId};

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

    /// For each key, a few indices. If its low leaf is folded, that is one of them.
    pub async fn low_candidates(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<Candidates>> {
        self.search(tree, Search::Low, keys).await
    }

    /// For each value, a few indices that include its lowest folded one from `from` on.
    pub async fn find_candidates(
        &self,
        tree: TreeId,
        values: &[Field],
        from: LeafIndex,
    ) -> Result<Vec<Candidates>> {
        self.search(tree, Search::Find { from }, values).await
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
        let has_short_tiles = parts.iter().flatten().any(|part| part.has_short_tiles(layout));
        let mut elsewhere = Vec::new();
        for first in (0..count).step_by(SLICE_RECORDS) {
            if first > 0 {
                tokio::task::yield_now().await;
            }
            let places = first..count.min(first + SLICE_RECORDS);
            let (mut prefetch, mut maps) = (Prefetch::new(), Maps::default());
            if has_short_tiles {
                for record in places.clone().map(&record) {
                    if let Some(part) = &parts[layout.locate(record).part.at()] {
                        part.want_mark(&mut prefetch, layout, record);
                    }
                }
                std::mem::take(&mut prefetch).wait().await?;
            }
            for record in places.clone().map(&record) {
                let spot = layout.locate(record);
                if let Some(part) = &parts[spot.part.at()] {
                    part.want(&mut prefetch, &mut maps, layout, record, spot);
                }
            }
            prefetch.wait().await?;
            for place in places {
                let spot = layout.locate(record(place));
                let Some(part) = &parts[spot.part.at()] else {
                    elsewhere.push(place);
                    continue;
                };
                let read = |bytes: &[u8]| decode(place, bytes);
                if let Err(error) =
                    part.with_record_at(&mut maps, layout, record(place), spot, read)
                {
                    let error = self.damaged_record(tree, record(place), error);
                    if self.remote.is_none() || part.id == PartId::TOP {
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
    ) -> Result<Vec<Candidates>> {
        if self.layouts[tree.at()].parts > 1 {
            let found = Box::pin(self.search_parts(tree, search, keys)).await?;
            return Ok(found.into_iter().map(|suggestion| suggestion.candidates).collect());
        }
        let part = self.part(PartId(1))?;
        let index = part.keys(tree).expect("a whole part indexes every tree");
        index
            .candidates(search, keys)
            .await
            .map_err(|error| self.damaged_keys(part.id, tree, error))
    }
}
