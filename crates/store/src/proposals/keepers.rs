//! Asking for a proposal where the log says that it is.

use forkwood_forks::fork::Cost;
use forkwood_forks::owner::Owner;
use forkwood_state::command::Command;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Denial, Denials, Error, Proposal, ProposalId, RunId, ServerId,
    TreeDigest,
};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};

/// What a peer knows of a proposal.
#[derive(Serialize, Deserialize)]
pub(crate) enum Whereabouts {
    Denied(Denial),
    Published(Offered),
    Committed(BlockNumber),
    /// No client but this maker may be able to tell it from [`Denial::Lacks`], not even by how long
    /// the answer takes.
    Secret(Owner, RunId),
}

/// A published proposal, and what it takes to copy it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offered {
    pub proposal: Proposal,
    pub is_untrusted: bool,
    pub cost: Cost,
    /// Of each tree's steps. Without them the steps must be fetched.
    pub digests: Option<Vec<TreeDigest>>,
}

pub(crate) enum Located {
    Published(ServerId, Offered),
    Committed(BlockNumber),
    Absent(Absence),
}

/// No server offers the proposal. One that is away may come back with it, and a commit that was
/// sent earlier may still be on its way, so only the log can make the loss final.
#[derive(Clone)]
pub(crate) struct Absence {
    pub id: ProposalId,
    pub denials: Denials,
    /// Why a server could not be asked, if there was one.
    pub failure: Option<Error>,
    /// A server that answers has it, for this maker alone.
    pub secret_of: Option<Owner>,
}

impl Absence {
    pub fn of(id: ProposalId) -> Self {
        Self { id, denials: Denials::new(), failure: None, secret_of: None }
    }

    /// Adds a server's word, unless that is an offer.
    pub fn note(&mut self, server: ServerId, word: Whereabouts) -> Option<Located> {
        let denial = match word {
            Whereabouts::Denied(denial) => denial,
            Whereabouts::Secret(maker, run) => {
                self.secret_of = Some(maker);
                Denial::Lacks(run)
            }
            Whereabouts::Committed(block) => return Some(Located::Committed(block)),
            Whereabouts::Published(it) => return Some(Located::Published(server, it)),
        };
        self.denials.insert(server, denial);
        None
    }

    /// Whether it is known if the proposal is a secret.
    pub fn has_heard_its_home(&self) -> bool {
        let mut homes = self.denials.iter().filter(|(it, _)| self.id.may_be_from(**it)).peekable();
        homes.peek().is_some() && homes.all(|(_, denial)| *denial != Denial::Silent)
    }

    /// The id to give up. To ask for a secret must neither end it nor look any different, so an id
    /// that nothing has stands in for it. `None` for such an id, or asking would show if it was used.
    pub fn to_give_up(&self) -> Option<ProposalId> {
        let id = self.id;
        Command::check_is_free(AttemptId(id.0)).ok()?;
        let stand_in = ProposalId(Command::attempt_to_give_up(id).0);
        Some(if self.secret_of.is_some() { stand_in } else { id })
    }
}

/// The first of the proposal's keepers that offers it, or else what each has said.
pub(crate) async fn ask_keepers(link: &Link, id: ProposalId) -> Located {
    let ask = async |peer| {
        let reply = link.runtime.spawn(link.ask(peer, &Request::FindProposal(id))).await;
        (peer, reply.unwrap_or_else(|_| Err(Code::Unavailable.because("this server has stopped"))))
    };
    let mut absence = Absence::of(id);
    loop {
        let mut keepers = link.peers.keepers(id, &absence.denials);
        keepers.retain(|peer| !absence.denials.contains_key(peer));
        if keepers.is_empty() {
            return Located::Absent(absence);
        }
        let mut replies: FuturesUnordered<_> = keepers.into_iter().map(ask).collect();
        while let Some((peer, reply)) = replies.next().await {
            let word = reply.unwrap_or_else(|Error { message, .. }| {
                let why = format!("server {peer} cannot be asked for proposal {id}: {message}");
                absence.failure = Some(Code::Unavailable.because(why));
                Whereabouts::Denied(Denial::Silent)
            });
            if let Some(offer) = absence.note(peer, word) {
                return offer;
            }
        }
    }
}
