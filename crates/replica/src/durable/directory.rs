//! Whether a data directory is this server's to use, and so to replace when it must.

use crate::{ReplicaConfig, Role, schema::position::Position};
use forkwood_store::superblock::{Place, Superblock};
use forkwood_store::{Contents, HOW_TO_EMPTY, HistoryPlace, Inspected, Store, write_superblocks};
use forkwood_trees::{Code, Result};

/// Refuses a directory that holds anything of a store, unless that is of this cluster. It comes
/// before any change to the directory, which the caller has claimed. It blocks.
pub fn check_is_own(config: &ReplicaConfig) -> Result<()> {
    let found = Inspected::of(&config.data_dir)?;
    if found.superblock.has_diverged {
        return Err(Code::PermissionDenied.because(format!(
            "the chain of server {} has diverged from the voters'; {HOW_TO_EMPTY}",
            config.id
        )));
    }
    found.check_is_finished()?;
    config.store.version.raise(found.superblock.version);
    found.check_is_mounted()?;
    if config.store.archive {
        found.check_history_is_mounted()?;
    }
    if found.contents != Contents::Store {
        found.check_is_replaceable(&config.cluster)?;
        write_superblocks(&config.store.disk, &config.data_dir);
        return Ok(());
    }
    match Store::stamp_in(&config.data_dir, &config.store) {
        Err(error) if error.code == Code::Corrupt => found.check_is_replaceable(&config.cluster)?,
        stamp => {
            let registry = Position::of_stamp(&stamp?, config)?.registry;
            registry.version.check_is_supported(config.data_dir.display())?;
            if registry.is_altered {
                return Err(Code::InvalidArgument.because(format!(
                    "{} was restored to a state that this cluster may never have had, so only a new \
                     cluster can be founded on it. To join this one, move it aside",
                    config.data_dir.display()
                )));
            }
            Store::check_volumes(&config.data_dir, &config.store)?;
        }
    }
    mark_as_own(config)
}

/// Lets a later start know the files for this server's, whatever is left of them. It blocks.
pub fn mark_as_own(config: &ReplicaConfig) -> Result<()> {
    let (found, disk) = (Inspected::of(&config.data_dir)?, &config.store.disk);
    found.mark_as_server_of(disk, &config.cluster, config.id)?;
    if found.contents != Contents::Store && config.me()?.role == Role::Voter {
        update(config, |it| it.began_empty = true)?;
    }
    write_superblocks(disk, &config.data_dir);
    Ok(())
}

/// Changes what its data directory says of itself. It blocks.
pub fn update(config: &ReplicaConfig, change: impl FnOnce(&mut Superblock)) -> Result<()> {
    Superblock::update(&config.store.disk, (&config.data_dir, Place::Data), change).map(drop)
}

pub fn history_place(config: &ReplicaConfig) -> Result<HistoryPlace> {
    HistoryPlace::of(&config.data_dir, &config.cluster, config.id)
}
