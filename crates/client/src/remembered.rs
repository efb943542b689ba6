//! What a client and its clones remember of proposals.

use crate::doubts::Doubts;
use forkwood_trees::{ExpectedRoots, ProposalId};
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};

/// An older one costs a fork a few more round trips to find.
const REMEMBERED_SECRETS: usize = 1024;

/// All that a caller gives to commit a proposal.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct CommitCall {
    pub id: ProposalId,
    pub metadata: Vec<u8>,
    pub roots: ExpectedRoots,
    pub squash: bool,
}

#[derive(Default)]
pub(crate) struct Remembered {
    /// The proposals that this client has sealed and not published, oldest first.
    secrets: Mutex<VecDeque<ProposalId>>,
    pub in_doubt: Doubts<CommitCall>,
    /// For each proposal, how many of its publishes may have happened without a caller knowing.
    unsure_publishes: Mutex<HashMap<ProposalId, usize>>,
}

impl Remembered {
    pub fn note_sealed(&self, id: ProposalId) {
        let mut secrets = self.secrets.lock();
        if secrets.len() == REMEMBERED_SECRETS {
            secrets.pop_front();
        }
        secrets.push_back(id);
    }

    /// A publish is unsure from its call on, since that may be cancelled.
    pub fn note_publishing(&self, id: ProposalId) {
        *self.unsure_publishes.lock().entry(id).or_default() += 1;
    }

    /// For a publish that has surely failed. Returns whether another may have happened.
    pub fn note_not_published(&self, id: ProposalId) -> bool {
        let mut unsure = self.unsure_publishes.lock();
        let others = unsure.remove(&id).map_or(0, |count| count - 1);
        unsure.extend((others > 0).then_some((id, others)));
        others > 0
    }

    pub fn note_published(&self, id: ProposalId) {
        self.unsure_publishes.lock().remove(&id);
        self.forget_secret(id);
    }

    pub fn is_secret(&self, id: ProposalId) -> bool {
        self.secrets.lock().contains(&id)
    }

    pub fn forget_secret(&self, id: ProposalId) {
        self.secrets.lock().retain(|secret| *secret != id);
    }
}
