//! What the clients of one process share, and the forks that they open.

use crate::history::{History, RecordedFork};
use crate::message::News;
use crate::tally::{Tally, process_cpu};
use crate::{Tamper, Workload, chain::Chain, dice::Dice, recipe::Origin};
use forkwood_client::Client;
use forkwood_trees::{Answer, BlockNumber, Code, Error, Read, Result, TreeState};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::{sync::mpsc, time::sleep};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// The servers' default lease, after which an abandoned fork no longer counts as live.
const LEASE: Duration = Duration::from_secs(60);
/// The pause before a client tries again what was refused.
pub const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// No lock here is held while another is taken.
pub struct Stage {
    pub workload: Workload,
    pub origin: Arc<Origin>,
    pub history: Arc<History>,
    pub tamper: Option<Tamper>,
    pub chain: Mutex<Arc<Chain>>,
    pub tally: Mutex<Tally>,
    pub news: mpsc::Sender<News>,
    /// Cancelled when the run ends.
    pub ending: CancellationToken,
    pub holds: TaskTracker,
    pub live_forks: Arc<AtomicU64>,
    pub cpu_tallied: Mutex<Duration>,
}

/// A fork that counts as live until it is dropped.
pub struct LiveFork {
    pub fork: RecordedFork,
    _counted: Counted,
}

struct Counted(Arc<AtomicU64>);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Stage {
    pub fn chain(&self) -> Arc<Chain> {
        self.chain.lock().clone()
    }

    pub async fn tell(&self, news: News) {
        // A coordinator that is gone also ends the notices, which stops this process.
        _ = self.news.send(news).await;
    }

    /// Everything counted since the last call.
    pub fn take_tally(&self) -> Tally {
        let fresh = Tally { peak_live_forks: self.live_forks.load(Relaxed), ..Tally::default() };
        let tally = std::mem::replace(&mut *self.tally.lock(), fresh);
        let cpu = process_cpu();
        Tally {
            generator_cpu: cpu - std::mem::replace(&mut *self.cpu_tallied.lock(), cpu),
            ..tally
        }
    }

    pub async fn fork(&self, client: &Client, block: Option<BlockNumber>) -> Result<LiveFork> {
        let fork = self.history.fork(client, block).await?;
        let live = self.live_forks.fetch_add(1, Relaxed) + 1;
        let peak = &mut self.tally.lock().peak_live_forks;
        *peak = live.max(*peak);
        Ok(LiveFork { fork, _counted: Counted(self.live_forks.clone()) })
    }

    /// Counts a refusal, and tells whether starting again can help.
    pub fn refused(&self, error: &Error) -> bool {
        let mut tally = self.tally.lock();
        tally.refused(error);
        match error.code {
            Code::ForkNotFound => tally.forks_lost += 1,
            // The generator asks nothing malformed, repeats no key and names only real blocks.
            Code::DuplicateKey | Code::NoCheckpoint | Code::BlockNotFound => {
                tally.found_wrong(format!("a valid request was refused: {error}"));
                return false;
            }
            Code::InvalidArgument | Code::TreeFull | Code::BlockPruned | Code::PermissionDenied => {
                return false;
            }
            _ => {}
        }
        true
    }

    /// Closes, holds or abandons a fork whose work is done and whose roots are these.
    pub fn retire(self: &Arc<Self>, live: LiveFork, roots: Vec<TreeState>, dice: &mut Dice) {
        let stage = self.clone();
        if dice.chance(self.workload.abandon_share) {
            self.holds.spawn(async move {
                let LiveFork { fork: _never_closed, _counted: counted } = live;
                stage.ending.run_until_cancelled(sleep(LEASE)).await;
                drop(counted);
                stage.ending.cancelled().await;
            });
        } else if dice.chance(self.workload.hold_share) {
            let hold = Duration::from_millis(dice.whole(self.workload.hold_ms));
            self.holds.spawn(async move {
                stage.ending.run_until_cancelled(sleep(hold)).await;
                stage.read_once_more(live, roots).await;
            });
        }
    }

    async fn read_once_more(&self, live: LiveFork, roots: Vec<TreeState>) {
        match live.fork.submit(vec![Read::Roots.into()]).await.pop() {
            Some(Ok(Answer::Roots(now))) if now == roots => self.tally.lock().reads += 1,
            Some(Err(error)) => _ = self.refused(&error),
            other => {
                self.tally.lock().found_wrong(format!("a held fork's roots became {other:?}"));
            }
        }
    }
}
