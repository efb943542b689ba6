//! Batched reads of the base, which wait for cold pages and other servers without blocking.

use super::layout::STRIPE_LEVEL;
use super::part::Part;
use super::query::{QUERY_ITEMS, Query, Reply, Search, Wanted};
use super::records::Maps;
use super::{Base, PartId, Record};
use crate::keys::Candidates;
use crate::record::{self, Group, NodeAt};
use crate::spread::{Remote, ahead};
use forkwood_disk::Prefetch;
use forkwood_trees::{Code, Field, LeafIndex, Result, TreeId};
use futures::{StreamExt, stream};
use std::collections::BTreeMap;

/// Records read between two yields: tens of microseconds if warm, one wait for the disk if not.
const SLICE_RECORDS: usize = 512;
/// Queries that one read has under way at a time.
const QUERIES_AT_ONCE: usize = 64;

/// For each part, the places in a batch that belong to it.
#[derive(Default)]
struct ByPart(BTreeMap<PartId, Vec<usize>>);

impl ByPart {
    fn add(&mut self, part: PartId, place: usize) {
        self.0.entry(part).or_default().push(place);
    }

    fn queries(&self, width: usize) -> impl Iterator<Item = (PartId, &[usize])> {
        self.0.iter().flat_map(move |(&part, places)| places.chunks(width).map(move |p| (part, p)))
    }
}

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
        let mut elsewhere = ByPart::default();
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
                    elsewhere.add(spot.part, place);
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
                    elsewhere.add(part.id, place);
                }
            }
        }
        if elsewhere.0.is_empty() {
            return Ok(());
        }
        Box::pin(self.remote_records(tree, elsewhere, record, decode)).await
    }

    async fn remote_records(
        &self,
        tree: TreeId,
        mut wanted: ByPart,
        record: impl Fn(usize) -> Record,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (kind, reads_ahead) = (self.layouts[tree.at()].kind, ahead::is_wanted());
        let remote = self.remote()?;
        {
            let (kept, folded) = (remote.read_ahead.read(), self.folded());
            let mut is_kept = |place| {
                kept.get(tree, record(place), folded)
                    .is_some_and(|bytes| decode(place, bytes).is_ok())
            };
            wanted.0.values_mut().for_each(|places| places.retain(|&place| !is_kept(place)));
        }
        let records_for = |places: &[usize]| {
            let needed = places.iter().map(|&place| record(place));
            let ahead =
                needed.clone().filter(|_| reads_ahead).flat_map(|r| ahead::beside_path(kind, r));
            needed.chain(ahead).collect::<Vec<_>>()
        };
        let width =
            if reads_ahead { QUERY_ITEMS / usize::from(STRIPE_LEVEL + 2) } else { QUERY_ITEMS };
        let ask = |(part, places): (PartId, &[usize])| {
            let wanted = Wanted::Records { records: records_for(places), needed: places.len() };
            Box::pin(self.ask_holder(Query { part, tree, wanted }))
        };
        let asked: Vec<_> = wanted.queries(width).map(ask).collect();
        let mut replies = stream::iter(asked).buffered(QUERIES_AT_ONCE);
        for (_, places) in wanted.queries(width) {
            let reply = replies.next().await.expect("there is one reply for each query")?;
            let mut rest = &reply.records[..];
            for &place in places {
                decode(place, rest.split_off(..record(place).bytes(kind)).unwrap_or_default())?;
            }
            if reads_ahead {
                let (mut kept, mut rest) = (remote.read_ahead.write(), reply.records.clone());
                for record in records_for(places) {
                    let bytes = rest.split_to(record.bytes(kind).min(rest.len()));
                    kept.keep(tree, record, reply.folding.folded, bytes);
                }
            }
        }
        Ok(())
    }

    async fn search(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Candidates>> {
        let layout = &self.layouts[tree.at()];
        if layout.parts == 1 {
            return self.search_part(&*self.part(PartId(1))?, tree, search, keys).await;
        }
        let mut by_part = ByPart::default();
        {
            let ranges = self.routes.trees[tree.at()].read();
            keys.iter()
                .zip(0..)
                .for_each(|(key, place)| by_part.add(ranges.part_of(layout, key), place));
        }
        let ask = |(part, places): (PartId, &[usize])| {
            let keys: Vec<Field> = places.iter().map(|&place| keys[place]).collect();
            Box::pin(async move {
                if let Ok(held) = self.part(part)
                    && let Ok(found) = self.search_part(&held, tree, search, &keys).await
                {
                    return Ok(found);
                }
                let query = Query { part, tree, wanted: Wanted::Candidates(search, keys) };
                self.ask_holder(query).await.map(|reply| reply.candidates)
            })
        };
        let asked: Vec<_> = by_part.queries(QUERY_ITEMS).map(ask).collect();
        let mut replies = stream::iter(asked).buffered(QUERIES_AT_ONCE);
        let mut candidates = vec![Candidates::new(); keys.len()];
        for (_, places) in by_part.queries(QUERY_ITEMS) {
            let found = replies.next().await.expect("there is one reply for each query")?;
            places.iter().zip(found).for_each(|(&place, found)| candidates[place] = found);
        }
        Ok(candidates)
    }

    pub(super) async fn search_part(
        &self,
        part: &Part,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Candidates>> {
        let index = part.keys(tree);
        let found = match search {
            Search::Low => index.low_candidates(keys).await,
            Search::Find { from } => index.find_candidates(keys, from).await,
        };
        found.map_err(|error| self.damaged_keys(part.id, tree, error))
    }

    fn remote(&self) -> Result<&Remote> {
        self.remote
            .as_deref()
            .ok_or_else(|| Code::Unavailable.because("a part of the base is not here"))
    }

    async fn ask_holder(&self, query: Query) -> Result<Reply> {
        let remote = self.remote()?;
        let kind = self.layouts[query.tree.at()].kind;
        // Sampled after each reply. The reader's layers reached at least this far back when it
        // chose the base, and it checks its view against a block at least this new afterwards.
        remote
            .read(query, |query, reply| {
                let own = self.top.folding();
                if reply.folding.started > own.started {
                    return Err(Code::BlockPruned.because("its holder has folded past this server"));
                }
                reply.check(query, kind, own.folded)
            })
            .await
    }
}
