//! The `Events` and `Changes` calls. Each gives one page, so a slow consumer holds nothing here.

use crate::{
    admission::Reservation,
    lag::MaxLag,
    node::{Caller, Node},
};
use forkwood_proto::{proto, wire::off_thread_if_large};
use forkwood_store::CHANGES_PAGE_LEAVES;
use forkwood_trees::{BlockNumber, Code, EventsFrom, LeafIndex, Result, TreeId};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;
use tonic::Response;

/// After this long without an event the reply is empty, so that a server which is cut off cannot
/// pass for a quiet chain.
const EVENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A leaf as it is read, as a message, and encoded.
const MEMORY_PER_LEAF: u64 = 3 * 120;

pub(crate) async fn events(
    node: &Node,
    max_lag: MaxLag,
    from: EventsFrom,
) -> Result<proto::EventsPage> {
    if let EventsFrom::Cursor(cursor) = from {
        let news = node.replica.until(|store| store.event_cursor() != cursor);
        let _quiet = timeout(EVENT_TIMEOUT, news).await;
    }
    let store = match (from, node.replica.store()) {
        // An event that this server has is final, so it needs no other server's consent.
        (EventsFrom::Cursor(cursor), Ok(store)) if store.event_cursor() > cursor => store,
        _ => node.current(max_lag).await?,
    };
    off_thread_if_large(usize::MAX, move || store.events(from)).await.map(Into::into)
}

pub(crate) async fn changes(
    node: &Node,
    caller: &Caller,
    max_lag: MaxLag,
    request: &proto::ChangesRequest,
) -> Result<Response<proto::ChangesPage>> {
    let invalid = |why| Code::InvalidArgument.because(why);
    let block = BlockNumber(request.block.ok_or_else(|| invalid("`Changes` needs a `block`"))?);
    let tree = TreeId(request.tree.try_into().map_err(|_| invalid("there is no such tree"))?);
    // A copy of the state starts only when the old store is gone, so no wait may hold on to it.
    drop(node.with_block(block, max_lag).await?);
    let place = Reservation::take(&caller.account)?;
    let memory = place.reserve_work(CHANGES_PAGE_LEAVES as u64 * MEMORY_PER_LEAF, 0, 0).await?;
    let store = node.replica.store()?;
    let page = store.changes(&caller.cpu, block, tree, LeafIndex(request.from)).await?;
    let bytes = page.leaves.len() as u64 * MEMORY_PER_LEAF;
    let page = off_thread_if_large(bytes as usize, move || page.into()).await;
    let mut response = Response::new(page);
    // The call keeps its response's extensions until it has sent it.
    response.extensions_mut().insert(Arc::new(place.keep(memory, bytes)));
    Ok(response)
}
