//! Batched reads of the base, which wait for cold pages without blocking their thread.

use super::{Base, PartId, Record};
use crate::keys::Candidates;
use crate::record::{self, Group, NodeAt};
use forkwood_disk::Prefetch;
use forkwood_trees::{Error, Field, LeafIndex, Result, TreeId};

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

    /// For each key, a few indices, one of which holds the largest folded key that is at most it.
    pub async fn low_candidates(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<Candidates>> {
        self.parts[1].keys[tree.at()].low_candidates(keys).await
    }

    /// For each value, a few indices that include its lowest folded one from `from` on.
    pub async fn find_candidates(
        &self,
        tree: TreeId,
        values: &[Field],
        from: LeafIndex,
    ) -> Result<Vec<Candidates>> {
        self.parts[1].keys[tree.at()].find_candidates(values, from).await
    }

    /// Hands each record's bytes to `decode`, which checks them.
    async fn records(
        &self,
        tree: TreeId,
        count: usize,
        record: impl Fn(usize) -> Record,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let layout = &self.layouts[tree.at()];
        for first in (0..count).step_by(SLICE_RECORDS) {
            if first > 0 {
                tokio::task::yield_now().await;
            }
            let places = first..count.min(first + SLICE_RECORDS);
            let mut prefetch = Prefetch::new();
            for place in places.clone() {
                let spot = layout.locate(record(place));
                prefetch
                    .want(&self.parts[spot.part.at()].file(tree, spot.column).map(), spot.bytes);
            }
            prefetch.wait().await?;
            for place in places {
                let spot = layout.locate(record(place));
                let map = self.parts[spot.part.at()].file(tree, spot.column).map();
                decode(place, map.get(spot.bytes).unwrap_or_default())
                    .map_err(|error| in_part(error, tree, spot.part))?;
            }
        }
        Ok(())
    }

    /// The key of a folded leaf. It blocks, and is for the writer, which no fold can race.
    pub(super) fn key_at(&self, tree: TreeId, index: LeafIndex) -> Result<Field> {
        let layout = &self.layouts[tree.at()];
        let group = index.0 >> record::group_level(layout.kind);
        let spot = layout.locate(Record::Group(group));
        let map = self.parts[spot.part.at()].file(tree, spot.column).map();
        let group = Group::decode(layout.kind, group, map.get(spot.bytes).unwrap_or_default());
        Ok(group.map_err(|error| in_part(error, tree, spot.part))?.leaf(index.0).key)
    }
}

#[cold]
fn in_part(error: Error, tree: TreeId, part: PartId) -> Error {
    error.code.because(format!("tree {tree} in the base's {part}: {}", error.message))
}
