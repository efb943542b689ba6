//! Sealing a fork. A seal goes right behind the requests before it, and no job starts until it is
//! answered.
//!
//! Its `acked` says which answers had been judged when it started, and the server refuses it behind
//! any later refusal. A seal that is refused after such a start begins again, now behind all the
//! answers. So it ends as if it had waited for them, and only a refusal costs the round trip.

use super::{Pipeline, misfit};
use crate::{connection::Failure, refusals::Report};
use forkwood_proto::{proto, wire};
use forkwood_trees::{Code, Proposal, Result};
use tokio::sync::oneshot;

pub(crate) struct Seal {
    /// As [`Refusals::first_unheard`](crate::refusals::Refusals::first_unheard) gave it at the
    /// call.
    pub first_unheard: u64,
    pub reply: oneshot::Sender<Report<Result<Proposal>>>,
}

pub(super) struct SentSeal {
    pub seal: Seal,
    /// Every copy has this one. A later one would let the seal pass a refusal that came meanwhile.
    acked: u64,
}

impl Pipeline {
    /// Its refusal tells of all those before it, so such a seal waits for the earlier answers.
    pub(super) fn is_doomed(&self, seal: &Seal) -> bool {
        self.refusals.has_any_from(seal.first_unheard)
    }

    pub(super) fn start_seal(&mut self, seal: Seal) {
        if let Some(refusal) = self.refusals.refuse_seal(seal.first_unheard) {
            return drop(seal.reply.send(refusal));
        }
        self.seal = Some(SentSeal { seal, acked: self.acked });
        self.send_seal();
    }

    pub(super) fn send_seal(&mut self) {
        let Some(SentSeal { acked, .. }) = self.seal else { return };
        let seq = self.acked + self.unanswered.len() as u64 + 1;
        let seal = Some(proto::Empty {});
        self.call.send(wire::frame(&proto::ForkRequest { seq, acked, seal, ..<_>::default() }));
    }

    pub(super) fn take_sealed(&mut self, sealed: Result<Proposal>) -> Result<(), Failure> {
        let SentSeal { seal, acked } = self.seal.take().ok_or_else(misfit)?;
        let was_early = acked < self.acked;
        self.acked += 1;
        let report = match &sealed {
            Ok(proposal) => {
                self.client.cluster.proposals.note_sealed(proposal.id);
                *self.proposal.lock() = Some(proposal.clone());
                sealed.into()
            }
            Err(error) if error.code == Code::InvalidArgument && was_early => {
                self.start_seal(seal);
                return Ok(());
            }
            Err(error) if error.code == Code::ForkNotFound => sealed.into(),
            Err(refusal) => self.refusals.report(refusal.clone(), sealed),
        };
        drop(seal.reply.send(report));
        Ok(())
    }
}
