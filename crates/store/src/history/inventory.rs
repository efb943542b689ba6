//! Saying what a store has of the old blocks and their orders.

use crate::Store;
use forkwood_state::inventory::{BlockSet, Inventory, Stock};
use forkwood_transfer::copy::canonical_among;
use forkwood_trees::{Code, Result};

impl Store {
    /// The blocks of its archive, if it has one, and the orders of writes that witnesses need.
    pub async fn inventory(&self) -> Result<Inventory> {
        let take = |Self { inner, .. }: &Self| {
            let is_in_doubt = inner.archived.iter().any(|it| it.lost_file.lock().is_some());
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

    /// Why nothing that it has can be counted on just now, whatever its inventory says.
    pub fn doubt(&self) -> Option<String> {
        self.inner.forest.options.disk.hang().or_else(|| self.inner.doubt_of_history())
    }

    /// An inventory in which all that is sound has been read. It fails while there is a doubt.
    pub async fn sure_inventory(&self) -> Result<Inventory> {
        loop {
            let shown = self.inventory().await?;
            self.check_has_no_doubt()?;
            // The reading may have ended only since, and have met damage.
            if shown.sound.without(&self.inventory().await?.sound).is_empty() {
                return Ok(shown);
            }
        }
    }

    fn check_has_no_doubt(&self) -> Result<()> {
        self.doubt().map_or(Ok(()), |why| Err(Code::Unavailable.because(why)))
    }

    /// The old blocks and orders that will outlast any other server's going: those of a history that
    /// has been read, in which no damage is known, and only as far as they are synced.
    pub async fn lasting(&self) -> Result<Stock> {
        self.check_has_no_doubt()?;
        // What any but an archive has from before the window goes at its next fold.
        if !self.is_archive() {
            return Ok(Stock::default());
        }
        let (inner, later) = (self.inner.clone(), BlockSet::after(self.tip().number));
        forkwood_sched::off_thread(move || inner.chain_log.sync()).await?;
        Ok(self.sure_inventory().await?.sound.without(&Stock::of(later)))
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
