//! Waits for this server to catch up, or sends the caller on to another if that takes too long.

use crate::{gauges::lag::MaxLag, state::node::Node};
use forkwood_replica::Phase;
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use futures::FutureExt;
use std::{
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A server has caught up once it can give the tip this soon, which is less than clients allow.
const PROMPT: Duration = Duration::from_millis(750);
/// A holder that has not answered by then counts as down.
const HOLDERS_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Ends each spell of lag.
pub(crate) async fn run(node: Arc<Node>) {
    let mut lag = node.lag.0.subscribe();
    while lag.wait_for(Option::is_some).await.is_ok() {
        // One that is cut off from holders alone, or whose reads hang, can give the tip.
        if let Ok(Ok(_)) = timeout(PROMPT, node.replica.current()).await
            && node.replica.status().phase != Phase::CutOff
            && forkwood_disk::hung_read().is_none()
        {
            node.lag.0.send_replace(None);
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Node {
    /// The store, once it has everything that was acknowledged before this call.
    pub async fn current(&self, max_lag: MaxLag) -> Result<Store> {
        self.wait_within(max_lag, self.replica.current()).await
    }

    /// [`Node::current`], but a caller that bears any lag also waits out a return. A plain fork's
    /// client gives the fork up when the tip is refused, so that must not come early.
    pub async fn for_tip(&self, max_lag: MaxLag) -> Result<Store> {
        match max_lag {
            MaxLag(None) => self.replica.current().await,
            MaxLag(Some(_)) => self.current(max_lag).await,
        }
    }

    /// The store, once it has had `block`. If it has already, its lag does not matter.
    pub async fn with_block(&self, block: BlockNumber, max_lag: MaxLag) -> Result<Store> {
        let store = self.wait_within(max_lag, self.replica.with_block(block)).await?;
        store.load(block).await?;
        Ok(store)
    }

    /// Redirects the caller if this server lags too far. Even a fork of a block that is here is
    /// better off elsewhere, as it may want to commit.
    pub fn check_lag(&self, MaxLag(most): MaxLag) -> Result<()> {
        if most.is_some()
            && let Some(returning) = self.replica.until_returning().now_or_never()
        {
            self.counters.calls_sent_on.fetch_add(1, Relaxed);
            return Err(returning);
        }
        let too_long = self.lag.since().zip(most).filter(|(since, most)| since.elapsed() >= *most);
        too_long.map_or(Ok(()), |(since, _)| Err(self.redirect(since)))
    }

    /// For a read that is stuck: on a spread base, a server that is cut off may be waiting for
    /// holders that the others can reach. It never ends while this server keeps up, nor for a read
    /// that is merely long.
    pub async fn until_better_read_elsewhere(&self, max_lag: MaxLag) -> Error {
        if !self.replica.map().is_spread() {
            return pending().await;
        }
        sleep(HOLDERS_PATIENCE).await;
        loop {
            let lacks_holders = self.replica.store().is_ok_and(|it| it.waits_in_vain_for_holders());
            if (lacks_holders || self.replica.hangs())
                && let Err(redirect) = self.check_lag(max_lag)
            {
                return redirect;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn wait_within(
        &self,
        MaxLag(most): MaxLag,
        store: impl Future<Output = Result<Store>>,
    ) -> Result<Store> {
        let store = async {
            tokio::select! {
                biased;
                store = store => store,
                returning = self.replica.until_returning() => Err(returning),
            }
        };
        let Some(most) = most else { return store.await };
        let since = self.lag.since().unwrap_or_else(Instant::now);
        timeout_at(since + most, store).await.unwrap_or_else(|_| {
            self.lag.note(since);
            Err(self.redirect(since))
        })
    }

    fn redirect(&self, since: Instant) -> Error {
        self.counters.calls_sent_on.fetch_add(1, Relaxed);
        let (id, ms) = (self.config.id, since.elapsed().as_millis());
        Code::Unavailable.because(format!("server {id} has been behind or cut off for {ms} ms"))
    }
}
