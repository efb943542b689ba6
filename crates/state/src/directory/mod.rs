//! A data directory: the names of what is in it, what they amount to, and the lock on it.
//!
//! Whoever uses a directory locks it, and then [inspects](Inspected) it. Neither a missing file nor
//! an error is ever leave to create or to delete.

mod adopt;
mod claim;
mod history_place;
mod inspect;
mod strangers;
mod volumes;

pub use crate::names::INCOMING;
pub use claim::{Claim, DirectoryLock};
pub use history_place::HistoryPlace;
pub use inspect::{Contents, Inspected, Work};
pub use volumes::Volumes;

use crate::layer::files::LAYERS;
use crate::names::ORDERS;
use crate::superblock::Place;
use forkwood_disk::{Disk, LOST_AND_FOUND};
use forkwood_trees::{Code, Result};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub const BASE: &str = Place::Base.name();
pub const CHAIN: &str = "chain";
/// The chain file's name until the store is complete. A creation makes it before all else.
pub const CHAIN_DRAFT: &str = "chain.new";
/// Follows from the chain file, under either name.
pub const CHAIN_INDEX: &str = "chain-index";
/// In [`INCOMING`]: how far the copy has got.
pub const PROGRESS: &str = "progress";
/// In [`INCOMING`]: the layers of the checked copy.
pub const CHECKED: &str = "checked";
/// A holder's own files.
pub const EXTENTS: &str = "extents";
/// A voter's own files.
pub const RAFT: &str = "raft";
/// In [`RAFT`]: the segments of the log.
pub const RAFT_LOG: &str = "log";
/// What an operator does so that a server copies the state. `layers/` has an archive's newest blocks.
pub const HOW_TO_EMPTY: &str = "empty its data directory; on an archive, first run `mkdir -p \
    layers/window && cp -R layers/window archive/ && mv layers/[0-9]* archive/window/` there as the \
    server's user, and delete all but any archive/ and orders/";
/// Begins the name of a volume or a link that is being made.
const DRAFT: &str = "unfinished-";
/// These may be links or mount points.
const VOLUMES: [&str; 3] = [BASE, LAYERS, crate::archive::ARCHIVE];
/// With the volumes and the chain file, all that a store replaces or deletes in its directory. None
/// is made where one of them exists.
const OTHER_NAMES: [&str; 4] = [CHAIN_INDEX, EXTENTS, INCOMING, ORDERS];

/// Where a store's three kinds of files are.
pub struct Paths {
    pub chain: PathBuf,
    pub base: PathBuf,
    pub layers: PathBuf,
}

impl Paths {
    pub fn of(dir: &Path) -> Self {
        Self { chain: dir.join(CHAIN), base: dir.join(BASE), layers: dir.join(LAYERS) }
    }
}

/// A missing directory has none, and neither has the root of a new volume.
pub(crate) fn entries(dir: &Path) -> Result<Vec<String>> {
    match Disk::read_only().list(dir) {
        Ok(names) => Ok(names.into_iter().filter(|name| name != LOST_AND_FOUND).collect()),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        Err(_) => check_leads_somewhere(dir).map(|()| Vec::new()),
    }
}

/// A link to a volume that is not mounted must not pass for a name that was never there.
fn check_leads_somewhere(path: &Path) -> Result<()> {
    if forkwood_disk::is_link(path)? && !path.try_exists()? {
        return Err(Code::InvalidArgument.because(format!(
            "{} is a link that leads nowhere. Mount its volume, or put {} back",
            path.display(),
            path.read_link()?.display()
        )));
    }
    Ok(())
}
