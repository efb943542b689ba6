//! The layers of blocks that have no verdict yet, finished or still being made.

use crate::weight::Weight;
use forkwood_sched::{self as sched, Background};
use forkwood_state::keys::PreparedKeys;
use forkwood_state::layer::digest::LayerDigest;
use forkwood_state::layer::files::StagedFile;
use forkwood_state::layer::write::TreeBody;
use forkwood_trees::{BlockNumber, Parent, ProposalId, Result, TreeState};
use futures::future::{FutureExt, OptionFuture};
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// A draft is kept for two slots. A commit that comes later is proved again.
const DRAFT_LIFETIME: Duration = Duration::from_secs(12);
/// A commit has memory of its own for its draft, and a verdict that soon drops it.
const COMMIT_TIME: Duration = Duration::from_secs(1);
/// How long an ordinary block's layer is waited for, by one who has another way to it.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// Each holds an open file. A draft that finds no place is written when it wins.
const MAX_STAGED: usize = 64;

/// The body of a layer whose block has no number yet. All forks with its roots share it, so it says
/// nothing of their steps.
pub struct Draft {
    pub bodies: Vec<TreeBody>,
    pub digest: LayerDigest,
    /// Whether the body is known to be proved. If not, it rests on this server's disk, and counts
    /// only if a proved one has its digest.
    pub is_proved: bool,
    /// Whether its bytes have been hashed to its roots, apart from the hashing that made them.
    pub(crate) is_confirmed: AtomicBool,
    pub staged: Mutex<Option<Staged>>,
}

/// All the work that a draft needs to become the block with the file's number.
pub struct Staged {
    pub file: StagedFile,
    /// For each tree.
    pub keys: Vec<PreparedKeys>,
}

impl Draft {
    pub(crate) async fn new(bodies: Vec<TreeBody>) -> Self {
        let groups = bodies.iter().map(|body| body.positions.len()).sum();
        let finish = || {
            let digest = LayerDigest::of_bodies(&bodies);
            let (is_confirmed, staged) = Default::default();
            Self { bodies, digest, is_proved: false, is_confirmed, staged }
        };
        sched::run_by_cost(groups, finish).await
    }

    /// For each tree, the positions of the groups that the draft changes.
    pub fn positions(&self) -> Vec<Vec<u64>> {
        self.bodies.iter().map(|body| body.positions.clone()).collect()
    }
}

/// The making of one block's layer.
pub struct Drafting {
    pub(crate) base: Parent,
    pub(crate) trees: Vec<TreeState>,
    pub weight: Weight,
    pub(crate) job: Background<Result<Arc<Draft>>>,
    /// `None` unless it is made from what another server sends.
    pub(crate) is_origin_silent: Option<watch::Receiver<bool>>,
    /// Set once the layer is waited for. Until then its second hashing may be left to other servers.
    pub(crate) is_wanted: watch::Sender<bool>,
}

impl Drafting {
    pub(crate) fn is_of_a_peer(&self) -> bool {
        self.is_origin_silent.is_some()
    }

    /// The layer, unless its making fails or its origin falls silent. The making goes on then, for
    /// the forks that may still follow it.
    pub(crate) async fn wait(&self) -> Option<Arc<Draft>> {
        self.is_wanted.send_replace(true);
        let silence = self
            .is_origin_silent
            .clone()
            .map(async |mut is_silent| is_silent.wait_for(|is_silent| *is_silent).await.is_ok());
        tokio::select! {
            biased;
            made = self.job.wait() => made.ok(),
            Some(true) = OptionFuture::from(silence) => None,
        }
    }

    /// Waits until its making has ended, and lends that no priority.
    pub async fn until_done(&self) {
        self.is_wanted.send_replace(true);
        drop(self.job.until_done().await);
    }

    /// The layer, if it is made soon and its origin does not fall silent first.
    pub async fn wait_briefly(&self) -> Option<Arc<Draft>> {
        sched::timeout(self.weight.stretch(PUBLICATION_TIMEOUT), self.wait().boxed()).await?
    }

    /// What the layer will take on disk, once it is made.
    pub fn disk_bytes(&self) -> Option<u64> {
        Some(self.job.finished()?.ok()?.bodies.iter().map(TreeBody::disk_bytes).sum())
    }
}

struct Entry {
    drafting: Arc<Drafting>,
    since: Instant,
    /// Whose commit proved it, and when. A publication answers for its own drafts.
    proved_for: Option<(String, Instant)>,
    charge: Option<Box<dyn Send>>,
}

/// Owns every [`Drafting`], so that the memory of those that lose goes with the verdict.
pub struct Drafts {
    all: Mutex<Vec<Entry>>,
    staging: Arc<Semaphore>,
    /// The disk that staged files may take.
    pub spare_bytes: AtomicU64,
    /// The place of a write that took too long, until that has ended.
    overdue: Mutex<Weak<OwnedSemaphorePermit>>,
}

impl Default for Drafts {
    fn default() -> Self {
        Self {
            all: Mutex::default(),
            staging: Arc::new(Semaphore::new(MAX_STAGED)),
            spare_bytes: u64::MAX.into(),
            overdue: Mutex::default(),
        }
    }
}

impl Drafts {
    /// Leave to stage one more draft, if there is room.
    pub(crate) fn place_to_stage(&self) -> Option<OwnedSemaphorePermit> {
        let disk_answers = self.overdue.lock().strong_count() == 0;
        self.staging.clone().try_acquire_owned().ok().filter(|_| disk_answers)
    }

    /// Whether a file of `bytes` is within its part of the spare disk, among those that have a place.
    pub(crate) fn can_spare(&self, bytes: u64) -> bool {
        let places = (MAX_STAGED - self.staging.available_permits()) as u64;
        bytes.saturating_mul(places) <= self.spare_bytes.load(Relaxed)
    }

    /// More writes would each hold up their commit, a thread and a layer's memory.
    pub(crate) fn stage_none_while(&self, overdue: Weak<OwnedSemaphorePermit>) {
        *self.overdue.lock() = overdue;
    }

    pub(crate) fn add(&self, drafting: Drafting) -> Arc<Drafting> {
        let drafting = Arc::new(drafting);
        let since = Instant::now();
        self.all.lock().push(Entry {
            drafting: drafting.clone(),
            since,
            proved_for: None,
            charge: None,
        });
        drafting
    }

    /// A draft that leads from `base` to `trees` and has not failed. A finished one goes first, and
    /// among those one that was proved here.
    pub fn find(&self, base: Parent, trees: &[TreeState]) -> Option<Arc<Drafting>> {
        let drafts = self.all.lock();
        let same =
            drafts.iter().map(|it| &it.drafting).filter(|it| it.base == base && it.trees == trees);
        let sound = same.filter(|it| !matches!(it.job.finished(), Some(Err(_))));
        let is_proved = |it: &&Arc<Drafting>| Some(it.job.finished()?.ok()?.is_proved);
        sound.min_by_key(|it| Reverse(is_proved(it))).cloned()
    }

    /// Keeps `proved` only if no other proved draft is the same layer, and returns the one that is
    /// kept. So a commit that is asked for again and again holds one.
    pub(crate) fn keep_once(&self, proved: Arc<Drafting>, committer: &str) -> Arc<Drafting> {
        let digest = |it: &Drafting| {
            it.job.finished()?.ok().filter(|draft| draft.is_proved).map(|draft| draft.digest)
        };
        let Some(own) = digest(&proved) else { return proved };
        let is_same = |it: &Drafting| {
            it.base == proved.base && it.trees == proved.trees && digest(it) == Some(own)
        };
        let mut all = self.all.lock();
        let is_proved = |entry: &Entry| Arc::ptr_eq(&entry.drafting, &proved);
        let Some(kept) = all.iter_mut().find(|it| !is_proved(it) && is_same(&it.drafting)) else {
            if let Some(own) = all.iter_mut().find(|it| is_proved(it)) {
                own.proved_for = Some((committer.into(), Instant::now()));
            }
            return proved;
        };
        kept.since = Instant::now();
        let kept = kept.drafting.clone();
        all.retain(|it| !is_proved(it));
        kept
    }

    /// The drafts that have outlasted their commits, each with its committer and its bytes. From now
    /// on each holds a `charge` for those.
    pub fn left_over(
        &self,
        charge: impl Fn(u64) -> Box<dyn Send>,
    ) -> Vec<(Weak<Drafting>, String, u64)> {
        let describe = |entry: &mut Entry| {
            let (committer, _) =
                entry.proved_for.clone().filter(|it| it.1.elapsed() > COMMIT_TIME)?;
            let bytes = entry.drafting.disk_bytes()?;
            entry.charge.get_or_insert_with(|| charge(bytes));
            Some((Arc::downgrade(&entry.drafting), committer, bytes))
        };
        self.all.lock().iter_mut().filter_map(describe).collect()
    }

    pub fn forget(&self, drafts: &[Arc<Drafting>]) {
        self.remove(|_, other| drafts.iter().any(|drafting| std::ptr::eq(other, &**drafting)));
    }

    /// Drops the drafts that cannot win any more, now that the chain has gone beyond all of `passed`.
    pub fn keep_only(&self, tip: BlockNumber, passed: &[ProposalId]) {
        self.remove(|_, drafting| match drafting.base {
            Parent::Block(base) => base != tip,
            Parent::Proposal(base) => passed.contains(&base),
        });
    }

    pub fn sweep(&self) {
        self.remove(|since, drafting| since.elapsed() > drafting.weight.stretch(DRAFT_LIFETIME));
    }

    fn remove(&self, goes: impl Fn(Instant, &Drafting) -> bool) {
        let gone: Vec<_> =
            self.all.lock().extract_if(.., |it| goes(it.since, &it.drafting)).collect();
        if !gone.is_empty() {
            sched::discard(gone);
        }
    }
}
