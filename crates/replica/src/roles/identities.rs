//! Keeps the log's lists of the members' names and pins, and tells a removed server that it is.

use crate::{
    Revoked,
    peer::{Lane, Request},
    raft::Host,
    roles::submit::submit,
    schema::{
        codec,
        consensus::Action,
        identities::IdentityEntry,
        pins::{Pin, Pins},
        position::Position,
        registry::Registry,
    },
    state::roster::Roster,
};
use forkwood_trees::{Result, ServerId};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND: Duration = Duration::from_secs(1);
/// A member's name changes only with its files, so it is looked at again this seldom.
const ROUNDS_PER_SURVEY: u32 = 30;

/// The leader learns each member's name while it lives.
pub async fn run(node: Arc<Host>) {
    node.spawn(finish_removals(node.clone()));
    let leads = || node.leader_id() == Some(node.me.id);
    loop {
        let mut heard = BTreeSet::new();
        for _ in 0..ROUNDS_PER_SURVEY {
            sleep(ROUND).await;
            if !leads() {
                let is_listed = node.applier.position().member_ids().contains(&node.me.id);
                if is_listed && node.progress.lock().current {
                    log_own_name(&node).await;
                }
            } else {
                let unheard = &node.applier.position().counted_on() - &heard;
                let hear = async |id| learn_name(&node, id).await.ok().flatten().map(|_| id);
                heard.extend(join_all(unheard.into_iter().map(hear)).await.into_iter().flatten());
            }
        }
    }
}

/// No leader may be able to dial a follower, whose removal must still end the right name.
pub async fn log_own_name(node: &Host) {
    let (position, id) = (node.applier.position(), node.me.id);
    if let Some(name) = node.config.own_name.as_ref().map(|own| own())
        && !position.is_voter(id)
        && name != position.registry.identities.name_of(id)
    {
        let _it_is_tried_again = log(node, IdentityEntry::Name(id, name)).await;
    }
}

/// A command may have been cut short, or have been taken by the leaver, which has lost its links.
async fn finish_removals(node: Arc<Host>) {
    loop {
        node.applier.until(|position| !position.registry.identities.removed.is_empty()).await;
        sleep(ROUND).await;
        for (id, _) in node.applier.position().registry.identities.removed.clone() {
            if node.leader_id() == Some(node.me.id)
                && let Err(error) = finish_removal(&node, id).await
            {
                tracing::warn!(%error, server = id.0, "a removal is not finished yet");
            }
        }
    }
}

/// On the leader, before it logs a removal, which then revokes the leaver's name by itself.
pub async fn log_leaver(node: &Host, id: ServerId, newcomer: Option<ServerId>) -> Result<()> {
    let position = node.applier.position();
    let is_removed = position.registry.identities.removed.iter().any(|it| it.0 == id);
    if node.config.name_in.is_none()
        || !(position.keeps(id) || position.only_holds(id) || is_removed)
    {
        return Ok(());
    }
    let all = position.counted_on().into_iter().chain(newcomer).chain([id]).unique();
    try_join_all(all.map(|id| learn_name(node, id))).await?;
    let name = node.applier.position().registry.identities.name_of(id);
    log(node, IdentityEntry::Leaver(id, name)).await
}

/// On the leader. It does nothing unless the server has been removed, and is no voter any more.
pub async fn finish_removal(node: &Host, id: ServerId) -> Result<()> {
    let position = node.applier.position();
    if position.is_voter(id) && !position.keeps(id) {
        return Ok(());
    }
    if position.removed_voters().any(|voter| voter == id) {
        hail_holders(node).await;
    }
    let identities = &position.registry.identities;
    for (_, identity) in identities.removed.iter().filter(|it| it.0 == id) {
        if !identities.leavers.contains(&id) {
            log_leaver(node, id, None).await?;
        }
        if node.applier.position().registry.revoked.check(identity).is_err() {
            bid_farewell(node, id, identity.clone()).await;
        } else {
            tracing::warn!(server = id.0, identity, "its name stays good, as a member has it too");
        }
        log(node, IdentityEntry::Forget(id, identity.clone())).await?;
    }
    Ok(())
}

/// A holder that starts believes only the voters that it has saved, and the one who is removed may
/// be the last of those. Each saves this leader before it answers.
async fn hail_holders(node: &Host) {
    let (position, hail) =
        (node.applier.position(), Request::Hail { address: node.me.address.clone() });
    let call = |id: &ServerId| node.links.call::<()>(*id, Lane::Control, &hail, ANSWER_TIMEOUT);
    join_all(position.map.holders.keys().map(call)).await;
}

/// The one message that a revoked server is sent. Its id may be back under another name.
async fn bid_farewell(node: &Host, id: ServerId, identity: String) {
    let Some(name_in) = node.config.name_in else { return };
    // It may report its removal, and be destroyed, so no restart may need to hear from it.
    node.applier.make_durable(node.applier.applied()).await;
    let links = node.links.admitting(Arc::new(move |_, chain| {
        match chain.first().is_some_and(|own| name_in(own) == identity) {
            true => Ok(Box::pin(pending())),
            false => Err(std::io::Error::other("it has another name")),
        }
    }));
    let roster = codec::encode(&Roster::of(&node.applier.position(), &node.config));
    let farewell = Request::Farewell { roster: roster.into() };
    let _it_may_have_died = links.call::<()>(id, Lane::Control, &farewell, ANSWER_TIMEOUT).await;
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
        None => {
            position.counted_on().into_iter().chain(position.map.holders.keys().copied()).collect()
        }
    };
    let names = ids.into_iter().map(|id| (id, identities.name_of(id)));
    // Up to release 0.4.0 the log has no names, so a member's may be a guess that was revoked.
    let members = position.counted_on();
    let names = names.filter(|(id, name)| {
        identities.pins.is_some() || members.contains(id) || revoked.check(name).is_ok()
    });
    Some(Pins(names.map(|(id, name)| (id, Pin::Awaited(name))).collect()))
}

async fn shown_pin(node: &Host, id: ServerId) -> Option<Pin> {
    let certificate = if id == node.me.id { None } else { Some(shown(node, id).await?) };
    node.config.pin_of.as_ref()?(id, certificate)
}

pub async fn members_named(node: &Host, name: &Revoked) -> Result<Vec<ServerId>> {
    let if_named = async |id| Result::<_>::Ok(name.names(&name_of(node, id).await?).then_some(id));
    let named =
        try_join_all(node.applier.position().counted_on().into_iter().map(if_named)).await?;
    Ok(named.into_iter().flatten().collect())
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
