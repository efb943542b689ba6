//! The names in a holder's directory, and the three files that are its own.

use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_state::base::ages::Salt;
use forkwood_state::record;
use forkwood_transfer::slice::Crown;
use forkwood_trees::{Code, ExtentId, ExtentLevel, Genesis, Result, TreeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// A file that is replaced as a whole.
pub(crate) trait Saved: Serialize + DeserializeOwned {
    const NAME: &str;
    const MAGIC: &[u8; 8];
    /// Earlier ones are read alike.
    const VERSION: u32 = 1;

    fn sealed(&self) -> Vec<u8> {
        record::sealed_versioned(Self::MAGIC, Self::VERSION, self)
    }
}

/// A directory is a holder's once it has this.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// Random. It ties the key indexes to this directory.
    pub name: u64,
    pub level: ExtentLevel,
    pub genesis: Genesis,
    pub stamp: Vec<u8>,
}

impl Identity {
    pub fn new(salt: Salt, level: ExtentLevel, genesis: &Genesis) -> Self {
        Self { name: salt.of_base(), level, genesis: genesis.clone(), stamp: Vec::new() }
    }
}

/// Each proved extent's crown, with the salt of the files that it is for.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Crowns(pub Vec<(Salt, Crown)>);

/// The one fold that may be under way: a checked slice, and the crowns that it leads to.
#[derive(Serialize, Deserialize)]
pub(crate) struct Journal {
    pub crowns: Crowns,
    /// The body of a layer that is only for the extents of those crowns.
    pub layer: Bytes,
}

impl Saved for Identity {
    const NAME: &str = "holder";
    const MAGIC: &[u8; 8] = b"FKWDHOLD";
    /// Since release 0.6.0, which bars the directory to earlier ones.
    const VERSION: u32 = 2;
}

impl Saved for Crowns {
    const NAME: &str = "crowns";
    const MAGIC: &[u8; 8] = b"FKWDCRWN";
}

impl Saved for Journal {
    const NAME: &str = "folding";
    const MAGIC: &[u8; 8] = b"FKWDFOLD";
}

/// The directories that one extent may have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Home,
    /// A copy that is being fetched, or that is to replace the one at home once it is proved.
    Incoming,
    /// The slices that have been pulled for it while it was fetched.
    Spool,
    /// A copy that is being deleted. A crash must not leave half of one under another name.
    Leaving,
}

#[derive(Clone)]
pub(crate) struct Files {
    pub disk: Disk,
    pub dir: PathBuf,
}

impl Files {
    pub fn new(disk: &Disk, dir: &Path) -> Self {
        Self { disk: disk.clone(), dir: dir.into() }
    }

    pub fn save<T: Saved>(&self, content: &T) -> Result<()> {
        Ok(self.disk.write_atomic(&self.dir.join(T::NAME), &content.sealed())?)
    }

    /// Saves `content` unless the disk has it, and returns whether it did.
    pub fn repair<T: Saved>(&self, content: &T) -> Result<bool> {
        let found = self.disk.read(&self.dir.join(T::NAME)).unwrap_or_default();
        if found == content.sealed() { Ok(false) } else { self.save(content).map(|()| true) }
    }

    /// `None` if there is no such file.
    pub fn load<T: Saved>(&self) -> Result<Option<T>> {
        let path = self.dir.join(T::NAME);
        if !path.try_exists()? {
            return Ok(None);
        }
        let (sealed, damaged) =
            (self.disk.read(&path)?, || record::damaged(path.display().to_string()));
        match record::open_versioned(&sealed, T::MAGIC).ok_or_else(damaged)? {
            (version, body) if version <= T::VERSION => {
                postcard::from_bytes(body).map(Some).map_err(|_| damaged())
            }
            (other, _) => Err(Code::Storage.because(format!(
                "{} has format {other}, and this build reads {}",
                path.display(),
                T::VERSION
            ))),
        }
    }

    pub fn remove<T: Saved>(&self) -> Result<()> {
        Ok(self.disk.remove_all(&self.dir.join(T::NAME))?)
    }

    pub fn path(&self, extent: ExtentId, place: Place) -> PathBuf {
        self.dir.join(extent.to_string()).with_extension(match place {
            Place::Home => "",
            Place::Incoming => "incoming",
            Place::Spool => "slices",
            Place::Leaving => "leaving",
        })
    }

    pub fn has(&self, extent: ExtentId, place: Place) -> Result<bool> {
        let unreadable = |error| Code::Storage.because(format!("{extent} cannot be read: {error}"));
        self.path(extent, place).try_exists().map_err(unreadable)
    }

    pub fn clear(&self, extent: ExtentId, place: Place) -> Result<()> {
        Ok(self.disk.remove_all(&self.path(extent, place))?)
    }

    /// Durably moves what is at `from`, if anything is.
    pub fn relocate(&self, extent: ExtentId, from: Place, to: Place) -> Result<()> {
        if self.has(extent, from)? {
            self.clear(extent, Place::Leaving)?;
            self.disk.rename(&self.path(extent, from), &self.path(extent, to))?;
            self.disk.sync_dir(&self.dir)?;
        }
        Ok(())
    }

    /// [`Files::clear`], of which a crash leaves all or nothing.
    pub fn discard(&self, extent: ExtentId, place: Place) -> Result<()> {
        self.relocate(extent, place, Place::Leaving)?;
        self.clear(extent, Place::Leaving)
    }

    /// The extents that have some directory.
    pub fn extents(&self) -> Result<BTreeSet<ExtentId>> {
        let parse = |name: &String| {
            let (tree, number) =
                name.split('.').next()?.strip_prefix("extent-")?.split_once('-')?;
            Some(ExtentId { tree: TreeId(tree.parse().ok()?), number: number.parse().ok()? })
        };
        Ok(self.disk.list(&self.dir)?.iter().filter_map(parse).collect())
    }

    /// The disk that all of an extent's directories take, as far as they can be read.
    pub fn disk_bytes(&self, extent: ExtentId) -> u64 {
        use std::os::unix::fs::MetadataExt;
        let places = [Place::Home, Place::Incoming, Place::Spool, Place::Leaving];
        let files = places.into_iter().flat_map(|it| self.path(extent, it).read_dir()).flatten();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum()
    }
}
