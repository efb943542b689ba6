//! A read of one part on behalf of another server.

use super::records::Maps;
use super::{Base, Folding, PartId, Record};
use crate::keys::Candidates;
use bytes::Bytes;
use forkwood_disk::Prefetch;
use forkwood_trees::{
    BlockNumber, Code, Field, LeafIndex, MAX_TREE_SIZE, Result, TreeId, TreeKind,
};
use serde::{Deserialize, Serialize};

/// The most records or keys in one query.
pub const QUERY_ITEMS: usize = 512;

#[derive(Debug, Serialize, Deserialize)]
pub struct Query {
    pub part: PartId,
    pub tree: TreeId,
    pub wanted: Wanted,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Wanted {
    /// The reader needs the first `needed`. The others may be missing or torn.
    Records {
        records: Vec<Record>,
        needed: usize,
    },
    Candidates(Search, Vec<Field>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Search {
    Low,
    Find { from: LeafIndex },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// The last fold finished before the read, and the newest one started by its end.
    pub folding: Folding,
    /// The records, one after the other, unchecked.
    pub records: Bytes,
    pub candidates: Vec<Candidates>,
}

impl Query {
    pub fn items(&self) -> usize {
        match &self.wanted {
            Wanted::Records { records, .. } => records.len(),
            Wanted::Candidates(_, keys) => keys.len(),
        }
    }
}

impl Reply {
    /// Checks that it answers `query` in full, from a part that is folded at least to `folded`.
    pub fn check(&self, query: &Query, kind: TreeKind, folded: BlockNumber) -> Result<()> {
        match &query.wanted {
            _ if self.folding.folded < folded => {
                Err(Code::Unavailable.because("its holder is behind"))
            }
            Wanted::Records { records, needed } => {
                let mut rest = &self.records[..];
                records[..*needed].iter().try_for_each(|record| {
                    record.check(kind, rest.split_off(..record.bytes(kind)).unwrap_or_default())
                })
            }
            Wanted::Candidates(_, keys) if keys.len() == self.candidates.len() => Ok(()),
            Wanted::Candidates(..) => Err(Code::Corrupt.because("its holder's reply is cut short")),
        }
    }
}

impl Base {
    pub(crate) async fn answer(&self, query: &Query) -> Result<Reply> {
        let (part, layout) = (self.part(query.part)?, self.layout(query.tree)?);
        let invalid = || Err(Code::InvalidArgument.because("the query does not fit its part"));
        let mut reply = Reply { folding: part.folding(), ..Reply::default() };
        match &query.wanted {
            _ if query.items() > QUERY_ITEMS => return invalid(),
            Wanted::Candidates(..) if part.id == PartId::TOP => return invalid(),
            Wanted::Candidates(search, keys) => {
                reply.candidates = self.search_part(&part, query.tree, *search, keys).await?;
            }
            Wanted::Records { records, .. } => {
                let mut prefetch = Prefetch::new();
                for &record in records {
                    if !record.is_stored(layout.kind, MAX_TREE_SIZE)
                        || layout.locate(record).part != part.id
                    {
                        return invalid();
                    }
                    part.want_mark(&mut prefetch, layout, record);
                }
                std::mem::take(&mut prefetch).wait().await?;
                for &record in records {
                    part.want(
                        &mut prefetch,
                        &mut Maps::default(),
                        layout,
                        record,
                        layout.locate(record),
                    );
                }
                prefetch.wait().await?;
                let mut bytes = Vec::new();
                for &record in records {
                    let end = bytes.len() + record.bytes(layout.kind);
                    part.with_record(layout, record, |found| bytes.extend_from_slice(found));
                    bytes.resize(end, 0);
                }
                reply.records = bytes.into();
            }
        }
        // The sample of `started` must not be taken ahead of the reads above.
        std::sync::atomic::fence(std::sync::atomic::Ordering::Acquire);
        reply.folding.started = part.folding().started;
        Ok(reply)
    }
}
