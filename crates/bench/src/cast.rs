//! Who plays which part in a round. Every process works this out alike from the seed.

use crate::{Workload, dice::Dice, message::Round, recipe::Recipe};

impl Round {
    pub fn dice(self, workload: &Workload) -> Dice {
        Dice::new(workload.seed).named("round").numbered(self.slot).numbered(self.attempt)
    }

    /// The builder that proposes.
    pub fn proposer(self, workload: &Workload) -> u32 {
        self.dice(workload).named("proposer").below(workload.builders.into()) as u32
    }

    /// The block that a validator executes: the proposed one, unless it diverges in this round.
    pub fn block_of(self, workload: &Workload, validator: u32, proposed: &Recipe) -> Recipe {
        let mut dice = self.dice(workload).named("diverge").numbered(validator);
        let detour = dice.chance(workload.divergent_share).then(|| {
            let from_tx = (dice.real(workload.diverge_at) * proposed.txs as f64) as u64;
            (from_tx, dice.numbered(proposed.id).word())
        });
        Recipe { detour, ..*proposed }
    }
}
