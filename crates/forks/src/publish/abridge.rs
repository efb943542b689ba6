//! Leaving a published block's steps out of a message to a server that has them already.

use super::{Publication, Publications};
use bytes::Bytes;
use forkwood_state::command::Candidate;
use forkwood_state::layer::digest::LayerDigest;
use serde::{Deserialize, Serialize};

/// Names a publication on every server that has heard of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicationId(u128);

impl Publication {
    pub(super) fn steps_at_hand(&self) -> Option<Bytes> {
        self.steps.as_ref()?.finished()?.ok()
    }
}

impl Publications {
    /// Cuts the steps off `candidate` if they are those of a publication here, and names that.
    pub fn abridge(&self, candidate: &mut Candidate) -> Option<PublicationId> {
        let (_, steps) = LayerDigest::split_off(&candidate.steps);
        let live = self.live.lock().clone();
        let same = live.iter().find(|it| it.steps_at_hand().is_some_and(|own| own == steps))?;
        candidate.steps.truncate(candidate.steps.len() - steps.len());
        Some(PublicationId(same.announcement.id))
    }

    /// Undoes another server's [`Publications::abridge`], if the steps have arrived here.
    pub fn restore_steps(&self, candidate: &mut Candidate, id: PublicationId) -> Option<()> {
        let steps = self.find(id.0).ok()?.steps_at_hand()?;
        candidate.steps = Bytes::from([&candidate.steps[..], &steps].concat());
        Some(())
    }
}
