//! Reading the parts of a spread base that other servers hold.

use super::query::{Query, Reply, Wanted};
use super::{Base, Record, layout::Layout};
use crate::keys::{Search, Suggestion};
use crate::record::group_level;
use crate::spread::{Remote, ahead};
use forkwood_trees::{Code, Field, LeafIndex, Result, TreeId};
use futures::future::join;

impl Base {
    /// Hands `decode` the records at `places`, from what was read ahead or else from their holders.
    pub(super) async fn remote_records(
        &self,
        tree: TreeId,
        mut places: Vec<usize>,
        record: impl Fn(usize) -> Record,
        mut decode: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let layout = &self.layouts[tree.at()];
        let mut decodes =
            |place, bytes: Option<&[u8]>| bytes.is_some_and(|b| decode(place, b).is_ok());
        {
            let (recent, folded) = (self.remote()?.recent_paths.read(), self.folded());
            places.retain(|&place| !decodes(place, recent.get(layout, record(place), folded)));
        }
        if !places.is_empty()
            && let Some(ahead) = ahead::once_read().await
        {
            let (kept, folded) = (&ahead.records, self.folded());
            places.retain(|&place| !decodes(place, kept.get(layout, record(place), folded)));
        }
        let queries: Vec<_> = places.iter().map(|&at| Query::record(layout, record(at))).collect();
        let replies = self.ask_holders(&queries).await?;
        places.into_iter().zip(replies).try_for_each(|(place, reply)| decode(place, &reply.records))
    }

    /// Searches for each key in the part that indexes it.
    pub(crate) async fn search_parts(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Suggestion>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let ahead = ahead::once_read().await;
        let queries: Vec<_> = keys.iter().map(|key| self.key_query(tree, search, *key)).collect();
        let folded = self.folded();
        let known = |query| {
            let reply = ahead.as_ref()?.searches.get(query)?;
            (reply.folding.folded >= folded).then(|| reply.suggestion.clone())
        };
        let found: Vec<_> = match queries.iter().map(known).collect() {
            Some(found) => found,
            None => self.ask(&queries).await?.into_iter().map(|reply| reply.suggestion).collect(),
        };
        if ahead::is_for_a_write() {
            self.keep_paths(tree, &found).await?;
        }
        Ok(found)
    }

    /// A write changes its low leaves, and they are then hashed. So each comes with the nodes
    /// beside its path, and hashing waits for no other server.
    async fn keep_paths(&self, tree: TreeId, found: &[Suggestion]) -> Result<()> {
        let (layout, recent) = (&self.layouts[tree.at()], &self.remote()?.recent_paths);
        let candidates = found.iter().flat_map(|suggestion| &suggestion.candidates);
        let mut groups: Vec<_> = candidates.filter_map(|&at| self.remote_group(tree, at)).collect();
        groups.sort_unstable();
        groups.dedup();
        {
            let (recent, folded) = (recent.read(), self.folded());
            groups.retain(|&group| recent.get(layout, Record::Group(group), folded).is_none());
        }
        let queries: Vec<_> = groups.iter().map(|&group| Query::path(layout, group)).collect();
        let replies = self.ask_holders(&queries).await?;
        self.keep_recent(groups.into_iter().zip(replies).map(|(at, r)| (layout, at, r)).collect())
    }

    /// For the replies to queries for the paths of these groups.
    pub(crate) fn keep_recent(&self, paths: Vec<(&Layout, u64, Reply)>) -> Result<()> {
        if !paths.is_empty() {
            let mut recent = self.remote()?.recent_paths.write();
            paths.into_iter().for_each(|(layout, group, reply)| recent.keep(layout, group, reply));
        }
        Ok(())
    }

    pub(crate) fn key_query(&self, tree: TreeId, search: Search, key: Field) -> Query {
        let part = self.routes.trees[tree.at()].read().part_of(&self.layouts[tree.at()], &key);
        Query { part, tree, wanted: Wanted::Candidates(search, key) }
    }

    /// The leaf's group, if it is in the base and on another server.
    pub(crate) fn remote_group(&self, tree: TreeId, index: LeafIndex) -> Option<u64> {
        let layout = &self.layouts[tree.at()];
        let group = (index.0 < self.top.size(tree)).then(|| index.0 >> group_level(layout.kind))?;
        self.with_part(layout.locate(Record::Group(group)).part, |_| ()).is_none().then_some(group)
    }

    /// Answers from the parts that are here, and meanwhile asks the holders of the others.
    pub(crate) async fn ask(&self, queries: &[Query]) -> Result<Vec<Reply>> {
        let sources = self.sources();
        let is_here = |query: &Query| sources.of(query).is_some();
        let (here, away): (Vec<Query>, Vec<Query>) = queries.iter().copied().partition(is_here);
        let (theirs, own) = join(self.ask_holders(&away), self.answer(&here)).await;
        let (mut theirs, mut own) = (theirs?.into_iter(), own.into_iter());
        let (mut replies, mut damaged) = (Vec::with_capacity(queries.len()), Vec::new());
        for (place, query) in queries.iter().enumerate() {
            let reply =
                if is_here(query) { own.next().and_then(Result::ok) } else { theirs.next() };
            damaged.extend(reply.is_none().then_some(place));
            replies.push(reply.unwrap_or_default());
        }
        let again: Vec<Query> = damaged.iter().map(|&place| queries[place]).collect();
        for (place, reply) in damaged.into_iter().zip(self.ask_holders(&again).await?) {
            replies[place] = reply;
        }
        Ok(replies)
    }

    async fn ask_holders(&self, queries: &[Query]) -> Result<Vec<Reply>> {
        if queries.is_empty() {
            return Ok(Vec::new());
        }
        // Sampled after each reply. The reader's layers reached at least this far back when it
        // chose the base, and it checks its view against a block at least this new afterwards.
        let check = |query: &Query, reply: &Reply| {
            let own = self.top.folding();
            if reply.folding.started > own.started {
                return Err(Code::BlockPruned.because("its holder has folded past this server"));
            }
            reply.check(query, self.layouts[query.tree.at()].kind, own.folded)
        };
        self.remote()?.read(queries, check).await
    }

    fn remote(&self) -> Result<&Remote> {
        let lacking = || Code::Unavailable.because("a part of the base is not here");
        self.remote.as_deref().ok_or_else(lacking)
    }
}
