//! What each volume of a data directory says of itself: whose it is, and what it has held.
//!
//! On disk it has two slots, and while its directory is locked it has one owner.
//! No commit writes it.

pub(crate) mod markers;
mod owner;
mod slots;

pub(crate) use {owner::Owner, slots::SLOTS};

use crate::inventory::BlockSet;
use crate::version::ClusterVersion;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use serde::{Deserialize, Serialize};
use slots::Slots;
use std::path::{Path, PathBuf};

pub(crate) const PLACES: [Place; 4] = [Place::Data, Place::Base, Place::Layers, Place::History];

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
    /// Its server has made the history's directory, or set its last span aside, and has yet to
    /// fill it.
    New,
    /// It has had one, so nothing opens it while `archive/` has no span.
    Kept,
    /// Its operator has given that up.
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Programs that do not know it must leave the volume alone. It comes before the rest, which a
    /// later version may change.
    #[serde(skip)]
    pub version: ClusterVersion,
    /// Each change has a higher one. It is 0 until this release has written it.
    pub(crate) number: u64,
    pub place: Place,
    /// Random. `base/` and `layers/` have their directory's. A history has its own, which is 0 if
    /// the log may not have seen it begin.
    pub disk: u64,
    pub server: Option<Server>,

    /// Of a data directory, as are the next six: whether `base/` and `layers/` have got theirs.
    pub has_volumes: bool,
    pub history: History,
    /// Whether a history that is kept has got its own. One from before release 0.5.0 had none.
    pub history_has_superblock: bool,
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

    /// Of a history: the oldest block that has had its order there. Older ones may be from
    /// before release 0.4.0, so a listing cannot show that the first have gone.
    pub first_order: Option<BlockNumber>,
}

impl Superblock {
    pub fn new(place: Place) -> Self {
        Self { place, disk: rand::random_range(1..u64::MAX), ..Self::default() }
    }

    /// That of `place` in the data directory `dir`, whichever release has written it. `None` means
    /// that it has none, and never that it cannot be read, or is another place's.
    pub fn of(dir: &Path, place: Place) -> Result<Option<Self>> {
        if let Some(kept) = Owner::of(dir).and_then(|owner| owner.get(place)) {
            return Ok(Some(kept));
        }
        let slots = Slots::read(&place.within(dir))?;
        if let Some(damage) = slots.loss() {
            // It is no `Corrupt`, which would be leave to replace the store.
            return Err(Code::InvalidArgument.because(format!(
                "{}, and the other slot is no better, so nothing shows whose that volume is. If it \
                 is this data directory's, run `forkwood adopt --volumes` on that",
                damage.message
            )));
        }
        match slots.newest(place).cloned() {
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

    /// The version that `place` in `dir` is barred at, whoever's it is. It fails only for one that
    /// this program does not know.
    pub(crate) fn version_of(dir: &Path, place: Place) -> Result<ClusterVersion> {
        let slots = match Slots::read(&place.within(dir)) {
            Err(error) if error.code == Code::PermissionDenied => return Err(error),
            slots => slots,
        };
        let kept = Owner::of(dir).and_then(|owner| owner.get(place));
        let all = slots.iter().flat_map(Slots::sound).chain(&kept);
        Ok(all.map(|it| it.version).max().unwrap_or_default())
    }

    /// A new one for `place` in `dir`. It bars the programs that the last one or the directory's does.
    pub(crate) fn next_in(dir: &Path, place: Place) -> Result<Self> {
        let version = Self::version_of(dir, Place::Data)?.max(Self::version_of(dir, place)?);
        Ok(Self { version, ..Self::new(place) })
    }

    /// Fails if any slot of the data directory or of its volumes is damaged, stale or misplaced.
    pub fn verify(dir: &Path) -> Result<()> {
        PLACES.into_iter().try_for_each(|place| {
            let (volume, slots) = (place.within(dir), Slots::read(&place.within(dir))?);
            // A whole volume in another's place is no damage, and has a refusal of its own.
            slots.newest(place).map(|_| Self::of(dir, place)).transpose()?;
            slots.verify(&volume, place)
        })
    }

    /// Whether the slots of `volume` are there, and none of them is sound.
    pub(crate) fn is_lost_in(volume: &Path) -> bool {
        Slots::read(volume).is_ok_and(|slots| slots.loss().is_some())
    }

    /// Durably changes that of `place`, and returns it. It writes only slots that differ. A data
    /// directory that has never had one gets its first, and a volume must have one.
    pub fn update(
        disk: &Disk,
        (dir, place): (&Path, Place),
        change: impl FnOnce(&mut Self),
    ) -> Result<Self> {
        let owner = Owner::of(dir);
        let _alone = owner.as_ref().map(|owner| owner.begin_change());
        let first = || (place == Place::Data).then(|| Self::new(place));
        let mut changed = Self::of(dir, place)?.or_else(first).ok_or_else(|| {
            let volume = place.within(dir);
            Code::InvalidArgument.because(format!("{} has no superblock", volume.display()))
        })?;
        change(&mut changed);
        let saved = changed.save_in(disk, &place.within(dir))?;
        owner.iter().for_each(|owner| owner.set(place, Some(saved.clone())));
        Ok(saved)
    }

    /// Makes this that of its place in `dir`, whatever was there. Only a creation and `adopt` do.
    pub(crate) fn create(self, disk: &Disk, dir: &Path) -> Result<()> {
        let (owner, place) = (Owner::of(dir), self.place);
        let _alone = owner.as_ref().map(|owner| owner.begin_change());
        let saved = self.save_in(disk, &place.within(dir))?;
        owner.iter().for_each(|owner| owner.set(place, Some(saved.clone())));
        Ok(())
    }

    /// Hands one that is `dir`'s own to the owner of that, unless it has one. This needs no room.
    pub(crate) fn keep(&self, dir: &Path) {
        let Some(owner) = Owner::of(dir) else { return };
        let _alone = owner.begin_change();
        owner.set(self.place, owner.get(self.place).or_else(|| Some(self.clone())));
    }

    /// Writes again each slot in `dir` that differs from what its owner has. One failure does not
    /// stop the rest.
    pub fn put_back(disk: &Disk, dir: &Path) -> Result<()> {
        let Some(owner) = Owner::of(dir) else { return Ok(()) };
        let put_back = |kept: Self| match Slots::read(&kept.place.within(dir))?.both_have(&kept) {
            true => Ok(()),
            false => Self::update(disk, (dir, kept.place), |_| ()).map(drop),
        };
        // The directory's says that the others have theirs, so it goes last.
        let kept = PLACES.into_iter().rev().filter_map(|place| owner.get(place));
        kept.map(put_back).fold(Ok(()), Result::and)
    }

    /// Writes it to a volume, which may be a draft, and returns it with its number.
    pub(crate) fn save_in(self, disk: &Disk, volume: &Path) -> Result<Self> {
        Slots::read(volume)?.write(disk, volume, self)
    }

    /// Leaves `place` in `dir`, which need not exist, without any.
    pub(crate) fn remove(disk: &Disk, dir: &Path, place: Place) -> Result<()> {
        Owner::of(dir).iter().for_each(|owner| owner.set(place, None));
        markers::remove_from(disk, &place.within(dir))?;
        Slots::remove(disk, &place.within(dir))
    }

    /// Whether a file of this name is part of one, and so no content of its volume.
    pub fn has_name(name: &str) -> bool {
        SLOTS.contains(&name.trim_end_matches(".tmp")) || markers::is_one(name)
    }
}
