//! The one place that says what a directory is.

use super::strangers::are_a_strangers;
use super::volumes::{TIED, Volumes};
use super::{
    BASE, CHAIN, CHAIN_DRAFT, CHAIN_INDEX, CHECKED, EXTENTS, HOW_TO_EMPTY, INCOMING, OTHER_NAMES,
    PROGRESS, RAFT, RAFT_LOG, VOLUMES, check_leads_somewhere, entries,
};
use crate::archive::{ARCHIVE, Archive};
use crate::base::{PartId, manifest};
use crate::layer::files::LAYERS;
use crate::names::{ORDERS, share_named};
use crate::superblock::{History, Place, SLOTS, Server, Superblock};
use forkwood_disk::{Disk, is_attached, is_dir, is_file};
use forkwood_trees::{Code, Error, Result, ServerId};
use itertools::Itertools;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Release 0.1.0 copied a state in place, and kept its progress in this file.
const FORMAT_1_PROGRESS: &str = "copying";

/// A command that fills a directory in several steps. Its marker is there from before the first
/// until after the last, and nothing else takes the directory meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// `forkwood backup`.
    Backup,
    /// `forkwood restore`.
    Restore,
    /// `forkwood import`.
    Import,
    /// `forkwood found`.
    Found,
}

impl Work {
    const ALL: [Self; 4] = [Self::Backup, Self::Restore, Self::Import, Self::Found];

    fn command(self) -> &'static str {
        match self {
            Self::Backup => "backup",
            Self::Restore => "restore",
            Self::Import => "import",
            Self::Found => "found",
        }
    }

    /// The name of a file that has the work's source.
    pub(super) fn marker(self) -> String {
        format!("unfinished-{}", self.command())
    }
}

/// What a directory has of a store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// It is missing, or has only empty volumes.
    Empty,
    /// It has only files that no store would touch.
    OtherFiles,
    /// The creation of a store was cut short.
    CutCreation,
    /// It has a chain file.
    Store,
    /// It has no chain file, but these others that a store has: a stranger's, or what is left of
    /// one.
    Remains(Vec<&'static str>),
}

/// A directory as it was found. That holds for as long as the finder has its lock.
#[derive(Clone, Debug)]
pub struct Inspected {
    /// What it has of a store.
    pub contents: Contents,
    /// The command that has begun to fill it, and from which source.
    pub unfinished: Option<(Work, String)>,
    /// What it says of itself. That is blank if it has none.
    pub superblock: Superblock,
    pub(super) may_lack_history: bool,
    dir: PathBuf,
    names: Vec<String>,
    empty_volumes: Vec<&'static str>,
}

impl Inspected {
    /// It fails if the directory or one of its volumes cannot be read.
    pub fn of(dir: &Path) -> Result<Self> {
        let (mut names, superblock) = (entries(dir)?, Superblock::of_directory(dir)?);
        let (mut empty_volumes, mut remains) = (Vec::new(), Vec::new());
        for volume in VOLUMES.into_iter().filter(|volume| names.iter().any(|it| it == volume)) {
            let is_empty =
                entries(&dir.join(volume))?.iter().all(|name| Superblock::has_name(name));
            if is_empty { &mut empty_volumes } else { &mut remains }.push(volume);
        }
        let is_half_written = |name: &String| {
            Work::ALL.iter().any(|work| name.strip_suffix(".tmp") == Some(&work.marker()))
        };
        names.retain(|name| {
            !empty_volumes.contains(&name.as_str())
                && !is_half_written(name)
                && !Superblock::has_name(name)
        });
        let has = |name: &str| names.iter().any(|it| it == name);
        remains.extend(OTHER_NAMES.into_iter().chain([RAFT]).filter(|name| has(name)));
        remains.iter().try_for_each(|name| check_leads_somewhere(&dir.join(name)))?;
        remains.extend((superblock.history == History::Kept).then_some(SLOTS[0]));
        let contents = match () {
            () if has(CHAIN) => Contents::Store,
            () if has(CHAIN_DRAFT) => Contents::CutCreation,
            () if !remains.is_empty() => Contents::Remains(remains),
            () if names.is_empty() && superblock.server.is_none() => Contents::Empty,
            () => Contents::OtherFiles,
        };
        let mut found = Self {
            contents,
            unfinished: None,
            superblock,
            may_lack_history: false,
            dir: dir.into(),
            names,
            empty_volumes,
        };
        found.unfinished = found.read_marker()?;
        Ok(found)
    }

    fn read_marker(&self) -> Result<Option<(Work, String)>> {
        // Release 0.2.0 could found a voter on an unfinished backup, and had scratch directories of
        // such names.
        let counts = |work: &Work| *work != Work::Backup || !self.is_a_servers();
        for work in Work::ALL.into_iter().filter(|work| self.has(&work.marker())).filter(counts) {
            match Disk::read_only().read(&self.dir.join(work.marker())) {
                Err(error) if error.kind() == ErrorKind::IsADirectory => {}
                source => return Ok(Some((work, String::from_utf8_lossy(&source?).into()))),
            }
        }
        Ok(None)
    }

    /// The places that a store in `dir` writes to, each of which may be a volume of its own.
    pub fn volumes(dir: &Path, has_archive: bool) -> Vec<PathBuf> {
        let names = VOLUMES.into_iter().filter(|name| has_archive || *name != ARCHIVE);
        [dir.into()].into_iter().chain(names.map(|name| dir.join(name))).collect()
    }

    /// Whether a server was founded here, or has kept a state here.
    pub fn is_a_servers(&self) -> bool {
        self.is_a_voters() || self.superblock.server.is_some()
    }

    /// Whether a voter was founded here, or has run here.
    pub fn is_a_voters(&self) -> bool {
        self.has(RAFT)
    }

    /// The user whom its store belongs to.
    pub fn owner(&self) -> Result<u32> {
        if self.contents != Contents::Store {
            self.check_has_store()?;
        }
        Ok(self.dir.join(CHAIN).metadata()?.uid())
    }

    /// The user whom the store in `dir` belongs to, or else the one who has begun to make one.
    pub fn servers_user(dir: &Path) -> Result<Option<u32>> {
        let is_own = |name: &String| name == CHAIN || Superblock::has_name(name);
        let files = entries(dir)?.into_iter().filter(is_own);
        // The caller has no lock, so a server that runs there may have renamed one since.
        let is_gone = |error: &std::io::Error| error.kind() == ErrorKind::NotFound;
        let mut found = files.map(|name| dir.join(name).symlink_metadata());
        Ok(found.find(|it| !it.as_ref().is_err_and(is_gone)).transpose()?.map(|it| it.uid()))
    }

    /// Whether it has a store or what is left of one, beside a first copy that is being made.
    pub fn has_had_a_store(&self) -> Result<bool> {
        let is_made_by_a_copy = |name: &&str| [INCOMING, BASE, LAYERS].contains(name);
        Ok(match &self.contents {
            Contents::Empty | Contents::OtherFiles => false,
            Contents::Remains(names) if names.iter().all(is_made_by_a_copy) => {
                let names = [entries(&self.dir.join(BASE))?, entries(&self.dir.join(LAYERS))?];
                names.concat().iter().any(|name| name != INCOMING && !Superblock::has_name(name))
            }
            _ => true,
        })
    }

    /// Whether a server was stopped here while it copied the state.
    pub fn has_a_cut_copy(&self) -> Result<bool> {
        let in_copy = |name| is_file(&self.dir.join(INCOMING).join(name));
        Ok(in_copy(PROGRESS)?
            || in_copy(CHECKED)?
            || self.has_a_cut_copy_of_format_1()?
            || self.has_only_a_copys_places())
    }

    fn has_a_cut_copy_of_format_1(&self) -> Result<bool> {
        Ok(matches!(self.contents, Contents::Remains(_) | Contents::CutCreation)
            && is_file(&self.dir.join(FORMAT_1_PROGRESS))?)
    }

    /// A copy makes its directories before it saves any progress, also each time that it starts anew.
    fn has_only_a_copys_places(&self) -> bool {
        let has_only = |place: &str, own: &[&str]| {
            let is_own = |name: &String| {
                Superblock::has_name(name) || own.contains(&name.trim_end_matches(".tmp"))
            };
            entries(&self.dir.join(place)).is_ok_and(|names| names.iter().all(is_own))
        };
        self.has(INCOMING)
            && has_only(INCOMING, &[PROGRESS, CHAIN, CHAIN_INDEX])
            && TIED.iter().all(|volume| has_only(volume.name(), &[INCOMING]))
    }

    /// Refuses what a command has yet to finish.
    pub fn check_is_finished(&self) -> Result<()> {
        let Some((work, source)) = &self.unfinished else { return Ok(()) };
        let from = if source.is_empty() { String::new() } else { format!(" from {source}") };
        Err(self.refusal(&format!(
            "holds what an unfinished `forkwood {}`{from} left; run that command again, or empty \
             the directory",
            work.command()
        )))
    }

    /// Refuses a directory in which a new store would replace anything.
    pub fn check_is_vacant(&self) -> Result<()> {
        match &self.contents {
            Contents::Store => Err(self.refusal("already holds a store")),
            Contents::Remains(names) => Err(self.refusal_of_remains(names)),
            _ if self.is_a_servers() => Err(self.refusal("belongs to a server")),
            _ if self.names.iter().any(|name| share_named(name).is_some()) => Err(self.refusal(
                "is a backup in shares, which only `restore`, `verify` and `export` read",
            )),
            Contents::Empty | Contents::OtherFiles | Contents::CutCreation => Ok(()),
        }
    }

    /// Refuses a directory that has anything at all.
    pub fn check_is_empty(&self) -> Result<()> {
        match self.contents {
            Contents::Empty => Ok(()),
            _ => Err(self.refusal("exists and is not empty")),
        }
    }

    /// Refuses a directory without a store, or without one of the store's volumes.
    pub fn check_has_store(&self) -> Result<()> {
        match &self.contents {
            Contents::Store => self.check_is_mounted(),
            Contents::Remains(names) => Err(self.refusal_of_remains(names)),
            _ => Err(self.refusal("holds no store")),
        }
    }

    /// An empty mount point must not pass for lost data, which would be replaced, nor a stranger's
    /// volume for the store's.
    pub fn check_is_mounted(&self) -> Result<()> {
        // One that has only its superblock is mounted, and has lost its files.
        let is_bare =
            self.empty_volumes.contains(&BASE) && entries(&self.dir.join(BASE))?.is_empty();
        if self.contents == Contents::Store && is_bare {
            return Err(self.refusal(&format!(
                "has a store, but its {BASE}/ is empty. Mount that volume; if it is lost, \
                 {HOW_TO_EMPTY}"
            )));
        }
        if self.contents == Contents::Store || self.is_a_servers() {
            Volumes::of(&self.dir)?.check_are_mounted()?;
            if are_a_strangers(&self.dir.join(ORDERS), self.is_a_servers())? {
                let why = format!("has an {ORDERS}/ with files that no store wrote; move it away");
                return Err(self.refusal(&why));
            }
        }
        self.check_keeps_history()
    }

    /// Whether it has had a history which its operator has not given up, and has none.
    pub fn has_lost_history(&self) -> Result<bool> {
        Ok(self.superblock.history == History::Kept && !Archive::exists(&self.dir)?)
    }

    /// Only the operator's word ends or replaces a history, so every opener passes through this.
    fn check_keeps_history(&self) -> Result<()> {
        let (dir, its) = (self.dir.display(), Superblock::of(&self.dir, Place::History)?);
        if self.has_lost_history()? && !self.may_lack_history {
            return Err(self.refusal(&format!(
                "has had a history, but {ARCHIVE}/ has none. Mount that volume, or put back its \
                 link or its numbered directories; to go on without the history, run `forkwood \
                 adopt --no-history --data {dir}`"
            )));
        }
        if !Archive::exists(&self.dir)? {
            return Ok(());
        }
        let Superblock { history, history_has_superblock, .. } = self.superblock;
        if its.is_none() && history == History::Kept && history_has_superblock {
            return Err(self.refusal(&format!(
                "has had a history, but its {ARCHIVE}/ is another, or has lost its superblock. \
                 Mount its own volume. If this is its own, run `forkwood adopt --volumes --data \
                 {dir}`"
            )));
        }
        Archive::check_has_no_strangers(&self.dir)
    }

    /// For a server that finds no chain file that it can read: refuses a directory with anything
    /// that a copy of the state would replace, unless that is known to be of this cluster.
    pub fn check_is_replaceable(&self, cluster: &str) -> Result<()> {
        self.check_is_a_servers_of(cluster)?;
        // Such a copy was made in place. Only a link or a mount can be another store's, and a base
        // without a top is of no use to any.
        let top = self.dir.join(BASE).join(PartId::TOP.to_string()).join(manifest::FILE_NAME);
        let has_no_volumes = || TIED.iter().all(|it| !is_attached(&it.within(&self.dir)));
        if self.has_a_cut_copy_of_format_1()?
            && (has_no_volumes()
                || !top.try_exists()? && entries(&self.dir.join(LAYERS))?.is_empty())
        {
            return Ok(());
        }
        let why = Code::InvalidArgument.because(format!("there is no sound file `{CHAIN}`"));
        Volumes::of(&self.dir)?.check_are_tied(&why)
    }

    fn check_is_a_servers_of(&self, cluster: &str) -> Result<()> {
        if let Some(server) = self.superblock.server {
            return match server == Server::new(cluster, server.id) {
                true => Ok(()),
                false => Err(self.refusal(&format!("belongs to another cluster than `{cluster}`"))),
            };
        }
        // Servers of 0.2.0 and earlier left no marker, but nobody else leaves a log or a copy.
        let has_log = is_dir(&self.dir.join(RAFT).join(RAFT_LOG))?;
        let may_stay = |name: &str| {
            [ARCHIVE, EXTENTS, RAFT].contains(&name)
                || ([SLOTS[0], ORDERS].contains(&name) && self.has(ARCHIVE))
        };
        match &self.contents {
            _ if has_log || self.has_a_cut_copy()? => Ok(()),
            Contents::Empty | Contents::OtherFiles => Ok(()),
            Contents::Remains(names) if names.iter().all(|it| may_stay(it)) => Ok(()),
            _ => Err(self.refusal(&format!(
                "has files that a copy of the state would replace, and nothing shows that they \
                 are this server's. If they are, {HOW_TO_EMPTY}"
            ))),
        }
    }

    /// For an archive: refuses a new or emptied directory with an `archive/` that awaits its volume,
    /// since that would hide all that was archived until then.
    pub fn check_history_is_mounted(&self) -> Result<()> {
        let history = self.dir.join(ARCHIVE);
        let is_new = matches!(self.contents, Contents::Empty | Contents::OtherFiles);
        let is_empty = Disk::read_only().list(&history).is_ok_and(|names| names.is_empty());
        if is_new && !self.is_a_servers() && is_empty && !is_attached(&history) {
            return Err(self.refusal(&format!(
                "has an empty {ARCHIVE}/ on which nothing is mounted. Mount that volume; if there \
                 is none, delete the empty directory"
            )));
        }
        Ok(())
    }

    /// Records that this server keeps its state here, and no other any more.
    pub fn mark_as_server_of(&self, disk: &Disk, cluster: &str, id: ServerId) -> Result<()> {
        match Server::new(cluster, id) {
            server if self.superblock.server == Some(server) => Ok(()),
            server => Volumes::of(&self.dir)?.pass_to(disk, server),
        }
    }

    fn has(&self, name: &str) -> bool {
        self.names.iter().any(|it| it == name)
    }

    fn refusal_of_remains(&self, names: &[&str]) -> Error {
        self.refusal(&format!(
            "holds no store, and is not empty: it has no file `{CHAIN}`, but {}",
            names
                .iter()
                .map(|it| if *it == SLOTS[0] { it.to_string() } else { format!("{it}/") })
                .join(", ")
        ))
    }

    fn refusal(&self, why: &str) -> Error {
        Code::InvalidArgument.because(format!("{} {why}", self.dir.display()))
    }
}

#[test]
fn the_user_of_a_directory_is_found_while_its_server_saves_a_superblock() {
    let dir = tempfile::tempdir().unwrap();
    let (draft, saved) = (dir.path().join("superblock-0.tmp"), dir.path().join("superblock-1"));
    std::fs::write(&saved, "").unwrap();
    let user = saved.metadata().unwrap().uid();
    let save = || std::fs::hard_link(&saved, &draft).and_then(|()| std::fs::remove_file(&draft));
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| (0..20_000).for_each(|_| save().unwrap()));
        while !saving.is_finished() {
            assert_eq!(Inspected::servers_user(dir.path()), Ok(Some(user)));
        }
    });
}
