//! The whole cluster in one answer. The leader asks the few fork servers on the spot, and has the
//! holders' figures from their heartbeats.

use super::chain::consider;
use crate::{
    Member, Role,
    peer::{HolderFigures, Request},
    state::node::{Node, blocking},
};
use bytes::Bytes;
use forkwood_control::{ExtentState, Health, HolderReport, Situation, ZoneHealth};
use forkwood_proto::proto::{
    self, ClusterOverview, HolderRole, ServerRow, ServerStatus, Spread, tree_extents::State,
};
use forkwood_trees::{Code, ExtentId, Genesis, Result, ServerId};
use futures::future::join_all;
use itertools::Itertools;
use prost::Message;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

/// With [`LEAST_PERIOD`], two of these fit in the time for which a server waits for the leader.
const STATUS_TIMEOUT: Duration = Duration::from_millis(800);
/// However many readers ask, a server makes overviews at most this often.
const LEAST_PERIOD: Duration = Duration::from_millis(50);

type Statuses = BTreeMap<ServerId, Result<ServerStatus>>;

/// All that this server's own log tells.
fn outline(node: &Node) -> ClusterOverview {
    let position = node.applier.position();
    let map = &position.map;
    let row = |Member { id, address, role }| {
        (id, ServerRow { id: id.0, address, voter: role == Role::Voter, ..ServerRow::default() })
    };
    let members = node.roster.members(&position, &node.config);
    let mut rows = BTreeMap::from_iter(members.into_iter().map(row));
    let counts = map.all_holdings().counts_by(|(_, it)| it.holder);
    for (&id, holder) in map.holders.iter().filter(|(id, _)| map.counts_on(**id)) {
        let address = holder.site.address.clone();
        let own = ServerRow { id: id.0, address, only_holds: true, ..ServerRow::default() };
        rows.entry(id).or_insert(own).holder = Some(HolderRole {
            zone: holder.site.zone.clone(),
            extents: counts.get(&id).map_or(0, |&count| count as u64),
            retiring: holder.is_retiring,
            stranded: 0,
        });
    }
    let floor = Some(proto::Floor {
        fold_to: map.floor.fold_to.0,
        drop_to: map.floor.drop_to.0,
        quorum: map.floor.quorum.into(),
    });
    let planners = map.settings.pairs().map(|(key, value)| (key.into(), value.to_string()));
    let limits = position.registry.limits.iter().map(|(key, it)| (key.to_string(), it.to_string()));
    ClusterOverview {
        leader: None,
        removed_holders: map
            .holders
            .keys()
            .filter(|&&id| !map.counts_on(id))
            .chain(&map.removed)
            .map(|id| id.0)
            .collect(),
        servers: rows.into_values().collect(),
        settings: planners.into_iter().chain(limits).collect(),
        spread: map.is_in_use().then(|| Spread { floor, ..Spread::default() }),
    }
}

/// Callers share an overview, but only one that was begun after they came.
pub async fn shared(node: &Node) -> Result<Bytes> {
    let came = Instant::now();
    let mut last = node.overview.lock().await;
    match &*last {
        Some((began, overview)) if *began > came => return Ok(overview.clone()),
        Some((began, _)) => sleep(LEAST_PERIOD.saturating_sub(began.elapsed())).await,
        None => {}
    }
    let began = Instant::now();
    let overview = Bytes::from(make(node).await?.encode_to_vec());
    *last = Some((began, overview.clone()));
    Ok(overview)
}

async fn make(node: &Node) -> Result<ClusterOverview> {
    let mut overview = outline(node);
    let fork_servers = overview.servers.iter().filter(|row| !row.only_holds);
    let fork_servers = fork_servers.map(|row| ServerId(row.id)).collect();
    let mut asked = statuses(node, fork_servers).await;
    for row in &mut overview.servers {
        let unknown = || Err(Code::Unavailable.because("unknown without a leader"));
        set_status(row, asked.remove(&ServerId(row.id)).unwrap_or_else(unknown));
    }
    overview.fill_in_lags();
    let leads = node.leader_id() == Some(node.me.id) && node.in_touch();
    if leads { with_holders(node, overview).await } else { Ok(overview) }
}

fn set_status(row: &mut ServerRow, status: Result<ServerStatus>) {
    row.error = status.as_ref().err().map(|it| it.message.clone()).unwrap_or_default();
    row.status = status.ok();
}

/// Adds what only the leader knows.
async fn with_holders(node: &Node, mut overview: ClusterOverview) -> Result<ClusterOverview> {
    overview.leader = Some(node.me.id.0);
    let (figures, store) = (node.oversight.lock().figures.clone(), node.applier.store()?);
    let mut unreached = Vec::from_iter(overview.servers.iter().map(|row| ServerId(row.id)));
    unreached.retain(|&id| node.oversight.lock().callers.is_unreached(id));
    consider(node, move |now| {
        let health = now.health();
        for row in &mut overview.servers {
            let id = ServerId(row.id);
            if row.only_holds && unreached.contains(&id) {
                set_status(row, Err(Code::Unavailable.because("no voter reaches its address")));
            } else if row.only_holds {
                set_status(row, last_heard(now, id, figures.get(&id)));
            }
            if let (Some(holder), Some(&count)) = (&mut row.holder, health.stranded.get(&id)) {
                holder.stranded = count as u64;
            }
        }
        if let Some(spread) = &mut overview.spread {
            add_health(spread, health, store.genesis());
            let sizes = figures.into_values().flat_map(|it| it.extent_bytes);
            spread.copy_bytes = bytes_of_one_copy(sizes);
        } else if !health.warnings.is_empty() {
            let warnings = health.warnings.iter().map(ToString::to_string).collect();
            overview.spread = Some(Spread { warnings, ..Spread::default() });
        }
        overview
    })
    .await
}

/// Asks these servers how they are at this moment.
pub async fn statuses(node: &Node, ids: Vec<ServerId>) -> Statuses {
    let ask = async |id| {
        if id == node.me.id {
            return decode(own_status(node).await?);
        }
        let late =
            |_| Code::Unavailable.because(format!("it does not answer server {}", node.me.id));
        decode(timeout(STATUS_TIMEOUT, node.links.ask(id, &Request::Status)).await.map_err(late)??)
    };
    let answers = join_all(ids.iter().copied().map(ask)).await;
    ids.into_iter().zip(answers).collect()
}

/// The reply to [`Request::Status`].
pub async fn own_status(node: &Node) -> Result<Bytes> {
    let process = node.process.lock().0.clone();
    blocking(move || process().encode_to_vec().into()).await
}

pub fn decode<M: Message + Default>(message: Bytes) -> Result<M> {
    M::decode(message).map_err(|error| Code::Corrupt.because(error.to_string()))
}

fn last_heard(now: Situation, id: ServerId, last: Option<&HolderFigures>) -> Result<ServerStatus> {
    let silent_s = now.heartbeats.silent_ms(id) / 1000;
    let silent = || Code::Unavailable.because(format!("no heartbeat for {silent_s} s"));
    let report = &now.heartbeats.fresh(id).ok_or_else(silent)?.holder;
    let unheard = || Code::Unavailable.because("it has yet to find the new leader");
    let mut status: ServerStatus = decode(last.ok_or_else(unheard)?.status.clone())?;
    let stalled_ms = report.as_ref().map_or(0, |it| it.stalled_ms);
    if status.waiting_for.is_empty()
        && stalled_ms >= HolderReport::LONGEST_STEP_MS.min(now.map.settings.dead_after_ms)
    {
        status.waiting_for = format!("it has got nothing done for {} s", stalled_ms / 1000);
    }
    Ok(status)
}

/// Each extent counts where it is largest, since a holder may have folded less than another.
fn bytes_of_one_copy(sizes: impl Iterator<Item = (ExtentId, u64)>) -> u64 {
    sizes.into_grouping_map().max().values().sum()
}

fn add_health(spread: &mut Spread, health: Health, genesis: &Genesis) {
    let state = |state| match state {
        ExtentState::Sound => State::Sound,
        ExtentState::Moving => State::Moving,
        ExtentState::Healing => State::Healing,
        ExtentState::Short => State::Short,
        ExtentState::Unreadable => State::Unreadable,
    };
    let zone = |(name, zone): (String, ZoneHealth)| proto::Zone {
        name,
        holders: zone.holders as u64,
        down: zone.down as u64,
        spares: zone.spares as u64,
        used_bytes: zone.used_bytes,
        room_bytes: zone.room_bytes,
    };
    spread.days_of_room = health.days_of_room();
    spread.extents = Some(proto::ExtentCounts {
        total: health.extents.total as u64,
        short: health.extents.short as u64,
        unreadable: health.extents.unreadable as u64,
        moving: health.extents.moving as u64,
    });
    for (tree, states) in health.states {
        let states = states.into_iter().map(|it| state(it).into()).collect();
        spread
            .trees
            .push(proto::TreeExtents { name: genesis.trees[tree.at()].name.clone(), states });
    }
    spread.zones = health.zones.into_iter().map(zone).collect();
    spread.width = health.width as u64;
    spread.warnings = health.warnings.iter().map(ToString::to_string).collect();
}
