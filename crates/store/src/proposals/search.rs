//! Asking the other servers for a proposal, and what follows when some of them do not answer.

use forkwood_forks::fork::Cost;
use forkwood_forks::owner::Owner;
use forkwood_state::command::Command;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{AttemptId, BlockNumber, Code, Error, Proposal, ProposalId, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

/// How long the server that sealed a proposal is asked alone, before all the others are.
const HOME_TIMEOUT: Duration = Duration::from_millis(50);

/// What a peer knows of a proposal.
#[derive(Serialize, Deserialize)]
pub(crate) enum Whereabouts {
    Unknown,
    Published(Proposal, Cost),
    Committed(BlockNumber),
    /// No client but this maker may be able to tell it from `Unknown`, not even by how long the
    /// search takes.
    Secret(Owner),
}

pub(crate) enum Located {
    Published(ServerId, Proposal, Cost),
    Committed(BlockNumber),
    Absent(Absence),
}

/// No server offers the proposal. One that is away may come back with it, and a commit that was
/// sent earlier may still be on its way, so only the log can make the loss final.
#[derive(Clone)]
pub(crate) struct Absence {
    pub id: ProposalId,
    /// Set if a server that could have it is away.
    pub doubt: Option<Error>,
    /// A server that answers has it, for this maker alone.
    pub secret_of: Option<Owner>,
}

impl Absence {
    /// The id to give up. To ask for a secret must neither end it nor look any different, so an id
    /// that nothing has stands in for it. `None` for such an id, or asking would show if it was used.
    pub fn to_give_up(&self) -> Option<ProposalId> {
        let id = self.id;
        Command::check_is_free(AttemptId(id.0)).ok()?;
        let stand_in = ProposalId(Command::attempt_to_give_up(id).0);
        Some(if self.secret_of.is_some() { stand_in } else { id })
    }
}

/// The first peer that offers the proposal. Any may have fetched a copy, so there is doubt
/// without the word of each, or that it does not run.
pub(crate) async fn locate(link: &Link, id: ProposalId, lease: Duration) -> Result<Located> {
    let peers = link.peers.ids();
    let has_home = peers.iter().any(|peer| id.may_be_from(*peer));
    let ask = async |peer| {
        if has_home && !id.may_be_from(peer) {
            sleep(HOME_TIMEOUT).await;
        }
        let reply = link.runtime.spawn(link.ask(peer, &Request::FindProposal(id))).await;
        let stopped = |_| Err(Code::Unavailable.because("this server has stopped"));
        match reply.unwrap_or_else(stopped) {
            Ok(whereabouts) => (peer, Ok(whereabouts)),
            Err(failure) if link.peers.runs_no_store(peer, &failure) => {
                (peer, Ok(Whereabouts::Unknown))
            }
            Err(failure) => {
                let is_away = link.runtime.spawn(link.peers.is_away(peer, &failure, lease)).await;
                (peer, Err((in_doubt(id, peer, &failure), is_away.unwrap_or(false))))
            }
        }
    };
    let mut replies: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
    let (mut secret_of, mut away, mut awaited) = (None, None, None);
    while let Some((peer, reply)) = replies.next().await {
        match reply {
            Ok(Whereabouts::Unknown) => {}
            Ok(Whereabouts::Secret(maker)) => secret_of = Some(maker),
            Ok(Whereabouts::Committed(block)) => return Ok(Located::Committed(block)),
            Ok(Whereabouts::Published(proposal, cost)) => {
                return Ok(Located::Published(peer, proposal, cost));
            }
            Err((doubt, is_away)) if is_away => away = Some(doubt),
            Err((doubt, _)) => awaited = Some(doubt),
        }
    }
    awaited.map_or(Ok(Located::Absent(Absence { id, doubt: away, secret_of })), Err)
}

fn in_doubt(id: ProposalId, peer: ServerId, failure: &Error) -> Error {
    Code::Unavailable.because(format!(
        "server {peer} may have proposal {id}, and cannot be asked ({}); ask again when it is \
         back, or has been away for longer than a lease",
        failure.message
    ))
}
