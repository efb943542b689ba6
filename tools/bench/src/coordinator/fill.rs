//! Filling the history window before the clock starts, so that folding runs during the slots.

use super::Coordinator;
use crate::{Execution, fork::ForkKind, recipe::Recipe, rng::SeededRng};
use crate::{chain::Pending, history::RecordedFork};
use anyhow::Result;
use tokio::time::{Instant, timeout};

/// Blocks beyond the window, so that the first fold is already behind the servers.
pub const FOLDED_BLOCKS: u64 = 8;

impl Coordinator {
    /// How many of the newest blocks are of the workload's size. Smaller ones cost less to fold.
    pub(super) async fn full_blocks(&self) -> u64 {
        self.chain.lock().await.newest_of_at_least(self.workload.leaves_of_a_full_block())
    }

    /// Commits full blocks of the workload, one write each and back to back.
    pub(super) async fn fill_window(&self, window: u64) -> Result<()> {
        let missing = (window + FOLDED_BLOCKS).saturating_sub(self.full_blocks().await);
        let mut rng = SeededRng::new(self.workload.seed).named("fill");
        let started = Instant::now();
        for filled in 1..=missing {
            let (fork, recipe) = self.write_block(None, &mut rng).await?;
            let committed = fork.commit_to_verdict(recipe.to_metadata(Execution::Batches));
            let block = timeout(self.workload.slot_timeout(), committed).await??.number;
            if filled % 16 == 0 || filled == missing {
                // A commit waits only for its own server, so the others fall behind, and those
                // that are behind send their clients to the few that are not.
                _ = timeout(self.workload.slot_timeout(), self.forkable_everywhere(block)).await;
                let seconds = started.elapsed().as_secs();
                self.say(&format!(
                    "filling the window: block {filled}/{missing} after {seconds} s"
                ));
            }
        }
        self.results.lock().filled_blocks = missing;
        Ok(())
    }

    /// A fork of the proposal or else of the tip, with a whole block written to it.
    pub(super) async fn write_block(
        &self,
        parent: Option<&Pending>,
        rng: &mut SeededRng,
    ) -> Result<(RecordedFork, Recipe)> {
        let fork = match parent {
            Some(parent) => {
                self.history.fork_proposal(&self.client, parent, ForkKind::Plain).await?
            }
            None => self.history.fork(&self.client, None, ForkKind::Plain).await?,
        };
        let recipe = Recipe::new(&self.workload, fork.base().number, rng);
        fork.run(recipe.write(&self.origin, 0..recipe.end()).into()).await?;
        Ok((fork, recipe))
    }
}
