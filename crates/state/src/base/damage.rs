//! Damage to the base: noting it, and writing proved records over it.

use super::layout::{self, Layout, STRIPE_LEVEL};
use super::{HeldParts, Record};
use crate::base::piece::Piece;
use crate::record::group_level;
use forkwood_trees::{BlockNumber, Code, Error, Result, TreeId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A few megabytes. What is left out is found again later.
const MAX_SUSPECTS: usize = 1 << 16;

/// A piece that failed a checksum or a proof. A read that raced a fold can fail too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    pub piece: Piece,
    /// The block at which it was read, if layers may be at fault too.
    pub block: Option<BlockNumber>,
}

#[derive(Default)]
pub struct Damage {
    suspects: BTreeSet<Suspect>,
    /// Where the next round starts, so that what cannot be repaired holds up nothing else.
    last_taken: Option<Suspect>,
    pub keys: BTreeSet<TreeId>,
    pub layers: bool,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.suspects.is_empty() && self.keys.is_empty() && !self.layers
    }

    pub fn has_pieces(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub fn take_suspects(&mut self, most: usize) -> Vec<Suspect> {
        let is_later = |suspect: &&Suspect| Some(**suspect) > self.last_taken;
        let later = self.suspects.iter().filter(is_later);
        let earlier = self.suspects.iter().take_while(|suspect| !is_later(suspect));
        let taken: Vec<Suspect> = later.chain(earlier).take(most).copied().collect();
        self.last_taken = taken.last().copied();
        for suspect in &taken {
            self.suspects.remove(suspect);
        }
        taken
    }
}

impl HeldParts {
    #[cold]
    pub fn suspect(&self, suspect: Suspect) {
        let suspects = &mut self.damage.lock().suspects;
        if suspects.len() < MAX_SUSPECTS {
            suspects.insert(suspect);
        }
    }

    #[cold]
    pub fn damaged_record(&self, tree: TreeId, record: Record, error: Error) -> Error {
        self.suspect(Suspect { piece: Piece::of(&self.layouts[tree.at()], record), block: None });
        error.code.because(format!("tree {tree} of the base: {}", error.message))
    }

    #[cold]
    pub(crate) fn damaged_keys(&self, tree: TreeId, error: Error) -> Error {
        if error.code == Code::Corrupt {
            self.damage.lock().keys.insert(tree);
        }
        error
    }

    /// Notes that some of these groups, or of the siblings on their paths, are not as they should
    /// be at `block`, although their checksums hold.
    #[cold]
    pub fn proof_failed(&self, block: BlockNumber, tree: TreeId, groups: Vec<u64>) {
        let shift = STRIPE_LEVEL - group_level(self.layouts[tree.at()].kind);
        for stripe in groups.into_iter().map(|group| group >> shift).dedup() {
            self.suspect(Suspect { piece: Piece::stripe(tree, stripe), block: Some(block) });
        }
        self.damage.lock().layers = true;
    }

    /// Passes on the error of a read or a fold, and has the layers checked if it may be theirs.
    #[cold]
    pub fn record_corruption(&self, error: Error) -> Error {
        let mut damage = self.damage.lock();
        damage.layers |= error.code == Code::Corrupt && damage.suspects.is_empty();
        error
    }

    /// Checks the checksums of a stripe, if it is here, and notes it if one fails. Returns the
    /// bytes of its records if all hold. It blocks.
    pub fn check_stripe(&self, layout: &Layout, stripe: u64) -> Option<u64> {
        let part = self.part(layout.part_of(stripe)).ok()?;
        let size = part.size(layout.tree);
        layout::stripes(size).contains(&stripe).then_some(())?;
        // A page that cannot be read fails its checksums below.
        let _ = part.warm_stripe(layout, stripe);
        self.check_records(layout, layout::stripe_records(layout.kind, stripe, size))
    }

    /// The bytes of these records, if they are here and their checksums hold. Others are noted.
    pub fn check_records(
        &self,
        layout: &Layout,
        records: impl Iterator<Item = Record>,
    ) -> Option<u64> {
        let (mut bytes, mut is_sound) = (0, true);
        for record in records {
            let check = |stored: &[u8]| record.check(layout.kind, stored);
            let checked = self.with_part(layout.locate(record).part, |part| {
                part.with_record(layout, record, check)
            })?;
            is_sound &=
                checked.map_err(|error| self.damaged_record(layout.tree, record, error)).is_ok();
            bytes += record.bytes(layout.kind) as u64;
        }
        is_sound.then_some(bytes)
    }

    /// Durably writes records that are as of their parts' folds. No fold may have run since that
    /// was established.
    pub fn restore(&self, layout: &Layout, records: &[(Record, Vec<u8>)]) -> Result<()> {
        let _writer = self.writer.lock();
        let records = records.iter().map(|(record, bytes)| (*record, &bytes[..]));
        for (id, records) in records.into_group_map_by(|(record, _)| layout.locate(*record).part) {
            let part = self.part(id)?;
            part.write(layout, &records)?;
            part.clear_gaps(layout)?;
            part.sync()?;
        }
        Ok(())
    }
}
