//! A backup that several writers have made: a directory for each share, and what each says of itself.

use anyhow::{Context, Result, bail, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::{Disk, LOST_AND_FOUND};
use forkwood_store::{EXTENTS, Holder, Inspected, Store, SurvivingLeaves};
use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;

pub const MANIFEST: &str = "share.json";
const MOST_SHARES: u16 = 1000;

/// One of so many shares, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub shares: u16,
    pub share: u16,
}

impl FromStr for Place {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (share, shares) = text.split_once('/')?;
            Some(Self { share: share.parse().ok()?, shares: shares.parse().ok()? })
        };
        let place =
            parse().filter(|it| (1..=it.shares).contains(&it.share) && it.shares <= MOST_SHARES);
        place.ok_or(format!(
            "it must be like 3/12, which is the third of 12, of at most {MOST_SHARES}"
        ))
    }
}

impl Place {
    pub fn dir_in(self, backup: &Path) -> PathBuf {
        backup.join(format!("share-{}-of-{}", self.share, self.shares))
    }

    fn of_name(name: &str) -> Option<Self> {
        let (share, shares) = forkwood_store::share_named(name)?;
        format!("{share}/{shares}").parse().ok()
    }

    /// Refuses a directory that has anything but shares of as many writers.
    pub fn check_may_join(self, backup: &Path) -> Result<()> {
        let is_sibling =
            |name: &String| Self::of_name(name).is_some_and(|it| it.shares == self.shares);
        match names(backup)?.into_iter().find(|name| !is_sibling(name) && name != LOST_AND_FOUND) {
            Some(other) => bail!("{} exists and is not empty: it has {other}", backup.display()),
            None => Ok(()),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: String,
    #[serde(flatten)]
    pub place: Place,
    /// Random, and tells two directories' writers of one share apart.
    pub writer: u64,
    pub written: Option<Written>,
    /// Whether that round is known to have completed the backup. Such a share never changes again.
    pub is_final: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Written {
    /// The run of the first writer that the extents are for. All shares of a backup have the same.
    pub round: u64,
    /// The block that they are of.
    pub block: BlockNumber,
}

impl Manifest {
    pub fn round(&self) -> Option<u64> {
        self.written.map(|written| written.round)
    }

    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(MANIFEST);
        let json = Disk::read_only().read_note(&path)?;
        let manifest = json.map(|json| serde_json::from_slice(&json)).transpose();
        manifest.with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn save(&self, disk: &Disk, dir: &Path) -> Result<()> {
        Ok(disk.write_note(&dir.join(MANIFEST), &serde_json::to_vec(self)?)?)
    }
}

pub fn is_one(dir: &Path) -> bool {
    forkwood_disk::may_exist(&dir.join(MANIFEST))
}

/// Refuses a share or a followed backup as a server's directory, since the server would spoil it.
pub fn check_is_a_store_at_most(dir: &Path) -> Result<()> {
    ensure!(
        !forkwood_replica::backup::is_followed(dir) && !is_one(dir),
        "{} is a backup that has more than its store; give it to `forkwood restore --from`",
        dir.display()
    );
    Ok(())
}

/// The shares in `dir` in their order, or else `dir`.
pub fn in_or_itself(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut places = Vec::from_iter(names(dir)?.iter().filter_map(|name| Place::of_name(name)));
    places.sort();
    let dirs = Vec::from_iter(places.into_iter().map(|place| place.dir_in(dir)));
    Ok(if dirs.is_empty() { vec![dir.into()] } else { dirs })
}

/// The store in the first of a backup's shares, which reads its leaves from them `all`.
pub fn open(all: &[PathBuf]) -> Result<Store> {
    all.iter().try_for_each(|share| Inspected::of(share)?.check_is_finished())?;
    check_are_all(all)?;
    let holder_in = |share: &PathBuf| {
        Holder::open(&share.join(EXTENTS), reading()).with_context(|| share.display().to_string())
    };
    let holders = all.iter().map(holder_in).collect::<Result<Vec<_>>>()?;
    let store = Store::open_as_donor(&all[0], reading())?;
    SurvivingLeaves::find(&holders, holders[0].level(), &store)?.lend_to(&store);
    Ok(store)
}

fn names(dir: &Path) -> Result<Vec<String>> {
    Ok(if forkwood_disk::may_exist(&dir.join(".")) {
        Disk::read_only().list(dir)?
    } else {
        Vec::new()
    })
}

/// Fails unless those of `dirs` that are shares are all the shares of one backup.
pub fn check_are_all(dirs: &[PathBuf]) -> Result<()> {
    let mut found = BTreeMap::new();
    for dir in dirs {
        let is_named_so = dir.file_name().and_then(|name| Place::of_name(name.to_str()?)).is_some();
        let manifest = Manifest::read(dir)?;
        ensure!(manifest.is_some() || !is_named_so, "{} lacks {MANIFEST}", dir.display());
        if let Some(manifest) = manifest
            && let Some((twin, _)) = found.insert(manifest.place, (dir, manifest))
        {
            bail!("{} and {} are the same share of a backup", twin.display(), dir.display());
        }
    }
    let Some((&Place { shares, .. }, (one, first))) = found.first_key_value() else {
        return Ok(());
    };
    for (other, manifest) in found.values() {
        ensure!(
            (&manifest.cluster, manifest.round()) == (&first.cluster, first.round()),
            "{} and {} are shares of different backups, or one of their writers has yet to finish",
            one.display(),
            other.display()
        );
    }
    let lacking = (1..=shares).filter(|&share| !found.contains_key(&Place { share, shares }));
    let lacking = Vec::from_iter(lacking.map(|share| share.to_string())).join(", ");
    ensure!(lacking.is_empty(), "the backup lacks share {lacking} of {shares}");
    Ok(())
}

#[test]
fn a_share_is_one_of_so_many() {
    let place: Place = "3/12".parse().unwrap();
    assert_eq!(Place::of_name(place.dir_in(Path::new("")).to_str().unwrap()), Some(place));
    for bad in ["0/2", "3/2", "3", "1/0", "1/1001", "a/b"] {
        assert!(bad.parse::<Place>().is_err(), "{bad}");
    }
}
