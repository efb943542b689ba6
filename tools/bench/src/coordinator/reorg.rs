//! A rewind in mid-slot, with forks of the old tip racing it.

use super::{Coordinator, slot::FIRST_ATTEMPT_AFTER_REWIND};
use crate::{Execution, fork::ForkKind, message::Round, recipe::Recipe, rng::SeededRng};
use forkwood_trees::{BlockNumber, Code, Result};
use futures::future::{join_all, try_join_all};
use std::sync::atomic::Ordering::SeqCst;
use tokio::time::{Instant, sleep_until, timeout};

/// A racer's block is small, since only its commit matters.
const RACER_TXS: u64 = 4;

impl Coordinator {
    /// Runs the slot until a rewind at `moment` has landed, and gives its next attempt's number.
    pub(super) async fn run_until_rewind(
        &self,
        slot: u32,
        due: Instant,
        moment: Instant,
        rng: SeededRng,
    ) -> u32 {
        let doomed = async {
            self.run_slot(Round { slot, attempt: 0 }, due).await;
            std::future::pending().await
        };
        let rewind = async {
            sleep_until(moment).await;
            self.rewind_epoch.fetch_add(1, SeqCst);
            // The meter counts what is refused or runs out of time, here and below.
            _ = timeout(self.workload.slot_timeout(), self.rewind(rng)).await;
            self.rewind_epoch.fetch_add(1, SeqCst);
        };
        tokio::select! {
            () = doomed => {}
            () = rewind => {}
        }
        _ = self.follow_tip().await;
        FIRST_ATTEMPT_AFTER_REWIND
    }

    async fn rewind(&self, mut rng: SeededRng) -> Result<()> {
        let depth = rng.whole(self.workload.reorg_depth) as usize;
        let mut racers = self.workload.racers;
        loop {
            let from = self.follow_tip().await?.number;
            let Some(to) = self.ancestor_to_rewind_to(from, depth).await else { return Ok(()) };
            let prepare = |racer: u32| {
                let recipe = Recipe::new(&self.workload, from, &mut rng.numbered(racer));
                let recipe = Recipe { txs: RACER_TXS, ..recipe };
                async move {
                    let fork = self.history.fork(&self.client, Some(from), ForkKind::Plain).await?;
                    fork.run(recipe.write(&self.origin, 0..RACER_TXS).into()).await?;
                    Result::<_>::Ok((fork, recipe.to_metadata(Execution::Batches)))
                }
            };
            let forks = try_join_all((0..racers).map(prepare)).await?;
            let commits =
                forks.iter().map(|(fork, metadata)| fork.commit_to_verdict(metadata.clone()));
            let rewind = self.history.rewind_to_verdict(&self.client, (from, to));
            let (rewound, commits) = tokio::join!(rewind, join_all(commits));

            let winners = commits.iter().chain([&rewound]).flatten().count();
            if winners > 1 {
                self.found_wrong(format!("a rewind's race on block {from} had {winners} winners"));
            }
            match rewound {
                // A commit came first. The next try has no racers, so that the rewind does land.
                Err(error) if error.code == Code::StaleBase => {
                    if self.follow_tip().await?.number == from {
                        self.found_wrong(format!(
                            "a rewind from the tip, {from}, was called stale"
                        ));
                        return Ok(());
                    }
                    racers = 0;
                }
                // Any other refusal has been counted.
                _ => return Ok(()),
            }
        }
    }

    /// `depth` blocks behind `from`, or the finalized block if that is nearer.
    async fn ancestor_to_rewind_to(&self, from: BlockNumber, depth: usize) -> Option<BlockNumber> {
        let chain = self.chain.lock().await;
        let ancestors = chain.up_to(from).iter().rev().skip(1).take(depth);
        ancestors.map(|link| link.number).take_while(|block| *block >= chain.finalized).last()
    }
}
