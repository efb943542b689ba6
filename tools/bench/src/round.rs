//! Who plays which part in a round. Every process works this out alike from the seed.

use crate::{Workload, message::Round, recipe::Recipe, rng::SeededRng};

impl Round {
    pub fn rng(self, workload: &Workload) -> SeededRng {
        SeededRng::new(workload.seed).named("round").numbered(self.slot).numbered(self.attempt)
    }

    /// The builder that proposes.
    pub fn proposer(self, workload: &Workload) -> u32 {
        self.rng(workload).named("proposer").below(workload.builders.into()) as u32
    }

    /// The block that a validator executes: the proposed one, unless it diverges in this round.
    pub fn block_of(self, workload: &Workload, validator: u32, proposed: &Recipe) -> Recipe {
        let mut rng = self.rng(workload).named("diverge").numbered(validator);
        let detour = rng.chance(workload.divergent_share).then(|| {
            let from_tx = (rng.real(workload.diverge_at) * proposed.txs as f64) as u64;
            (from_tx, rng.numbered(proposed.id).word())
        });
        Recipe { detour, ..*proposed }
    }
}
