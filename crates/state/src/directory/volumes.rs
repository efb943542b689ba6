//! Ties `base/` and `layers/` to their directory, since either may be mounted or unmounted at any
//! time. All three have an empty file of one name, from before anything else is written.
//!
//! The name is random, and a server adds one that stands for its cluster and its id: it must heal from
//! any older disk of its own, also one from before its last emptying. Each tie has a spare, so that
//! one lost file does not make a volume a stranger's.

use super::{BASE, DRAFT, INCOMING, SERVER_MARKER, entries, last_user};
use crate::base::{PartId, holdings::HOLDS, index::KEYS};
use crate::layer::files::LAYERS;
use crate::names::{TIE, is_among_layers, is_tie};
use forkwood_disk::{Disk, is_attached, may_exist};
use forkwood_trees::{Code, Error, Result};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

pub(super) const TIED: [&str; 2] = [BASE, LAYERS];
const SPARE: &str = "-spare";

/// A directory's `base/` and `layers/`, as they were found.
pub struct Volumes {
    dir: PathBuf,
    /// None if an earlier release made the directory.
    ties: Vec<String>,
    /// The tie that it should have, if it is a server's or has begun to [adopt](Volumes::adopt).
    due_tie: Option<String>,
    volumes: Vec<Volume>,
}

struct Volume {
    name: &'static str,
    path: PathBuf,
    ties: Vec<String>,
    files: Vec<String>,
}

impl Volumes {
    pub fn of(dir: &Path) -> Result<Self> {
        let volume = |name| {
            let path = dir.join(name);
            let (ties, files) = entries(&path)?.into_iter().partition(|it| is_tie(it));
            Ok(Volume { name, path, ties, files })
        };
        let volumes = TIED.into_iter().map(volume).collect::<Result<_>>()?;
        let (ties, files): (_, Vec<_>) = entries(dir)?.into_iter().partition(|it| is_tie(it));
        let server = files.iter().find_map(|name| name.strip_prefix(SERVER_MARKER));
        let servers_tie = server.map(|server| format!("{TIE}{SERVER_MARKER}{server}"));
        let drafts = files.iter().filter_map(|name| name.strip_prefix(DRAFT));
        let due_tie = servers_tie.or_else(|| drafts.map(String::from).find(|name| is_tie(name)));
        Ok(Self { dir: dir.into(), ties, due_tie, volumes })
    }

    /// Servers that were founded on copies of one store share its random tie, so theirs decide.
    fn is_tied(&self, volume: &Volume) -> bool {
        let own = Vec::from_iter(self.ties.iter().chain(&self.due_tie).map(|tie| main_of(tie)));
        let its = || volume.ties.iter().map(|tie| main_of(tie));
        if !own.iter().any(|tie| is_a_servers(tie)) || !its().any(is_a_servers) {
            return its().any(|tie| own.contains(&tie));
        }
        // Release 0.3.0 left a copied directory with the ties of both servers. The directory gets
        // a tie last, so a volume that lacks its newest has stayed with the other server.
        let newest =
            self.due_tie.as_ref().filter(|due| self.ties.iter().any(|it| main_of(it) == *due));
        its().all(|tie| !is_a_servers(tie) || own.contains(&tie))
            && newest.is_none_or(|newest| its().any(|tie| tie == newest))
    }

    fn untied(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.iter().filter(|volume| !self.is_tied(volume) && may_exist(&volume.path))
    }

    /// Whether that volume has files of a store, and no tie that shows them to be this directory's.
    pub fn is_in_doubt(&self, name: &str) -> bool {
        self.untied().any(|it| it.name == name && it.files.iter().any(|file| file != INCOMING))
    }

    pub(crate) fn are_in_doubt(&self) -> bool {
        TIED.iter().any(|name| self.is_in_doubt(name))
    }

    /// Refuses a store with an empty mount point, or another store's volume, in place of its own.
    pub(crate) fn check_are_mounted(&self) -> Result<()> {
        for volume in self.untied() {
            let found = match (volume.ties.is_empty(), volume.files.is_empty()) {
                (false, false) => "is another store's",
                _ if self.ties.is_empty() => continue,
                (false, true) => "is another store's",
                (true, false) => "is another store's, or has lost its ties",
                (true, true) => "is empty",
            };
            return Err(Code::InvalidArgument.because(format!(
                "{} has had a store, but its {}/ {found}. Mount its own volume. If this is its own, \
                 or an empty one in place of a lost one, {}",
                self.dir.display(),
                volume.name,
                self.how_to_tie([volume])
            )));
        }
        Ok(())
    }

    /// For a store that cannot be used as it is, because of `fault`. Only a tie can then tell damage,
    /// which may be repaired or replaced, from another store's volume.
    pub fn check_are_tied(&self, fault: &Error) -> Result<()> {
        if !self.are_in_doubt() {
            return Ok(());
        }
        Err(fault.code.because(format!(
            "{} is damaged, or its {BASE}/ or {LAYERS}/ is another store's: {}. Mount its own \
             volumes. If these are its own, and a server is to repair or replace them, {}",
            self.dir.display(),
            fault.message,
            self.how_to_tie(self.untied())
        )))
    }

    /// Refuses a link or a mount without a tie. Another store may have the very same state there, so
    /// that this one opens on it proves nothing.
    pub(crate) fn check_none_is_a_strangers(&self) -> Result<()> {
        let is_doubtful = |it: &&Volume| self.is_in_doubt(it.name) && is_attached(&it.path);
        let Some(first) = self.untied().find(is_doubtful) else { return Ok(()) };
        Err(Code::InvalidArgument.because(format!(
            "{} is of release 0.2.0 or earlier, and nothing shows whether the link or mount at its \
             {}/ is another store's. If its volumes are its own, {}",
            self.dir.display(),
            first.name,
            self.how_to_tie(self.untied())
        )))
    }

    /// For a directory that is to get another server's `marker`. What lies in it has been copied or
    /// moved with it, but a link or a mount may lead to a volume that its former server still has.
    pub(super) fn check_may_pass_to(&self, marker: &str) -> Result<()> {
        let stays = |it: &&Volume| {
            let has = |server| it.ties.iter().any(|tie| main_of(tie).ends_with(server));
            it.ties.iter().any(|tie| is_a_servers(tie))
                && !has(marker)
                && !it.files.is_empty()
                && is_attached(&it.path)
        };
        let shared = Vec::from_iter(self.volumes.iter().filter(stays));
        let Some(first) = shared.first() else { return Ok(()) };
        Err(Code::InvalidArgument.because(format!(
            "{} was another server's, and its {}/ is another store's unless that volume was copied \
             or given up too. Mount its own volumes. If these are its own, {}",
            self.dir.display(),
            first.name,
            self.how_to_tie(shared.iter().copied())
        )))
    }

    /// The operator's word that these volumes are the directory's.
    fn how_to_tie<'a>(&self, volumes: impl IntoIterator<Item = &'a Volume>) -> String {
        // One for each process, so that a refusal which is met again is not logged again.
        static SALT: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let tie = format!("{TIE}{:016x}", SALT.hash_one(&self.dir));
        let mut steps = format!("touch {tie}");
        for Volume { name, ties, .. } in volumes {
            let untie =
                if ties.is_empty() { String::new() } else { format!("rm {name}/{TIE}* && ") };
            steps = format!("{untie}{steps} {name}/{tie}");
        }
        format!("run `{steps}` there")
    }

    /// Refuses files that the unfinished work in this directory has not written.
    pub(crate) fn check_are_own(&self) -> Result<()> {
        for volume in &self.volumes {
            let is_own = |file: &String| self.is_tied(volume) && is_a_stores(volume.name, file);
            if !volume.files.iter().all(is_own) {
                return Err(not_written_here(&volume.path));
            }
        }
        Ok(())
    }

    /// [`Volumes::tie`] for a store that has opened on them. The first tie of one that has files
    /// already is noted beforehand, or a crash could leave them with what passes for a stranger's.
    pub fn adopt(mut self, disk: &Disk) -> Result<()> {
        if self.ties.is_empty() && self.due_tie.is_none() {
            disk.create(&self.dir.join(format!("{DRAFT}{}", self.due_tie.insert(new_tie()))))?;
        }
        if self.ties.is_empty() {
            disk.sync_dir(&self.dir)?;
        }
        self.tie(disk)?;
        let mut draft = self.due_tie.iter().map(|tie| self.dir.join(format!("{DRAFT}{tie}")));
        draft.try_for_each(|draft| disk.remove_all(&draft))?;
        if !self.due_tie.as_deref().is_some_and(is_a_servers) {
            last_user::note(disk, &self.dir)?;
        }
        Ok(())
    }

    /// Makes both volumes this directory's, and no other server's. It comes before anything is
    /// written to them.
    pub fn tie(&self, disk: &Disk) -> Result<()> {
        let tie = self.due_tie.as_ref().or(self.ties.first()).cloned().unwrap_or_else(new_tie);
        let tie = main_of(&tie);
        let is_former = |it: &String| {
            self.due_tie.as_deref().is_some_and(is_a_servers)
                && is_a_servers(it)
                && main_of(it) != tie
        };
        let pair = [tie.to_owned(), format!("{tie}{SPARE}")];
        let is_due = |ties: &[String]| {
            !pair.iter().all(|name| ties.contains(name)) || ties.iter().any(is_former)
        };
        let put_in = |place: &Path, ties: &[String]| {
            let mut missing = pair.iter().map(|name| place.join(name)).filter(|it| !may_exist(it));
            missing.try_for_each(|path| disk.create(&path).map(drop))?;
            disk.sync_dir(place)?;
            remove(disk, place, &Vec::from_iter(ties.iter().filter(|it| is_former(it)).cloned()))
        };
        let mut all = self.volumes.iter().map(|volume| &volume.ties).chain([&self.ties]);
        if disk.is_read_only() || !all.any(|ties| is_due(ties)) {
            return Ok(());
        }
        for volume in self.volumes.iter().filter(|volume| is_due(&volume.ties)) {
            // A new one is made aside, or a crash could leave what passes for a mount point.
            let is_new = !volume.path.try_exists()?;
            let draft = self.dir.join(format!("{DRAFT}{}", volume.name));
            let place = if is_new { &draft } else { &volume.path };
            disk.create_dir(place)?;
            put_in(place, &volume.ties)?;
            if is_new {
                disk.rename(&draft, &volume.path)?;
            }
        }
        if !is_due(&self.ties) {
            return Ok(disk.sync_dir(&self.dir)?);
        }
        // An earlier try may have been killed before its sync.
        self.volumes.iter().try_for_each(|volume| disk.sync_dir(&volume.path))?;
        put_in(&self.dir, &self.ties)
    }

    /// For a directory without a store: no volume that an earlier one had there is its own any more.
    pub fn disown(&self, disk: &Disk) -> Result<()> {
        remove(disk, &self.dir, &self.ties)
    }

    /// Deletes what [`Volumes::check_are_own`] has passed, and then the ties.
    pub(super) fn empty(&self, disk: &Disk) -> Result<()> {
        for volume in &self.volumes {
            remove(disk, &volume.path, &volume.files)?;
            remove(disk, &volume.path, &volume.ties)?;
        }
        self.disown(disk)
    }
}

fn new_tie() -> String {
    format!("{TIE}{:016x}", rand::random::<u64>())
}

fn is_a_servers(tie: &str) -> bool {
    tie.contains(SERVER_MARKER)
}

fn main_of(tie: &str) -> &str {
    tie.trim_end_matches(SPARE)
}

/// Whether a store that is being made has such a name in that volume.
fn is_a_stores(volume: &str, name: &str) -> bool {
    match volume {
        BASE => [INCOMING, KEYS, HOLDS].contains(&name) || PartId::is_name(name),
        _ => is_among_layers(name),
    }
}

fn remove(disk: &Disk, dir: &Path, names: &[String]) -> Result<()> {
    names.iter().try_for_each(|name| disk.remove_all(&dir.join(name)))?;
    Ok(if names.is_empty() { Ok(()) } else { disk.sync_dir(dir) }?)
}

pub(super) fn not_written_here(volume: &Path) -> Error {
    Code::InvalidArgument.because(format!(
        "{} has files that this command did not write. Unmount or move them until it has finished",
        volume.display()
    ))
}
