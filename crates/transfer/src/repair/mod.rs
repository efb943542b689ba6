//! Repairs what reads, folds, proofs, peers and the scrub found damaged, while the store serves.
//!
//! A suspect piece is hashed first, and only the records that differ from a proved copy are
//! overwritten. That copy is this server's own if its leaves are sound, and otherwise a peer's.
//! Links and the key index are worked out again here. Nothing is ever deleted.

mod layers;
mod pieces;

pub(crate) use layers::fetch_missing_layer;
pub use layers::pull_layer;

use crate::donors::Donors;
use crate::peers::Link;
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::offline::OfflineStore;
use forkwood_trees::{Error, Result, TreeId};

/// Folding waits during a round, so a round takes no more than this.
pub const PIECES_PER_ROUND: usize = 32;

/// One round of repairs. No fold may run while it exists.
pub struct Repair<'a> {
    state: DiskState<'a>,
    files: &'a LayerFiles,
    /// `None` for a store that stands alone.
    peers: Option<(&'a Link, &'a Donors<'a>)>,
    outcome: Outcome,
}

#[derive(Default)]
pub struct Outcome {
    /// How many records, layers and indexes were replaced.
    pub repaired: u64,
    /// Why something is still damaged. It stays noted.
    pub failure: Option<Unrepaired>,
}

#[derive(Clone)]
pub enum Unrepaired {
    /// Peers answer, but have moved past what this store needs of them.
    PeersMovedOn(Error),
    /// The repair waits for a peer, or for the disk. A copy of the state would not help.
    Waiting(Error),
}

impl Unrepaired {
    pub fn error(&self) -> &Error {
        let (Self::PeersMovedOn(error) | Self::Waiting(error)) = self;
        error
    }
}

impl From<Error> for Unrepaired {
    fn from(error: Error) -> Self {
        Self::Waiting(error)
    }
}

type Repaired = Result<(), Unrepaired>;

impl<'a> Repair<'a> {
    pub fn new(
        state: DiskState<'a>,
        files: &'a LayerFiles,
        peers: Option<(&'a Link, &'a Donors<'a>)>,
    ) -> Self {
        Self { state, files, peers, outcome: Outcome::default() }
    }

    /// Works on some of the damage that is noted. It blocks.
    pub fn round(mut self) -> Outcome {
        let DiskState { base, layer_set, .. } = self.state;
        if std::mem::take(&mut base.damage.lock().layers) {
            let mut layers: Vec<_> = layer_set.layers.values().collect();
            layers.sort_by_key(|layer| layer.number());
            for layer in layers {
                if self.fails(|repair| repair.damaged_layer(layer)) {
                    base.damage.lock().layers = true;
                }
            }
        }
        let suspects = base.damage.lock().take_suspects(PIECES_PER_ROUND);
        for suspect in suspects {
            if self.fails(|repair| repair.suspect_piece(suspect)) {
                base.suspect(suspect);
            }
        }
        let trees = std::mem::take(&mut base.damage.lock().keys);
        for tree in trees {
            if self.fails(|repair| repair.keys(tree)) {
                base.damage.lock().keys.insert(tree);
            }
        }
        self.outcome
    }

    fn fails(&mut self, repair: impl FnOnce(&mut Self) -> Repaired) -> bool {
        let Err(failure) = repair(self) else { return false };
        if !matches!(self.outcome.failure, Some(Unrepaired::PeersMovedOn(_))) {
            self.outcome.failure = Some(failure);
        }
        true
    }

    fn keys(&mut self, tree: TreeId) -> Repaired {
        let is_new = self.state.base.repair_keys(tree, &self.state.layer_set.layers)?;
        self.outcome.repaired += u64::from(is_new);
        Ok(())
    }
}

/// Runs `check` again for as long as the damage that it meets can be repaired. It blocks.
pub(crate) fn check_repairing(
    store: &OfflineStore,
    (link, donors): (&Link, &Donors),
    check: impl Fn(DiskState) -> Result<()>,
) -> Result<()> {
    loop {
        let Err(error) = check(store.state()) else { return Ok(()) };
        link.check_open()?;
        store.base.damage.lock().layers = true;
        if Repair::new(store.state(), &store.files, Some((link, donors))).round().repaired == 0 {
            return Err(error);
        }
    }
}
