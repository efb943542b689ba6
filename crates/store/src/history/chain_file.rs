//! Finding damaged records in the `chain` file, and replacing them in place with a peer's.
//!
//! Each log entry makes one record, so all replicas have the same records at the same offsets. Only
//! an entry that they applied under different releases may differ in its length.

use crate::Store;
use forkwood_disk::Journal;
use forkwood_trees::{Code, Result};
use std::ops::Range;

/// The most that one call reads or returns.
const STEP_BYTES: u64 = 1 << 20;

/// What [`Store::check_chain_file`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainCheck {
    /// Go on from this offset.
    SoundUpTo(u64),
    /// Every record from the given offset on is sound.
    SoundToTheEnd,
    /// `resume` is the offset of the last sound record before the damage, or 0 if there is none.
    Damaged {
        /// The offset from which the file must be replaced.
        resume: u64,
    },
}

/// Every call blocks.
impl Store {
    /// Checks some records, from 0 or from an offset that this has returned.
    pub fn check_chain_file(&self, from: u64) -> Result<ChainCheck> {
        let (file, mut resume) = (self.inner.chain_log.saved()?, 0);
        for record in Journal::records(&file, from) {
            let Ok((place, _)) = record else { return Ok(ChainCheck::Damaged { resume }) };
            resume = place.start;
            if resume > from + STEP_BYTES {
                return Ok(ChainCheck::SoundUpTo(resume));
            }
        }
        Ok(ChainCheck::SoundToTheEnd)
    }

    /// Whether it has ever saved such a stamp. It reads the whole file.
    #[doc(hidden)]
    pub fn has_had_stamp(&self, is_it: impl Fn(&[u8]) -> Result<bool>) -> Result<bool> {
        self.inner.chain_log.has_had_stamp(is_it)
    }

    /// Some sound records from `from` on, for a peer's [`Store::repair_chain_file`].
    pub fn chain_records(&self, from: u64) -> Result<Vec<Vec<u8>>> {
        let file = self.inner.chain_log.saved()?;
        let sound = Journal::records(&file, from).map_while(Result::ok).enumerate();
        let fitting =
            sound.take_while(|(nth, (place, _))| *nth < 2 || place.end < from + STEP_BYTES);
        Ok(fitting.map(|(_, (_, record))| record.to_vec()).collect())
    }

    /// Replaces the first run of damaged records after `resume` with a peer's.
    pub fn repair_chain_file(&self, resume: u64, theirs: &[Vec<u8>]) -> Result<()> {
        let file = self.inner.chain_log.saved()?;
        let refuse = |why: &str| Err(Code::Unavailable.because(why));
        let (mut start, mut run) = (None, Vec::new());
        for (place, record) in Journal::places(resume, theirs) {
            match Journal::record(&file, place.start) {
                _ if place.end > file.len() as u64 => break,
                Ok(own) if own != record => return refuse("its chain file has other records"),
                Ok(_) if start.is_some() => break,
                Ok(_) => {}
                Err(_) if has_a_sound_record(&file, &place) => {
                    return refuse("its chain file has records of other lengths");
                }
                Err(_) => {
                    start.get_or_insert(place.start);
                    run.push(record);
                }
            }
        }
        match start {
            Some(start) => self.inner.chain_log.restore(start, &run),
            None => refuse("it has no sound copy of the record"),
        }
    }
}

/// Whether one begins anywhere in `place`.
fn has_a_sound_record(file: &[u8], place: &Range<u64>) -> bool {
    let near = &file[..file.len().min((place.end + STEP_BYTES) as usize)];
    place.clone().any(|offset| Journal::record(near, offset).is_ok())
}

impl Store {
    /// Equal on two stores only if they have had the same blocks, and have the same tip, finalized
    /// block and window.
    pub fn chain_digest(&self) -> u128 {
        self.inner.chain.read().digest()
    }
}
