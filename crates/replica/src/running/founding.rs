//! Makes a data directory one of a new cluster's first. Nothing else ever founds a cluster.

use crate::{
    ReplicaConfig, Role,
    durable::{
        directory::{history_place, mark_as_own},
        first_archives, succession,
    },
    raft::{Files, voters_file},
    schema::position::Position,
};
use forkwood_store::{Contents, Holder, NoPeers, Options, RAFT, Store, Work, raise_version};
use forkwood_trees::{Code, Error, Genesis, Result};

/// Creates a founding server's data. It blocks. A store that is there already is kept, and must be
/// the same on every founder.
pub fn found(
    config: &ReplicaConfig,
    genesis: &Genesis,
    history_blocks: u64,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    let dir = &config.data_dir;
    let is_asked_for = |held: &Genesis| {
        (&held.name, held.seed) == (&genesis.name, genesis.seed) && held.serves(genesis)
    };
    found_with(
        config,
        |options| Store::create(dir, genesis, history_blocks, options, progress),
        |store| match is_asked_for(store.genesis()) {
            true => Ok(()),
            false => Err(refusal(config, "holds a store with another genesis")),
        },
    )
}

/// [`found`] with a store of the caller's making. `create` makes one with the options that it is
/// given, if there is none, and `check` may refuse the store. After a crash, call it again.
pub fn found_with(
    config: &ReplicaConfig,
    create: impl FnOnce(&Options) -> Result<()>,
    check: impl FnOnce(&Store) -> Result<()>,
) -> Result<()> {
    let role = config.me()?.role;
    let (dir, mut options) = (&config.data_dir, config.store.clone());
    let claim = options.claim(dir)?;
    let is_resumed = claim.resume(Work::Found, "")?;
    let mut found = claim.inspect()?;
    // It was started too early.
    if found.contents == Contents::Remains(vec![RAFT]) && Files::new(config).are_unused()? {
        check_has_not_run(config)?;
        claim.disk.remove_all(&dir.join(RAFT))?;
        found = claim.inspect()?;
    }
    if found.is_a_servers() && !is_resumed {
        return Err(refusal(
            config,
            "belongs to a server already, which must not be founded again",
        ));
    }
    check_has_not_run(config)?;
    let has_data = match role {
        Role::Holder => Holder::exists(&config.extents_dir()),
        _ => found.contents == Contents::Store,
    };
    if !has_data {
        // Nothing but the marker shows a holder's files to be those of a cut creation.
        if !(is_resumed && role == Role::Holder) {
            found.check_is_vacant()?;
        }
        claim.begin(Work::Found, "")?;
        if let Err(error) = create(&options) {
            claim.clear()?;
            return claim.finish().and(Err(error));
        }
    }
    if role == Role::Holder {
        claim.begin(Work::Found, "")?;
        return mark_as_own(config).and_then(|()| claim.finish());
    }
    history_place(config)?.find(&claim.disk)?;
    // Earlier releases left nothing else to know a follower by.
    let had = Position::of_stamp(&Store::stamp_in(dir, &options)?, config);
    if had.is_ok_and(|position| position.applied() > 1) {
        return Err(refusal(
            config,
            &format!(
                "has followed the cluster `{}`, which must not be founded again. A cluster that is \
             restored from a backup needs a new name, as `forkwood init` gives it",
                config.cluster
            ),
        ));
    }
    let history = options.archive.then(|| history_place(config)).transpose()?;
    history.iter().try_for_each(|place| place.link(&claim.disk))?;
    // Opening uses the rayon pool, which the caller may be part of. On the thread below it could
    // wait for ever for the very workers that wait for it.
    let store = Store::open(dir, Options { floor: Some(<_>::default()), ..options })?;
    check(&store)?;
    let (position, command) = succession::first_step(config, &store)?;
    // A whole base would be dropped for holders that have never had it.
    if position.map.is_spread() != store.is_top_only() && !store.is_archive() {
        return Err(refusal(
            config,
            "holds a state that was not made for this cluster's holders. Move it aside, and give \
             each server its share with `forkwood restore --from ... --config`",
        ));
    }
    claim.begin(Work::Found, "")?;
    raise_version(&claim.disk, dir, position.registry.version)?;
    let stamp = async {
        store.apply(position.stamp(), &command, &NoPeers).await??;
        store.sync().await
    };
    // On a thread of its own, as the caller's may be inside a runtime already.
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let stamped = std::thread::scope(|scope| scope.spawn(|| runtime()?.block_on(stamp)).join());
    stamped.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    if store.tip().height.0 > 0 {
        first_archives::save(config)?;
    }
    drop(store);
    history.iter().try_for_each(|place| place.mark_as_first(&claim.disk))?;
    history.iter().try_for_each(|place| place.take_over(&claim.disk))?;
    if role == Role::Voter {
        Files::new(config).found()?;
    }
    mark_as_own(config)?;
    claim.finish()
}

/// An empty data directory may be a lost disk, or one that is not mounted.
fn check_has_not_run(config: &ReplicaConfig) -> Result<()> {
    let ReplicaConfig { id, cluster, .. } = config;
    let Some(file) = voters_file::witness_of_a_run(config)? else { return Ok(()) };
    Err(Code::InvalidArgument.because(format!(
        "server {id} has run in the cluster `{cluster}`, as {} shows, and to found that again would \
         give its block numbers twice. Mount the server's data, or start it without any, and it \
         copies the state. A new cluster needs a new name, as `forkwood init` gives it",
        file.display()
    )))
}

fn refusal(config: &ReplicaConfig, why: &str) -> Error {
    Code::InvalidArgument.because(format!("{} {why}", config.data_dir.display()))
}
