//! Makes a data directory one of a new cluster's first. Nothing else ever founds a cluster.

use crate::{ReplicaConfig, Role, position::Position, raft::Files};
use forkwood_store::{Command, NoPeers, Store};
use forkwood_trees::{Code, Genesis, Result};

/// Creates a founding server's data. It blocks. A store that is there already is kept, and must be
/// the same on every founder.
pub fn found(
    config: &ReplicaConfig,
    genesis: &Genesis,
    history_blocks: u64,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    let role = config.me()?.role;
    let dir = &config.data_dir;
    let files = Files::new(config);
    let refuse = |why| Err(Code::InvalidArgument.because(format!("{} {why}", dir.display())));
    if files.exist() {
        return refuse("belongs to a voter already");
    }
    if !Store::exists(dir) {
        Store::create(dir, genesis, history_blocks, &config.store, progress)?;
    }
    // Opening uses the rayon pool, which the caller may be part of. On the thread below it could
    // wait for ever for the very workers that wait for it.
    let store = Store::open(dir, config.store.clone())?;
    if store.genesis() != genesis {
        return refuse("holds a store with another genesis");
    }
    let stamp = async {
        let stamp = Position::founding(config, &store).stamp();
        store.apply(stamp, &Command::Nothing, &NoPeers).await??;
        store.sync().await
    };
    // On a thread of its own, as the caller's may be inside a runtime already.
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let stamped = std::thread::scope(|scope| scope.spawn(|| runtime()?.block_on(stamp)).join());
    stamped.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    if role == Role::Voter {
        files.found()?;
    }
    Ok(())
}
