//! Following the chain's events, and asking what a block changed.

use crate::{
    Client,
    client::{FOLLOWING_LIST_LIFE, unary},
    proto,
    servers::Purpose,
};
use forkwood_trees::{
    BlockNumber, ChainEvent, ChangesPage, EventCursor, EventsFrom, EventsPage, LeafIndex, Result,
    TreeChanges, TreeId,
};
use futures::future::try_join_all;
use std::collections::VecDeque;

impl Client {
    /// Every commit, rewind and finalization from `from` on, in order. `block_pruned` if those
    /// are no longer kept.
    pub async fn events(&self, from: EventsFrom) -> Result<Events> {
        let EventsPage { events, next } = self.events_page(from).await?;
        Ok(Events { client: self.clone(), received: events.into(), next })
    }

    /// For each tree in genesis order, the leaves that `block` added or altered. `block_pruned`
    /// once its parent is, unless an archive has both.
    pub async fn changes(&self, block: BlockNumber) -> Result<Vec<TreeChanges>> {
        let of_tree = |tree| ChangesPage::all(move |from| self.changes_page(block, tree, from));
        try_join_all((0..self.genesis().trees.len() as u8).map(TreeId).map(of_tree)).await
    }

    /// Part of [`Client::changes`], for a block that is too large to hold at once.
    pub async fn changes_page(
        &self,
        block: BlockNumber,
        tree: TreeId,
        from: LeafIndex,
    ) -> Result<ChangesPage> {
        let request =
            proto::ChangesRequest { block: Some(block.0), tree: tree.0.into(), from: from.0 };
        let ask = |turn| unary::<proto::ChangesPage>(turn, "Changes", &request);
        self.on_first_with(Some(block.into()), Purpose::Call, ask).await?.try_into()
    }

    async fn events_page(&self, from: EventsFrom) -> Result<EventsPage> {
        self.ask::<proto::EventsPage>("Events", &proto::EventsRequest::from(from)).await?.try_into()
    }
}

/// The chain's events. It holds nothing on any server, and moves to another when one fails.
pub struct Events {
    client: Client,
    received: VecDeque<ChainEvent>,
    /// The cursor after those.
    next: EventCursor,
}

impl Events {
    /// Waits for the next event. Safe to cancel, and to call again after an error.
    pub async fn next(&mut self) -> Result<ChainEvent> {
        loop {
            if let Some(event) = self.received.pop_front() {
                return Ok(event);
            }
            self.client.refresh_servers_if_due(FOLLOWING_LIST_LIFE);
            let page = self.client.events_page(EventsFrom::Cursor(self.next)).await?;
            self.received = page.events.into();
            self.next = page.next;
        }
    }
}
