//! The two files that a volume has its superblock in. They are replaced in turn, so that one which
//! is lost, damaged or stale costs nothing: of those that are sound, the higher number counts.

use super::{History, Place, Server, Superblock};
use crate::inventory::BlockSet;
use crate::record;
use crate::version::ClusterVersion;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use serde::Deserialize;
use std::io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound};
use std::path::Path;

pub(crate) const SLOTS: [&str; 2] = ["superblock-0", "superblock-1"];
const MAGIC: &[u8; 8] = b"FKWDSUPR";
/// In a slot's head, these two stand for the first version. Any later one is there as it is.
const UNNUMBERED_FORMAT: u32 = 1;
const FIRST_FORMAT: u32 = 2;
/// Each slot has the record so many times, so that flipped bits in both still need no operator.
const COPIES: usize = 8;

/// What the slots of one volume have. A damaged one has a `Corrupt` error.
pub(super) struct Slots([Result<Option<Slot>>; 2]);

struct Slot {
    superblock: Superblock,
    /// Whether each of its copies is sound.
    is_whole: bool,
}

impl Slots {
    pub(super) fn read(volume: &Path) -> Result<Self> {
        let slots = SLOTS.map(|name| Slot::read(&volume.join(name)));
        match slots.iter().filter_map(|it| it.as_ref().err()).find(|it| it.code != Code::Corrupt) {
            Some(error) => Err(error.clone()),
            None => Ok(Self(slots)),
        }
    }

    pub(super) fn sound(&self) -> impl DoubleEndedIterator<Item = &Superblock> {
        self.0.iter().flatten().flatten().map(|slot| &slot.superblock)
    }

    /// The one that counts for `place`. It is another place's only if both are. Unnumbered slots
    /// were written in order, so the first wins a tie.
    pub(super) fn newest(&self, place: Place) -> Option<&Superblock> {
        self.sound().rev().max_by_key(|it| (it.place == place, it.number))
    }

    /// What is wrong with them, if they are there and neither is sound.
    pub(super) fn loss(&self) -> Option<&Error> {
        let damage = self.0.iter().rev().find_map(|slot| slot.as_ref().err());
        damage.filter(|_| self.sound().next().is_none())
    }

    /// Whether both have just this.
    pub(super) fn both_have(&self, superblock: &Superblock) -> bool {
        self.0.iter().all(|slot| has(slot, superblock))
    }

    /// Fails for any slot that no crash can have left. The second may be missing or behind.
    pub(super) fn verify(&self, volume: &Path, place: Place) -> Result<()> {
        let highest = self.newest(place).map_or(0, |it| it.number);
        for (slot, name) in self.0.iter().zip(SLOTS) {
            let Some(Slot { superblock, is_whole }) = slot.as_ref().map_err(Error::clone)? else {
                continue;
            };
            let is_stale = name == SLOTS[0] && superblock.number < highest;
            if !is_whole || is_stale || superblock.place != place {
                return Err(damaged(&volume.join(name)));
            }
        }
        Ok(())
    }

    /// Durably writes `superblock` where it is not, and returns it with its number.
    pub(super) fn write(
        &self,
        disk: &Disk,
        volume: &Path,
        mut superblock: Superblock,
    ) -> Result<Superblock> {
        if superblock.number == 0 || self.newest(superblock.place) != Some(&superblock) {
            let highest = self.sound().map(|it| it.number).fold(superblock.number, u64::max);
            superblock.number = highest + 1;
        }
        let version = superblock.version;
        let format = if version.is_first() { FIRST_FORMAT } else { version.0 };
        let sealed = record::sealed_versioned(MAGIC, format, &superblock).repeat(COPIES);
        let mut is_one_unmended = false;
        for (slot, name) in self.0.iter().zip(SLOTS).filter(|(it, _)| !has(it, &superblock)) {
            match disk.write_atomic(&volume.join(name), &sealed) {
                // A damaged inode cannot even be replaced. It can never outrank the other slot.
                Err(_) if slot.is_err() && !is_one_unmended => is_one_unmended = true,
                written => written?,
            }
        }
        // The process that wrote them may have been killed before its sync.
        disk.sync_dir(volume)?;
        Ok(superblock)
    }

    pub(super) fn remove(disk: &Disk, volume: &Path) -> Result<()> {
        // No crash leaves the second as the newer.
        for slot in SLOTS.iter().rev().map(|slot| volume.join(slot)) {
            if slot.try_exists()? {
                disk.remove(&slot)?;
                disk.sync_dir(volume)?;
            }
        }
        Ok(())
    }
}

fn has(slot: &Result<Option<Slot>>, superblock: &Superblock) -> bool {
    matches!(slot, Ok(Some(it)) if it.is_whole && it.superblock == *superblock)
}

fn damaged(path: &Path) -> Error {
    record::damaged(path.display().to_string())
}

impl Slot {
    fn read(path: &Path) -> Result<Option<Self>> {
        let file = match Disk::read_only().read(path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            Err(error) if matches!(error.kind(), InvalidData | IsADirectory) => Err(damaged(path))?,
            file => file?,
        };
        let mut copies = file.chunks(file.len().div_ceil(COPIES).max(1));
        let sound = copies.find_map(|copy| Some((copy, record::open_versioned(copy, MAGIC)?)));
        let (copy, (format, body)) = sound.ok_or_else(|| damaged(path))?;
        let version = ClusterVersion(format).max(ClusterVersion::FIRST);
        version.check_is_known(path.parent().unwrap_or(path).display())?;
        let fields = match format {
            UNNUMBERED_FORMAT => {
                postcard::take_from_bytes(body).map(|(it, rest)| (Unnumbered::into(it), rest))
            }
            _ => postcard::take_from_bytes(body),
        };
        let Ok((fields, [])) = fields else { return Err(damaged(path)) };
        let is_whole = file == copy.repeat(COPIES);
        Ok(Some(Self { superblock: Superblock { version, ..fields }, is_whole }))
    }
}

/// The record of the first program that had superblocks, commit f2ffe7c2.
#[derive(Deserialize)]
struct Unnumbered {
    place: Place,
    disk: u64,
    server: Option<Server>,
    has_volumes: bool,
    history: History,
    skipped: BlockSet,
    began_empty: bool,
    has_diverged: bool,
    user: Option<String>,
    first_order: Option<BlockNumber>,
    _is_to_move: bool,
}

impl From<Unnumbered> for Superblock {
    fn from(old: Unnumbered) -> Self {
        Self {
            place: old.place,
            disk: old.disk,
            server: old.server,
            has_volumes: old.has_volumes,
            history: old.history,
            skipped: old.skipped,
            began_empty: old.began_empty,
            has_diverged: old.has_diverged,
            user: old.user,
            first_order: old.first_order,
            ..Self::default()
        }
    }
}
