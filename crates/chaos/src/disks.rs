//! Harm to a server's data directory: emptying it, putting an old copy back, flipping a bit.

use crate::{ServerId, testbed::Testbed};
use anyhow::{Context, Result, ensure};
use rand::{Rng, seq::IndexedRandom};
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

/// For a paused server's threads to come out of their system calls.
const PAUSE_SETTLES: Duration = Duration::from_millis(100);
/// The scrub may take 30 s to come round, and a server tries its peers for 15 s before it copies.
const REPAIR_PATIENCE: Duration = Duration::from_secs(120);

impl Testbed {
    /// Kills the server and empties its disk.
    pub async fn empty_disk(&self, id: ServerId) -> Result<()> {
        self.cluster.kill(id).await?;
        Ok(remove_tree(&self.cluster.data_dir(id))?)
    }

    /// Takes a snapshot of a server's disk, as a virtual machine's host might.
    pub async fn save_disk(&self, id: ServerId) -> Result<()> {
        self.snapshot(id, &self.saved_dir(id)).await
    }

    async fn snapshot(&self, id: ServerId, to: &Path) -> Result<()> {
        self.cluster.pause(id)?;
        tokio::time::sleep(PAUSE_SETTLES).await;
        remove_tree(to)?;
        let copied = copy_tree(&self.cluster.data_dir(id), to);
        self.cluster.resume(id).and(copied)
    }

    /// Waits until `forkwood verify` passes on a snapshot of each disk that has had a bit flipped.
    pub async fn flips_are_repaired(&self) -> Result<()> {
        let flipped = std::mem::take(&mut *self.flipped.lock());
        for id in flipped {
            let (copy, started) =
                (self.cluster.data_dir(id).with_file_name("inspected"), Instant::now());
            while let Err(error) = self.snapshot(id, &copy).await.and(self.verify(&copy).await) {
                ensure!(
                    started.elapsed() < REPAIR_PATIENCE,
                    "server {id} is not repaired: {error:#}"
                );
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
        Ok(())
    }

    pub(crate) async fn verify(&self, data_dir: &Path) -> Result<()> {
        let mut verify = tokio::process::Command::new(&self.program);
        let output = verify.args(["verify", "--data"]).arg(data_dir).output().await?;
        ensure!(output.status.success(), "verify: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    pub fn has_saved_disk(&self, id: ServerId) -> bool {
        self.saved_dir(id).exists()
    }

    /// Kills the server and puts the snapshot back.
    pub async fn roll_back_disk(&self, id: ServerId) -> Result<()> {
        self.empty_disk(id).await?;
        copy_tree(&self.saved_dir(id), &self.cluster.data_dir(id))
    }

    /// Flips one bit of one file at or under `place` in the data directory, and says which.
    pub fn flip_bit(&self, id: ServerId, place: &str, rng: &mut impl Rng) -> Result<String> {
        let mut files = files_under(&self.cluster.data_dir(id).join(place));
        files.retain(|file| !file.to_string_lossy().contains("damaged-log"));
        self.flipped.lock().insert(id);
        let length = |path: &PathBuf| fs::metadata(path).map_or(0, |metadata| metadata.len());
        let path = files.choose_weighted(rng, |path| length(path).isqrt());
        let path = path.with_context(|| format!("server {id} has no bytes in {place}"))?;
        // Preallocated space holds nothing that could be served.
        let used = fs::read(path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64;
        let (offset, bit) = (rng.random_range(0..=used), rng.random_range(0..8));
        let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << bit], offset)?;
        Ok(format!("bit {bit} of byte {offset} of {}", path.display()))
    }

    fn saved_dir(&self, id: ServerId) -> PathBuf {
        self.cluster.data_dir(id).with_file_name("saved")
    }
}

/// The files at or under a path, in a fixed order. A running server may remove some meanwhile.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(path).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let copy = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir(copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

pub fn remove_tree(dir: &Path) -> std::io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}
