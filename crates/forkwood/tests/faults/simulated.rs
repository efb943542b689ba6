//! One of a rig's servers, run inside the test on a simulated disk.

use crate::rig::Rig;
use anyhow::Result;
use forkwood_chaos::disks::remove_tree;
use forkwood_disk::Simulator;
use forkwood_trees::ServerId;
use std::{path::PathBuf, thread::JoinHandle};
use tokio::sync::oneshot;

pub struct Simulated {
    pub disk: Simulator,
    data_dir: PathBuf,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Simulated {
    /// `prepare` arms the disk before the server opens it.
    pub async fn start(rig: &Rig, id: ServerId, prepare: impl FnOnce(&Simulator)) -> Result<Self> {
        // Such a server has no log file, so its log goes to the test's output.
        let log = tracing_subscriber::fmt().with_env_filter("forkwood=info").with_ansi(false);
        let _unless_set = log.with_test_writer().try_init();
        rig.cluster.stop(id).await?;
        rig.cluster.note_failing_disk(id);
        let mut config = rig.cluster.config(id)?;
        let (data_dir, disk) = (config.data_dir.clone(), Simulator::new(&config.data_dir)?);
        prepare(&disk);
        (config.disk, config.pid_file) = (disk.disk(), None);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            let end =
                runtime.block_on(forkwood_server::serve(config, async { drop(stopped.await) }));
            println!("server {id} ended with {end:?}");
        });
        Ok(Self { disk, data_dir, stop, thread })
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub async fn stop(self) -> Result<()> {
        drop(self.stop);
        let wait = || {
            self.thread.join().map_err(|_| anyhow::anyhow!("the server panicked"))?;
            // Its last thread frees the directory.
            Ok(std::fs::File::open(self.data_dir)?.lock()?)
        };
        tokio::task::spawn_blocking(wait).await?
    }

    /// Leaves in the data directory only what a power cut now could: unsynced writes, lengths and
    /// names are lost, kept or torn by `seed`.
    pub async fn lose_power(self, seed: u64) -> Result<()> {
        self.disk.cut_power_after(0);
        let (disk, data_dir) = (self.disk.clone(), self.data_dir.clone());
        self.stop().await?;
        let image = data_dir.with_file_name("image");
        disk.crash_image(&image, seed)?;
        remove_tree(&data_dir)?;
        Ok(std::fs::rename(image, data_dir)?)
    }
}
