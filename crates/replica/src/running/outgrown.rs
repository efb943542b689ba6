//! Whether a server with a full disk gets room by copying the state.
//!
//! Blocks go on while a majority has room, so a smaller disk fills with layers. The command that
//! shortens the history then comes after blocks which that server cannot apply.

use crate::{
    peer::{Footprint, Lane, Request},
    schema::consensus::are_majority,
    state::node::{Node, blocking},
};
use forkwood_store::{BASE, LAYERS};
use forkwood_trees::{Code, Result};
use futures::future::join_all;
use std::{collections::BTreeMap, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(1);

/// That of this server's state, if it is sound and current. The asker may delete its own on this word,
/// so this one must be synced, and have all that the asker's may be counted on for.
pub async fn answer(node: &Node) -> Result<Footprint> {
    let store = node.applier.store()?;
    // An archive keeps no layers for the holders.
    let has_all = match node.applier.position().map.is_spread() {
        true => !store.is_archive(),
        false => !store.is_top_only() && store.share().is_none(),
    };
    if !has_all || !node.in_touch() || node.trouble().is_some() || node.damage().is_some() {
        return Err(Code::Unavailable.because("its state is not fit to be copied"));
    }
    let footprint = footprint(node).await?;
    node.applier.sync().await.map(|()| footprint)
}

/// Whether the disk refuses writes for lack of room.
pub fn is_full(node: &Node) -> bool {
    node.trouble().is_some() && node.room().is_some_and(|room| room.is_short())
}

/// If a majority of the voters is further on, with states that fit in the room that this one takes:
/// the count of entries that all of those have applied. Nothing of this state is then needed.
pub async fn smaller_states(node: &Node) -> Option<u64> {
    let store = node.applier.store().ok()?;
    // These have what no copy would bring back.
    if store.is_archive() || store.share().is_some() || node.config.store.mirror {
        return None;
    }
    let (own, config) = (footprint(node).await.ok()?, node.config.clone());
    let free_for_base = blocking(move || {
        let (disk, [base, layers]) =
            (&config.store.disk, [BASE, LAYERS].map(|it| config.data_dir.join(it)));
        (disk.volume(&base)? != disk.volume(&layers)?).then(|| disk.free_bytes(&base)).transpose()
    });
    let free_for_base = free_for_base.await.ok()?.ok()?;
    let voters = node.applier.position().voters.clone();
    let ask = async |id| {
        let theirs: Footprint =
            node.links.call(id, Lane::Control, &Request::Footprint, TIMEOUT).await.ok()?;
        (theirs.applied > own.applied && fits(theirs, own, free_for_base))
            .then_some((id, theirs.applied))
    };
    let answers = join_all(voters.voter_ids().filter(|id| *id != node.me.id).map(ask)).await;
    let smaller = BTreeMap::from_iter(answers.into_iter().flatten());
    smaller.values().min().copied().filter(|_| are_majority(&voters, |id| smaller.contains_key(id)))
}

async fn footprint(node: &Node) -> Result<Footprint> {
    let (applied, store) = (node.applier.applied(), node.applier.store()?);
    let stats = blocking(move || store.stats()).await?;
    Ok(Footprint { applied, base_bytes: stats.base_bytes, layer_bytes: stats.layer_bytes })
}

/// A quarter of the layers' room must be left over. So no state is given up for one of about its own
/// size, as when another program has filled the disk. `free_for_base` is given if the base has a volume
/// of its own.
fn fits(theirs: Footprint, own: Footprint, free_for_base: Option<u64>) -> bool {
    // An eighth more is needed to sort the index.
    let growth = (theirs.base_bytes + theirs.base_bytes / 8).saturating_sub(own.base_bytes);
    let beside_layers = if free_for_base.is_some() { 0 } else { growth };
    theirs.layer_bytes + beside_layers < own.layer_bytes / 4 * 3
        && free_for_base.is_none_or(|free| growth <= free)
}
