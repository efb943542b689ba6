//! Saying what a store has of the old blocks and their orders.

use crate::Store;
use forkwood_state::inventory::{Inventory, Stock};
use forkwood_transfer::copy::canonical_among;
use forkwood_trees::Result;
use std::sync::atomic::Ordering::SeqCst;

impl Store {
    /// The blocks of its archive, if it has one, and the orders of writes that witnesses need.
    pub async fn inventory(&self) -> Result<Inventory> {
        let take = |Self { inner, .. }: &Self| {
            let is_in_doubt = inner
                .archived
                .iter()
                .any(|it| it.has_unread_suspects.load(SeqCst) || it.lost_file.lock().is_some());
            let mut inventory = inner.orders.inventory(&inner.chain)?;
            if let Some(archived) = &inner.archived {
                let takes_blocks = inner.failures.pruning.lock().is_none();
                archived.archive.add_to(&mut inventory, takes_blocks, inner.forest.base.folded());
                inventory.intake.announced = archived.announcing.lock().asked.clone();
            }
            Ok(if is_in_doubt {
                Inventory { sound: Stock::default(), ..inventory }
            } else {
                inventory
            })
        };
        self.look_up(take).await?
    }

    /// `stock` without the ranges that have no canonical block, and with each other one beginning
    /// at its first.
    pub async fn canonical_among(&self, stock: Stock) -> Result<Stock> {
        let trim = move |store: &Self| {
            let among = |blocks| canonical_among(&store.inner.chain, blocks);
            Ok(Stock { blocks: among(&stock.blocks)?, orders: among(&stock.orders)? })
        };
        self.look_up(trim).await?
    }
}
