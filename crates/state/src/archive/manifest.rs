//! A span's manifest: how far its tapes are synced, and how far a store has compared them.

use super::span::Span;
use super::tape::Tape;
use super::write::BLOCKS_PER_SYNC;
use crate::record;
use forkwood_trees::{BlockNumber, Code, Result};
use futures::executor::block_on;

const MANIFEST: &str = "manifest";
const MAGIC: &[u8; 12] = b"FKWDSPAN\x01\0\0\0";
/// The last word. Earlier releases pass over it, and leave it out when they have repaired a block.
const ADJOINS: u64 = 1;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Manifest {
    /// The newest block that is durable on the tapes.
    pub written: BlockNumber,
    /// A store, and the block up to which the span is of that store's chain, with each
    /// layer where its parent's ends. Version 0.2.0 wrote none. Up to 0.5.0 [`ADJOINS`] is missing,
    /// and it counts as none.
    pub compared: Option<(u64, BlockNumber)>,
}

impl Span {
    /// `None` if the file is missing or damaged.
    pub(super) fn read_manifest(&self) -> Result<Option<Manifest>> {
        let bytes = self.disk.read(&self.dir.join(MANIFEST)).unwrap_or_default();
        let Some(body) = record::open(&bytes, 0) else { return Ok(None) };
        let Some(body) = body.strip_prefix(MAGIC) else {
            return Err(Code::Storage.because(format!("{} has a newer format", self.dir.display())));
        };
        let words = Vec::from_iter(body.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        Ok(match words[..] {
            [origin, written, ref compared @ ..] if origin == self.origin().0 => Some(Manifest {
                written: BlockNumber(written),
                compared: match *compared {
                    [store, last, ADJOINS, ..] => Some((store, BlockNumber(last))),
                    _ => None,
                },
            }),
            _ => None,
        })
    }

    /// A start works a lost or damaged manifest out again, but a check must still report it.
    pub fn verify_manifest(&self) -> Result<()> {
        let damaged = || record::damaged(self.dir.join(MANIFEST).display().to_string());
        self.read_manifest()?.map(drop).ok_or_else(damaged)
    }

    /// The manifest of this span once `last` is its last block.
    pub(super) fn manifest_at(&self, last: BlockNumber) -> Manifest {
        let written = self.rest().written().unwrap_or(last);
        Manifest {
            written,
            compared: self.astray_after.lock().is_none().then_some((self.store, last)),
        }
    }

    /// Syncs the tapes, which have every layer up to `last`, and then lets those be read. It
    /// blocks.
    pub(super) fn commit(&self, last: BlockNumber) -> Result<()> {
        self.save(self.manifest_at(last)).map(|()| self.set_last(last))
    }

    fn save(&self, Manifest { written, compared }: Manifest) -> Result<()> {
        let lows = self.lows.iter().flatten().map(|lows| &lows.tape);
        lows.chain([&self.layers, &self.addresses]).try_for_each(Tape::sync)?;
        self.disk.sync_dir(&self.dir)?;
        let compared = compared.into_iter().flat_map(|(store, last)| [store, last.0, ADJOINS]);
        let words = [self.origin().0, written.0].into_iter().chain(compared);
        let body = Vec::from_iter(MAGIC.iter().copied().chain(words.flat_map(u64::to_le_bytes)));
        Ok(self.disk.write_atomic(&self.dir.join(MANIFEST), &record::sealed(&body))?)
    }

    /// Takes over the blocks that lie on the tapes after `known`, for a span whose manifest is lost
    /// or old, and returns the last. The last append may have ended before its check or in a failed
    /// sync, so its blocks are hashed and written again. It blocks.
    pub(super) fn recover_after(&self, known: BlockNumber) -> Result<BlockNumber> {
        let mut last = self.last_on_tapes()?.max(known);
        if last == known || self.disk.is_read_only() {
            return Ok(last);
        }
        let mut doubtful = Vec::new();
        while last > known
            && doubtful.len() < BLOCKS_PER_SYNC
            && let Ok(layer) = block_on(self.layer(last))
        {
            doubtful.push(last);
            last = layer.outline.head().parent();
        }
        for block in doubtful.into_iter().rev() {
            let layer = block_on(self.body_after(last));
            let written = layer.and_then(|layer| block_on(self.write(&layer)));
            match written.and_then(|()| self.verify_block(block)) {
                Err(error) if error.code != Code::Corrupt => return Err(error),
                // Every checksum holds, so this is no damage, but a block that never counted.
                Err(_) if self.is_sound() && block_on(self.read_checked(block)).is_ok() => break,
                _ => last = block,
            }
        }
        let written = last.max(known);
        self.save(Manifest { written, compared: None }).map(|()| written)
    }
}
