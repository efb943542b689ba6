//! A pid file that its process keeps locked, so that a stale one never names a stranger.

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;

/// Held by the running server. The lock ends with the process, however that ends.
pub struct PidFile {
    _locked: File,
}

impl PidFile {
    pub fn claim(path: &Path) -> Result<Self> {
        let opened = File::options().write(true).create(true).truncate(false).open(path);
        let mut file = opened.with_context(|| format!("cannot write {}", path.display()))?;
        if let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            match holder(path)? {
                Some(pid) => bail!("this server is already running, as process {pid}"),
                None => bail!("cannot lock {}: {error}", path.display()),
            }
        }
        file.set_len(0)?;
        file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
        Ok(Self { _locked: file })
    }
}

/// The process that holds the file. It must not ask itself: closing the file would unlock it.
pub fn holder(path: &Path) -> Result<Option<Pid>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let lock = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?;
    let out_of_sight = || format!("{} is held from another container or host", path.display());
    lock.map(|lock| lock.pid.with_context(out_of_sight)).transpose()
}
