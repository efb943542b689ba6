//! Folding: writing the oldest layers into the base, in place.
//!
//! The layers are the journal. They are deleted only once the manifests say that they are folded,
//! and until then a fold may be repeated from the start.

use super::column::Patch;
use super::layout::Column;
use super::part::Part;
use super::{Base, PartId, Record};
use crate::layer::Layer;
use forkwood_trees::{Result, TreeId};
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};

impl Base {
    /// Folds consecutive canonical layers, oldest first, of which the first follows
    /// [`Base::folded`] or is older. It blocks, is durable on return, and may be repeated.
    pub fn fold(&self, layers: &[Arc<Layer>]) -> Result<()> {
        let _writer = self.writer.lock();
        let Some(last) = layers.last() else { return Ok(()) };
        let behind = |part: &&Part| part.folding().folded < last.number();
        let parts: Vec<&Part> = self.parts.iter().filter(behind).collect();

        for part in parts.iter().filter(|part| part.folding().started < last.number()) {
            part.save(|manifest| manifest.folding.started = last.number())?;
        }
        for tree in last.trees() {
            layers.iter().try_for_each(|layer| self.write_records(&parts, tree, layer))?;
            parts.iter().try_for_each(|part| self.add_keys(part, tree, layers))?;
        }
        parts.iter().try_for_each(|part| part.sync())?;
        parts.iter().try_for_each(|part| {
            part.save(|manifest| {
                manifest.folding.folded = last.number();
                manifest.sizes = last.trees().map(|tree| last.size(tree)).collect();
            })
        })
    }

    fn write_records(&self, parts: &[&Part], tree: TreeId, layer: &Layer) -> Result<()> {
        let groups = layer.groups(tree).map(|found| found.map(|(at, b)| (Record::Group(at), b)));
        let nodes = layer.nodes(tree).map(|found| found.map(|(at, b)| (Record::Node(at), b)));
        let mut files = BTreeMap::<(PartId, Column), Vec<Patch>>::new();
        for found in groups.chain(nodes) {
            let (record, bytes) = found?;
            let spot = self.layouts[tree.at()].locate(record);
            files.entry((spot.part, spot.column)).or_default().push((spot.bytes.start, bytes));
        }
        for ((id, column), mut patches) in files {
            let lacks = |part: &&&Part| part.id == id && part.folding().folded < layer.number();
            if let Some(part) = parts.iter().find(lacks) {
                // Each level ascends already, and the stable sort merges such runs.
                patches.sort_by_key(|&(offset, _)| offset);
                self.written_bytes.fetch_add(part.file(tree, column).patch(&patches)?, Relaxed);
            }
        }
        Ok(())
    }

    fn add_keys(&self, part: &Part, tree: TreeId, layers: &[Arc<Layer>]) -> Result<()> {
        let (Some(keys), Some(last)) = (part.keys.get(tree.at()), layers.last()) else {
            return Ok(());
        };
        let mut entries = Vec::new();
        for layer in layers.iter().filter(|layer| layer.number() > keys.block()) {
            entries.extend(layer.keys(tree)?);
        }
        entries.sort();
        keys.add(last.number(), &entries, &|index| self.key_at(tree, index))
    }
}
