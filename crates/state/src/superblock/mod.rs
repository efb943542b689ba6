//! What each volume of a data directory says of itself: whose it is, and what it has held.
//!
//! It has two slots, which are replaced in turn, so that one lost or damaged file costs nothing. The
//! first that is sound counts. No commit writes them.

pub(crate) mod markers;

use crate::inventory::BlockSet;
use crate::record;
use crate::version::ClusterVersion;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound};
use std::path::{Path, PathBuf};

const MAGIC: &[u8; 8] = b"FKWDSUPR";
/// Stands for the first version in a slot's head. Any later one is there as it is.
const FIRST_FORMAT: u32 = 1;
/// Each slot has the record so many times, so that flipped bits in both still need no operator.
const COPIES: usize = 8;
pub(crate) const SLOTS: [&str; 2] = ["superblock-0", "superblock-1"];
pub(crate) const PLACES: [Place; 4] = [Place::Data, Place::Base, Place::Layers, Place::History];
/// Held from reading a superblock to saving it, wherever another thread may do the same.
pub(crate) static UPDATING: Mutex<()> = Mutex::new(());

/// The directories that may each be a volume of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    #[default]
    Data,
    Base,
    Layers,
    History,
}

impl Place {
    /// Its name in the data directory.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Data => "",
            Self::Base => "base",
            Self::Layers => "layers",
            Self::History => "archive",
        }
    }

    pub fn within(self, dir: &Path) -> PathBuf {
        if self == Self::Data { dir.into() } else { dir.join(self.name()) }
    }
}

/// A server of some cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    /// The hash of its cluster's name, which is all that earlier releases recorded.
    pub cluster: u64,
    pub id: ServerId,
}

impl Server {
    pub fn new(cluster: &str, id: ServerId) -> Self {
        Self { cluster: xxhash_rust::xxh3::xxh3_64(cluster.as_bytes()), id }
    }
}

impl std::fmt::Display for Server {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:016x}-{}", self.cluster, self.id)
    }
}

/// What a data directory knows of its `archive/`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    #[default]
    Unknown,
    /// Its server has made the history's directory, and has yet to fill it.
    New,
    /// It has had one, so an empty `archive/` is not mounted.
    Kept,
    /// Its operator has deleted that, or given it up.
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Programs that do not know it must leave the volume alone. It comes before the rest, which a
    /// later version may change.
    #[serde(skip)]
    pub version: ClusterVersion,
    pub place: Place,
    /// Random. `base/` and `layers/` have their directory's. A history has its own, which is 0 if
    /// the log may not have seen it begin.
    pub disk: u64,
    pub server: Option<Server>,

    /// Of a data directory, as are the next five: whether `base/` and `layers/` have got theirs.
    pub has_volumes: bool,
    pub history: History,
    /// The blocks that an archive has passed over by replacing its store. It has no end while a
    /// replacement is under way.
    pub skipped: BlockSet,
    /// Those of them that no store here has had a layer for. It has no end at the same times.
    pub unseen: BlockSet,
    /// A voter has started here without a store, so its first disk may be elsewhere.
    pub began_empty: bool,
    /// A majority of the voters contradicts its chain.
    pub has_diverged: bool,

    /// Of `base/` and `layers/` that are no server's: the directory that has last opened them.
    pub user: Option<String>,

    /// Of a history, as is the next: the oldest block that has had its order there. Older ones may be
    /// from before release 0.4.0, so a listing cannot show that the first have gone.
    pub first_order: Option<BlockNumber>,
    /// It was begun while histories lay inside their data directories.
    pub is_to_move: bool,
}

impl Superblock {
    pub fn new(place: Place) -> Self {
        Self { place, disk: rand::random_range(1..u64::MAX), ..Self::default() }
    }

    /// That of `place` in the data directory `dir`, whichever release has written it. `None` means
    /// that it has none, and never that it cannot be read, or is another place's.
    pub fn of(dir: &Path, place: Place) -> Result<Option<Self>> {
        match Self::in_slots(&place.within(dir))? {
            None => markers::read(dir, place),
            Some(found) if found.place != place => Err(Code::InvalidArgument.because(format!(
                "{} is {}. Mount its own volume there, or correct the path",
                place.within(dir).display(),
                match found.place {
                    Place::Data => "a data directory".into(),
                    other => format!("the {}/ of a store", other.name()),
                }
            ))),
            found => Ok(found),
        }
    }

    /// That of the data directory, or a blank one.
    pub fn of_directory(dir: &Path) -> Result<Self> {
        Ok(Self::of(dir, Place::Data)?.unwrap_or_default())
    }

    /// The version that `volume` is barred at, whoever's it is. It fails only for one that this
    /// program does not know.
    pub(crate) fn version_in(volume: &Path) -> Result<ClusterVersion> {
        match Self::in_slots(volume) {
            Err(error) if error.code == Code::PermissionDenied => Err(error),
            found => Ok(found.ok().flatten().unwrap_or_default().version),
        }
    }

    /// A new one for `place` in `dir`. It bars the programs that the last one or the directory's does.
    pub(crate) fn next_in(dir: &Path, place: Place) -> Result<Self> {
        let version = Self::version_in(dir)?.max(Self::version_in(&place.within(dir))?);
        Ok(Self::new(place).at_least(version))
    }

    fn in_slots(volume: &Path) -> Result<Option<Self>> {
        let mut damage = None;
        for slot in SLOTS {
            match Self::in_slot(&volume.join(slot)) {
                Ok(None) => {}
                Err(error) if error.code == Code::Corrupt => damage = Some(error),
                found => return found,
            }
        }
        // It is no `Corrupt`, which would be leave to replace the store.
        damage.map_or(Ok(None), |error| {
            Err(Code::InvalidArgument.because(format!(
                "{}, and the other slot is no better, so nothing shows whose that volume is. If it \
                 is this data directory's, run `forkwood adopt --volumes` on that",
                error.message
            )))
        })
    }

    fn in_slot(path: &Path) -> Result<Option<Self>> {
        let damaged = || record::damaged(path.display().to_string());
        let file = match Disk::read_only().read(path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            Err(error) if matches!(error.kind(), InvalidData | IsADirectory) => Err(damaged())?,
            file => file?,
        };
        let mut copies = file.chunks(file.len().div_ceil(COPIES).max(1));
        let (format, body) =
            copies.find_map(|copy| record::open_versioned(copy, MAGIC)).ok_or_else(damaged)?;
        let version = ClusterVersion(format).max(ClusterVersion::FIRST);
        version.check_is_known(path.parent().unwrap_or(path).display())?;
        Ok(Some(Self { version, ..postcard::from_bytes(body).map_err(|_| damaged())? }))
    }

    /// Fails if any slot of the data directory or of its volumes is damaged.
    pub fn verify(dir: &Path) -> Result<()> {
        let mut slots = PLACES.iter().flat_map(|it| SLOTS.map(|slot| it.within(dir).join(slot)));
        slots.try_for_each(|slot| Self::check_slot(&slot).map(drop))
    }

    /// Whether that slot is there. It fails unless each of its copies is sound.
    fn check_slot(path: &Path) -> Result<bool> {
        let Some(found) = Self::in_slot(path)? else { return Ok(false) };
        let is_whole = Disk::read_only().read(path)? == found.sealed();
        if is_whole { Ok(true) } else { Err(record::damaged(path.display().to_string())) }
    }

    fn sealed(&self) -> Vec<u8> {
        let format = if self.version.is_first() { FIRST_FORMAT } else { self.version.0 };
        record::sealed_versioned(MAGIC, format, self).repeat(COPIES)
    }

    /// Whether the slots of `volume` are there, and none of them is sound.
    pub(crate) fn is_lost_in(volume: &Path) -> bool {
        Self::in_slots(volume).is_err_and(|error| error.code == Code::InvalidArgument)
    }

    /// Durably changes that of `place`, or a new one, and returns it. It writes only slots that differ.
    pub fn update(
        disk: &Disk,
        (dir, place): (&Path, Place),
        change: impl FnOnce(&mut Self),
    ) -> Result<Self> {
        let _alone = UPDATING.lock();
        let mut changed = Self::of(dir, place)?.unwrap_or_else(|| match place {
            // Each history since release 0.5.0 has got one before its first span.
            Place::History => Self { place, is_to_move: true, ..Self::default() },
            _ => Self::new(place),
        });
        change(&mut changed);
        changed.save_in(disk, &place.within(dir)).map(|()| changed)
    }

    /// For a store that has been open since it had this one: writes again each slot that is lost.
    pub fn put_back(&self, disk: &Disk, dir: &Path, version: ClusterVersion) -> Result<()> {
        let volume = self.place.within(dir);
        let is_sound = |slot: &&str| Self::check_slot(&volume.join(slot)) == Ok(true);
        if SLOTS.iter().all(is_sound) {
            return Ok(());
        }
        let _alone = UPDATING.lock();
        let newer = if Self::is_lost_in(&volume) { None } else { Self::in_slots(&volume)? };
        let found = newer.unwrap_or_else(|| self.clone());
        // A program that is too old for its cluster has stored nothing of that version.
        found.at_least(version.min(ClusterVersion::NEWEST)).save_in(disk, &volume)
    }

    pub(crate) fn at_least(self, version: ClusterVersion) -> Self {
        Self { version: self.version.max(version), ..self }
    }

    pub(crate) fn save_in(&self, disk: &Disk, volume: &Path) -> Result<()> {
        let sealed = self.sealed();
        for slot in SLOTS.map(|slot| volume.join(slot)) {
            if !Disk::read_only().read(&slot).is_ok_and(|found| found == sealed) {
                disk.write_atomic(&slot, &sealed)?;
            }
        }
        // The process that wrote them may have been killed before its sync.
        Ok(disk.sync_dir(volume)?)
    }

    /// Leaves `volume`, which need not exist, without any.
    pub(crate) fn remove_from(disk: &Disk, volume: &Path) -> Result<()> {
        markers::remove_from(disk, volume)?;
        // The second is never the newer.
        for slot in SLOTS.iter().rev().map(|slot| volume.join(slot)) {
            if slot.try_exists()? {
                disk.remove(&slot)?;
                disk.sync_dir(volume)?;
            }
        }
        Ok(())
    }

    /// Whether a file of this name is part of one, and so no content of its volume.
    pub fn has_name(name: &str) -> bool {
        SLOTS.contains(&name.trim_end_matches(".tmp")) || markers::is_one(name)
    }
}
