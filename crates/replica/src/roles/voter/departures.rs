//! The leader's checks before data loses a copy, or a server is stopped.

use super::quorum::{self, Change};
use crate::{
    Losses,
    peer::{HEARTBEAT_PERIOD, Lane, Request},
    raft::Incarnation,
    roles::control::{
        consider,
        overview::{decode, statuses},
    },
    state::node::Node,
};
use forkwood_control::{Entry, Setting};
use forkwood_proto::proto::ServerStatus;
use forkwood_trees::{AttemptId, BadSetting, Code, Result, ServerId};
use itertools::Itertools;
use prost::Message;
use std::collections::BTreeSet;

/// Fails if the entry sheds copies unasked, names no holder, starts a retirement that cannot end, or
/// takes one back too late.
pub async fn check_entry(node: &Node, entry: Entry, accepted: Losses) -> Result<()> {
    if let Entry::Reinstate(id) = entry {
        let registry = &node.applier.position().registry;
        if registry.revoked.check(&registry.identities.name_of(id)).is_err() {
            return Err(Code::InvalidArgument.because(format!(
                "server {id} has been removed or revoked for good; `forkwood issue server` gives \
                 its machine another id"
            )));
        }
    }
    consider(node, move |now| match entry {
        Entry::Set(settings) if !accepted.copies => {
            let migration = now.migration();
            let has = migration.map_or(now.map.settings.copies, |it| it.copies.get());
            let has_copies = now.map.is_in_use() || migration.is_some();
            // The first holders to start take the place of the voters' whole bases.
            let voters = now.chain.voter_sets().into_iter().flatten().unique().count();
            let sheds = |to| to < has && (has_copies || usize::from(to) < voters);
            let lowers = settings.iter().any(|it| matches!(*it, Setting::Copies(to) if sheds(to)));
            let why = format!("is {has}, and a lower value deletes copies; that must be confirmed");
            Ok(BadSetting::unless(!lowers, "copies", why)?)
        }
        Entry::Retire(id) | Entry::Reinstate(id) if now.map.removed.contains(&id) => Ok(()),
        Entry::Retire(id) | Entry::Reinstate(id) if !now.map.holders.contains_key(&id) => {
            Err(Code::InvalidArgument.because(format!("server {id} is not a holder")))
        }
        Entry::Retire(id) => now.check_may_retire(id),
        _ => Ok(()),
    })
    .await?
}

/// Fails if the leaver may have parts or extents, unless their loss is accepted and the chain can go on.
pub async fn check_is_emptied(node: &Node, leaver: ServerId, accepted: Losses) -> Result<()> {
    check_parts(node, leaver, accepted.copies).await?;
    if !accepted.copies {
        consider(node, move |now| now.check_all_can_be_read(leaver)).await??;
    }
    if !node.applier.position().map.counts_on(leaver) {
        return Ok(());
    }
    if !accepted.copies {
        return Err(Code::InvalidArgument.because(format!(
            "server {leaver} is still a holder; retire it first, as `forkwood admin` does. To \
             leave its extents with one copy fewer, give --drop-copies"
        )));
    }
    // Any other that is retiring may have been let go in the same way.
    let map = node.applier.position().map.clone();
    let retiring = map.holders.iter().filter(|(_, it)| it.is_retiring).map(|(&id, _)| id).collect();
    check_holder_may_stop(node, leaver, retiring).await
}

/// Fails if the holders' layers would not be safe with the `next` voters, who lack the leaver.
pub async fn check_layers(
    node: &Node,
    leaver: ServerId,
    next: BTreeSet<ServerId>,
    accepted: Losses,
) -> Result<()> {
    let most = next.len() / 2 + 1;
    consider(node, move |now| now.check_layers_outlast(leaver, (&next, most), accepted.copies))
        .await?
}

/// The same for a follower, for which one of the `staying` is enough. It asks them, since a heartbeat
/// counts for seconds after a crash.
pub async fn check_has_not_the_last_layers(
    node: &Node,
    leaver: ServerId,
    staying: Vec<ServerId>,
    accepted: Losses,
) -> Result<()> {
    let position = node.applier.position();
    if !position.map.is_spread() || !position.fork_servers().contains(&leaver) {
        return Ok(());
    }
    let answers = statuses(node, staying).await.into_iter();
    let next = answers.filter(|(_, status)| status.is_ok()).map(|(id, _)| id).collect();
    consider(node, move |now| now.check_layers_outlast(leaver, (&next, 1), accepted.copies)).await?
}

/// Fails if the chain would halt with these voters. Those that are draining count as stopped.
pub async fn check_may_become(
    node: &Node,
    run: &Incarnation,
    next: &BTreeSet<ServerId>,
) -> Result<()> {
    let mut all = statuses(node, next.iter().copied().collect()).await;
    all.retain(|_, status| status.as_ref().is_ok_and(|it| it.draining));
    let absent = &all.into_keys().collect();
    quorum::check(node, run, Change::Voters { next, absent }).await.map(drop)
}

/// Fails if the chain would halt without this server. Others that are draining count as stopped.
pub async fn check_may_stop(node: &Node, run: &Incarnation, id: ServerId) -> Result<()> {
    let position = node.applier.position();
    if position.is_voter(id) {
        let mut absent = unready(node, position.voters.voter_ids().collect()).await;
        absent.insert(id);
        // A majority is also as many as the voter must hear from when it starts again.
        let checked = quorum::check(node, run, Change::Stop { id, absent: &absent }).await;
        checked.map_err(|why| {
            why.code.because(format!(
                "without servers {:?}, {}; start, undrain or replace the others, or add a voter",
                Vec::from_iter(absent),
                why.message
            ))
        })?;
    }
    check_parts(node, id, true).await?;
    check_holder_may_stop(node, id, BTreeSet::new()).await
}

/// Fails if the server has the last copy of a strided base's part, or unless it `may_shed` one, any.
async fn check_parts(node: &Node, id: ServerId, may_shed: bool) -> Result<()> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    if !consider(node, |now| now.is_in_parts()).await? {
        let lacks_leaves = store.is_top_only() || store.share().is_some();
        return match lacks_leaves && !position.map.is_spread() {
            true => Err(Code::Unavailable.because("the leader has yet to hear who has the base")),
            false => Ok(()),
        };
    }
    if !may_shed {
        return consider(node, move |now| now.check_has_no_parts(id)).await?;
    }
    let mut stopping = unready(node, position.fork_servers().collect()).await;
    stopping.extend(position.fork_servers().filter(|&other| !position.keeps(other)));
    consider(node, move |now| now.check_parts_outlast(id, &stopping)).await?
}

/// It asks the other holders of those extents, since a heartbeat counts for seconds after a crash.
async fn check_holder_may_stop(
    node: &Node,
    id: ServerId,
    mut stopping: BTreeSet<ServerId>,
) -> Result<()> {
    let map = node.applier.position().map.clone();
    let twins = map.extents_of(id).flat_map(|it| map.holdings(it)).map(|it| it.holder);
    let twins = twins.unique().filter(|twin| *twin != id).collect();
    stopping.extend(unready(node, twins).await);
    stopping.extend(map.holders.iter().filter(|(_, it)| it.is_given_up).map(|(&id, _)| id));
    consider(node, move |now| now.check_may_stop(id, &stopping)).await?
}

async fn unready(node: &Node, ids: Vec<ServerId>) -> BTreeSet<ServerId> {
    let mut all = statuses(node, ids).await;
    all.retain(|_, status| !status.as_ref().is_ok_and(|it| it.serves()));
    all.into_keys().collect()
}

/// The mark is kept by the holder's process, so it outlasts a leader and ends with the stop.
pub async fn mark(node: &Node, id: ServerId, attempt: AttemptId, is_draining: bool) -> Result<()> {
    let position = node.applier.position();
    if position.members().any(|member| member.id == id) {
        return Ok(());
    }
    if !position.map.holders.contains_key(&id) {
        return Err(Code::InvalidArgument.because(format!("server {id} is not a member")));
    }
    let request = Request::Drain { attempt, is_draining };
    let marked = node.links.call::<()>(id, Lane::Control, &request, 2 * HEARTBEAT_PERIOD).await;
    // It may only be paused or cut off, and would go on with the mark that it had.
    marked.map_err(|error| match node.oversight.lock().silence.certain().contains(&id) {
        true => Code::InvalidArgument
            .because(format!("server {id} does not answer; it may take this change when it wakes, so look at `status` then")),
        false => error,
    })?;
    // `status` shows a holder's last heartbeat, which must not call it ready once it is stopped.
    if is_draining && let Some(last) = node.oversight.lock().figures.get_mut(&id) {
        let status: ServerStatus = decode(last.status.clone())?;
        last.status = ServerStatus { draining: true, ready: false, catching_up: false, ..status }
            .encode_to_vec()
            .into();
    }
    Ok(())
}
