//! What follows a slot's commit: waiting until every live server has the block, and checking it.

use super::Coordinator;
use crate::results::Excuse;
use crate::{audit::spot_check, fork::ForkKind::Plain, history::RETRY_PAUSE, rng::SeededRng};
use forkwood_trees::{BlockNumber, Code, Result};
use futures::future::join_all;
use std::collections::BTreeMap;
use tokio::time::{Instant, sleep};

/// What became of a new block on each server.
#[derive(Default)]
pub struct Settled {
    /// When each live server could fork it, with its id.
    pub forked: Vec<(Instant, u64)>,
    pub excused: BTreeMap<u64, Excuse>,
}

impl Coordinator {
    /// Gives the moment at which the last live server could fork the new block, and each one's.
    pub(super) async fn settle(&self, block: BlockNumber) -> (Instant, Settled) {
        let acknowledged = Instant::now();
        let advance = async {
            self.follow_tip().await?;
            self.finalize().await
        };
        // The meter has counted a failure to advance, and the next slot tries again.
        let (settled, _) = tokio::join!(self.forkable_everywhere(block), advance);
        (settled.forked.iter().map(|(at, _)| *at).max().unwrap_or(acknowledged), settled)
    }

    pub(super) async fn forkable_everywhere(&self, block: BlockNumber) -> Settled {
        let servers = self.client.servers();
        let forks = join_all(servers.iter().map(|server| self.forkable_on(server.id, block)));
        let mut settled = Settled::default();
        for (forked, server) in forks.await.into_iter().zip(servers.iter()) {
            match forked {
                Ok(at) => settled.forked.push((at, server.id)),
                Err(excuse) => _ = settled.excused.insert(server.id, excuse),
            }
        }
        settled
    }

    /// Asks until the server has the block, or proves not to be live. One that has fallen behind in
    /// service is waited for.
    async fn forkable_on(&self, server: u64, block: BlockNumber) -> Result<Instant, Excuse> {
        loop {
            let forked = self.history.fork(&self.client.on(server), Some(block), Plain).await;
            if forked.err().is_none_or(|error| error.code == Code::BlockPruned) {
                return Ok(Instant::now());
            }
            match self.client.status_of(server).await {
                Err(_) => return Err(Excuse::Silent),
                Ok(status) if status.draining => return Err(Excuse::Draining),
                Ok(status) if status.joining => return Err(Excuse::Joining),
                Ok(_) => {}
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
