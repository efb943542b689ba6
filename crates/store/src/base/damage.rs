//! Damage to the base: noting it, confirming it, and writing a sound record or index over it.

use super::layout::{self, Layout};
use super::part::{self, Part};
use super::{Base, PartId, Record};
use crate::keys::{FoldedKeys, KeysBuilder};
use crate::record::{Group, group_level};
use forkwood_trees::{BlockNumber, Code, Error, LeafIndex, Result, TreeId};
use rayon::prelude::*;
use std::collections::BTreeSet;

/// More than a stripe has. What is left out is found again later.
const MAX_NOTED_RECORDS: usize = 4096;

/// What failed a checksum. A read that raced a fold can fail too, so it is only a suspicion.
#[derive(Default)]
pub struct Damage {
    pub records: BTreeSet<(TreeId, Record)>,
    pub keys: BTreeSet<(PartId, TreeId)>,
    pub layers: bool,
}

impl Base {
    #[cold]
    pub(crate) fn damaged_record(&self, tree: TreeId, record: Record, error: Error) -> Error {
        let records = &mut self.damage.lock().records;
        if records.len() < MAX_NOTED_RECORDS {
            records.insert((tree, record));
        }
        error.code.because(format!("tree {tree} of the base: {}", error.message))
    }

    #[cold]
    pub(crate) fn damaged_keys(&self, part: PartId, tree: TreeId, error: Error) -> Error {
        if error.code == Code::Corrupt {
            self.damage.lock().keys.insert((part, tree));
        }
        error
    }

    /// Notes that some of these groups, or of the siblings on their paths, are not as they should be
    /// at `block`, although their checksums hold.
    #[cold]
    pub(crate) fn proof_failed(&self, _block: BlockNumber, tree: TreeId, groups: Vec<u64>) {
        let mut damage = self.damage.lock();
        let room = MAX_NOTED_RECORDS.saturating_sub(damage.records.len());
        damage.records.extend(groups.into_iter().take(room).map(|at| (tree, Record::Group(at))));
        damage.layers = true;
    }

    /// Passes on the error of a read or a fold, and has the layers checked if it may be theirs.
    #[cold]
    pub(crate) fn noting(&self, error: Error) -> Error {
        let mut damage = self.damage.lock();
        damage.layers |= error.code == Code::Corrupt && damage.records.is_empty();
        error
    }

    /// Whether the record is here and fails its checksum while no fold is writing.
    pub(crate) fn is_damaged(&self, layout: &Layout, record: Record) -> bool {
        let _writer = self.writer.lock();
        self.part(layout.locate(record).part).is_ok_and(|part| fails(&part, layout, record))
    }

    /// Writes `bytes` over a record, unless a fold has done so meanwhile.
    pub(crate) fn restore(&self, layout: &Layout, record: Record, bytes: &[u8]) -> Result<()> {
        record.check(layout.kind, bytes)?;
        let (_writer, spot) = (self.writer.lock(), layout.locate(record));
        let part = self.part(spot.part)?;
        if fails(&part, layout, record) {
            part.write(layout, &[(record, bytes)])?;
            part.sync()?;
        }
        Ok(())
    }

    /// Builds a part's key index again, from leaves that must all be here. Folding waits meanwhile.
    pub(crate) fn rebuild_keys(&self, id: PartId, layout: &Layout) -> Result<()> {
        let (_writer, tree, part) = (self.writer.lock(), layout.tree, self.part(id)?);
        let (manifest, dir) = (part.manifest(), self.part_dir(id));
        let (size, draft) = (manifest.sizes[tree.at()], dir.join("keys.draft"));
        self.disk.remove_all(&draft)?;
        let builder = KeysBuilder::new(&self.disk, &draft)?;
        layout::stripes(size).into_par_iter().try_for_each(|stripe| {
            let (indices, mut keys) = (layout::stripe_leaves(stripe, size), Vec::new());
            let part = self.part(layout.part_of(stripe))?;
            part.warm_stripe(layout, stripe)?;
            for group in layout::groups_of(layout.kind, &indices) {
                let record = Record::Group(group);
                let list = |bytes: &[u8]| {
                    let leaves = Group::decode(layout.kind, group, bytes)?;
                    let level = group_level(layout.kind);
                    let all =
                        (group << level..(group + 1) << level).map(|at| (at, leaves.leaf(at)));
                    let listed = all.filter(|(at, leaf)| *at < size && !leaf.is_empty());
                    keys.extend(listed.map(|(at, leaf)| (leaf.key, LeafIndex(at))));
                    Ok(())
                };
                let listed = part.with_record(layout, record, list);
                listed.map_err(|error| self.damaged_record(tree, record, error))?;
            }
            let ranges = self.routes.trees[tree.at()].read();
            keys.retain(|(key, _)| ranges.part_of(layout, key) == id);
            builder.add_unsorted(&keys)
        })?;
        let key_at = |index| self.key_at(layout, index, &[]);
        builder.finish(&key_at)?;
        let rebuilt = FoldedKeys::open(&self.disk, &draft)?;
        rebuilt.add(manifest.folding.folded, &[], &key_at)?;
        rebuilt.sync()?;
        self.disk.rename(&draft, &part::new_keys_path(&dir, tree))?;
        self.disk.sync_dir(&dir)?;
        part.renew_keys(&self.disk, &dir, tree)
    }
}

fn fails(part: &Part, layout: &Layout, record: Record) -> bool {
    record.is_stored(layout.kind, part.manifest().sizes[layout.tree.at()])
        && part.with_record(layout, record, |bytes| record.check(layout.kind, bytes).is_err())
}
