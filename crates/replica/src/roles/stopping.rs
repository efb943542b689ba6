//! What a server that is about to stop does for its peers, and learns from them.

use crate::{
    peer::Links,
    raft::Host,
    roles::{control::overview::statuses, voter},
    schema::{consensus::are_majority, load_reports::SILENCE},
    state::last_words::Word,
};
use forkwood_trees::ServerId;
use futures::{StreamExt, future::join_all, stream};
use std::time::Duration;
use tokio::time::timeout;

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
    let stays = async |id| word_of(node, id).await.stays;
    stream::iter(others).map(stays).buffer_unordered(ASKED_AT_ONCE).any(async |it| it).await
}

/// Whether the chain would halt without this voter, only because another has yet to catch up.
pub async fn stands_in(node: &Host) -> bool {
    let voters = node.applier.position().voters.clone();
    let ask = async |id| (id, word_of(node, id).await);
    let words = join_all(voters.voter_ids().filter(|&id| id != node.me.id).map(ask)).await;
    let would_do = |counts: fn(&Word) -> bool| {
        are_majority(&voters, |id| words.iter().any(|(it, word)| it == id && counts(word)))
    };
    !would_do(|it| it.serves) && would_do(|it| it.serves || it.joins)
}

/// A call that fails says nothing of the peer, unless its host says that nothing listens. So its last
/// word stands, or else its last load report, until it has been silent for long.
async fn word_of(node: &Host, id: ServerId) -> Word {
    let asked = timeout(PATIENCE, statuses(node, vec![id])).await;
    let reported = || {
        let is_ready = node.load_reports.of(id, SILENCE)?.is_ready;
        Some(Word { stays: true, serves: is_ready, joins: !is_ready })
    };
    match asked.ok().and_then(|mut answers| answers.remove(&id)) {
        Some(Ok(status)) => node.last_words.note(id, status.into()),
        Some(Err(error)) if error == Links::refused_by(id) => {
            node.last_words.note(id, Word::default())
        }
        _ => node.last_words.of(id).or_else(reported).unwrap_or_default(),
    }
}
