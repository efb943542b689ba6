//! What a client and its clones remember of proposals.

use crate::doubts::Doubts;
use forkwood_trees::{ExpectedRoots, ProposalId};
use parking_lot::Mutex;
use std::collections::VecDeque;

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
}

impl Remembered {
    pub fn note_sealed(&self, id: ProposalId) {
        let mut secrets = self.secrets.lock();
        if secrets.len() == REMEMBERED_SECRETS {
            secrets.pop_front();
        }
        secrets.push_back(id);
    }

    pub fn is_secret(&self, id: ProposalId) -> bool {
        self.secrets.lock().contains(&id)
    }

    pub fn forget_secret(&self, id: ProposalId) {
        self.secrets.lock().retain(|secret| *secret != id);
    }
}
