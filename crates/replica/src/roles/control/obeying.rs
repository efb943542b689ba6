//! Every fork server's side: it sends heartbeats, and holds its store to the map.

use super::{custody, leading, reach, routes};
use crate::{
    Role,
    peer::{Briefing, HEARTBEAT_PERIOD, Request, ToLeader},
    raft::admission::{self, Admission},
    roles::holder::{HolderNode, beating},
    schema::{codec, position::Position},
    state::node::Node,
    upkeep::relay,
};
use forkwood_control::{ForkServerReport, Heartbeat, RollCall, Share, Version};
use forkwood_store::FloorNeeds;
use forkwood_trees::{Result, ServerId};
use futures::FutureExt;
use serde::de::DeserializeOwned;
use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A voter copies the leader's table once in this many heartbeats.
const BEATS_PER_COPY: u64 = 10;

/// `holder` is the server's other role, if it has both.
pub async fn run(node: Arc<Node>, holder: Option<Arc<HolderNode>>, admission: Arc<Admission>) {
    let silent = watch::Sender::default();
    let obey = async {
        // An archive keeps a whole base, and folds by itself.
        if !node.config.store.archive {
            let reaching = reach::watch(&node, silent.subscribe());
            tokio::join!(reaching, follow_map(&node, silent.subscribe()), shed_base(&node));
        }
    };
    let routed = watch::Sender::default();
    let beating = beat(&node, holder.as_ref(), &admission, &silent, routed.subscribe());
    tokio::join!(beating, obey, save_routes(&node, &routed), custody::follow_table(&node));
}

/// Syncs each change of the holdings, and then tells its version. Releases wait for that.
async fn save_routes(node: &Node, routed: &watch::Sender<Version>) {
    let newest = |at: &Position| at.map.holders.values().map(|it| it.version).max();
    loop {
        node.applier.reach(1).await;
        let position = node.applier.position();
        let version = newest(&position);
        if let Some(version) = version {
            node.applier.make_durable(position.applied()).await;
            routed.send_replace(version);
        }
        let has_changed = |now: &Position| now.map.version != position.map.version;
        node.applier.until(|now| has_changed(now) && newest(now) != version).await;
    }
}

/// Asks the leader, by way of another voter if it cannot be reached from here.
pub async fn ask_leader<T: DeserializeOwned>(node: &Node, question: ToLeader) -> Result<T> {
    let mut reply = leading::answer(node, question.clone(), false).await;
    let other = relay::upstream(node).into_iter().find(|&id| Some(id) != node.leader_id());
    if let (Err(_), Some(other)) = (&reply, other) {
        let request = Request::ToLeader { question, leader_only: false };
        reply = timeout(HEARTBEAT_PERIOD, node.links.ask(other, &request)).await.unwrap_or(reply);
    }
    codec::decode("the leader's reply", &reply?)
}

/// A wary follower's relay may be a revoked server, so it asks its saved voters in turn. It must not
/// just wait: they may need its extents to catch up, and those may need the leader's orders.
async fn ask_for_briefing(
    node: &Node,
    admission: &Admission,
    turn: u64,
    question: ToLeader,
) -> Result<Briefing> {
    if node.me.role == Role::Voter || !admission.is_wary() {
        return ask_leader(node, question).await;
    }
    let (voters, request) =
        (admission.voters(), Request::ToLeader { question, leader_only: false });
    admission::ask(&node.links, voters[turn as usize % voters.len()], request).await
}

async fn beat(
    node: &Node,
    holder: Option<&Arc<HolderNode>>,
    admission: &Admission,
    silent: &watch::Sender<BTreeSet<ServerId>>,
    routed: watch::Receiver<Version>,
) {
    // It must not pass for silent once it serves, or its first proposals could be given up.
    let mut about_to_serve = pin!(node.applier.reach(1).then(|_| node.read_index.count()).fuse());
    let (mut called, mut answered) = (RollCall::default(), RollCall::default());
    for count in 0_u64.. {
        tokio::select! {
            _ = timeout(HEARTBEAT_PERIOD, &mut about_to_serve) => {}
            () = node.applier.until(|at| called.max(at.custody.called()) > answered) => {}
        }
        answered = called.max(answered).max(node.applier.position().custody.called());
        let fork_server = report(node, *routed.borrow()).ok();
        let mut heartbeat = Heartbeat { fork_server, holder: None };
        let mut figures = None;
        if let Some(holder) = holder
            && let Ok((report, own)) = beating::take_stock(holder).await
        {
            (heartbeat.holder, figures) = (report.unwrap_or(None), Some(own));
        }
        let inventory = Some(custody::inventory(node, answered).into());
        let question = ToLeader::Heartbeat(node.me.id, Box::new(heartbeat), figures, inventory);
        let Ok(briefing) = ask_for_briefing(node, admission, count, question).await else {
            continue;
        };
        called = briefing.called;
        let (leader, now) = (briefing.leader, briefing.silence.after(&silent.borrow()));
        if let Some(holder) = holder
            && let Err(error) = obey_as_holder(node, holder, briefing).await
        {
            tracing::info!(%error, "the leader's orders could not be taken");
        }
        silent.send_if_modified(|before| std::mem::replace(before, now) != *before);
        if node.me.role == Role::Voter
            && leader != node.me.id
            && count.is_multiple_of(BEATS_PER_COPY)
            && let Ok(heartbeats) = ask_leader(node, ToLeader::Heartbeats).await
        {
            let mut oversight = node.oversight.lock();
            oversight.heartbeats = heartbeats;
            // It may have been elected while the copy was on its way.
            oversight.heartbeats.take_over();
        }
    }
}

/// A holder's own links know only the config's members until it has asked the leader for the rest.
async fn obey_as_holder(node: &Node, holder: &Arc<HolderNode>, briefing: Briefing) -> Result<()> {
    let leader = briefing.leader;
    let members = node.roster.members(&node.applier.position(), &node.config);
    members.iter().for_each(|it| holder.links.learn_address(it.id, &it.address));
    if leader == node.me.id || briefing.is_unreached {
        holder.is_called.store(leader == node.me.id, Relaxed);
    }
    beating::obey(holder, leader, briefing).await
}

fn report(node: &Node, routed: Version) -> Result<ForkServerReport> {
    let store = node.applier.store()?;
    let oldest = store.chain().oldest.number;
    let fold_to = node.applier.position().map.floor.fold_to;
    node.oversight.lock().note_floor(oldest, fold_to, node.config.store.budgets().pin_deadline);
    let FloorNeeds { pinned, synced, has_base } = store.floor_needs();
    let share = store.share().map(|(of, parts)| Share::new(of, &parts));
    Ok(ForkServerReport {
        pinned,
        synced,
        routed,
        lacks_layers: node.applier.position().lacked_layers(&store).is_some(),
        has_base,
        share,
        migration: node.config.migration,
        budget: store.pin_budget(),
    })
}

async fn follow_map(node: &Node, mut silent: watch::Receiver<BTreeSet<ServerId>>) {
    let (mut positions, mut stores) =
        (node.applier.position.subscribe(), node.applier.store.subscribe());
    loop {
        let position = node.applier.position();
        let map = &position.map;
        if let Ok(store) = node.applier.store() {
            let routes = routes::of(node.me.id, &position, &silent.borrow_and_update());
            if map.is_spread() {
                store.set_routes(map.level, routes);
            }
            store.set_floor(position.floor_for(&store));
        }
        tokio::select! {
            _ = async { positions.wait_for(|now| now.map.version != map.version).await.map(drop) } => {}
            () = read_from_bases(node), if !map.is_spread() => {}
            _ = stores.changed() => {}
            _ = silent.changed() => {}
        }
    }
}

/// Until holders have the leaves, a server that lacks some reads them from the others' bases. It is
/// one of a cluster that migrates.
async fn read_from_bases(node: &Node) {
    loop {
        let members = node.roster.members(&node.applier.position(), &node.config);
        let mut servers = Vec::from_iter(members.iter().map(|member| member.id));
        // Each begins with itself, which shares the reads out.
        servers.sort_by_key(|id| id.0.wrapping_sub(node.me.id.0));
        if let Ok(store) = node.applier.store() {
            store.read_from_bases_of(&servers).await;
        }
        sleep(HEARTBEAT_PERIOD).await;
    }
}

/// Deletes its own base once the holders have taken it over, and no older pin reads it.
async fn shed_base(node: &Node) {
    let mut stores = node.applier.store.subscribe();
    loop {
        node.applier.until(|position| position.map.is_spread()).await;
        // After a power cut it must not come back with neither a base nor the map.
        node.applier.make_durable(node.applier.applied()).await;
        let fold_to = node.applier.position().map.floor.fold_to;
        let store = stores.borrow_and_update().clone();
        let is_shed = match store.filter(|store| store.floor_needs().pinned >= fold_to) {
            Some(store) => {
                store.drop_base().await.inspect_err(|why| tracing::debug!("{why}")).is_ok()
            }
            None => false,
        };
        if is_shed {
            stores.changed().await.expect("the sender is part of this node");
        }
        sleep(HEARTBEAT_PERIOD).await;
    }
}
