//! The layers of blocks that have no verdict yet, finished or still being made.

use crate::adopt::Draft;
use crate::sched::Background;
use forkwood_trees::{BlockNumber, Parent, ProposalId, Result, TreeState};
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Two slots. A commit that comes later is proved again.
const DRAFT_LIFETIME: Duration = Duration::from_secs(12);

/// The making of one block's layer.
pub(crate) struct Drafting {
    pub base: Parent,
    pub trees: Vec<TreeState>,
    pub job: Background<Result<Arc<Draft>>>,
}

/// Owns every [`Drafting`], so that the memory of those that lose goes with the verdict.
#[derive(Default)]
pub(crate) struct Drafts(Mutex<Vec<(Instant, Arc<Drafting>)>>);

impl Drafts {
    pub fn add(&self, drafting: Drafting) -> Arc<Drafting> {
        let drafting = Arc::new(drafting);
        self.0.lock().push((Instant::now(), drafting.clone()));
        drafting
    }

    /// One that leads from `base` to `trees` and has not failed. A finished one goes first, and
    /// among those one that was proved here.
    pub fn find(&self, base: Parent, trees: &[TreeState]) -> Option<Arc<Drafting>> {
        let drafts = self.0.lock();
        let same =
            drafts.iter().map(|(_, it)| it).filter(|it| it.base == base && it.trees == trees);
        let sound = same.filter(|it| !matches!(it.job.finished(), Some(Err(_))));
        let is_proved = |it: &&Arc<Drafting>| Some(it.job.finished()?.ok()?.is_proved);
        sound.min_by_key(|it| Reverse(is_proved(it))).cloned()
    }

    pub fn forget(&self, drafts: &[Arc<Drafting>]) {
        self.remove(|_, other| drafts.iter().any(|drafting| std::ptr::eq(other, &**drafting)));
    }

    /// Drops those that cannot win any more, now that a child of `passed` is in the chain.
    pub fn keep_only(&self, tip: BlockNumber, passed: Option<ProposalId>) {
        self.remove(|_, drafting| match drafting.base {
            Parent::Block(base) => base != tip,
            Parent::Proposal(base) => Some(base) == passed,
        });
    }

    pub fn sweep(&self) {
        self.remove(|since, _| since.elapsed() > DRAFT_LIFETIME);
    }

    fn remove(&self, goes: impl Fn(Instant, &Drafting) -> bool) {
        let gone: Vec<_> = self.0.lock().extract_if(.., |(since, it)| goes(*since, it)).collect();
        if !gone.is_empty() {
            crate::sched::discard(gone);
        }
    }
}
