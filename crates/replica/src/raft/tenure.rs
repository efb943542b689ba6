//! A server commits a proposal only if it has been a member ever since it got that proposal.
//!
//! Only members are asked for a proposal, so one that any other server has may have been called lost.
//! A server therefore ends its proposals as it [enters](Position::admits) the cluster. With each offer it
//! vouches for the proposal as of an entry, and the leader takes that word unless its log changes the
//! members after that entry.

use crate::{
    schema::{
        consensus::{Action, Submission},
        position::Position,
    },
    state::node::Node,
};
use forkwood_trees::{Code, Error, ProposalId, Result, ServerId};

/// The proposal of which the submission would make a block.
pub fn proposal_of(submission: &Submission) -> Option<ProposalId> {
    let Action::Chain(command) = &submission.action else { return None };
    command.candidate().and(command.links().id)
}

/// Whether this server, being `at` that position or further, may offer its submission.
pub fn vouch(node: &Node, at: &Position, submission: &Submission) -> Result<()> {
    let Some(id) = proposal_of(submission) else { return Ok(()) };
    if !at.keeps(node.me.id) {
        return Err(no_member(node.me.id));
    }
    let has_ended = node.applier.store().is_ok_and(|store| store.has_ended(id));
    // A peer may have a sound copy, which a repeat finds.
    let gone = || format!("server {} no longer has proposal {id}; ask again", node.me.id);
    (!has_ended).then_some(()).ok_or_else(|| Code::Overloaded.because(gone()))
}

/// The leader refuses a server that may never get the entry that removed it.
pub fn check_origin(node: &Node, submission: &Submission) -> Result<()> {
    let is_out = || node.roster.leaves_out(submission.origin, &node.applier.position());
    match proposal_of(submission) {
        Some(_) if is_out() => Err(no_member(submission.origin)),
        _ => Ok(()),
    }
}

/// The code tells the sender that nothing was logged.
fn no_member(id: ServerId) -> Error {
    Code::Overloaded.because(format!(
        "server {id} has been removed or has yet to join, and so commits no proposal"
    ))
}
