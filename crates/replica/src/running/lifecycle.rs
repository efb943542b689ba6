//! Starts a replica's tasks, and stops them.

use crate::{
    ReplicaConfig, Role,
    durable::directory,
    raft::Host,
    roles::{
        admission, confirm, control,
        enlist::{
            declare_archive, enlist, keep_announcing_blocks, keep_archive_declared,
            name_first_archives,
        },
        feed,
        holder::Holding,
        identities, lasting, mirror, receipts, revoke, stopping, voter,
    },
    running::{
        copy,
        store_peers::{lacks_history, open_store},
    },
    state::{
        node::{Node, blocking},
        roster::Roster,
    },
    upkeep::{agreement, disk_watch, expulsion, gossip, relay, reserve, returning, scrub},
};
use forkwood_store::{Inspected, OpenError, Store, finish_copy};
use forkwood_trees::{Code, Result};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const SYNC_EVERY: Duration = Duration::from_millis(500);
const DISK_CHECK_EVERY: Duration = Duration::from_millis(100);
const LAST_ENTRY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns its other role, if it has both. `unclaimed` is its config, without its directory's claim.
pub async fn start(node: Arc<Host>, unclaimed: ReplicaConfig) -> Result<Option<Holding>> {
    let config = node.config.clone();
    let had_a_state = blocking(move || {
        let history = directory::history_place(&config)?;
        history.find(&config.store.disk)?;
        directory::check_is_own(&config)?;
        history.settle(&config.store.disk, config.store.archive)?;
        finish_copy(&config.data_dir, &config.store)?;
        Inspected::of(&config.data_dir)?.has_had_a_store()
    })
    .await??;
    let mut shut = copy::Shut::Untried;
    // To copy a history takes long, so that is left to the task that copies states.
    if Store::exists(&node.config.data_dir) && !lacks_history(&node).await {
        match open_store(&node.shared).await {
            Err(OpenError::Damaged(error)) if node.config.members.len() > 1 => {
                tracing::error!(%error, "the store is damaged; repairing or copying it from a peer");
                shut = copy::Shut::Damaged;
            }
            opened => opened.map_err(OpenError::into_error)?,
        }
    }
    admission::start_from_store(&node);
    // The applier tells the limits for both roles, and a roster may be older than it.
    let as_holder = ReplicaConfig { take_limits: None, ..unclaimed };
    let holding = Holding::start(as_holder, node.admission.clone()).await?;
    let holder = holding.as_ref().map(|it| it.0.clone());
    if let (node, Some(holder)) = (node.clone(), holder.clone()) {
        node.clone().spawn(async move { node.halt(holder.stopped().await) });
    }
    match node.me.role {
        Role::Voter => {
            node.progress.lock().waiting = Some("it is reading its log".into());
            node.tasks.spawn(voter::supervise(node.clone()));
            node.tasks.spawn(voter::give_way_to_later_voters(node.clone()));
            node.spawn(admission::introduce_while_stuck(node.clone()));
            node.spawn(scrub::scrub_log(node.shared.clone()));
        }
        Role::Follower => {
            node.applier.want(u64::MAX);
            node.spawn(relay::recheck_suspects(node.shared.clone()));
            node.spawn(sync_store(node.shared.clone()));
        }
        Role::Holder => return Err(Code::InvalidArgument.because("a holder has no replica")),
    }
    node.tasks.spawn(agreement::stop_when_diverged(node.shared.clone()));
    node.spawn(scrub::scrub_chain(node.shared.clone()));
    node.spawn(copy::run(node.shared.clone(), shut, had_a_state));
    node.spawn(admission::once_upstream_is_sound(node.clone(), feed::run(node.clone())));
    node.spawn(admission::once_upstream_is_sound(node.clone(), confirm::run(node.clone())));
    node.spawn(become_current(node.clone()));
    node.spawn(reserve::run(node.shared.clone()));
    node.spawn(watch_disk(node.shared.clone()));
    if node.config.store.mirror {
        node.spawn(mirror::follow_publications(node.clone()));
        node.spawn(receipts::run(node.shared.clone()));
        return Ok(None);
    }
    node.spawn(admission::open(node.clone()));
    node.spawn(returning::run(node.shared.clone()));
    node.spawn(gossip::run(node.shared.clone()));
    node.spawn(gossip::hail_lost_followers(node.shared.clone()));
    node.spawn(keep_archive_declared(node.clone()));
    node.spawn(keep_announcing_blocks(node.clone()));
    node.spawn(lasting::keep_comparing(node.shared.clone()));
    if node.config.name_in.is_some() {
        node.spawn(identities::run(node.clone()));
        node.spawn(identities::pin_members(node.clone()));
        node.spawn(expulsion::run(node.shared.clone()));
        node.spawn(revoke::keep_reconciled(node.clone()));
    }
    node.spawn(control::leading::run(node.clone()));
    node.spawn(control::obeying::run(node.shared.clone(), holder, node.admission.clone()));
    Ok(holding)
}

/// Hands over the leadership, stops every task, and closes the store.
pub async fn shut_down(node: &Host) {
    node.progress.lock().leaving = true;
    stopping::make_way(node).await;
    let _turn = timeout(LAST_ENTRY_TIMEOUT, node.applier.turn.lock()).await;
    node.halt(Code::Unavailable.because("it was shut down"));
    node.tasks.close();
    node.tasks.wait().await;
    if let Some(store) = node.applier.discard() {
        if let Err(error) = store.sync().await {
            tracing::warn!(%error, "the store was not synced; the next start replays the log");
        }
        let _ = blocking(move || drop(store)).await;
    }
}

/// Marks the server as serving once it has all that was acknowledged, and is listed to clients.
async fn become_current(node: Arc<Host>) {
    let mut stores = node.applier.store.subscribe();
    let mut listed = node.me.role == Role::Voter;
    loop {
        node.progress.lock().current = false;
        node.applier.reach(1).await;
        stores.mark_unchanged();
        node.applier.reach(node.read_index.count().await).await;
        if !node.config.store.mirror {
            node.admission.open(&Roster::of(&node.applier.position(), &node.config), &node.config);
            revoke::reconcile(&node).await;
            if !std::mem::replace(&mut listed, true) {
                identities::log_own_name(&node).await;
                enlist(&node).await;
            }
            name_first_archives(&node).await;
            declare_archive(&node).await;
        }
        {
            let mut progress = node.progress.lock();
            progress.current = true;
            progress.has_joined = true;
        }
        stores.changed().await.expect("the sender is part of this node");
    }
}

/// A follower has no log, so this bounds what it must fetch again after a power loss.
async fn sync_store(node: Arc<Node>) {
    loop {
        sleep(SYNC_EVERY).await;
        node.applier.make_durable(node.applier.applied()).await;
    }
}

async fn watch_disk(node: Arc<Node>) {
    node.halt(disk_watch::failure(&node.config.store.disk, DISK_CHECK_EVERY).await);
}
