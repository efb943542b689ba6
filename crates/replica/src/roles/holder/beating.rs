//! A holder's heartbeat: what it reports, and what it learns from the reply.

use super::{
    duties::have,
    node::HolderNode,
    revocations::{learn_revocations, pass_on_revocations, save_revocations},
    status::{self, Contents},
};
use crate::{
    durable::{backup::SHOW_PERIOD, version},
    peer::{Briefing, Charter, HEARTBEAT_PERIOD, HolderFigures, Request, ToLeader},
    raft::admission,
    schema::{consensus::LogId, leaps},
    state::{node::blocking, roster::Roster},
};
use forkwood_control::{Capacity, Heartbeat, HolderReport, Orders, Version};
use forkwood_store::{Condition, Holder};
use forkwood_trees::{Code, Genesis, Result, ServerId};
use serde::de::DeserializeOwned;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};
use tokio::time::sleep;

/// For a server that only holds.
pub async fn run(node: Arc<HolderNode>) {
    node.spawn(show_what_it_has_seen(node.clone()));
    for voter in node.voters() {
        node.spawn(learn_revocations(node.clone(), voter));
    }
    let mut last_failure = None;
    for turn in 0_usize.. {
        let servers =
            if node.admission.is_wary() { node.admission.voters() } else { node.fork_servers() };
        let next = servers.get(turn % servers.len().max(1)).copied();
        let Some(via) = node.leader.lock().take().or(next) else {
            return node.halt(Code::InvalidArgument.because("the members include no voter"));
        };
        let failure = beat(&node, via).await.err();
        if let Some(error) = failure.as_ref().filter(|it| last_failure != Some(it.code)) {
            tracing::warn!(%error, "the leader does not take this holder's heartbeat");
        }
        last_failure = failure.map(|it| it.code);
        if last_failure == Some(Code::InvalidArgument) {
            node.is_called.store(false, Relaxed);
        }
        sleep(if last_failure.is_some() { HEARTBEAT_PERIOD / 4 } else { HEARTBEAT_PERIOD }).await;
    }
}

/// Voters that have gone back to before this holder joined do not ask it.
/// So while it has no leader, it tells each in turn, and they ask each other.
async fn show_what_it_has_seen(node: Arc<HolderNode>) {
    for turn in 0_usize.. {
        sleep(SHOW_PERIOD).await;
        let is_led =
            node.briefed.lock().is_some_and(|at| at.elapsed() < HEARTBEAT_PERIOD + SHOW_PERIOD);
        let Some(seen) = node.seen.lock().filter(|_| !is_led) else { continue };
        let (voters, caller) = (node.voters(), node.clone());
        if let Some(&voter) = voters.get(turn % voters.len().max(1)) {
            node.spawn(
                async move { drop(ask::<()>(&caller, voter, Request::HasSeen(seen)).await) },
            );
        }
    }
}

async fn beat(node: &Arc<HolderNode>, via: ServerId) -> Result<()> {
    let (report, figures) = take_stock(node).await?;
    let heartbeat = Heartbeat { fork_server: None, holder: report? };
    let question =
        to_leader(ToLeader::Heartbeat(node.config.id, Box::new(heartbeat), Some(figures), None));
    obey(node, via, ask(node, via, question).await?).await?;
    pass_on_revocations(node, via).await
}

/// Takes in the reply to a heartbeat. Whatever else it needs, it asks of the server `via`.
pub async fn obey(node: &Arc<HolderNode>, via: ServerId, briefing: Briefing) -> Result<()> {
    version::hear(&node.config, briefing.version).await?;
    let Briefing { leader, applied, orders, dues, twins, roster_digest, unwell, .. } = briefing;
    *node.unwell.lock() = unwell;
    *node.leader.lock() = Some(leader);
    node.is_unlisted.store(orders.is_none() && node.orders.borrow().is_none(), Relaxed);
    // The size of the extents is fixed only once a holder is in the map.
    let Some(orders) = orders else { return Ok(()) };
    if node.stamp.lock().founding.is_empty() {
        create(node, ask(node, via, to_leader(ToLeader::Charter)).await?).await?;
    }
    if node.roster.digest() != Some(roster_digest) {
        let roster: Roster = ask(node, via, Request::Roster).await?;
        roster.enforce(&node.config);
        node.roster.note(roster, &node.links);
        if let (Some(take), Some(limits)) = (&node.config.take_limits, node.roster.limits()) {
            take(&limits);
        }
    }
    twins.iter().for_each(|(id, address)| node.links.learn_address(*id, address));
    node.store()?.set_twins(twins.into_keys().collect());
    let series = |entry: LogId| leaps::series_of(entry.leader_id.term);
    if node.seen.lock().is_some_and(|seen| Some(series(seen)) != applied.map(series)) {
        // After `admin lost`, the chain may lack the blocks and the orders that it has had.
        node.store()?.doubt_extents();
        node.orders.send_replace(None);
    }
    for block in node.store()?.blocks_in_doubt().into_iter().filter(|it| *it > orders.floor.fold_to)
    {
        ask::<()>(node, via, to_leader(ToLeader::Folded(block))).await?;
    }
    *node.seen.lock() = applied;
    take(node, orders);
    *node.dues.lock() = dues;
    *node.briefed.lock() = Some(Instant::now());
    save_revocations(node).await?;
    // A roster from a server that lags may lack the leader, who may have been saved at its hail.
    let voters = node.contacts();
    match voters.iter().any(|(id, _)| *id == leader) {
        true => node.save(|stamp| stamp.voters.clone_from(&voters)).await,
        false => Ok(()),
    }
}

/// A deposed leader's orders may come after its successor's.
fn take(node: &HolderNode, orders: Orders) {
    let age = |it: &Orders| (it.version, it.floor.fold_to, it.floor.drop_to);
    let saved = node.stamp.lock().version;
    node.orders.send_if_modified(|known| {
        let is_news = orders.version >= saved
            && known.as_ref().is_none_or(|known| age(known) <= age(&orders) && *known != orders);
        if is_news {
            *known = Some(orders);
        }
        is_news
    });
}

/// A directory that cannot be made a holder's needs an operator, so that stops the server.
async fn create(node: &Arc<HolderNode>, charter: Charter) -> Result<()> {
    let (Charter { genesis, aztec_padding, level, founding }, config) =
        (charter, node.config.clone());
    if node.store().is_err() {
        let made = blocking(move || {
            let genesis =
                Genesis::from_shared_toml(&String::from_utf8_lossy(&genesis), aztec_padding)?;
            Holder::renew(&config.extents_dir(), &genesis, level, &config.store)?;
            Holder::open(&config.extents_dir(), config.store.clone())
        });
        node.install(made.await?.inspect_err(|error| node.halt(error.clone()))?)?;
    }
    // They would pass for copies of the cluster's extents of the same names.
    if node.store()?.level() != level {
        let misfit = Code::InvalidArgument.because(format!(
            "{} has extents of another size than this cluster's; move it aside, and start the \
             server again without founding it",
            node.config.extents_dir().display()
        ));
        node.halt(misfit.clone());
        return Err(misfit);
    }
    node.save(|stamp| stamp.founding = founding.clone()).await
}

/// What a heartbeat carries, from one listing of the extents' files.
pub async fn take_stock(
    node: &Arc<HolderNode>,
) -> Result<(Result<Option<HolderReport>>, HolderFigures)> {
    let node = node.clone();
    blocking(move || {
        // The version comes first, so that no extent which it releases is listed under it.
        let (version, store) = (node.stamp.lock().version, node.store().ok());
        let contents = Contents::of(store.as_ref());
        (report(&node, version, store, &contents), status::figures(&node, &contents))
    })
    .await
}

/// There is nothing to report until a fork server has said whose chain the extents are of.
fn report(
    node: &HolderNode,
    version: Version,
    store: Option<Holder>,
    Contents { extents: all, stats, .. }: &Contents,
) -> Result<Option<HolderReport>> {
    let (site, is_draining) = (node.own.site.clone(), node.drains.lock().is_draining);
    // The word of version 0 counts for no holding, so this only gets it into the map.
    let joining = |site| {
        let (version, capacity, stalled_ms, extents) = Default::default();
        HolderReport { site, version, capacity, stalled_ms, is_draining, extents }
    };
    let Some(store) = store else { return Ok(Some(joining(site))) };
    if all.iter().any(|it| it.condition == Condition::Unconfirmed) {
        return Ok(node.is_unlisted.load(Relaxed).then(|| joining(site)));
    }
    let own = || all.iter().filter(|it| it.condition != Condition::Foreign);
    let extent_bytes: u64 = own().map(|it| it.bytes).sum();
    let free_bytes = node.config.store.disk.free_bytes(&node.config.data_dir)?;
    let disk_bytes = free_bytes.saturating_add(extent_bytes + stats.index_bytes);
    let index_bytes = Capacity::memory_per_extent(store.level());
    let capacity = Capacity {
        disk_bytes: disk_bytes.min(node.own.disk_bytes.unwrap_or(u64::MAX)),
        extents: (node.own.index_memory_bytes / index_bytes).try_into().unwrap_or(u32::MAX),
    };
    let now = Instant::now();
    let folding_ms = node.folding.lock().ms_at(&[own().map(|it| it.block.0).sum()], now);
    let fetching_ms = node.fetching.lock().ms_at(&[stats.piece_bytes, extent_bytes], now);
    let releasing_ms = node.releasing.lock().ms_at(&[all.len() as u64], now);
    let hung_ms = node.config.store.disk.write_overdue().map_or(0, |it| it.as_millis() as u64);
    let stalled_ms = folding_ms.max(fetching_ms).max(releasing_ms).max(hung_ms);
    let extents = all.iter().map(|it| (it.extent, have(it))).collect();
    Ok(Some(HolderReport { site, version, capacity, stalled_ms, is_draining, extents }))
}

fn to_leader(question: ToLeader) -> Request {
    Request::ToLeader { question, leader_only: false }
}

pub async fn ask<T: DeserializeOwned>(
    node: &HolderNode,
    to: ServerId,
    request: Request,
) -> Result<T> {
    admission::ask(&node.links, to, request).await
}
