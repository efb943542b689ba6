//! Keeps the log's table of published proposals true. `forkwood_control` makes the decisions.

use crate::{
    peer::{HEARTBEAT_PERIOD, Links, Request},
    raft::Host,
    schema::consensus::{Action, Leadership, Submission},
    state::node::Node,
};
use forkwood_control::{Inventory, RollCall, RollFacts};
use forkwood_store::{Command, PublishedProposals};
use forkwood_trees::{Result, ServerId};
use futures::future::{join_all, try_join_all};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{sleep, timeout};

/// The least time between two plans, in which the answers to a roll call gather for one entry.
const GATHERING: Duration = Duration::from_millis(50);
/// Commits wait behind no more of these entries.
const GIVE_UPS_PER_PLAN: usize = 64;

/// For this server's next heartbeat. It has learned of `answers` already.
pub fn inventory(node: &Node, answers: RollCall) -> Inventory {
    let Ok(store) = node.applier.store() else { return Inventory::default() };
    let PublishedProposals { run, is_in_use, kept, dropped } = store.published_proposals();
    let mut inventory = Inventory { run: Some(run), answers, is_in_use, kept, dropped };
    inventory.shorten(&node.applier.position().custody.ids().collect());
    inventory
}

/// Tells the store which proposals the log has. That may read the disk, so no heartbeat waits for it.
pub async fn follow_table(node: &Node) {
    loop {
        sleep(HEARTBEAT_PERIOD).await;
        if let Ok(store) = node.applier.store() {
            store.note_listed(&node.applier.position().custody.ids().collect()).await;
        }
    }
}

/// The leader's part. Never returns.
pub async fn lead(node: &Host, leader: Leadership) {
    let planning = async {
        loop {
            node.roll_has_news.notified().await;
            if node.in_touch()
                && let Err(error) = plan(node, leader).await
            {
                tracing::debug!(%error, "the table of proposals could not be updated");
            }
            sleep(GATHERING).await;
        }
    };
    tokio::join!(planning, knock(node));
}

async fn plan(node: &Host, leader: Leadership) -> Result<()> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let (custody, members) = (&*position.custody, &position.member_ids());
    let unkept = node.oversight.lock().roll.unkept(custody);
    let mut settled = BTreeSet::new();
    for id in unkept {
        settled.extend(store.is_settled(id).await?.then_some(id));
    }
    drop(store);
    let entry = {
        let oversight = node.oversight.lock();
        let lease_ms = node.config.store.budgets().lease.as_millis().try_into().unwrap_or(u64::MAX);
        let (heartbeats, settled) = (&oversight.heartbeats, &settled);
        oversight.roll.plan(RollFacts { custody, members, heartbeats, settled, lease_ms })
    };
    if let Some(entry) = entry {
        log_as(node, leader, Action::Custody(entry)).await?;
    }
    let position = node.applier.position();
    let lost = position.custody.lost().filter(|id| !settled.contains(id));
    let give_up = |proposal| log_as(node, leader, Action::Chain(Command::GiveUp { proposal }));
    try_join_all(lost.take(GIVE_UPS_PER_PLAN).map(give_up)).await.map(drop)
}

/// Logs a plan under this leadership or not at all, since its facts are only as fresh.
pub async fn log_as(node: &Host, leader: Leadership, action: Action) -> Result<()> {
    let submission = Submission { origin: node.me.id, nonce: rand::random(), action };
    let applied = node.applier.expect_verdict(submission.nonce);
    if node.run()?.propose(node, leader, submission, None, node.applier.applied()).await? {
        let _or_the_next_plan_is_void = timeout(HEARTBEAT_PERIOD, applied).await;
    }
    Ok(())
}

/// Finds out which of the members that have missed a heartbeat refuse connections.
async fn knock(node: &Node) {
    let is_late = |id: &ServerId| {
        node.oversight.lock().heartbeats.silent_ms(*id) > HEARTBEAT_PERIOD.as_millis() as u64
    };
    let knock_at = async |id| {
        let reply = timeout(HEARTBEAT_PERIOD, node.links.ask(id, &Request::Ping)).await;
        if reply == Ok(Err(Links::refused_by(id))) && node.oversight.lock().roll.note_refusal(id) {
            node.roll_has_news.notify_one();
        }
    };
    loop {
        let others =
            node.applier.position().member_ids().into_iter().filter(|&it| it != node.me.id);
        tokio::join!(join_all(others.filter(is_late).map(knock_at)), sleep(HEARTBEAT_PERIOD));
    }
}
