//! Which of the parts in its directory a base can use.

use super::manifest::StateDigest;
use super::part::Part;
use super::{Base, Cut, PartId};
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::sync::Arc;

impl Base {
    /// Checks that what can be read here was folded along this store's chain. `state_at` gives the
    /// state of a block, if that is canonical. A strided base goes on without a part that was not.
    pub(crate) fn check_chain(
        &mut self,
        state_at: impl Fn(BlockNumber) -> Result<Option<StateDigest>>,
    ) -> Result<()> {
        for part in self.held() {
            let manifest = part.manifest();
            match (manifest.state, state_at(manifest.folding.started)?) {
                (Some(own), Some(right)) if own == right => {}
                (None, Some(_)) if self.disk.is_read_only() => {}
                (None, Some(right)) => part.set_state(right)?,
                _ if part.id == PartId::TOP || manifest.cut == Cut::Whole => {
                    return Err(foreign(part.id));
                }
                _ => {
                    self.set_part(part.id, None);
                    self.part_fault = Some(foreign(part.id));
                }
            }
        }
        Ok(())
    }

    /// Opens the part in its directory. It must be folded at least as far as the base. One that
    /// is ahead of its views, as a strided part was just after its fetch, is left for a later start.
    pub(super) fn take_in(&self, id: PartId) -> Result<()> {
        let part = Part::open(&self.disk, &self.part_dir(id), id, &self.genesis)?;
        if part.manifest().cut != self.cut() {
            let message = format!("{id} belongs to a base with another number of parts");
            return Err(Code::Corrupt.because(message));
        }
        if part.folding().folded < self.folded() {
            let message = format!("the base's {id} is older than its top");
            return Err(Code::Corrupt.because(message));
        }
        if part.folding().started <= self.started() {
            self.set_part(id, Some(Arc::new(part)));
        }
        Ok(())
    }
}

fn foreign(id: PartId) -> Error {
    Code::Corrupt.because(format!("the base's {id} has the blocks of another chain"))
}
