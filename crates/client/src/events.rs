//! Following the chain's events, and asking what a block changed.

use crate::{
    Client,
    client::{FOLLOWING_LIST_LIFE, unary},
    proto,
    servers::Purpose,
};
use forkwood_trees::{
    BlockNumber, ChainEvent, ChangesPage, Code, EventKind, EventsFrom, EventsPage, Header,
    LeafIndex, Result, TreeChanges, TreeId,
};
use futures::future::try_join_all;
use std::collections::VecDeque;

impl Client {
    /// Every commit, rewind and finalization from `from` on, in order. A cursor gives
    /// `block_pruned` if those are no longer kept, and `invalid_argument` if it is another cluster's.
    pub async fn events(&self, from: EventsFrom) -> Result<Events> {
        let EventsPage { events, next } = self.events_page(from).await?;
        Ok(Events { client: self.clone(), received: events.into(), next: EventsFrom::Cursor(next) })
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
        self.on_first_with(Some(block.into()), Purpose::Follow, ask).await?.try_into()
    }

    async fn events_page(&self, from: EventsFrom) -> Result<EventsPage> {
        let request = proto::EventsRequest::from(from);
        let ask = |turn| unary::<proto::EventsPage>(turn, "Events", &request);
        self.on_first(Purpose::Follow, ask).await.map_err(|failed| failed.error)?.try_into()
    }

    /// [`Client::changes`], or else why they are pruned if the block was dropped. No archive has such a
    /// block, so none is waited for.
    async fn changes_unless_dropped(&self, block: &Header) -> Result<Result<Vec<TreeChanges>>> {
        let is_old = self.is_archived(Some(block.number.into()));
        if !is_old || self.is_dropped(block).await? {
            match self.without_archives().changes(block.number).await {
                Err(pruned) if pruned.code == Code::BlockPruned => {
                    if self.is_dropped(block).await? {
                        return Ok(Err(pruned));
                    }
                }
                answer => return answer.map(Ok),
            }
        }
        self.changes(block.number).await.map(Ok)
    }

    async fn is_dropped(&self, block: &Header) -> Result<bool> {
        match self.canonical_at(block.height).await {
            Err(error) if error.code == Code::BlockNotFound => Ok(true),
            canonical => Ok(canonical?.number != block.number),
        }
    }
}

/// The chain's events. It holds nothing on any server, and moves to another when one fails.
pub struct Events {
    client: Client,
    received: VecDeque<ChainEvent>,
    /// Where the events after those begin.
    next: EventsFrom,
}

impl Events {
    /// Waits for the next event. Safe to cancel, and to call again after an error.
    pub async fn next(&mut self) -> Result<ChainEvent> {
        loop {
            if let Some(event) = self.received.pop_front() {
                return Ok(event);
            }
            self.client.refresh_servers_if_due(FOLLOWING_LIST_LIFE);
            let page = self.client.events_page(self.next).await?;
            self.received = page.events.into();
            self.next = EventsFrom::Cursor(page.next);
        }
    }

    /// [`Events::next`], with the block's [changes](Client::changes) if the event is a commit. It
    /// passes over a dropped block whose changes are pruned.
    pub async fn next_with_changes(&mut self) -> Result<(ChainEvent, Option<Vec<TreeChanges>>)> {
        // A server with no shortcut would give the same block for ever.
        let mut passed_over = None;
        loop {
            let event = self.next().await?;
            if event.kind != EventKind::Committed {
                return Ok((event, None));
            }
            // It stays the next event if this call fails or is cancelled.
            self.received.push_front(event.clone());
            match self.client.changes_unless_dropped(&event.block).await? {
                Ok(changes) => {
                    self.received.pop_front();
                    return Ok((event, Some(changes)));
                }
                Err(error) => {
                    if passed_over.replace(event.block.number) == Some(event.block.number) {
                        return Err(error);
                    }
                    self.received.clear();
                    self.next = EventsFrom::AfterBlock(event.block.parent);
                }
            }
        }
    }
}
