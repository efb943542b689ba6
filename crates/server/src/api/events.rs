//! The `Events` and `Changes` calls. Each gives one page, which is all that a slow consumer holds.

use crate::{
    admission::Reservation,
    api::cursors::ClusterTag,
    gauges::lag::MaxLag,
    state::node::{Caller, Node},
    transport::answers::Room,
};
use forkwood_proto::{proto, wire::off_thread_if_large};
use forkwood_store::{CHANGES_PAGE_LEAVES, EVENTS_PER_PAGE, Store};
use forkwood_trees::{
    BlockNumber, Code, EventsFrom, LeafIndex, MAX_METADATA_BYTES, Result, TreeId,
};
use tokio::time::timeout;
use tonic::Response;

const EVENT_BYTES: u64 = MAX_METADATA_BYTES as u64 + 1024;
const LEAF_BYTES: u64 = 120;

pub(crate) async fn events(
    node: &Node,
    caller: &Caller,
    max_lag: MaxLag,
    mut from: EventsFrom,
) -> Result<Response<proto::EventsPage>> {
    let tag = ClusterTag::of(&node.config.cluster);
    let mut known = None;
    if let EventsFrom::Cursor(cursor) = &mut from {
        *cursor = match node.replica.store().and_then(|store| tag.take_off(*cursor, &store)) {
            Ok(own) => own,
            // It may be from after a leap that this server has yet to apply.
            Err(_) => tag.take_off(*cursor, &node.current(max_lag).await?)?,
        };
        let news = node.replica.until(|store| store.event_cursor() != *cursor);
        let _quiet = timeout(proto::EventsRequest::WAIT, news).await;
        known = node.replica.store().ok().filter(|store| store.events_after(*cursor) > Some(0));
    }
    let store = match known {
        // An event that this server has is final, so it needs no other server's consent.
        Some(store) => store,
        None => node.current(max_lag).await?,
    };
    // Every subscriber wakes at each block, so those that keep up must ask for little.
    let count = match from {
        EventsFrom::Now => 0,
        EventsFrom::Cursor(cursor) => store.events_after(cursor).unwrap_or(u64::MAX),
        EventsFrom::AfterBlock(_) => u64::MAX,
    };
    let count = count.clamp(1, EVENTS_PER_PAGE as u64);
    // A copy of the state starts only when the old store is gone, so no wait may hold on to it.
    drop(store);
    let room = Room::for_answer(&caller.connection, count * EVENT_BYTES).await?;
    let store = node.replica.store()?;
    let make = move |store: &Store| {
        let mut page = store.events(from)?;
        page.events.truncate(count as usize);
        page.next = page.events.last().map_or(page.next, |event| event.cursor);
        tag.put_on(&mut page);
        Ok(room.with(page.into()))
    };
    store.look_up(make).await?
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
    drop(node.with_block(block, max_lag).await?);
    let _read_at_a_block = Reservation::take(&caller.account)?;
    let room =
        Room::for_answer(&caller.connection, CHANGES_PAGE_LEAVES as u64 * LEAF_BYTES).await?;
    let store = node.replica.store()?;
    let page = store.changes(&caller.cpu, block, tree, LeafIndex(request.from)).await?;
    let bytes = page.leaves.len() * LEAF_BYTES as usize;
    Ok(off_thread_if_large(bytes, move || room.with(page.into())).await)
}
