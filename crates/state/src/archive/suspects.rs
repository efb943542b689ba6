//! The damage that an archive knows of, in a file, so that a restart does not make it count as sound.

use super::Archive;
use crate::inventory::BlockSet;
use crate::record;
use forkwood_trees::{BlockNumber, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const SUSPECTS: &str = "suspects";
const MAGIC: &[u8; 8] = b"FKWDSUSP";
const VERSION: u32 = 1;

/// What a start must read again.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Suspects {
    pub orders: BlockSet,
    /// The origins of the spans whose first states are among it.
    pub bases: BTreeSet<BlockNumber>,
    /// The serials of blocks, in whichever spans have them.
    pub layers: BTreeSet<u32>,
}

impl Archive {
    /// The damage that is known now, with these faulty `orders`.
    pub fn suspects(&self, orders: BlockSet) -> Suspects {
        let mut suspects = Suspects { orders, ..Suspects::default() };
        for span in self.spans() {
            suspects.bases.extend(span.base_damage().map(|_| span.origin()));
            suspects.layers.extend(span.damaged.lock().iter());
        }
        suspects
    }

    /// If the file is damaged too, it is left to the scrub to find them. It blocks.
    pub fn saved_suspects(&self) -> Result<Suspects> {
        let file = record::read_sealed(&self.disk, &self.dir.join(SUSPECTS))?;
        let body = record::open_versioned(&file, MAGIC).filter(|(version, _)| *version == VERSION);
        Ok(body.and_then(|(_, body)| postcard::from_bytes(body).ok()).unwrap_or_default())
    }

    /// It blocks.
    pub fn save_suspects(&self, suspects: &Suspects) -> Result<()> {
        let path = self.dir.join(SUSPECTS);
        Ok(match *suspects == Suspects::default() {
            true => self.disk.remove_all(&path),
            false => {
                self.disk.write_atomic(&path, &record::sealed_versioned(MAGIC, VERSION, suspects))
            }
        }?)
    }
}
