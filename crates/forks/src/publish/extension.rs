//! Publishing a fork again. The new publication *extends* the earlier one, so a server that has
//! that fetches, looks up and hashes only what is new. Any other takes it whole.

use super::transfer::Transfer;
use super::{Content, Encoded, Publication, Publications, Source};
use crate::drafts::Drafting;
use crate::forest::Forest;
use crate::trail::Cursor;
use crate::view::{View, join_steps};
use bytes::Bytes;
use forkwood_trees::{Result, TreeId};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

/// Beyond this many, an extension starts afresh and lets the runs before it end. Otherwise a fork
/// that is published faster than it can be run would have its commit wait for an endless queue.
const MAX_AWAITED: usize = 6;
const CHECKSUM_BYTES: usize = size_of::<u128>();

/// A publication that another extends. This keeps its run going, even once it has been replaced.
#[derive(Clone)]
pub(super) struct Earlier {
    pub publication: Arc<Publication>,
    running: Option<Arc<Awaited>>,
}

struct Awaited {
    drafting: Arc<Drafting>,
    _counted: Arc<()>,
}

impl Earlier {
    /// The hashed end of its steps in `tree`, once they have been checked here.
    pub async fn checked_end(self, view: &View, tree: TreeId) -> Option<Cursor> {
        let mut is_checked = self.publication.is_checked.subscribe();
        if let Some(running) = self.running {
            tokio::select! {
                _ = is_checked.wait_for(|is_checked| *is_checked) => {}
                _has_failed = running.drafting.job.wait() => {}
            }
        }
        is_checked.borrow().then_some(())?;
        let end = self.publication.ends.borrow().iter().find(|end| end.tree == tree).cloned();
        end.filter(|end| !view.block.trails[tree.at()].has_discarded(end))
    }
}

impl Publications {
    pub(super) fn as_earlier(&self, publication: Arc<Publication>) -> Earlier {
        let may_wait = Arc::strong_count(&self.awaited) <= MAX_AWAITED;
        let running = publication.running.lock().upgrade().filter(|_| may_wait);
        let awaited = |drafting| Arc::new(Awaited { drafting, _counted: self.awaited.clone() });
        Earlier { publication, running: running.map(awaited) }
    }

    /// The publisher's newest publication from this server with which `view` starts.
    pub(super) async fn extended_by(&self, view: &View, publisher: &str) -> Option<Earlier> {
        let live = self.live.lock().clone();
        for publication in live.into_iter().rev() {
            let (announcement, ends) =
                (&publication.announcement, publication.ends.borrow().clone());
            let mut is_start = matches!(publication.source, Source::Here(_))
                && (&*announcement.publisher, announcement.base) == (publisher, view.block.name())
                && ends.iter().any(|end| end.count > 0);
            for (end, cursor) in ends.iter().zip(&view.cursors) {
                is_start = is_start && end.is_start_of(cursor).await;
            }
            if is_start {
                return Some(self.as_earlier(publication));
            }
        }
        None
    }
}

/// The bytes of [`Content::NewSteps`].
pub(super) fn with_checksum(all_steps: &[u8], new_steps: &[u8]) -> Bytes {
    [&xxh3_128(all_steps).to_le_bytes(), new_steps].concat().into()
}

/// All the steps of a peer's publication. `parts` are the earlier one's, and [`Content::NewSteps`].
pub(super) async fn fetch_steps(
    forest: Arc<Forest>,
    transfer: Arc<Transfer>,
    parts: Option<(Encoded, Encoded)>,
) -> Result<Bytes> {
    let joined = async {
        let (earlier, new) = parts?;
        let (earlier, new) = futures::try_join!(earlier.wait(), new.wait()).ok()?;
        let (checksum, rest) = new.split_first_chunk::<CHECKSUM_BYTES>()?;
        let steps =
            join_steps(forest, vec![earlier, new.slice_ref(rest)], Vec::new()).await.ok()?;
        // These very bytes may go into this server's log.
        (xxh3_128(&steps).to_le_bytes() == *checksum).then_some(steps)
    };
    match joined.await {
        Some(steps) => Ok(steps),
        None => transfer.fetch(Content::Steps).await,
    }
}
