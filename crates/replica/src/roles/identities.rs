//! Keeps the log's lists of the members' names and pins, and revokes those of removed servers.

use crate::{
    Revocations, Revoked,
    peer::{Lane, Request},
    raft::Host,
    roles::submit::submit,
    schema::{
        consensus::Action,
        identities::IdentityEntry,
        pins::{Pin, Pins},
        position::Position,
        registry::Registry,
    },
};
use forkwood_trees::{Result, ServerId};
use futures::future::{join_all, try_join_all};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND: Duration = Duration::from_secs(1);
/// A member's name changes only with its files, so it is looked at again this seldom.
const ROUNDS_PER_SURVEY: u32 = 30;

/// The leader learns each member's name while it lives, and finishes the removals whose commands
/// were cut short.
pub async fn run(node: Arc<Host>) {
    let leads = || node.leader_id() == Some(node.me.id);
    loop {
        // Not at once: a server that removes itself must first hear that it has.
        let overdue = node.applier.position().registry.identities.removed.clone();
        let mut heard = BTreeSet::new();
        for _ in 0..ROUNDS_PER_SURVEY {
            sleep(ROUND).await;
            if leads() {
                let unheard = &members(&node.applier.position()) - &heard;
                let hear = async |id| learn_name(&node, id).await.ok().flatten().map(|_| id);
                heard.extend(join_all(unheard.into_iter().map(hear)).await.into_iter().flatten());
            }
        }
        for (id, _) in overdue {
            if leads()
                && let Err(error) = finish_removal(&node, id).await
            {
                tracing::warn!(%error, server = id.0, "a removed server is not revoked yet");
            }
        }
    }
}

/// Call it before a removal is asked for, which then revokes that name.
pub async fn log_name(node: &Host, id: ServerId) -> Result<()> {
    let position = node.applier.position();
    if node.config.name_in.is_none() || !(position.keeps(id) || position.only_holds(id)) {
        return Ok(());
    }
    log(node, IdentityEntry::Name(id, name_of(node, id).await?)).await
}

/// On the leader. It does nothing unless the server has been removed, and is no voter any more.
pub async fn finish_removal(node: &Host, id: ServerId) -> Result<()> {
    let position = node.applier.position();
    if position.is_voter(id) && !position.keeps(id) {
        return Ok(());
    }
    for (_, identity) in position.registry.identities.removed.iter().filter(|it| it.0 == id) {
        if let Some(why) = revoke(node, id, identity).await? {
            tracing::warn!(server = id.0, identity, "a removed server is not revoked: {why}");
        }
        log(node, IdentityEntry::Forget(id, identity.clone())).await?;
    }
    Ok(())
}

/// Gives the reason, if the name must stay good.
async fn revoke(node: &Host, id: ServerId, identity: &str) -> Result<Option<String>> {
    let name = match Revoked::of(identity) {
        Ok(name) => name,
        Err(fault) => return Ok(Some(fault)),
    };
    // Only an operator makes it a voter again. As anything else it may have let itself back in.
    let stays = |it: &ServerId| *it != id || node.applier.position().is_voter(id);
    if let Some(other) = members_named(node, &name).await?.into_iter().find(stays) {
        return Ok(Some(format!("server {other} has the same name")));
    }
    if shown_name(node, id).await.as_deref() == Some(identity) {
        let told = node.links.call::<()>(id, Lane::Control, &Request::Farewell, ANSWER_TIMEOUT);
        let _it_may_have_died = told.await;
    }
    let names = Revocations::from_iter([name]);
    submit(node, Action::Revoke { names, by: None }).await.map(|_| None)
}

/// In a cluster of an earlier release, the leader pins each member as soon as it reaches it.
pub async fn pin_members(node: Arc<Host>) {
    loop {
        let position = node.applier.position();
        let Some(mut pins) = unpinned(&position) else { return };
        if node.leader_id() == Some(node.me.id) && node.progress.lock().current {
            let reach = async |id| Some((id, shown_pin(&node, id).await?));
            let seen = join_all(pins.0.keys().copied().map(reach)).await;
            if seen.iter().any(Option::is_some) {
                pins.0.extend(seen.into_iter().flatten());
                let _it_is_tried_again = log(&node, IdentityEntry::Pins(pins)).await;
            }
        }
        sleep(ROUND / 4).await;
    }
}

/// `None` once all are pinned.
fn unpinned(position: &Position) -> Option<Pins> {
    let Registry { identities, revoked, .. } = &position.registry;
    let ids = match &identities.pins {
        Some(pins) => {
            Some(Vec::from_iter(pins.awaited().map(|it| it.0))).filter(|it| !it.is_empty())?
        }
        // A holder that was given up for lost may come back.
        None => members(position).into_iter().chain(position.map.holders.keys().copied()).collect(),
    };
    let names = ids.into_iter().map(|id| (id, identities.name_of(id)));
    let names = names.filter(|(_, name)| identities.pins.is_some() || revoked.check(name).is_ok());
    Some(Pins(names.map(|(id, name)| (id, Pin::Awaited(name))).collect()))
}

async fn shown_pin(node: &Host, id: ServerId) -> Option<Pin> {
    let certificate = if id == node.me.id { None } else { Some(shown(node, id).await?) };
    node.config.pin_of.as_ref()?(certificate)
}

pub async fn members_named(node: &Host, name: &Revoked) -> Result<Vec<ServerId>> {
    let if_named = async |id| Result::<_>::Ok(name.names(&name_of(node, id).await?).then_some(id));
    let named = try_join_all(members(&node.applier.position()).into_iter().map(if_named)).await?;
    Ok(named.into_iter().flatten().collect())
}

/// The servers on which the cluster counts.
fn members(position: &Position) -> BTreeSet<ServerId> {
    let kept = position.map.holders.iter().filter(|(_, it)| !it.is_given_up).map(|(&id, _)| id);
    kept.filter(|&id| position.map.counts_on(id)).chain(position.member_ids()).collect()
}

/// What a server shows now, or else what the log has.
async fn name_of(node: &Host, id: ServerId) -> Result<String> {
    let logged = || node.applier.position().registry.identities.name_of(id);
    Ok(learn_name(node, id).await?.unwrap_or_else(logged))
}

/// `None` if the server is silent.
async fn shown_name(node: &Host, id: ServerId) -> Option<String> {
    let name_in = node.config.name_in?;
    Some(name_in(&shown(node, id).await?))
}

/// The certificate at a server's address.
async fn shown(node: &Host, id: ServerId) -> Option<Vec<u8>> {
    // Another server may have taken its address, and would refuse this.
    let ping = node.links.call_raw(id, Lane::Control, &Request::Ping, ANSWER_TIMEOUT);
    timeout(ANSWER_TIMEOUT, ping).await.ok()?.ok()?;
    node.links.certificate_of(id, ANSWER_TIMEOUT).await
}

/// [`shown_name`], which is logged if it is news.
async fn learn_name(node: &Host, id: ServerId) -> Result<Option<String>> {
    let Some(name) = shown_name(node, id).await else { return Ok(None) };
    if name != node.applier.position().registry.identities.name_of(id) {
        log(node, IdentityEntry::Name(id, name.clone())).await?;
    }
    Ok(Some(name))
}

async fn log(node: &Host, entry: IdentityEntry) -> Result<()> {
    submit(node, Action::Identity(entry)).await.map(drop)
}
