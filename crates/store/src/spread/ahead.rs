//! Reading ahead, so that a whole request waits for other servers twice at most: for the key index,
//! unless that is here, and for the leaves. It changes no answer, since whatever was not foreseen is
//! asked for when it is needed.
//!
//! What a read or a write needs from the base does not depend on the writes before it. So that is
//! fetched for the whole request at once, with one message to each holder in each round.

use super::{dispatch::together, kept::Kept};
use crate::base::query::{Query, Reply};
use crate::base::{Base, Record};
use crate::keys::{Search, Suggestion};
use forkwood_trees::{Field, Read, Result, TreeId};
use futures::future::{Either, select};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::SetOnce;

/// About a millisecond of work for this server and the holders.
const MAX_QUERIES: usize = 512;
/// After this the reads ask for themselves, and each learns of its own failure only.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ReadAhead {
    pub searches: FxHashMap<Query, Reply>,
    pub records: Kept,
}

/// What a request is known to need before it runs.
#[derive(Default)]
pub(crate) struct Foreseen {
    queries: Vec<Query>,
    /// Those of the queries that are for the low leaves of its writes.
    for_writes: FxHashSet<Query>,
}

struct UnderWay {
    done: SetOnce<Arc<ReadAhead>>,
    covers_writes: bool,
}

tokio::task_local! {
    static UNDER_WAY: Arc<UnderWay>;
    static FOR_A_WRITE: ();
}

/// Marks the look-ups of `work` as those of a write, whose low leaves will be hashed.
pub(crate) fn for_a_write<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    FOR_A_WRITE.scope((), work)
}

pub(crate) fn is_for_a_write() -> bool {
    FOR_A_WRITE.try_get().is_ok()
}

/// Cuts a long request into what can be read ahead at once.
pub(crate) fn stretches(ops: usize) -> impl Iterator<Item = Range<usize>> {
    (0..ops).step_by(MAX_QUERIES).map(move |first| first..ops.min(first + MAX_QUERIES))
}

impl Foreseen {
    /// `None` with a whole base.
    pub fn of<'a>(
        base: &Base,
        reads: impl IntoIterator<Item = &'a Read>,
        written: impl IntoIterator<Item = (TreeId, Field)>,
    ) -> Option<Self> {
        base.remote.as_ref()?;
        let written = written.into_iter().map(|(tree, key)| base.key_query(tree, Search::Low, key));
        let for_writes: FxHashSet<Query> = written.take(MAX_QUERIES).collect();
        let reads = reads.into_iter().flat_map(|read| first_queries(base, read)).take(MAX_QUERIES);
        Some(Self { queries: for_writes.iter().copied().chain(reads).collect(), for_writes })
    }
}

/// Runs `work`, and meanwhile fetches what it will need from other servers.
pub(crate) fn beside<'a, T: 'a, Work: Future<Output = T> + Unpin + 'a>(
    base: &'a Base,
    foreseen: Option<Foreseen>,
    work: Work,
) -> impl Future<Output = T> + 'a {
    let Some(foreseen) = foreseen else { return Either::Left(work) };
    let covers_writes = !foreseen.for_writes.is_empty();
    let under_way = Arc::new(UnderWay { done: SetOnce::new(), covers_writes });
    let work = UNDER_WAY.scope(under_way.clone(), work);
    Either::Right(Box::pin(together(async move {
        let fetching = async {
            let mut ahead = ReadAhead::default();
            let _ = tokio::time::timeout(PATIENCE, ahead.fetch(base, foreseen)).await;
            let _ = under_way.done.set(Arc::new(ahead));
        };
        match select(std::pin::pin!(fetching), std::pin::pin!(work)).await {
            Either::Left(((), work)) => work.await,
            Either::Right((output, _)) => output,
        }
    })))
}

/// What [`beside`] has fetched for the calling work, once it has.
pub(crate) async fn once_read() -> Option<Arc<ReadAhead>> {
    let under_way = UNDER_WAY.try_get().ok().filter(|it| it.covers_writes || !is_for_a_write())?;
    Some(under_way.done.wait().await.clone())
}

/// None for a read that is invalid.
fn first_queries<'a>(base: &'a Base, read: &'a Read) -> impl Iterator<Item = Query> + 'a {
    let by_position = match *read {
        Read::Leaf { tree, index } | Read::Path { tree, index } => {
            base.layouts.get(tree.at()).and_then(|layout| {
                let group = base.remote_group(tree, index)?;
                Some(match read {
                    Read::Path { .. } => Query::path(layout, group),
                    _ => Query::record(layout, Record::Group(group)),
                })
            })
        }
        _ => None,
    };
    let by_key = match *read {
        Read::LowLeaf { tree, ref key } => Some((tree, std::slice::from_ref(key), Search::Low)),
        Read::Find { tree, ref values, from } => Some((tree, &values[..], Search::Find { from })),
        _ => None,
    };
    let by_key = by_key.and_then(|(tree, keys, search)| {
        let is_indexed = base.layouts.get(tree.at())?.kind.is_indexed();
        let search = if is_indexed { Search::Low } else { search };
        Some(keys.iter().map(move |key| base.key_query(tree, search, *key)))
    });
    by_position.into_iter().chain(by_key.into_iter().flatten())
}

impl ReadAhead {
    /// Asks the queries, and then for the leaves that their searches leave in doubt, and for the
    /// paths of those that will be written.
    async fn fetch(&mut self, base: &Base, foreseen: Foreseen) -> Result<()> {
        let Foreseen { mut queries, mut for_writes } = foreseen;
        while !queries.is_empty() {
            // Searches of this server's own keys go first, so that their leaves share a round.
            let sources = base.sources();
            let mut asked: Vec<_> = queries.extract_if(.., |q| sources.of(q).is_some()).collect();
            if asked.is_empty() {
                asked = std::mem::take(&mut queries);
            }
            let replies = base.ask(&asked).await?;
            let mut paths = Vec::new();
            for (query, reply) in asked.into_iter().zip(replies) {
                let (layout, is_written) =
                    (&base.layouts[query.tree.at()], for_writes.contains(&query));
                let Some(Record::Group(group)) = query.first_record() else {
                    let Suggestion { candidates, is_present } = &reply.suggestion;
                    let needed = candidates.iter().filter(|_| is_written || is_present.is_none());
                    for group in needed.filter_map(|&at| base.remote_group(query.tree, at)) {
                        queries.push(match is_written {
                            true => Query::path(layout, group),
                            false => Query::record(layout, Record::Group(group)),
                        });
                        for_writes.extend(queries.last().filter(|_| is_written));
                    }
                    self.searches.insert(query, reply);
                    continue;
                };
                match is_written {
                    true => paths.push((layout, group, reply)),
                    false => self.records.keep(layout, group, reply),
                }
            }
            base.keep_recent(paths)?;
        }
        Ok(())
    }
}
