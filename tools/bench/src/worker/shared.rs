//! What the clients of one process share, and the forks that they open.

use super::writes::BlockWrites;
use crate::fork::ForkKind;
use crate::history::{History, RecordedFork};
use crate::message::News;
use crate::tally::{Tally, process_cpu};
use crate::transfers::Block;
use crate::{Tamper, Workload, rng::SeededRng};
use crate::{
    chain::{Advance, Chain, Pending},
    recipe::{Origin, Recipe},
};
use crate::{meter::Meter, outcome::Kind};
use crate::{targets::Expected, targets::Targets, updates::Updates};
use forkwood_client::Client;
use forkwood_trees::{Answer, BlockNumber, Code, Error, Header, Read, Result, TreeState};
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// The servers' default lease, after which an abandoned fork no longer counts as live.
const LEASE: Duration = Duration::from_secs(60);
const LAST_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// No lock here is held while another is taken.
pub struct Shared {
    pub workload: Workload,
    pub origin: Arc<Origin>,
    pub history: Arc<History>,
    pub tamper: Option<Tamper>,
    pub awaits_key_lists: bool,
    pub chain: Mutex<Arc<Chain>>,
    /// The transfers of the newest proposal, which a real one would carry.
    pub proposed_transfers: Mutex<Option<(Recipe, Arc<Block>)>>,
    /// The proposed block's writes, if it is executed in batches.
    pub proposed_writes: Mutex<Option<Arc<BlockWrites>>>,
    pub updates: RwLock<Updates>,
    pub news: mpsc::Sender<News>,
    /// Cancelled when the run ends.
    pub ending: CancellationToken,
    /// The clients' turns in their rounds.
    pub turns: TaskTracker,
    /// Held forks, and the clients that ignore slots.
    pub background: TaskTracker,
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

impl Shared {
    pub fn chain(&self) -> Arc<Chain> {
        self.chain.lock().clone()
    }

    pub fn meter(&self) -> &Meter {
        &self.history.meter
    }

    pub fn advance(&self, advance: Advance) {
        let advance = Arc::make_mut(&mut self.chain.lock()).confirm(advance);
        self.add_links(&advance, None);
    }

    pub fn extend(&self, proposal: Pending) {
        let links = vec![(&proposal.header).into()];
        self.add_links(&Advance { links, finalized: BlockNumber(0), tip: None }, Some(proposal));
    }

    fn add_links(&self, advance: &Advance, proposal: Option<Pending>) {
        let chain = self.chain();
        self.updates.write().advance(&self.origin, &chain, advance);
        drop(chain);
        let mut chain = self.chain.lock();
        let chain = Arc::make_mut(&mut chain);
        chain.advance(advance, self.workload.chain_links());
        chain.pending.extend(proposal);
    }

    pub fn transfers(&self, recipe: Recipe) -> Arc<Block> {
        let proposed = self.proposed_transfers.lock().clone().filter(|(its, _)| *its == recipe);
        let derive = || Block::new(self.origin.clone(), recipe, self.workload.revert_share());
        proposed.map_or_else(|| Arc::new(derive()), |(_, block)| block)
    }

    pub fn writes(&self, recipe: Recipe) -> Arc<BlockWrites> {
        let proposed = self.proposed_writes.lock().clone().filter(|its| its.recipe == recipe);
        proposed.unwrap_or_else(|| Arc::new(BlockWrites::new(self.origin.clone(), recipe)))
    }

    pub fn targets<'a>(
        &'a self,
        chain: &'a Chain,
        base: &'a Header,
        recipe: &'a Recipe,
    ) -> Targets<'a> {
        let (workload, origin) = (&self.workload, &*self.origin);
        Targets { workload, origin, ancestry: chain.up_to(base.number), base, recipe }
    }

    /// What is wrong with the answer to a read of this view, if anything.
    pub fn fault_in(
        &self,
        view: Targets,
        read: &Read,
        expected: Expected,
        answer: &Answer,
    ) -> Option<String> {
        let why = expected.check(view, &self.updates.read(), read, answer).err()?;
        Some(format!("on block {}, {read:?} gave {answer:?}, but {why}", view.base.number))
    }

    pub fn found_wrong(&self, what: String) {
        self.meter().tally().found_wrong(what);
    }

    pub async fn tell(&self, news: News) {
        // A coordinator that is gone also ends the notices, which stops this process.
        _ = self.news.send(news).await;
    }

    /// Everything counted since the last call.
    pub fn take_tally(&self) -> Tally {
        let fresh = Tally { peak_live_forks: self.live_forks.load(Relaxed), ..Tally::default() };
        let tally = std::mem::replace(&mut *self.meter().tally(), fresh);
        let cpu = process_cpu();
        Tally {
            generator_cpu: cpu - std::mem::replace(&mut *self.cpu_tallied.lock(), cpu),
            ..tally
        }
    }

    pub async fn fork(
        &self,
        client: &Client,
        block: Option<BlockNumber>,
        kind: ForkKind,
    ) -> Result<LiveFork> {
        let proposal = self.chain().pending_as(block).cloned();
        let is_wanted =
            |tip: &Header| kind == ForkKind::View && block.is_none_or(|it| it == tip.number);
        let header = self.chain().tip.clone().filter(is_wanted);
        let fork = match (proposal, header) {
            (Some(proposal), _) => self.history.fork_proposal(client, &proposal, kind).await?,
            (None, Some(header)) => self.history.view_at(client, header).await?,
            (None, None) => self.history.fork(client, block, kind).await?,
        };
        let live = self.live_forks.fetch_add(1, Relaxed) + 1;
        let peak = &mut self.meter().tally().peak_live_forks;
        *peak = live.max(*peak);
        Ok(LiveFork { fork, _counted: Counted(self.live_forks.clone()) })
    }

    /// Closes, holds or abandons a fork whose work is done and whose roots are these.
    pub fn retire(self: &Arc<Self>, live: LiveFork, roots: Vec<TreeState>, rng: &mut SeededRng) {
        let shared = self.clone();
        if rng.chance(self.workload.abandon_share) {
            self.background.spawn(async move {
                let LiveFork { fork: _never_closed, _counted: counted } = live;
                shared.ending.run_until_cancelled(sleep(LEASE)).await;
                drop(counted);
                shared.ending.cancelled().await;
            });
        } else if rng.chance(self.workload.hold_share) {
            let hold = Duration::from_millis(rng.whole(self.workload.hold_ms));
            self.background.spawn(async move {
                shared.ending.run_until_cancelled(sleep(hold)).await;
                _ = timeout(LAST_READ_TIMEOUT, shared.read_once_more(live, roots)).await;
            });
        }
    }

    async fn read_once_more(&self, live: LiveFork, roots: Vec<TreeState>) {
        let Ok(now) = self.meter().measure(Kind::HeldRead, live.fork.roots()).await else { return };
        self.meter().tally().reads += 1;
        if now.as_ref() != Some(&roots) {
            self.found_wrong(format!("a held fork's roots became {now:?}"));
        }
    }
}

/// Whether starting again can help after this refusal.
pub fn may_pass(error: &Error) -> bool {
    use Code::{BlockNotFound, BlockPruned, PermissionDenied};
    !error.code.is_about_content()
        && !matches!(error.code, BlockNotFound | BlockPruned | PermissionDenied)
}
