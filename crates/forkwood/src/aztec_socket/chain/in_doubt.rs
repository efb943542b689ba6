//! The node's rewinds and commits, and those among them whose outcome it has not heard.
//!
//! Such a change may still be on its way, and would land after the node's source has moved on. So
//! the node has it barred before it syncs anything else.

use super::Chain;
use crate::{aztec_socket::fork::Fork, target::Target};
use forkwood_trees::{AttemptId, BlockNumber, Code, Field, Header, Result};

impl Chain {
    pub(super) async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Result<Header> {
        let Target::Cluster(client) = &self.backend.target else {
            return self.backend.target.rewind(from, to).await;
        };
        let attempt = AttemptId(rand::random());
        self.doubt(attempt)?;
        self.take_verdict(client.rewind_as(attempt, from, to).await)?
    }

    pub(super) async fn commit(&self, mut fork: Fork, hash: Field) -> Result<Header> {
        let verdict = fork.commit(hash.to_bytes().into()).await;
        if let Some(attempt) = fork.attempt_in_doubt() {
            self.doubt(attempt)?;
        }
        verdict
    }

    /// Once this has succeeded, the change that was in doubt has landed or never will.
    pub(super) async fn settle(&self) -> Result<()> {
        let in_doubt = self.own.read().evidence.in_doubt;
        if let (Some(attempt), Target::Cluster(client)) = (in_doubt, &self.backend.target) {
            let _either_way = self.take_verdict(client.outcome(attempt).await)?;
        }
        Ok(())
    }

    fn doubt(&self, attempt: AttemptId) -> Result<()> {
        self.own.write().evidence.in_doubt = Some(attempt);
        self.save()
    }

    /// Ends the doubt, unless the answer is `outcome_unknown`, which is then the outer error.
    fn take_verdict(&self, answer: Result<Header>) -> Result<Result<Header>> {
        match answer {
            Err(error) if error.code == Code::OutcomeUnknown => Err(error),
            verdict => {
                self.own.write().evidence.in_doubt = None;
                Ok(verdict)
            }
        }
    }
}
