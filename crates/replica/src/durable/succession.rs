//! What sets a cluster apart from the one whose data it is founded on.
//!
//! The old cluster may still run, and so may others that were restored from it, none of which can
//! be asked. So each gives its blocks numbers of its own [series](BlockNumber::series), which every
//! founder draws alike from the new name.

use crate::{
    ReplicaConfig,
    schema::{codec, leaps, position::Position, registry::Registry},
};
use forkwood_control::Map;
use forkwood_store::{ClusterVersion, Command, Store, superblock::Superblock};
use forkwood_trees::{BlockNumber, Code, Result};
use std::sync::Arc;

/// A founder's first position, and the command that it is saved with.
pub fn first_step(config: &ReplicaConfig, store: &Store) -> Result<(Position, Command)> {
    if store.stamp().is_empty() {
        let version = config.first_holders.version.map_or(ClusterVersion::OLDEST, ClusterVersion);
        version.check_is_supported("the cluster that `init` wrote")?;
        return Ok((Position::founding(config, store, version)?, Command::Nothing));
    }
    let (before, next) = (Position::from_stamp(&store.stamp())?, store.chain().next_number);
    // A restore raises nothing, so the program before this one can still run the new cluster.
    let restored = Superblock::of_directory(&config.data_dir)?.version.max(before.registry.version);
    let mut position = Position::founding(config, store, restored.max(ClusterVersion::OLDEST))?;
    if before.cluster == config.cluster {
        // A founding was cut short after this step, and a leap is not taken twice.
        return Ok((if next.series() > 0 { before } else { position }, Command::Nothing));
    }
    check_retires_all(config, &before)?;
    let Registry { revoked, inherited, .. } = before.registry.clone();
    position.registry.inherited = inherited.passed_on(&config.cluster, revoked);
    position.registry.limits = before.registry.limits.clone();
    position.registry.held_heads = before.registry.held_heads.clone();
    if keeps_holders(&before) {
        position.map = before.map;
    }
    // Two states with the same blocks may differ in their verdicts, and in their windows.
    let origin = codec::encode(&(
        &position.founding,
        &position.registry.inherited,
        &before.cluster,
        before.last,
        (store.chain().oldest.number, &position.map),
    ));
    position.founding = blake3::hash(&origin).as_bytes()[..position.founding.len()].to_vec();
    Ok((position, Command::SkipNumbers { count: leap(next, config.cluster.as_bytes())? }))
}

/// `init --keep-authority` revokes the servers from 1 to the last that its directory knows. A later
/// one may share its name with a new one.
fn check_retires_all(config: &ReplicaConfig, before: &Position) -> Result<()> {
    let revokes =
        |id: u64| config.revocations.borrow().revoked.check(&format!("node-{id}")).is_err();
    let members = before.members().map(|member| member.id).chain(before.removed_voters());
    match members.chain(before.map.holders.keys().copied()).max() {
        Some(last) if revokes(1) && !revokes(last.0) => Err(Code::InvalidArgument.because(format!(
            "the cluster `{}` has had server {last}, which this config does not revoke. Run `init` \
             again, with --keep-authority of that cluster's newest directory. If that is lost, first \
             write {last}, or any higher id that was issued, to authority/last-id in an older one",
            before.cluster
        ))),
        _ => Ok(()),
    }
}

/// A restore says so by leaving the new cluster's first map in the stamp.
pub fn keeps_holders(restored: &Position) -> bool {
    *restored.map == restored.map.refounded()
}

/// The stamp for which [`keeps_holders`] is `keeps`, unless this one will do. A holder that is
/// kept may be behind any later floor than that of `lost`, which the restore began with.
pub fn marked(stamp: &[u8], keeps: bool, lost: &Map) -> Result<Option<Vec<u8>>> {
    let position = (!stamp.is_empty()).then(|| Position::from_stamp(stamp)).transpose()?;
    Ok(position.filter(|it| keeps_holders(it) != keeps).map(|mut position| {
        let map = Arc::make_mut(&mut position.map);
        if !map.has_floor() {
            (map.level, map.settings) = (lost.level, lost.settings);
        }
        map.floor = lost.floor;
        position.registry.is_altered = true;
        position.map = if keeps { position.map.refounded().into() } else { <_>::default() };
        position.stamp()
    }))
}

/// How many numbers to skip from `next` on, to get into the later series that `seed` draws.
pub fn leap(next: BlockNumber, seed: &[u8]) -> Result<u64> {
    let hash = blake3::hash(seed);
    let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    Ok(u64::from(leaps::draw(next.series(), leaps::SHARE_OF_A_RESTORE, hash)?) << u32::BITS)
}

#[test]
fn a_hundred_restores_in_a_row_keep_the_serial_and_stay_exact_in_json() {
    let mut next = BlockNumber(77);
    for restore in 0..100_u8 {
        let later = BlockNumber(next.0 + leap(next, &[restore]).unwrap());
        assert!(later.series() > next.series() && later.serial() == 77 && later.0 < 1 << 53);
        next = later;
    }
    assert!(leap(BlockNumber(u64::from(leaps::LAST_SERIES) << 32), b"").is_err());
}
