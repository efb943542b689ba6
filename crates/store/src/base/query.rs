//! Reads of parts on behalf of another server.

use super::layout::{Layout, STRIPE_LEVEL};
use super::part::Part;
use super::records::Maps;
use super::{Base, Folding, PartId, Record, not_held};
use crate::keys::{FoldedKeys, Search, Suggestion};
use crate::peers::decode;
use crate::record::{NodeAt, group_level};
use bytes::Bytes;
use forkwood_disk::Prefetch;
use forkwood_trees::{BlockNumber, Code, Field, MAX_TREE_SIZE, Result, TreeId, TreeKind};
use futures::future::join;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Query {
    pub part: PartId,
    pub tree: TreeId,
    pub wanted: Wanted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Wanted {
    Record(Record),
    /// What [`path_records`] lists for that group. Any of them may be missing or torn.
    Path(u64),
    Candidates(Search, Field),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply<Records = Bytes> {
    /// The last fold finished before the read, and the newest one started by its end.
    pub folding: Folding,
    /// The records, one after the other, unchecked.
    pub records: Records,
    pub suggestion: Suggestion,
}

/// All that a path through `group` needs from its stripe: the group, its root, and from the bottom
/// the nodes beside the path.
pub fn path_records(kind: TreeKind, group: u64) -> impl Iterator<Item = Record> {
    let lowest = group_level(kind);
    let sibling = move |level| NodeAt { level, position: group >> (level - lowest) ^ 1 };
    let root = NodeAt { level: lowest, position: group };
    let nodes = [root].into_iter().chain((lowest..STRIPE_LEVEL).map(sibling));
    [Record::Group(group)].into_iter().chain(nodes.map(Record::Node))
}

impl Query {
    pub fn record(layout: &Layout, record: Record) -> Self {
        Self { part: layout.locate(record).part, tree: layout.tree, wanted: Wanted::Record(record) }
    }

    pub fn path(layout: &Layout, group: u64) -> Self {
        Self { wanted: Wanted::Path(group), ..Self::record(layout, Record::Group(group)) }
    }

    /// The first record of the reply.
    pub fn first_record(&self) -> Option<Record> {
        match self.wanted {
            Wanted::Record(record) => Some(record),
            Wanted::Path(group) => Some(Record::Group(group)),
            Wanted::Candidates(..) => None,
        }
    }

    fn records(&self, kind: TreeKind) -> impl Iterator<Item = Record> {
        let path = if let Wanted::Path(group) = self.wanted { Some(group) } else { None };
        let rest = path.into_iter().flat_map(move |group| path_records(kind, group).skip(1));
        self.first_record().into_iter().chain(rest)
    }
}

impl Reply {
    /// Checks that it answers `query`, from a part that is folded at least to `folded`.
    pub fn check(&self, query: &Query, kind: TreeKind, folded: BlockNumber) -> Result<()> {
        match query.wanted {
            _ if self.folding.folded < folded => {
                Err(Code::Unavailable.because("its holder is behind"))
            }
            Wanted::Record(record) => record.check(kind, &self.records),
            Wanted::Path(_) | Wanted::Candidates(..) => Ok(()),
        }
    }
}

pub fn encode_replies(replies: &[Result<Reply>]) -> Bytes {
    let room = replies.iter().flatten().map(|reply| reply.records.len() + 32).sum();
    postcard::to_extend(replies, Vec::with_capacity(room)).expect("a reply is plain data").into()
}

/// The replies share the message's memory.
pub fn decode_replies(message: &Bytes) -> Result<Vec<Result<Reply>>> {
    let share = |Reply::<&[u8]> { folding, records, suggestion }| {
        let records = message.slice_ref(records);
        Reply { folding, records, suggestion }
    };
    Ok(decode::<Vec<Result<_>>>(message)?.into_iter().map(|reply| reply.map(share)).collect())
}

/// What can be read on this server at one moment.
pub(crate) struct Sources {
    parts: Arc<Vec<Option<Arc<Part>>>>,
}

impl Sources {
    /// What here can answer the query.
    pub fn of(&self, query: &Query) -> Option<&Part> {
        self.parts.get(query.part.at())?.as_deref()
    }
}

/// A query that fits a part which is here.
struct Accepted<'a> {
    place: usize,
    query: &'a Query,
    part: &'a Part,
    layout: &'a Layout,
    folding: Folding,
}

impl Base {
    pub(crate) fn sources(&self) -> Sources {
        Sources { parts: self.parts.load_full() }
    }

    /// One reply for each query. All of them wait for the disk together.
    pub(crate) async fn answer(&self, queries: &[Query]) -> Vec<Result<Reply>> {
        let sources = self.sources();
        let (mut replies, mut by_key, mut by_position) = (Vec::new(), Vec::new(), Vec::new());
        for (place, query) in queries.iter().enumerate() {
            replies.push(self.accept(place, query, sources.of(query)).map(|accepted| {
                let list = query.first_record().map_or(&mut by_key, |_| &mut by_position);
                list.push(accepted);
                Reply::default()
            }));
        }
        let (candidates, records) = join(self.search_all(&by_key), read_all(&by_position)).await;

        // The samples of `started` must not be taken ahead of the reads above.
        std::sync::atomic::fence(std::sync::atomic::Ordering::Acquire);
        let found = by_key.iter().zip(candidates).chain(by_position.iter().zip(records));
        for (accepted, reply) in found {
            let folding = Folding { started: accepted.part.folding().started, ..accepted.folding };
            replies[accepted.place] = reply.map(|reply| Reply { folding, ..reply });
        }
        replies
    }

    fn accept<'a>(
        &'a self,
        place: usize,
        query: &'a Query,
        part: Option<&'a Part>,
    ) -> Result<Accepted<'a>> {
        let (part, layout) = (part.ok_or_else(|| not_held(query.part))?, self.layout(query.tree)?);
        let fits = query.first_record().map_or(part.id != PartId::TOP, |record| {
            record.is_stored(layout.kind, MAX_TREE_SIZE) && layout.locate(record).part == part.id
        });
        if !fits {
            return Err(Code::InvalidArgument.because("the query does not fit its part"));
        }
        Ok(Accepted { place, query, part, layout, folding: part.folding() })
    }

    async fn search_all(&self, queries: &[Accepted<'_>]) -> Vec<Result<Reply>> {
        let asked = |&Accepted { query, part, .. }: &Accepted| {
            let Wanted::Candidates(search, key) = query.wanted else {
                unreachable!("queries by position are in another list")
            };
            (part.keys(query.tree).expect("it was accepted"), search, key)
        };
        match FoldedKeys::suggestions(queries.iter().map(asked)).await {
            Ok(found) => {
                let reply = |suggestion| Ok(Reply { suggestion, ..Reply::default() });
                found.into_iter().map(reply).collect()
            }
            Err((place, error)) => {
                let Query { part, tree, .. } = *queries[place].query;
                vec![Err(self.damaged_keys(part, tree, error)); queries.len()]
            }
        }
    }
}

async fn read_all(queries: &[Accepted<'_>]) -> Vec<Result<Reply>> {
    if let Err(error) = warm(queries).await {
        return vec![Err(error); queries.len()];
    }
    let length = |&Accepted { query, layout, .. }: &Accepted| -> usize {
        query.records(layout.kind).map(|record| record.bytes(layout.kind)).sum()
    };
    let mut bytes = Vec::with_capacity(queries.iter().map(length).sum());
    for &Accepted { query, part, layout, .. } in queries {
        let mut maps = Maps::default();
        for record in query.records(layout.kind) {
            let end = bytes.len() + record.bytes(layout.kind);
            let copy = |found: &[u8]| bytes.extend_from_slice(found);
            part.with_record_at(&mut maps, layout, record, layout.locate(record), copy);
            bytes.resize(end, 0);
        }
    }
    let mut bytes = Bytes::from(bytes);
    let reply = |query| Ok(Reply { records: bytes.split_to(length(query)), ..Reply::default() });
    queries.iter().map(reply).collect()
}

async fn warm(queries: &[Accepted<'_>]) -> Result<()> {
    let mut prefetch = Prefetch::new();
    for &Accepted { query, part, layout, .. } in queries {
        // The records of a path that lie in a tile all lie in its group's.
        query.first_record().into_iter().for_each(|r| part.want_mark(&mut prefetch, layout, r));
    }
    std::mem::take(&mut prefetch).wait().await?;
    for &Accepted { query, part, layout, .. } in queries {
        let mut maps = Maps::default();
        for record in query.records(layout.kind) {
            part.want(&mut prefetch, &mut maps, layout, record, layout.locate(record));
        }
    }
    Ok(prefetch.wait().await?)
}
