//! What follows a slot's commit: waiting until every live server has the block, and checking it.

use super::Coordinator;
use crate::{audit::spot_check, fork::ForkKind::Plain, history::RETRY_PAUSE, rng::SeededRng};
use forkwood_trees::{BlockNumber, Code, Result};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

impl Coordinator {
    /// Gives the moment at which the last live server could fork the new block, and each one's.
    pub(super) async fn settle(&self, block: BlockNumber) -> (Instant, Vec<(Instant, u64)>) {
        let acknowledged = Instant::now();
        let advance = async {
            self.follow_tip().await?;
            self.finalize().await
        };
        // The meter has counted a failure to advance, and the next slot tries again.
        let (forked, _) = tokio::join!(self.forkable_everywhere(block), advance);
        (forked.iter().map(|(at, _)| *at).max().unwrap_or(acknowledged), forked)
    }

    /// When each live server could fork the block, with its id.
    pub(super) async fn forkable_everywhere(&self, block: BlockNumber) -> Vec<(Instant, u64)> {
        let servers = self.client.servers();
        let forks = join_all(servers.iter().map(|server| self.forkable_on(server.id, block)));
        forks
            .await
            .into_iter()
            .zip(servers.iter())
            .filter_map(|(at, on)| Some((at?, on.id)))
            .collect()
    }

    /// Asks until the server has the block. `None` if it is not live: it does not answer, is being
    /// drained, or has yet to enter service. One that has fallen behind in service is waited for.
    async fn forkable_on(&self, server: u64, block: BlockNumber) -> Option<Instant> {
        loop {
            let forked = self.history.fork(&self.client.on(server), Some(block), Plain).await;
            if forked.err().is_none_or(|error| error.code == Code::BlockPruned) {
                return Some(Instant::now());
            }
            let status = self.client.status_of(server).await;
            if !status.is_ok_and(|status| !status.draining && !status.joining) {
                self.results.lock().excused.entry(server).or_default().insert(block);
                return None;
            }
            self.results.lock().lagging.entry(server).or_default().insert(block);
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Runs once the slot's clock has stopped.
    pub(super) async fn spot_check(&self, block: BlockNumber) -> Result<()> {
        let header = self.history.header(&self.client, block).await?;
        let parent = self.history.header(&self.client, header.parent).await?;
        let rng = SeededRng::new(self.workload.seed).named("spot check").numbered(block.0);
        let (client, meter) = (&self.client, &self.history.meter);
        let proved = spot_check(client, &self.origin, meter, (&parent, &header), rng).await;
        self.results.lock().spot_checked += proved;
        Ok(())
    }
}
