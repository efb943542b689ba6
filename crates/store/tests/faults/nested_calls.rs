//! No call between servers holds a place that the call which it waits for needs.

use bytes::Bytes;
use forkwood_transfer::peers::{Lane, Link, Peers, Request};
use forkwood_trees::{ProposalId, Result, ServerId};
use futures::future::{BoxFuture, try_join_all};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The places of the connections to two servers. Each keeps a proposal by asking the other.
struct Connections([Arc<Semaphore>; 2]);

impl Peers for Connections {
    fn ids(&self) -> Vec<ServerId> {
        Vec::new()
    }

    fn ask(&self, to: ServerId, _: Lane, _: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let [there, back] = [to.0, 1 - to.0].map(|id| self.0[id as usize].clone());
        Box::pin(async move {
            let _keeping = there.acquire().await;
            tokio::task::yield_now().await;
            let _finding = back.acquire().await;
            Ok(Bytes::new())
        })
    }
}

#[tokio::test]
async fn bursts_of_proposals_to_keep_leave_places_for_the_calls_that_they_wait_for() {
    let connections = Arc::new(Connections([64; 2].map(Semaphore::new).map(Arc::new)));
    let links = [(); 2].map(|()| Link::new(connections.clone()));
    let keep = |id: u64| {
        let request = Request::KeepProposal(ProposalId(id.into()), "builder".into());
        tokio::spawn(links[id as usize % 2].ask::<()>(ServerId(id % 2), &request))
    };
    for kept in try_join_all((0..600).map(keep)).await.unwrap() {
        kept.unwrap();
    }
}
