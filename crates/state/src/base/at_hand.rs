//! Reading records and searching keys of several trees at once, as far as they are here or fetched.
//!
//! These reads note no damage and ask no other server. A caller that gets an error turns to the
//! reads of one tree, which do.

use super::query::Query;
use super::records::RecordBatch;
use super::{Base, Record};
use crate::keys::{Candidates, IndexSnapshot, Search};
use forkwood_trees::{Code, Error, Field, Result, TreeId};
use smallvec::SmallVec;

impl Base {
    /// Hands the bytes of each wanted record to `decode`, with its tag. `decode` checks them.
    pub async fn records_of_trees(
        &self,
        wants: impl Iterator<Item = (usize, TreeId, Record)> + Clone,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let parts = self.parts.load();
        let locate = |tree: TreeId, record| {
            let layout = &self.layouts[tree.at()];
            let spot = layout.locate(record);
            (parts.get(spot.part), layout, spot)
        };
        let mut batch = RecordBatch::default();
        for (_, tree, record) in wants.clone() {
            if let (Some(part), layout, spot) = locate(tree, record) {
                batch.want(part, layout, record, spot);
            }
        }
        batch.wait().await?;
        let mut elsewhere = SmallVec::<[_; 32]>::new();
        for (tag, tree, record) in wants {
            match locate(tree, record) {
                (Some(part), layout, spot) => {
                    batch.with_record(part, layout, record, spot, |bytes| decode(tag, bytes))?;
                }
                _ => elsewhere.push((tag, tree, record)),
            }
        }
        let mut decoded = Ok(());
        if !elsewhere.is_empty() {
            let wants = elsewhere.iter().rev().copied();
            self.fetched.with_records(&self.layouts, wants, self.folded(), |tag, bytes| {
                if decoded.is_ok() {
                    decoded = bytes.ok_or_else(not_here).and_then(|bytes| decode(tag, bytes));
                }
            });
        }
        decoded
    }

    /// The candidates of each key, from its tree's index or from its holders' replies.
    pub async fn search_trees(
        &self,
        asked: impl Iterator<Item = (TreeId, Search, &Field)> + Clone,
    ) -> Result<Vec<Candidates>> {
        if !self.searches_alone() {
            let queries = asked.map(|(tree, search, key)| Query::key(tree, search, *key));
            let fetched = self.fetched.candidates(queries, self.folded());
            return fetched.into_iter().collect::<Option<_>>().ok_or_else(not_here);
        }
        let mut snapshots = SmallVec::<[_; 4]>::new();
        for (tree, ..) in asked.clone() {
            if snapshots.iter().all(|(taken, _)| *taken != tree) {
                let index = self.indexes[tree.at()].load();
                let index =
                    index.as_ref().filter(|index| index.covers_all(&self.layouts[tree.at()]));
                snapshots.push((tree, index.ok_or_else(not_here)?.keys.snapshot()));
            }
        }
        let in_snapshot = |(tree, search, key)| {
            let (_, snapshot) = snapshots.iter().find(|(taken, _)| *taken == tree)?;
            Some((snapshot, search, key))
        };
        IndexSnapshot::candidates(asked.filter_map(in_snapshot)).await.map_err(|(_, error)| error)
    }
}

fn not_here() -> Error {
    Code::Unavailable.because("some of the base or its key index is not here")
}
