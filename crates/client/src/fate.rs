//! What has become of a fork's commits, which can be asked when the fork is gone.

use crate::{Client, wire::verdict_or_unknown};
use forkwood_trees::{AttemptId, Code, Error, Header, Result};

/// What has become of the commits of a fork or a view.
#[derive(Clone, Debug, PartialEq)]
pub enum Fate {
    /// None has won, and none will.
    Uncommitted,
    /// This one was sent, and no server has given its verdict.
    InDoubt(AttemptId),
    /// One has made this block.
    Won(Header),
}

impl Fate {
    pub(crate) fn after(attempt: AttemptId, verdict: &Result<Header>) -> Self {
        match verdict {
            Ok(block) => Self::Won(block.clone()),
            Err(error) if error.code == Code::OutcomeUnknown => Self::InDoubt(attempt),
            Err(_) => Self::Uncommitted,
        }
    }

    /// The id of the commit whose outcome is unknown, for [`Client::outcome`].
    pub fn attempt_in_doubt(&self) -> Option<AttemptId> {
        if let Self::InDoubt(attempt) = self { Some(*attempt) } else { None }
    }

    /// The answer to a further commit, once the fork is `gone`. Only the log ends a doubt.
    pub async fn verdict(&self, client: &Client, gone: &Error) -> Result<Header> {
        match self {
            Self::Uncommitted => Err(gone.clone()),
            Self::Won(block) => Ok(block.clone()),
            Self::InDoubt(attempt) => match client.outcome(*attempt).await {
                Err(error) if error.code == Code::NotCommitted => Err(gone.clone()),
                verdict => verdict.map_err(verdict_or_unknown),
            },
        }
    }
}
