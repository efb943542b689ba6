//! What a view's writes are on top of: a block, a proposal, or a seal that is under way.
//!
//! A seal takes as long as its block's hashing. But a key that the block has not written has the
//! same value beneath it, so only the reads of its own keys must wait.

use super::{index::Key, items::Items};
use forkwood_trees::{Code, Parent, Result};
use std::sync::{Arc, Weak};
use tokio::sync::SetOnce;

pub(super) struct ParentCell {
    /// Unset while its seal is under way, and `None` if that was refused.
    name: SetOnce<Option<Parent>>,
    sealing: Weak<Sealing>,
}

/// A block whose seal is under way.
struct Sealing {
    beneath: Arc<ParentCell>,
    /// By tree.
    written: Vec<Items>,
}

/// Tells the reads that wait for a seal what they read. If it is dropped, they turn to the fork.
pub(super) struct PendingParent {
    cell: Arc<ParentCell>,
    _sealing: Arc<Sealing>,
}

impl ParentCell {
    pub fn known(parent: Parent) -> Arc<Self> {
        Arc::new(Self { name: SetOnce::new_with(Some(Some(parent))), sealing: Weak::new() })
    }

    /// `None` while its seal is under way, and `Some(None)` if that was refused.
    pub fn get(&self) -> Option<Option<Parent>> {
        self.name.get().copied()
    }

    pub async fn wait(&self) -> Result<Parent> {
        let name = self.name.wait().await;
        name.ok_or_else(|| Code::ForkNotFound.because("the view's last seal failed"))
    }

    /// Something that can be read now, and in which all these keys have the values of this one.
    pub fn ready_for(self: &Arc<Self>, keys: &[Key]) -> Option<Parent> {
        let mut cell = self.clone();
        while let (None, Some(sealing)) = (cell.get(), cell.sealing.upgrade()) {
            if keys.iter().any(|key| sealing.written[key.tree.at()].get(key).is_some()) {
                return None;
            }
            cell = sealing.beneath.clone();
        }
        cell.get().flatten()
    }
}

impl PendingParent {
    pub fn on(beneath: Arc<ParentCell>, written: Vec<Items>) -> Self {
        let sealing = Arc::new(Sealing { beneath, written });
        let cell = ParentCell { name: SetOnce::new(), sealing: Arc::downgrade(&sealing) };
        Self { cell: Arc::new(cell), _sealing: sealing }
    }

    pub fn cell(&self) -> Arc<ParentCell> {
        self.cell.clone()
    }

    pub fn set(self, parent: Parent) {
        _ = self.cell.name.set(Some(parent));
    }
}

impl Drop for PendingParent {
    fn drop(&mut self) {
        _ = self.cell.name.set(None);
    }
}
