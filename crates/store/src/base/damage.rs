//! Damage to the base: noting it, confirming it, and writing a sound record over it.

use super::layout::Layout;
use super::part::Part;
use super::{Base, Record};
use forkwood_trees::{BlockNumber, Code, Error, Result, TreeId};
use std::collections::BTreeSet;

/// More than a stripe has. What is left out is found again later.
const MAX_NOTED_RECORDS: usize = 4096;

/// What failed a checksum. A read that raced a fold can fail too, so it is only a suspicion.
#[derive(Default)]
pub struct Damage {
    pub records: BTreeSet<(TreeId, Record)>,
    pub keys: BTreeSet<TreeId>,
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
    pub(crate) fn damaged_keys(&self, tree: TreeId, error: Error) -> Error {
        if error.code == Code::Corrupt {
            self.damage.lock().keys.insert(tree);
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
}

fn fails(part: &Part, layout: &Layout, record: Record) -> bool {
    record.is_stored(layout.kind, part.manifest().sizes[layout.tree.at()])
        && part.with_record(layout, record, |bytes| record.check(layout.kind, bytes).is_err())
}
