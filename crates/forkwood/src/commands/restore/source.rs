//! A directory that is restored from.

use crate::shares;
use anyhow::{Context, Result};
use forkwood_access::stopped::{reading, upgraded};
use forkwood_store::{Claim, ClusterVersion, Contents, EXTENTS, Holder, Options, Store};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A backup or a stopped server's data, which no server can start on while this lives.
pub struct Source {
    pub dir: PathBuf,
    reading: Options,
    claim: Arc<Claim>,
}

impl Source {
    /// A backup in shares is one source for each, and must have them all.
    pub fn claim_all<'a>(dirs: impl Iterator<Item = &'a PathBuf>) -> Result<Vec<Self>> {
        let dirs = dirs.map(|dir| shares::in_or_itself(dir)).collect::<Result<Vec<_>>>()?.concat();
        let sources = dirs.iter().map(|dir| Self::claim(dir)).collect::<Result<Vec<_>>>()?;
        shares::check_are_all(&dirs).map(|()| sources)
    }

    pub fn version(&self) -> Result<ClusterVersion> {
        Ok(self.claim.inspect()?.superblock.version)
    }

    pub fn is_a_share(&self) -> bool {
        shares::is_one(&self.dir)
    }

    fn claim(dir: &Path) -> Result<Self> {
        let mut reading = reading();
        let checked = reading.claim(dir).and_then(|claim| {
            claim.read_without_history();
            let found = claim.inspect()?;
            if found.contents != Contents::Remains(vec![EXTENTS]) {
                found.check_has_store()?;
            }
            Ok(claim)
        });
        let claim = checked.with_context(|| {
            format!("{} holds no complete backup, and no stopped server's data", dir.display())
        })?;
        Ok(Self { dir: dir.into(), reading, claim })
    }

    /// One of an earlier release is read from an upgraded `copy`.
    pub fn store(&self, copy: &Path) -> Result<Option<Store>> {
        let open = || {
            Store::open_as_donor(&upgraded(&self.dir, copy)?, self.reading.clone())
                .with_context(|| format!("cannot open {}", self.dir.display()))
        };
        Store::exists(&self.dir).then(open).transpose()
    }

    pub fn holder(&self) -> Result<Option<Holder>> {
        let dir = self.dir.join(EXTENTS);
        let opened = Holder::exists(&dir).then(|| Holder::open(&dir, reading()));
        opened.transpose().with_context(|| format!("cannot open {}", dir.display()))
    }
}
