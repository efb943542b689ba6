//! Filling the history window before the clock starts, so that folding runs during the slots.

use super::Coordinator;
use crate::{dice::Dice, recipe::Recipe, worker::commit_to_verdict};
use anyhow::{Context, Result};
use tokio::time::Instant;

/// Blocks beyond the window, so that the first fold is already behind the servers.
const FOLDED_BLOCKS: u64 = 8;

impl Coordinator {
    /// Commits full blocks of the workload, one write each and back to back.
    pub(super) async fn fill_window(&self) -> Result<()> {
        let mut statuses = self.client.status().await.into_iter().flat_map(|(_, status)| status);
        let window = statuses.next().context("no server gave its status")?.history_blocks;
        let missing = (window + FOLDED_BLOCKS).saturating_sub(self.client.tip().await?.height.0);
        let (mut dice, started) = (Dice::new(self.workload.seed).named("fill"), Instant::now());
        for filled in 1..=missing {
            let fork = self.client.fork(None).await?;
            let recipe = Recipe::new(&self.workload, fork.base().number, &mut dice);
            fork.write(recipe.write(&self.origin, 0..recipe.end())).await?;
            let committed = commit_to_verdict(&fork, recipe, |_| {});
            tokio::time::timeout(self.workload.patience(), committed).await??;
            if filled % 16 == 0 || filled == missing {
                let seconds = started.elapsed().as_secs();
                self.say(&format!(
                    "filling the window: block {filled}/{missing} after {seconds} s"
                ));
            }
        }
        self.results.lock().filled_blocks = missing;
        Ok(())
    }
}
