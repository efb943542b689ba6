//! Sending a proposer's lists of keys to other stores, and looking up those that they send.

use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_forks::owner::Owner;
use forkwood_forks::view::Snapshot;
use forkwood_sched::{self as sched, Share};
use forkwood_transfer::peers::{Lane, Request, decode, encode};
use forkwood_trees::{Code, Parent, Read, Result, ServerId};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// By then the validators have sent the lists themselves.
const PASSING_TIMEOUT: Duration = Duration::from_secs(3);

impl Store {
    /// Has `peers` run these reads of [`Read::SharedValues`] at `base`, and so keep their answers.
    /// A peer that fails to is left at that.
    pub fn pass_keys_on(
        &self,
        peers: Vec<ServerId>,
        publisher: String,
        base: Parent,
        lists: Vec<Read>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let link = self.inner.link.get().filter(|_| !peers.is_empty()).cloned();
        async move {
            let Some(link) = link else { return };
            let request = move || encode(&Request::Keys { publisher, base, lists: encode(&lists) });
            let request = sched::off_thread(request).await;
            let tell = |peer| link.peers.ask(peer, Lane::Bulk, request.clone());
            _ = timeout(PASSING_TIMEOUT, join_all(peers.into_iter().map(tell))).await;
        }
    }
}

impl Inner {
    pub(crate) async fn look_up_passed_keys(
        self: &Arc<Self>,
        publisher: String,
        base: Parent,
        lists: Bytes,
    ) -> Result<()> {
        let room = self.forest.shared_batches.room_for_passed(lists.len());
        let _room = room.ok_or_else(|| Code::Overloaded.because("it has no room for more keys"))?;
        let share = Share::default();
        let (view, _) = self.published_view(base, &Owner::Builder(publisher), &share).await?;
        let lists = sched::off_thread(move || decode(&lists)).await?;
        Snapshot(view).try_read_as(&share, lists).await.map(drop)
    }
}
