//! What a server that is about to stop does for its peers, and learns from them.

use crate::{
    raft::Host,
    roles::{control::overview::statuses, voter},
    schema::{consensus::are_majority, load_reports::SILENCE},
};
use forkwood_proto::proto::ServerStatus;
use forkwood_trees::ServerId;
use futures::{StreamExt, future::join_all, stream};
use std::time::Duration;
use tokio::time::{error::Elapsed, timeout};

const PATIENCE: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 4;

/// Hands over the leadership, if it has that and some voter is fit for it.
pub async fn make_way(node: &Host) {
    if node.leader_id() == Some(node.me.id)
        && let Err(error) = node.unless_stopped(voter::hand_over_for_good(node)).await
    {
        tracing::info!(%error, "no voter has taken over the leadership");
    }
}

/// Whether any of these others runs, and is not about to stop too.
pub async fn any_stays(node: &Host, mut others: Vec<ServerId>) -> bool {
    let was_ready = |id| node.load_reports.of(id, SILENCE).is_some_and(|it| it.is_ready);
    others.sort_by_key(|&id| !was_ready(id));
    let stays = async |id| match status_of(node, id).await {
        Ok(status) => status.is_some_and(|it| !it.draining),
        Err(_only_busy) => was_ready(id),
    };
    stream::iter(others).map(stays).buffer_unordered(ASKED_AT_ONCE).any(async |it| it).await
}

/// Whether the chain would halt without this voter, only because another has yet to catch up.
pub async fn stands_in(node: &Host) -> bool {
    let voters = node.applier.position().voters.clone();
    let ask = async |id| Some((id, status_of(node, id).await.ok()??));
    let others = voters.voter_ids().filter(|&id| id != node.me.id);
    let answers = Vec::from_iter(join_all(others.map(ask)).await.into_iter().flatten());
    let would_do = |counts: fn(&ServerStatus) -> bool| {
        are_majority(&voters, |id| answers.iter().any(|(it, status)| it == id && counts(status)))
    };
    !would_do(ServerStatus::serves) && would_do(|it| it.serves() || it.joining && !it.draining)
}

async fn status_of(node: &Host, id: ServerId) -> Result<Option<ServerStatus>, Elapsed> {
    Ok(timeout(PATIENCE, statuses(node, vec![id])).await?.remove(&id).and_then(Result::ok))
}
