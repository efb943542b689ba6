//! What a server's config says of its share of a spread base. Releases before 0.3.0 recorded that
//! nowhere else, so a share of theirs looks just like a backup that has lost parts.

use anyhow::Result;
use forkwood_client::read_settings;
use forkwood_cluster::layout::SERVER_FILE;
use forkwood_store::base::PartId;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// The few keys that every release's config has alike.
#[derive(Deserialize)]
pub struct Share {
    pub data_dir: PathBuf,
    spread: Option<Holds>,
}

#[derive(Deserialize)]
struct Holds {
    copies: u16,
    #[serde(default)]
    holds: BTreeSet<PartId>,
}

impl Share {
    pub fn of_config(path: &Path) -> Result<Self> {
        let share: Self = read_settings(path, |_| Ok(()))?;
        Ok(Self { data_dir: path.parent().unwrap_or(Path::new("")).join(share.data_dir), ..share })
    }

    /// With the parts that a config beside `data_dir` gives it, as in a directory that `init` wrote.
    pub fn in_dir(data_dir: &Path) -> Self {
        let beside = || {
            let dir = std::path::absolute(data_dir).ok()?;
            let share = Self::of_config(&dir.with_file_name(SERVER_FILE)).ok()?;
            let is_its_own = share.data_dir.canonicalize().ok()? == dir.canonicalize().ok()?;
            share.spread.filter(|_| is_its_own)
        };
        Self { data_dir: data_dir.into(), spread: beside() }
    }

    pub fn is_the_only_copy(&self) -> bool {
        self.spread.as_ref().is_some_and(|it| it.copies == 1 && !it.holds.is_empty())
    }

    pub fn holds(&self) -> Option<&BTreeSet<PartId>> {
        self.spread.as_ref().map(|spread| &spread.holds)
    }
}
