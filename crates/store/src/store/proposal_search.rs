//! Asking the other servers for a proposal, and what follows when some of them do not answer.

use crate::command::Command;
use crate::fork::Cost;
use crate::peers::{Link, Request};
use forkwood_trees::{AttemptId, BlockNumber, Code, Error, Proposal, ProposalId, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

/// How long the server that sealed a proposal is asked alone, before all the others are.
const HOME_TIMEOUT: Duration = Duration::from_millis(50);

/// What a peer knows of a proposal.
#[derive(Serialize, Deserialize)]
pub(super) enum Whereabouts {
    Unknown,
    Published(Proposal, Cost),
    Committed(BlockNumber),
    /// No client may be able to tell this from `Unknown`, not even by how long the search takes.
    Secret,
}

pub(super) enum Located {
    Published(ServerId, Proposal, Cost),
    Committed(BlockNumber),
    Nowhere,
    Unheard(Unheard),
}

/// No server offers the proposal, but some that could have it are away. They may come
/// back with it, so it is not lost until the log says so.
#[derive(Clone)]
pub(super) struct Unheard {
    pub doubt: Error,
    /// A server that answers has it, for its maker alone.
    pub is_secret: bool,
}

impl Unheard {
    /// The id to give up. To ask for a secret must neither end it nor look any different, so an id
    /// that nothing has stands in for it. `None` for such an id, or asking would show if it was used.
    pub fn to_give_up(&self, id: ProposalId) -> Option<ProposalId> {
        Command::check_is_free(AttemptId(id.0)).ok()?;
        Some(if self.is_secret { ProposalId(Command::attempt_to_give_up(id).0) } else { id })
    }
}

/// The first peer that offers the proposal. Any may have fetched a copy, so `Nowhere` needs the
/// word of each, or that it does not run.
pub(super) async fn locate(link: &Link, id: ProposalId, lease: Duration) -> Result<Located> {
    let peers = link.peers.ids();
    let has_home = peers.iter().any(|peer| id.may_be_from(*peer));
    let ask = async |peer| {
        if has_home && !id.may_be_from(peer) {
            sleep(HOME_TIMEOUT).await;
        }
        let reply = link.runtime.spawn(link.ask(peer, &Request::FindProposal(id))).await;
        (peer, reply.unwrap_or_else(|_| Err(Code::Unavailable.because("this server has stopped"))))
    };
    let mut replies: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
    let (mut is_secret, mut away, mut awaited) = (false, None, None);
    while let Some((peer, reply)) = replies.next().await {
        match reply {
            Ok(Whereabouts::Unknown) => {}
            Ok(Whereabouts::Secret) => is_secret = true,
            Ok(Whereabouts::Committed(block)) => return Ok(Located::Committed(block)),
            Ok(Whereabouts::Published(proposal, cost)) => {
                return Ok(Located::Published(peer, proposal, cost));
            }
            Err(failure) if link.peers.runs_no_store(peer, &failure) => {}
            Err(failure) if link.peers.is_away(peer, &failure, lease) => {
                away = Some(in_doubt(id, peer, &failure));
            }
            Err(failure) => awaited = Some(in_doubt(id, peer, &failure)),
        }
    }
    let located =
        away.map_or(Located::Nowhere, |doubt| Located::Unheard(Unheard { doubt, is_secret }));
    awaited.map_or(Ok(located), Err)
}

fn in_doubt(id: ProposalId, peer: ServerId, failure: &Error) -> Error {
    Code::Unavailable.because(format!(
        "server {peer} may have proposal {id}, and cannot be asked ({}); ask again when it is \
         back, or has been away for longer than a lease",
        failure.message
    ))
}
