//! Sealing a session's fork.

use super::{HEADER_RESPONSE_BYTES, Session, Stop};
use crate::admission::Reserved;
use forkwood_trees::{Proposal, Read, Result};

impl Session {
    /// Gives the answer, and the memory for its response.
    pub(super) async fn serve_seal(
        &mut self,
        acked: u64,
    ) -> Result<(Result<Proposal>, Reserved), Stop> {
        let place = self.place.clone();
        let hashing = self.fork.cost_of(&[Read::Roots.into()]);
        let work = place.reserve_work(HEADER_RESPONSE_BYTES, hashing.scratch_bytes, 0);
        let memory = self.wait_for_memory(work).await?;
        let sealed = self.seal(acked).await;
        self.node.counters.refusals.count_among([&sealed]);
        if sealed.is_err() {
            // Otherwise the next seal could make one proposal of what its client takes for two.
            self.last_refusal = self.last_run + 1;
        }
        Ok((sealed, memory))
    }

    async fn seal(&mut self, acked: u64) -> Result<Proposal> {
        if let Some(doubt) = &mut self.doubt {
            return Err(doubt.refuse_change());
        }
        self.check_refusals_arrived(acked)?;
        self.fork.seal_as(&self.caller.cpu).await
    }
}
