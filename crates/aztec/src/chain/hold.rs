//! What a node tells the cluster that it shares: the head that it holds, and which of its changes
//! are void. The adapter does the same.
//!
//! Each rewind and commit names the chain's version, so it cannot land behind any other commit.
//! The node raises the version when it starts or stops, and after it has missed a verdict.

use forkwood_client::Client;
use forkwood_trees::{BlockNumber, ChainVersion, Code, HeadHold, Header, Height, Result};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// A fifth of the leader's lease.
const RENEW_PERIOD: Duration = Duration::from_secs(2);
/// Aztec kills a server that takes 5 s to stop.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Hold {
    client: Client,
    state: Mutex<State>,
}

struct State {
    hold: HeadHold,
    /// Of the cluster's window, as last heard.
    oldest: Height,
    /// Whether a change of this run or an earlier one may still be on its way.
    is_in_doubt: bool,
    is_released: bool,
}

impl Hold {
    pub fn start(client: Client) -> Arc<Self> {
        let hold = HeadHold { id: rand::random(), seq: 0, head: None };
        let state = State { hold, oldest: Height(0), is_in_doubt: true, is_released: false };
        let hold = Arc::new(Self { client, state: Mutex::new(state) });
        tokio::spawn(hold.clone().keep_renewing());
        hold
    }

    async fn keep_renewing(self: Arc<Self>) {
        loop {
            sleep(RENEW_PERIOD).await;
            // Even a refused certificate may be replaced while the node runs.
            let _ = self.version().await;
        }
    }

    /// If the leader cannot be told now, the next renewal tells it.
    pub async fn move_to(&self, head: BlockNumber) {
        if self.state.lock().hold.head.replace(head) != Some(head) {
            let _ = self.version().await;
        }
    }

    /// Renews the hold, and gives the version that the node's next change must name.
    pub async fn version(&self) -> Result<ChainVersion> {
        let hold = {
            let mut state = self.state.lock();
            state.hold.seq += 1;
            HeadHold { head: state.hold.head.filter(|_| !state.is_released), ..state.hold }
        };
        let marks = self.client.hold_head(hold).await?;
        let mut state = self.state.lock();
        state.oldest = state.oldest.max(marks.oldest);
        let stopping = || Code::Unavailable.because("the node is stopping");
        (!state.is_released).then_some(marks.version).ok_or_else(stopping)
    }

    pub fn oldest(&self) -> Height {
        self.state.lock().oldest
    }

    pub fn note_verdict(&self, verdict: &Result<Header>) {
        let is_unknown = verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown);
        self.state.lock().is_in_doubt |= is_unknown;
    }

    /// Once this has succeeded, each earlier change has landed or never will.
    pub async fn settle(&self) -> Result<()> {
        if !self.state.lock().is_in_doubt {
            return Ok(());
        }
        match self.client.raise_version().await {
            // A reader makes no changes.
            Err(error) if error.code != Code::PermissionDenied => return Err(error),
            _ => self.state.lock().is_in_doubt = false,
        }
        Ok(())
    }

    /// If this fails, the hold ends with its lease, and the next start or commit bars the changes.
    pub async fn release(&self) {
        self.state.lock().is_released = true;
        let told = async { tokio::join!(self.client.raise_version(), self.version()) };
        let _ = timeout(RELEASE_TIMEOUT, told).await;
    }
}
