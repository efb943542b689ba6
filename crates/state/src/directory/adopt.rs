//! The operator's word on a directory, where nothing on the disks can tell lost from late.

use super::{Claim, volumes::TIED};
use crate::archive::Archive;
use crate::inventory::BlockSet;
use crate::superblock::{History, PLACES, Place, Superblock};
use forkwood_trees::{Code, Result};

impl Claim {
    /// No word of an operator's lets a program into a volume that a later release has barred.
    fn check_is_not_barred(&self) -> Result<()> {
        PLACES.into_iter().try_for_each(|it| Superblock::version_of(&self.dir, it).map(drop))
    }

    /// The volumes that are in the directory now are its own.
    pub fn adopt_volumes(&self) -> Result<()> {
        self.check_is_not_barred()?;
        let (disk, dir) = (&self.disk, &*self.dir);
        for place in [Place::Data, Place::History] {
            if Superblock::is_lost_in(&place.within(dir)) {
                Superblock::next_in(dir, place)?.create(disk, dir)?;
            }
        }
        if Archive::exists(dir)? && Superblock::of(dir, Place::History)?.is_none() {
            Archive::first_superblock(dir)?.create(disk, dir)?;
        }
        let own = Superblock::update(disk, (dir, Place::Data), |_| ())?;
        for place in TIED {
            if place.within(dir).try_exists()? {
                Superblock { disk: own.disk, ..Superblock::next_in(dir, place)? }
                    .create(disk, dir)?;
            }
        }
        Superblock::update(disk, (dir, Place::Data), |it| it.has_volumes = true).map(drop)
    }

    /// The history that it has had, or may have had, is gone for good.
    pub fn end_history(&self) -> Result<()> {
        self.check_is_not_barred()?;
        if Archive::exists(&self.dir)? {
            let why = format!("{} has a history; to end that, delete it", self.dir.display());
            return Err(Code::InvalidArgument.because(why));
        }
        let at = (&*self.dir, Place::Data);
        Superblock::update(&self.disk, at, |it| it.history = History::Ended).map(drop)
    }

    /// Its history is the newest copy. So it has never had the blocks that it lacks, unless the log
    /// has seen them there, and its oldest witnesses are gone for good.
    pub fn accept_gaps(&self) -> Result<()> {
        self.check_is_not_barred()?;
        let (disk, dir) = (&self.disk, &*self.dir);
        if !Archive::exists(dir)? {
            return Err(Code::InvalidArgument.because(format!("{} has no history", dir.display())));
        }
        let all = BlockSet::since(Default::default());
        let excuse = |it: &mut Superblock| (it.skipped, it.unseen) = (all, BlockSet::default());
        Superblock::update(disk, (dir, Place::Data), excuse)?;
        Superblock::update(disk, (dir, Place::History), |it| it.first_order = None).map(drop)
    }
}
