//! The scrub: slowly checks every checksum of the layers and the base, and notes what fails.

use crate::base::layout::{self, Layout};
use crate::base::part::Part;
use crate::base::{PartId, Record};
use crate::forest::Forest;
use crate::layer::Layer;
use forkwood_trees::{Code, Result, TreeId};

/// An index keeps its merged-away files while it is being read, so it is read this much faster.
const KEYS_HASTE: u64 = 4;

/// Told the bytes just read. It may sleep, and its error ends the pass.
type Pace<'a> = &'a mut dyn FnMut(u64) -> Result<()>;

impl Forest {
    /// One pass. It blocks.
    pub fn scrub(&self, pace: Pace) -> Result<()> {
        self.base.mend_manifests();
        let blocks: Vec<_> = self.shelf.load().layers.keys().copied().collect();
        for block in blocks {
            let Some(layer) = self.shelf.load().layers.get(&block).cloned() else { continue };
            self.scrub_layer(&layer);
            let bytes = layer.disk_bytes();
            drop(layer);
            pace(bytes)?;
        }
        let held: Vec<_> = self.base.held().iter().map(|part| part.id).collect();
        for id in held {
            for layout in self.base.layouts.iter() {
                let Ok(part) = self.base.part(id) else { break };
                self.scrub_records(&part, layout, pace)?;
            }
        }
        self.trees().try_for_each(|tree| self.scrub_keys(tree, pace))
    }

    pub fn scrub_layer(&self, layer: &Layer) {
        if layer.check_body().and_then(|()| layer.check_all_links()).is_err() {
            self.base.damage.lock().layers = true;
        }
    }

    fn scrub_records(&self, part: &Part, layout: &Layout, pace: Pace) -> Result<()> {
        let (tree, size) = (layout.tree, part.manifest().sizes[layout.tree.at()]);
        let check = |record: Record| {
            let checked =
                part.with_record(layout, record, |bytes| record.check(layout.kind, bytes));
            drop(checked.map_err(|error| self.base.damaged_record(tree, record, error)));
            record.bytes(layout.kind) as u64
        };
        if part.id == PartId::TOP {
            return pace(layout::top_records(size).map(check).sum());
        }
        // From a random stripe, so that a server that restarts often still covers them all.
        let stripes = layout::stripes(size).end;
        let first = rand::random_range(0..=stripes);
        for stripe in (first..stripes).chain(0..first).filter(|&at| layout.part_of(at) == part.id) {
            if let Err(error) = part.warm_stripe(layout, stripe) {
                tracing::error!(%error, %tree, stripe, "the disk cannot read a stripe of the base");
                continue;
            }
            pace(layout::stripe_records(layout.kind, stripe, size).map(check).sum())?;
        }
        Ok(())
    }

    fn scrub_keys(&self, tree: TreeId, pace: Pace) -> Result<()> {
        let Some(index) = self.base.index(tree) else { return Ok(()) };
        match index.keys.scrub(&mut |bytes| pace(bytes / KEYS_HASTE)) {
            Err(error) if error.code == Code::Corrupt => drop(self.base.damaged_keys(tree, error)),
            result => result?,
        }
        Ok(())
    }
}
