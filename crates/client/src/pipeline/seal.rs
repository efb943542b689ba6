//! Sealing a fork. Like a commit, a seal is sent alone and no job starts until it is answered.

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

impl Pipeline {
    pub(super) fn start_seal(&mut self, seal: Seal) {
        if let Some(refusal) = self.refusals.refuse_seal(seal.first_unheard) {
            return drop(seal.reply.send(refusal));
        }
        self.seal = Some(seal);
        self.send_seal();
    }

    pub(super) fn send_seal(&mut self) {
        if self.seal.is_some() {
            let seq = self.acked + 1;
            let acked = self.acked;
            let seal = Some(proto::Empty {});
            self.call.send(wire::frame(&proto::ForkRequest { seq, acked, seal, ..<_>::default() }));
        }
    }

    pub(super) fn take_sealed(&mut self, sealed: Result<Proposal>) -> Result<(), Failure> {
        let Seal { reply, .. } = self.seal.take().ok_or_else(misfit)?;
        self.acked += 1;
        let report = match &sealed {
            Ok(proposal) => {
                self.client.cluster.proposals.note_sealed(proposal.id);
                *self.proposal.lock() = Some(proposal.clone());
                sealed.into()
            }
            Err(error) if error.code == Code::ForkNotFound => sealed.into(),
            Err(refusal) => self.refusals.report(refusal.clone(), sealed),
        };
        drop(reply.send(report));
        Ok(())
    }
}
