//! A store whose folded leaves are kept by holders, in extents. It decides nothing about them.

use crate::Store;
use forkwood_sched as sched;
use forkwood_spread::Route;
use forkwood_state::base::{Cut, Floor};
use forkwood_state::layer::Layer;
use forkwood_trees::{BlockNumber, Code, ExtentLevel, Result};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// What a store needs of the [`Floor`]. Both blocks are final, also after a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloorNeeds {
    /// The newest block from which the window and every pin are known to descend. The store refuses
    /// the replies of a holder that has begun to fold a later one.
    pub pinned: BlockNumber,
    /// The newest block that has left the window or is its oldest, and whose layer is synced.
    pub synced: BlockNumber,
    /// Whether it has leaves to lend: a whole base, or parts of a strided one.
    pub has_base: bool,
}

impl Store {
    /// From now on the store folds its own leaves, if it has any, only up to `fold_to`, and deletes
    /// layers only up to `drop_to`. If it reads from holders, each pin that does not descend from
    /// `fold_to` ends at once.
    ///
    /// With `None` a whole base goes by its own pins again. An archive does unless it votes.
    pub fn set_floor(&self, floor: Option<Floor>) {
        let base = &self.inner.forest.base;
        if self.obeys_floors() && base.floor() != floor {
            base.set_floor(floor);
            self.inner.end_overdue_pins();
        }
    }

    /// Whether [`Store::set_floor`] binds it. An archive without a vote folds by itself.
    pub fn obeys_floors(&self) -> bool {
        !self.is_archive() || self.inner.forest.options.votes
    }

    /// Says who serves which extents. For each extent, a read asks the first of these holders that
    /// is well. So those of one copy should come together, and this server's own copy first.
    pub fn set_routes(&self, level: ExtentLevel, holders: Vec<Route>) {
        self.inner.reader.route_extents(level, holders);
    }

    /// Whether it has left all its folded leaves to holders.
    pub fn is_top_only(&self) -> bool {
        self.inner.forest.base.cut() == Cut::TopOnly
    }

    /// The newest block whose layer it has folded and given up.
    pub fn folded(&self) -> BlockNumber {
        self.inner.forest.base.folded()
    }

    /// How far the floor may rise for this store's sake.
    pub fn floor_needs(&self) -> FloorNeeds {
        let base = &self.inner.forest.base;
        let synced = BlockNumber(self.inner.synced_final.load(Relaxed));
        FloorNeeds { pinned: base.started(), synced, has_base: !base.held_parts().is_empty() }
    }

    /// The final block up to which layers must go, if the rest are to fit the budget for pins, and
    /// to take no more than the disk has to spare.
    pub fn over_pin_budget(&self) -> BlockNumber {
        self.over_share_of_pin_budget(1, true)
    }

    /// [`Store::over_pin_budget`] for half of the budget and of the spare room.
    pub fn over_half_pin_budget(&self) -> BlockNumber {
        self.over_share_of_pin_budget(2, true)
    }

    /// [`Store::over_pin_budget`], if the layers may take all the disk that there is to spare.
    pub fn over_budget_for_a_copy(&self) -> BlockNumber {
        self.over_share_of_pin_budget(1, false)
    }

    fn over_share_of_pin_budget(&self, shares: u64, counts_bytes: bool) -> BlockNumber {
        let chain = self.inner.chain.read();
        let kept = self.inner.layers_through(&chain, chain.oldest().number);
        drop(chain);
        let from = |block| &kept[kept.partition_point(|layer| layer.number() < block)..];
        let spare_bytes = self.inner.forest.drafts.spare_bytes.load(Relaxed) / shares;
        let is_too_much = |layers: &[Arc<Layer>]| {
            let [bytes, keys, files] =
                self.inner.budgets_used_by(layers).map(|(used, most, _)| used > most / shares);
            (counts_bytes && bytes)
                || keys
                || files
                || layers.iter().map(|layer| layer.disk_bytes()).sum::<u64>() > spare_bytes
        };
        let over = kept.partition_point(|layer| is_too_much(from(layer.number())));
        kept[..over].last().map_or(BlockNumber(0), |layer| layer.number())
    }

    /// Deletes the store's own folded leaves, and reads them from the holders from now on. Only a pin
    /// below the floor notices, and ends. It refuses unless the store has a floor that it has not
    /// passed, and a holder that is heard for each extent.
    ///
    /// A crash may leave some of the files, which only another call deletes. With none left, a call
    /// does nothing.
    pub async fn drop_base(&self) -> Result<()> {
        let inner = self.inner.clone();
        sched::off_thread(move || {
            let base = &inner.forest.base;
            if inner.archived.is_some()
                || base.part_names()?.is_empty() && base.cut() == Cut::TopOnly
            {
                return Ok(());
            }
            let _no_fold_or_repair = inner.pruning.lock();
            let unbound =
                || Code::InvalidArgument.because("a store without a floor keeps its base");
            // It has no layers with which to read from holders that are further back.
            if base.folded() > base.floor().ok_or_else(unbound)?.drop_to {
                let why = "this server keeps its base until the holders have folded as far";
                return Err(Code::Unavailable.because(why));
            }
            if let Some(extent) = inner.reader.unheard_extent(base) {
                let why = format!("this server keeps its base, since no holder serves {extent}");
                return Err(Code::Unavailable.because(why));
            }
            base.read_from(inner.reader.clone());
            base.drop_parts()?;
            tracing::info!("the holders have every extent, so this server has deleted its base");
            Ok(())
        })
        .await
    }

    /// Whether some read now waits for leaves whose holders have all failed it or are down.
    pub fn waits_in_vain_for_holders(&self) -> bool {
        self.inner.reader.stranded_reads.load(Relaxed) > 0
    }
}
