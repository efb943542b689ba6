//! Sending a proposer's lists of keys to other stores, and looking up those that they send.

use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_forks::owner::Owner;
use forkwood_forks::view::Snapshot;
use forkwood_sched::{self as sched, Share};
use forkwood_transfer::peers::{Lane, Link, Request, decode, encode};
use forkwood_trees::{Code, Parent, Read, Result, ServerId};
use futures::future::{OptionFuture, join_all};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// By then the validators have sent the lists themselves.
const PASSING_TIMEOUT: Duration = Duration::from_secs(3);
const FAN_OUT: usize = 4;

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
            let lists = sched::off_thread(move || encode(&lists)).await;
            pass_on(&link, peers, &publisher, base, &lists).await;
        }
    }
}

/// Tells the first of each of a few groups of `peers`, who does the same for the rest of its group.
/// So the lists do not fill the link by which their block is about to leave.
async fn pass_on(
    link: &Link,
    mut peers: Vec<ServerId>,
    publisher: &str,
    base: Parent,
    lists: &Bytes,
) {
    peers.sort_by_cached_key(|&peer| link.peers.is_unwell(peer));
    let tell = |first: usize| {
        let others = peers[first..].iter().step_by(FAN_OUT).skip(1).copied().collect();
        let request =
            Request::Keys { publisher: publisher.into(), base, lists: lists.clone(), others };
        link.peers.ask(peers[first], Lane::Bulk, encode(&request))
    };
    _ = timeout(PASSING_TIMEOUT, join_all((0..peers.len().min(FAN_OUT)).map(tell))).await;
}

impl Inner {
    pub(crate) async fn take_passed_keys(
        self: &Arc<Self>,
        publisher: String,
        base: Parent,
        lists: Bytes,
        others: Vec<ServerId>,
    ) -> Result<()> {
        let passing = self.link.get().map(|link| pass_on(link, others, &publisher, base, &lists));
        let looking_up = self.look_up_passed_keys(publisher.clone(), base, lists.clone());
        tokio::join!(OptionFuture::from(passing), looking_up).1
    }

    async fn look_up_passed_keys(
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
        Snapshot(view).take_published_keys(&share, lists).await
    }
}
