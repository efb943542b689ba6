//! Letting another server's hashing of a block be its second one.
//!
//! With a whole base every server runs a published block on its own disk, and hashes it. If the
//! layer that one of them makes has the digest of the origin's, no bit has flipped in either.

use super::timing::{Step, Timing};
use super::{ANNOUNCEMENT_TIMEOUT, Announcement, Publications, Source, gone};
use crate::drafts::Draft;
use crate::trail::Cursor;
use crate::view::View;
use forkwood_sched as sched;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::Result;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::watch;

/// One answer is enough, and one of these may be down and another slow.
const SERVERS_ASKED: usize = 3;

/// Returns once `draft`, which is the layer of `copy`, has been hashed twice.
///
/// It waits for other servers only while nobody waits for it. From when the layer `is_wanted`, or
/// they have all failed, it is hashed here too.
pub(super) async fn hash_twice(
    (copy, draft): (&View, &Draft),
    (link, announcement): (&Link, &Announcement),
    mut is_wanted: watch::Receiver<bool>,
    timing: &Timing,
) -> Result<()> {
    let count = if copy.block.forest.base.searches_alone() { SERVERS_ASKED } else { 0 };
    let request = Request::OwnLayer(announcement.id);
    let ask = |&peer| link.runtime.spawn(link.ask::<u128>(peer, &request));
    let answers = FuturesUnordered::from_iter(announcement.relays.iter().take(count).map(ask));
    let mut agreed =
        pin!(answers.any(|it| ready(matches!(it, Ok(Ok(it)) if it == draft.digest.0))));
    let mut here = pin!(copy.confirm(draft, copy.cursors.iter().map(Cursor::proved).collect()));
    let has_agreed = tokio::select! {
        biased;
        has_agreed = &mut agreed => has_agreed,
        hashed = async {
            drop(is_wanted.wait_for(|it| *it).await);
            here.as_mut().await
        } => return hashed,
    };
    if !has_agreed {
        return here.await;
    }
    draft.is_confirmed.store(true, Relaxed);
    timing.ended(Step::Seconded);
    Ok(())
}

impl Publications {
    /// The digest of the layer that this server makes of a peer's publication, by its own hashing.
    pub async fn own_layer(&self, id: u128) -> Result<u128> {
        let publication = self.find_soon(id).await?;
        let mut ends = publication.ends.subscribe();
        // The request may overtake the start of the run.
        if publication.running.lock().strong_count() == 0 {
            sched::timeout(ANNOUNCEMENT_TIMEOUT, ends.changed()).await;
        }
        let running = publication.running.lock().upgrade().ok_or_else(gone)?;
        let draft = running.job.until_done().await?;
        let is_own = matches!(publication.source, Source::Elsewhere(_))
            && publication.fetching_layer.get().is_none();
        is_own.then_some(draft.digest.0).ok_or_else(gone)
    }
}
