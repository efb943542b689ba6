//! `forkwood serve`: one server, from its config.

use crate::{allocator, signals};
use anyhow::Result;
use forkwood_access::setup;
use forkwood_cluster::local::pid_file::PidFile;
use forkwood_server::ServerConfig;
use std::path::PathBuf;
use std::time::Duration;

/// Each thread has a heap of its own, which keeps tens of MiB that no budget counts.
const MEMORY_PER_THREAD_BYTES: u64 = 512 << 20;
/// For a server that gives up its stop by itself, and so removes its pid file.
const STOP_GRACE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The server's config
    #[arg(long, value_name = "SERVER.TOML")]
    config: PathBuf,
    /// Stop when standard input ends, as it does when a parent process dies
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    /// For `chaos`: run on a simulated disk, which syncs nothing and has the fault that this names
    #[arg(long, hide = true, value_name = "FILE", requires = "stop_with_stdin")]
    simulate_disk: Option<PathBuf>,
}

impl Args {
    /// The most threads that the server's memory allows, if its config can be read.
    pub fn most_threads(&self) -> Option<usize> {
        let memory_bytes = ServerConfig::load(&self.config).ok()?.memory_bytes();
        Some((memory_bytes / MEMORY_PER_THREAD_BYTES).max(2) as usize)
    }

    /// Call it before the runtime starts its threads, which inherit this. A round waits for its
    /// slowest holder, and a small one answers on the core that also folds.
    pub fn put_reads_first(&self) {
        if self.only_holds() {
            forkwood_disk::take_short_turns();
        }
    }

    pub fn only_holds(&self) -> bool {
        ServerConfig::load(&self.config).is_ok_and(|config| config.only_holds())
    }

    pub async fn run(self) -> Result<()> {
        let mut config = ServerConfig::load(&self.config)?;
        setup::check_may_serve(&config.data_dir)?;
        crate::shares::check_is_a_store_at_most(&config.data_dir)?;
        config.release_memory = Some(allocator::release_free_memory);
        config.build = Some(env!("FORKWOOD_VERSION"));
        if let Some(file) = self.simulate_disk {
            config.disk = forkwood_chaos::ailments::ailing_disk(&config.data_dir, file)?;
        }
        abort_on_panic();
        // A disk that hangs may hold this very thread, as when a holder drops its store.
        let limit = config.stop_timeout();
        signals::limit_stop(limit + STOP_GRACE, forkwood_server::unfinished_stop(limit));
        // It outlives `stop`, or a first signal would cut short a stop that stdin's end has begun.
        let mut signalled = std::pin::pin!(signals::stop_request()?);
        let _pid_file = config.pid_file.as_deref().map(PidFile::claim).transpose()?;
        let orphaned = async {
            if !self.stop_with_stdin {
                return std::future::pending().await;
            }
            let _ = tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await;
        };
        let stop = async {
            tokio::select! {
                () = &mut signalled => {}
                () = orphaned => {}
            }
        };
        Ok(forkwood_server::serve(config, stop).await?)
    }
}

/// A panic means a broken invariant, so the server stops instead of serving on. The workspace's
/// release profile says so too, but a packaged crate is built without it.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
