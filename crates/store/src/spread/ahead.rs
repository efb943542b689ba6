//! Reading ahead, so that a whole request waits for other servers twice: for the key index, and for
//! the leaves. It changes no answer, since whatever was not foreseen is asked for when it is needed.
//!
//! What a read needs from the base does not depend on the writes before it. So that is fetched for
//! all of a request's reads at once, while its writes run.

use super::{dispatch::together, kept::Kept};
use crate::base::query::{Query, Reply};
use crate::base::{Base, Record};
use crate::keys::{Search, Suggestion};
use forkwood_trees::{Read, Result};
use futures::future::{Either, select};
use rustc_hash::FxHashMap;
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

#[derive(Clone)]
enum Purpose {
    Write,
    Reads(Arc<SetOnce<Arc<ReadAhead>>>),
}

tokio::task_local! {
    static PURPOSE: Purpose;
}

/// Marks the look-ups of `work` as those of a write, whose low leaves will be hashed.
pub(crate) fn for_a_write<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    PURPOSE.scope(Purpose::Write, work)
}

pub(crate) fn is_for_a_write() -> bool {
    PURPOSE.try_with(|purpose| matches!(purpose, Purpose::Write)).unwrap_or(false)
}

/// Cuts a long request into what can be read ahead at once.
pub(crate) fn stretches(ops: usize) -> impl Iterator<Item = Range<usize>> {
    (0..ops).step_by(MAX_QUERIES).map(move |first| first..ops.min(first + MAX_QUERIES))
}

/// Runs `work`, and meanwhile fetches what the `reads` in it will need from other servers.
pub(crate) fn of_reads<'a, 'r, T: 'a, Work: Future<Output = T> + Unpin + 'a>(
    base: &'a Base,
    reads: impl IntoIterator<Item = &'r Read>,
    work: Work,
) -> impl Future<Output = T> + 'a {
    if base.remote.is_none() {
        return Either::Left(work);
    }
    let foreseen = reads.into_iter().flat_map(|read| first_queries(base, read));
    let (queries, done) = (foreseen.take(MAX_QUERIES).collect(), Arc::new(SetOnce::new()));
    let work = PURPOSE.scope(Purpose::Reads(done.clone()), work);
    Either::Right(Box::pin(together(async move {
        let fetching = async {
            let mut ahead = ReadAhead::default();
            let _ = tokio::time::timeout(PATIENCE, ahead.fetch(base, queries)).await;
            let _ = done.set(Arc::new(ahead));
        };
        match select(std::pin::pin!(fetching), std::pin::pin!(work)).await {
            Either::Left(((), work)) => work.await,
            Either::Right((output, _)) => output,
        }
    })))
}

/// What [`of_reads`] has fetched for the calling work, once it has.
pub(crate) async fn once_read() -> Option<Arc<ReadAhead>> {
    let Ok(Purpose::Reads(done)) = PURPOSE.try_get() else { return None };
    Some(done.wait().await.clone())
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
    /// Asks the queries, and then for the leaves that their searches leave in doubt.
    async fn fetch(&mut self, base: &Base, mut queries: Vec<Query>) -> Result<()> {
        while !queries.is_empty() {
            // Searches of this server's own keys go first, so that their leaves share a round.
            let sources = base.sources();
            let mut asked: Vec<_> = queries.extract_if(.., |q| sources.of(q).is_some()).collect();
            if asked.is_empty() {
                asked = std::mem::take(&mut queries);
            }
            let replies = base.ask(&asked).await?;
            for (query, reply) in asked.into_iter().zip(replies) {
                let layout = &base.layouts[query.tree.at()];
                if let Some(Record::Group(group)) = query.first_record() {
                    self.records.keep(layout, group, reply);
                } else {
                    let Suggestion { candidates, is_present } = &reply.suggestion;
                    let suggested = candidates.iter().filter(|_| is_present.is_none());
                    let groups = suggested.filter_map(|&at| base.remote_group(query.tree, at));
                    queries.extend(groups.map(|at| Query::record(layout, Record::Group(at))));
                    self.searches.insert(query, reply);
                }
            }
        }
        Ok(())
    }
}
