//! Harm to a server's data directory, and the wait for its repair.

use crate::{
    damage::{Damage, Target},
    history::Call,
    testbed::Testbed,
};
use anyhow::{Result, ensure};
use forkwood_trees::ServerId;
use rand::Rng;
use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tokio::task::block_in_place;

/// For a paused server's threads to come out of their system calls.
const PAUSE_SETTLES: Duration = Duration::from_millis(100);
/// The scrub may take 30 s to come round, and a server tries its peers for 15 s before it copies.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);
const LONGEST_INSPECTION_PAUSE: Duration = Duration::from_secs(4);

impl Testbed {
    /// Kills the server and empties its disk.
    pub async fn empty_disk(&self, id: ServerId) -> Result<()> {
        self.cluster.kill(id).await?;
        let recorder = self.probe.recorder();
        recorder.record(recorder.now_us(), Some(id), Call::Emptied {});
        // An archive's history is beside its data directory, on the same disk.
        let history = self.cluster.data_dir(id).join("archive").canonicalize();
        history.iter().try_for_each(|history| remove_tree(history))?;
        Ok(remove_tree(&self.cluster.data_dir(id))?)
    }

    /// Takes a snapshot of a server's disk, as a virtual machine's host might.
    pub async fn save_disk(&self, id: ServerId) -> Result<()> {
        self.snapshot(id, &self.saved_dir(id)).await
    }

    async fn snapshot(&self, id: ServerId, to: &Path) -> Result<()> {
        remove_tree(to)?;
        self.while_paused(id, || copy_tree(&self.cluster.data_dir(id), to)).await
    }

    async fn while_paused<T>(&self, id: ServerId, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.cluster.pause(id)?;
        tokio::time::sleep(PAUSE_SETTLES).await;
        let done = block_in_place(work);
        self.cluster.resume(id).and(done)
    }

    /// Waits until `forkwood verify` passes on a snapshot of each disk that has been damaged.
    pub async fn damage_is_repaired(&self) -> Result<()> {
        for id in self.cluster.damaged() {
            let copy = self.cluster.data_dir(id).with_file_name("inspected");
            let (started, mut pause) = (Instant::now(), Duration::from_millis(250));
            while let Err(error) = self.snapshot(id, &copy).await.and(self.verify(&copy).await) {
                ensure!(
                    started.elapsed() < REPAIR_TIMEOUT,
                    "server {id} is not repaired: {error:#}"
                );
                tokio::time::sleep(pause).await;
                pause = LONGEST_INSPECTION_PAUSE.min(2 * pause);
                self.settle().await?;
            }
            // `verify` knows nothing of what a server checks when it starts.
            self.settle().await?;
            self.cluster.note_repair(id);
        }
        Ok(())
    }

    pub(crate) async fn verify(&self, data_dir: &Path) -> Result<()> {
        let mut verify = tokio::process::Command::new(self.newest_program());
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

    /// Damages what lies at or under `place` in a server's data directory, and says how. Older
    /// content comes from the last [`save_disk`](Self::save_disk). A running server runs on, unless
    /// the damage cannot hit one, in which case it is killed.
    pub async fn damage(
        &self,
        id: ServerId,
        damage: Damage,
        place: &str,
        rng: &mut impl Rng,
    ) -> Result<String> {
        if !damage.can_hit_a_running_server() {
            self.cluster.kill(id).await?;
        }
        self.cluster.note_damage(id);
        let target = Target { dir: &self.cluster.data_dir(id), older: &self.saved_dir(id), place };
        self.while_paused(id, || target.inflict(damage, rng)).await
    }

    fn saved_dir(&self, id: ServerId) -> PathBuf {
        self.cluster.data_dir(id).with_file_name("saved")
    }
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(from).follow_links(true) {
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
