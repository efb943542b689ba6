//! Which parts this server holds: taking one in, and giving one up.

use super::manifest::{Manifest, StateDigest};
use super::part::{self, Part};
use super::{Base, Cut, Folding, PartId};
use crate::layer::Layer;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::{path::PathBuf, sync::Arc};

/// Parts on their way in. The base keeps every layer that they still need.
#[derive(Default)]
pub struct Joining {
    /// Parts that are joining. They are folded like the others, but not read while they are ahead
    /// of this server's views.
    pub parts: Vec<Arc<Part>>,
    /// The block after which a part that is being fetched will need the layers.
    pub fetching_from: Option<BlockNumber>,
}

impl Joining {
    /// Drops each part that `layers` have reached, and that came there along another chain.
    pub(super) fn drop_foreign(&mut self, layers: &[Arc<Layer>]) {
        self.parts.retain(|part| {
            let Manifest { folding: Folding { started, .. }, state, .. } = part.manifest();
            let reached = layers.iter().find(|layer| layer.number() >= started);
            let is_foreign = reached.zip(state).is_some_and(|(layer, state)| {
                (layer.number(), part::digest_of(layer)) != (started, state)
            });
            if is_foreign {
                tracing::warn!("{}; it will be fetched again", foreign(part.id).message);
            }
            !is_foreign
        });
    }
}

impl Base {
    /// Checks that what can be read here was folded along this store's chain. `state_at` gives the
    /// state of a block, if that is canonical. A spread base goes on without a part that was not.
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

    /// Opens the part in its directory. It must be folded at least as far as the base.
    pub(crate) fn take_in(&self, id: PartId) -> Result<()> {
        let part = Part::open(&self.disk, &self.part_dir(id), id, &self.genesis)?;
        if part.manifest().cut != self.cut() {
            let message = format!("{id} belongs to a base with another number of parts");
            return Err(Code::Corrupt.because(message));
        }
        let mut joining = self.writer.lock();
        if part.folding().folded < self.folded() {
            let message = format!("the base's {id} is older than its top");
            return Err(Code::Corrupt.because(message));
        }
        joining.parts.push(Arc::new(part));
        self.admit(&mut joining);
        Ok(())
    }

    /// The parts that the settings give this server, that it has not handed over, and cannot yet
    /// both read and search.
    pub(crate) fn missing(&self) -> impl Iterator<Item = PartId> {
        let wanted = self.reports.iter().flat_map(|holders| holders.spread().holds.iter().copied());
        let indexed = self.indexed_parts();
        wanted.filter(move |&id| !indexed.contains(id) && !self.handed_over_path(id).exists())
    }

    pub(crate) fn handed_over_path(&self, id: PartId) -> PathBuf {
        super::holdings::handed_over_path(&self.dir, id)
    }

    /// Whether the part is here, even if it cannot be read yet.
    pub(crate) fn has(&self, id: PartId) -> bool {
        let is_readable = || self.part(id).is_ok();
        let is_here =
            |joining: &Joining| joining.parts.iter().any(|part| part.id == id) || is_readable();
        is_readable() || is_here(&self.writer.lock())
    }

    pub(super) fn admit(&self, joining: &mut Joining) {
        for part in joining.parts.extract_if(.., |part| part.folding().started <= self.started()) {
            self.set_part(part.id, Some(part));
        }
    }

    /// Stops folding past the block that is returned, until the guard is dropped.
    pub(crate) fn keep_layers(&self) -> (BlockNumber, impl Drop) {
        struct Keeping<'a>(&'a Base);
        impl Drop for Keeping<'_> {
            fn drop(&mut self) {
                self.0.writer.lock().fetching_from = None;
            }
        }
        let mut joining = self.writer.lock();
        (*joining.fetching_from.insert(self.folded()), Keeping(self))
    }

    /// Removes a part of a spread base from this server.
    pub(crate) fn give_up(&self, id: PartId) -> Result<()> {
        let _writer = self.writer.lock();
        // A crash must not leave half a part under its own name.
        let leaving = self.dir.join("leaving");
        self.disk.remove_all(&leaving)?;
        self.disk.rename(&self.part_dir(id), &leaving)?;
        self.set_part(id, None);
        self.disk.sync_dir(&self.dir)?;
        Ok(self.disk.remove_all(&leaving)?)
    }
}

fn foreign(id: PartId) -> Error {
    Code::Corrupt.because(format!("the base's {id} has the blocks of another chain"))
}
