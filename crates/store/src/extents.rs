//! A store whose folded leaves are kept by holders, in extents. It decides nothing about them.

use crate::Store;
use forkwood_control::{Load, Pile};
use forkwood_sched as sched;
use forkwood_spread::Route;
use forkwood_state::base::{Cut, Floor};
use forkwood_trees::{BlockNumber, Code, ExtentLevel, Result};
use std::sync::atomic::Ordering::Relaxed;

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

    /// The layers that it keeps up to the window's oldest block.
    pub fn pile(&self) -> Pile {
        self.inner.pile()
    }

    /// What pins may keep of those.
    pub fn pin_budget(&self) -> Load {
        self.inner.pin_budget()
    }

    /// What [`Store::limit_to_spare_room`] has last said.
    pub fn spare_bytes(&self) -> u64 {
        self.inner.forest.drafts.spare_bytes.load(Relaxed)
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
