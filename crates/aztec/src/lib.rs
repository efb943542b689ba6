//! `forkwood msgpack run`: the socket through which Aztec's node and C++ VM reach their world
//! state.
//!
//! Aztec blames a transaction for any error that it gets while running one. So a failure that may
//! pass is retried, and one that does not ends the fork, which aborts the whole block.

mod backend;
mod bridge;
mod busy_poll;
mod chain;
mod changes;
mod connection;
mod fork;
mod genesis;
mod reads;
mod replies;
mod requests;

use anyhow::{Context, Result, ensure};
use backend::Backend;
use bridge::Bridge;
use busy_poll::BusyPoll;
use forkwood_disk::Scratch;
use forkwood_trees::BlockNumber;
use rustix::{fs::Mode, process};
use std::{
    os::unix::{fs::FileTypeExt, net::UnixStream},
    path::{Path, PathBuf},
    sync::OnceLock,
    time::Duration,
};
use tokio::net::UnixListener;

/// Aztec 6 keeps 64 checkpoints behind its finalized block.
pub const SOCKET_HISTORY_BLOCKS: u64 = 2048;
const PARENT_CHECK_PERIOD: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve the socket, with the options that Aztec's node passes
    Run(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The Unix socket to listen on
    #[arg(long, value_name = "PATH.sock")]
    input: PathBuf,
    /// Holds this node's place on the chain, and without a cluster the state itself
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The client config of a cluster that holds the state
    #[arg(long, env = "FORKWOOD_CLUSTER", value_name = "CLIENT.TOML")]
    cluster: Option<PathBuf>,
    /// An operator's word that this node's source is ahead of that commit, the cluster's newest
    #[arg(long, env = "FORKWOOD_WITNESS_OF", value_name = "BLOCK")]
    witness_of: Option<u64>,
    /// A cluster with a shorter window is refused, since Aztec would ask for blocks that it lacks
    #[arg(long, env = "FORKWOOD_MIN_HISTORY_BLOCKS", value_name = "BLOCKS", default_value_t = SOCKET_HISTORY_BLOCKS)]
    min_history_blocks: u64,
    #[command(flatten)]
    genesis: genesis::Args,
    #[command(flatten)]
    _ignored: Ignored,
}

/// The sizes of what only Aztec's own server has.
#[derive(clap::Args)]
struct Ignored {
    #[arg(long, hide = true)]
    threads: Option<String>,
    #[arg(long, hide = true)]
    map_sizes: Option<String>,
    #[arg(long, hide = true)]
    request_ring_size: Option<String>,
    #[arg(long, hide = true)]
    response_ring_size: Option<String>,
}

impl Command {
    /// Serves until `stop` resolves, or the parent process ends.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        let Self::Run(args) = self;
        let parent = process::getppid();
        let geneses = args.genesis.derive()?;
        // Its lock keeps a second process out of the data directory, and away from the socket.
        let scratch = Scratch::new(&args.data_dir, "block-0")?;
        // Early, since Aztec waits only briefly for the socket. Its connections queue meanwhile.
        let listener = listen(&args.input)?;
        let started = OnceLock::new();
        let serve = async {
            let backend =
                Backend::open(args.cluster.as_deref(), &args.data_dir, scratch.path(), &geneses)
                    .await?;
            backend.check_history(args.min_history_blocks).await?;
            let bridge =
                Bridge::start(backend, &args.data_dir, args.witness_of.map(BlockNumber)).await?;
            let bridge = started.get_or_init(|| bridge);
            let busy_poll = BusyPoll::start();
            loop {
                let (socket, _) = listener.accept().await?;
                tokio::spawn(connection::serve(bridge.clone(), busy_poll.clone(), socket));
            }
        };
        let orphaned = async {
            while process::getppid() == parent {
                tokio::time::sleep(PARENT_CHECK_PERIOD).await;
            }
        };
        let result = tokio::select! {
            failed = serve => failed,
            () = stop => Ok(()),
            () = orphaned => Ok(()),
        };
        // Aztec may have deleted the directory already.
        let _ = std::fs::remove_file(&args.input);
        if let Some(bridge) = started.get() {
            bridge.leave().await;
        }
        result
    }
}

fn listen(path: &Path) -> Result<UnixListener> {
    let is_shared_memory = path.extension().is_some_and(|ending| ending == "shm");
    ensure!(!is_shared_memory, "shared memory is not served: leave WSDB_TRANSPORT unset");
    if path.symlink_metadata().is_ok_and(|file| file.file_type().is_socket()) {
        ensure!(UnixStream::connect(path).is_err(), "another process serves {}", path.display());
        std::fs::remove_file(path)?;
    }
    // The socket is the owner's alone from its first moment.
    let earlier = process::umask(Mode::from_raw_mode(0o177));
    let listener = UnixListener::bind(path);
    process::umask(earlier);
    listener.with_context(|| format!("cannot listen on {}", path.display()))
}
