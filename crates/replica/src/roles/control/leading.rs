//! The leader's side: it hears the heartbeats, logs the planner's entries and gives the orders.

use super::{calling_back, chain::consider, custody, overview};
use crate::{
    durable::watched,
    peer::{Briefing, Charter, HEARTBEAT_PERIOD, HolderFigures, Request, ToLeader},
    raft::Host,
    schema::{
        codec::encode,
        consensus::{Action, Leadership},
    },
    state::{
        node::{Node, blocking},
        roster::Roster,
    },
};
use bytes::Bytes;
use forkwood_control::{Heartbeat, Inventory, Situation};
use forkwood_store::{Command, Setting};
use forkwood_trees::{AttemptId, BlockNumber, Code, Result, ServerId};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::{MissedTickBehavior, interval, timeout};

/// Plans whenever this server leads.
pub async fn run(node: Arc<Host>) {
    loop {
        let is_mine = |it: &Option<Leadership>| it.is_some_and(|it| it.node_id == node.me.id);
        let leader = watched::until(&node.leader, is_mine).await.expect("it has waited for one");
        node.oversight.lock().take_over();
        tokio::select! {
            _ = watched::until(&node.leader, |now| *now != Some(leader)) => {}
            () = lead(&node, leader) => {}
            () = custody::lead(&node, leader) => {}
            () = calling_back::run(&node) => {}
        }
    }
}

async fn lead(node: &Host, leader: Leadership) {
    let mut ticks = interval(HEARTBEAT_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        if !node.in_touch() {
            // It may be cut off, and must hear from everyone afresh before it judges them.
            node.oversight.lock().take_over();
            continue;
        }
        node.oversight.lock().heartbeats.tick(HEARTBEAT_PERIOD.as_millis() as u64);
        if let Ok(store) = node.applier.store() {
            let sizes = store.tip().trees.iter().map(|tree| tree.size).collect();
            node.oversight.lock().heartbeats.note_sizes(sizes);
        }
        node.roll_has_news.notify_one();
        if let Err(error) = plan(node, leader).await.and(brief(node).await) {
            tracing::debug!(%error, "no plan for the holders could be made");
        }
    }
}

async fn plan(node: &Host, leader: Leadership) -> Result<()> {
    let folded = std::mem::take(&mut node.oversight.lock().folded_early);
    let action = if folded > node.applier.store()?.chain().oldest.number {
        let (attempt, setting) = (AttemptId(rand::random()), Setting::Oldest(folded));
        Action::Chain(Command::Administer { attempt, setting })
    } else {
        let plan = consider(node, |now| now.plan().map(|it| (now.relied_on_by(&it), it))).await?;
        let (needed, plan) = plan.unzip();
        let needed = needed.unwrap_or_default();
        let all = needed.values().flatten().copied().collect();
        let called = node.oversight.lock().callers.rely_on(&all);
        let must_wait = |extent| needed.get(&extent).is_some_and(|it| !it.is_subset(&called));
        let Some(entry) = plan.and_then(|it| it.without_releases(must_wait)) else { return Ok(()) };
        Action::Control { attempt: None, entry }
    };
    custody::log_as(node, leader, action).await
}

/// Prepares the replies to the next heartbeats, so that each costs only a look-up.
async fn brief(node: &Node) -> Result<()> {
    let roster_digest = Roster::of(&node.applier.position(), &node.config).digest();
    let silence = |now: Situation| now.heartbeats.silence(now.map.holders.keys().copied());
    let prepare = move |now: Situation| (briefings(now, roster_digest), silence(now));
    let (briefings, silence) = consider(node, prepare).await?;
    let mut oversight = node.oversight.lock();
    (oversight.briefings, oversight.silence) = (briefings, silence);
    Ok(())
}

fn briefings(now: Situation, roster_digest: [u8; 32]) -> BTreeMap<ServerId, Briefing> {
    let briefing = |orders| Briefing { orders: Some(orders), roster_digest, ..Briefing::default() };
    let mut all = BTreeMap::from_iter(now.orders().into_iter().map(|(id, it)| (id, briefing(it))));
    now.dues().into_iter().for_each(|(id, dues)| all.entry(id).or_default().dues = dues);
    for (extent, holding) in now.map.all_holdings() {
        let twins = &mut all.entry(holding.holder).or_default().twins;
        for twin in now.map.holdings(extent).iter().filter(|it| it.holder != holding.holder) {
            let address = || now.map.holders[&twin.holder].site.address.clone();
            twins.entry(twin.holder).or_insert_with(address);
        }
    }
    all
}

/// Answers as the leader, or passes the question on to it unless `leader_only` is set.
pub async fn answer(node: &Node, question: ToLeader, leader_only: bool) -> Result<Bytes> {
    let no_leader =
        || Code::Unavailable.because(format!("server {} reaches no leader", node.me.id));
    match node.leader_id() {
        Some(leader) if leader != node.me.id && !leader_only => {
            let request = Request::ToLeader { question, leader_only: true };
            let reply = timeout(2 * HEARTBEAT_PERIOD, node.links.ask(leader, &request)).await;
            reply.map_err(|_| no_leader())?
        }
        Some(leader) if leader == node.me.id && node.in_touch() => {
            answer_as_leader(node, question).await.map(Into::into)
        }
        _ => Err(no_leader()),
    }
}

async fn answer_as_leader(node: &Node, question: ToLeader) -> Result<Vec<u8>> {
    Ok(match question {
        ToLeader::Heartbeat(from, heartbeat, figures, inventory) => {
            encode(&hear(node, from, *heartbeat, figures, inventory)?)
        }
        ToLeader::Heartbeats => encode(&node.oversight.lock().heartbeats),
        ToLeader::Folded(block) => encode(&note_folded(node, block).await?),
        ToLeader::Charter => {
            let (position, store) = (node.applier.position(), node.applier.store()?);
            encode(&Charter {
                genesis: store.genesis_toml().await,
                aztec_padding: store.genesis().aztec_padding,
                level: position.map.level,
                founding: position.founding.clone(),
            })
        }
        ToLeader::Health => encode(&consider(node, |now| now.health()).await?),
        ToLeader::Overview => encode(&overview::shared(node).await?),
    })
}

/// Only the holders of a restored cluster are ever ahead of its window. The block was final in the
/// old one, and nothing older can be read through them.
async fn note_folded(node: &Node, block: BlockNumber) -> Result<()> {
    let store = node.applier.store()?;
    let canonical = blocking(move || store.canonical_at(store.header(block).ok()?.height).ok()?);
    if canonical.await?.is_some_and(|header| header.number == block) {
        let mut oversight = node.oversight.lock();
        oversight.folded_early = oversight.folded_early.max(block);
    }
    Ok(())
}

fn hear(
    node: &Node,
    from: ServerId,
    mut heartbeat: Heartbeat,
    figures: Option<HolderFigures>,
    inventory: Option<Box<Inventory>>,
) -> Result<Briefing> {
    if let Heartbeat { fork_server: None, holder: Some(report) } = &heartbeat {
        check_may_hold(node, from, &report.site.address)?;
    }
    let position = node.applier.position();
    let is_new = !position.map.holders.contains_key(&from);
    let mut oversight = node.oversight.lock();
    let unreached =
        heartbeat.holder.take_if(|it| !oversight.callers.hear(from, &it.site.address, is_new));
    if figures.as_ref().is_some_and(|it| it.awaits_call) {
        oversight.callers.hurry(from);
    }
    let is_unreached = unreached.is_some();
    if let (Some(report), None) = (unreached, heartbeat.fork_server) {
        let address = report.site.address;
        return Err(
            Code::InvalidArgument.because(format!("no voter has reached it at {address} yet"))
        );
    }
    oversight.figures.extend(figures.map(|it| (from, it)));
    let mut briefing = oversight.briefings.get(&from).cloned().unwrap_or_default();
    (briefing.leader, briefing.called) = (node.me.id, position.custody.called());
    (briefing.is_unreached, briefing.version) = (is_unreached, position.registry.version);
    briefing.applied = node.applier.position().last;
    if inventory.is_some_and(|inventory| oversight.roll.hear(from, *inventory)) {
        node.roll_has_news.notify_one();
    }
    if heartbeat.fork_server.is_some() {
        briefing.silence = oversight.silence.clone();
    }
    if heartbeat.holder.is_some() {
        briefing.unwell = node.load_reports.unwell();
    }
    // One that reports on no role only asks for its orders, and must not pass for alive.
    if heartbeat != Heartbeat::default() {
        oversight.heartbeats.hear(from, heartbeat);
    }
    Ok(briefing)
}

fn check_may_hold(node: &Node, id: ServerId, address: &String) -> Result<()> {
    if node.applier.position().map.removed.contains(&id) {
        let why = format!("server {id} has been removed; `forkwood issue server` gives another id");
        return Err(Code::InvalidArgument.because(why));
    }
    // Two servers with one id would each undo what the other reports.
    let member = node.applier.position().members().find(|it| it.id == id);
    let oversight = node.oversight.lock();
    let holder = oversight.heartbeats.fresh(id).and_then(|it| it.holder.as_ref());
    let known = holder.map(|it| &it.site.address).or(member.as_ref().map(|it| &it.address));
    let Some(other) = known.filter(|it| *it != address) else { return Ok(()) };
    let why =
        format!("the server at {other} has id {id} too; `forkwood issue server` gives another");
    Err(Code::InvalidArgument.because(why))
}
