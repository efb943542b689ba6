//! A fork: a view that takes operations in order, with checkpoints, a lease and a budget.

mod meanwhile;
mod memory;
mod queued;
mod seal;
mod state;
mod together;
mod watcher;

pub use memory::Cost;
pub use watcher::ForkWatcher;

use crate::forest::{Forest, kept_paths::Expecting};
use crate::owner::Owner;
use crate::proposal::{Proposals, Sealed};
use crate::publish::Publications;
use crate::view::{ChangeCounts, View, encode_steps, stretches};
use forkwood_sched::{Share, unless_reads_hang};
use forkwood_state::command::{Candidate, check_metadata};
use forkwood_trees::{
    Answer, AttemptId, Code, ExpectedRoots, Op, Parent, Proposal, ProposalId, Read, Result,
    TreeState,
};
use memory::Estimator;
use state::State;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// A request with more items than this is bulk work from the start.
const LONG_REQUEST_ITEMS: usize = 8192;

/// A private, writable view: it sees its base and its own writes, and nothing else. Dropping it
/// closes it.
pub struct Fork {
    watcher: ForkWatcher,
    forest: Weak<Forest>,
    estimator: Estimator,
    proposals: Arc<Proposals>,
    expecting: Option<Expecting>,
    #[doc(hidden)]
    pub proposal: Option<Proposal>,
    /// The attempt of a `Store::commit` whose caller has not had its verdict.
    #[doc(hidden)]
    pub unanswered_commit: Option<AttemptId>,
    /// Whether it was opened without the right to commit. Its proposals say so.
    #[doc(hidden)]
    pub is_untrusted: bool,
}

impl Fork {
    /// With a `parent`, the view is on that proposal's block.
    #[doc(hidden)]
    pub fn new(
        view: View,
        parent: Option<Arc<Sealed>>,
        proposals: Arc<Proposals>,
        publications: Arc<Publications>,
    ) -> Self {
        let forest = Arc::downgrade(&view.block.forest);
        let kinds = view.block.forest.genesis.trees.iter().map(|spec| spec.kind).collect();
        Self {
            watcher: ForkWatcher::new(State::new(view, parent, publications)),
            forest,
            estimator: Estimator::new(kinds),
            proposals,
            expecting: None,
            proposal: None,
            unanswered_commit: None,
            is_untrusted: false,
        }
    }

    /// Says whose fork it is. Call it before the first write. A fork that is lost says so at its
    /// next use, since here that would pass for the loss of what it is opened on.
    pub fn set_owner(&mut self, owner: Owner) -> Result<()> {
        self.watcher.with_state(|state| state.set_owner(owner)).unwrap_or(Ok(()))
    }

    /// Says that the fork only checks others' blocks, whatever its owner may do. Like a reader's, it
    /// then waits for a published block that it retraces. Call it after [`Self::set_owner`].
    pub fn expect_no_building(&mut self) {
        self.watcher.with_state(State::expect_no_building);
    }

    /// Says that a builder reads for this fork on that `share`, also at its base. On a spread state,
    /// long lists of values then bring what writes to their keys would have to fetch.
    pub fn expect_reads_on(&mut self, share: &Share) {
        let id = self.id();
        let expect = |state: &mut State| {
            let (forest, identity) = (&state.view.block.forest, state.owner.publisher()?);
            (!forest.base.searches_alone()).then(|| forest.kept_paths.expect(share, identity, id))
        };
        self.expecting = self.watcher.with_state(expect).flatten();
    }

    /// The memory that `ops` may need. Ask when the requests before them have run.
    pub fn cost_of(&self, ops: &[Op]) -> Cost {
        self.estimator.cost_of(ops, self.watcher.unhashed_changes())
    }

    /// `Store::fork_bytes` of its store.
    pub fn all_forks_bytes(&self) -> u64 {
        self.forest.upgrade().map_or(0, |forest| forest.fork_bytes.load(Relaxed))
    }

    #[doc(hidden)]
    pub fn belongs_to(&self, forest: &Arc<Forest>) -> bool {
        self.forest.ptr_eq(&Arc::downgrade(forest))
    }

    /// A handle with which another task can observe or end this fork.
    pub fn watcher(&self) -> ForkWatcher {
        self.watcher.clone()
    }

    /// Runs `ops` in order and gives one answer for each. Adjacent reads run as one batch.
    ///
    /// A refused write changes nothing. One that fails for any reason but its content ends the
    /// fork, so that nothing behind it runs. So does dropping this future before it is done, and
    /// waiting 8 s while a read of the disk hangs.
    pub async fn run(&mut self, ops: &[Op]) -> Vec<Result<Answer>> {
        self.run_as(&Share::default(), ops.to_vec()).await
    }

    /// [`Fork::run`] on a client's share of the CPU.
    pub async fn run_as(&mut self, share: &Share, ops: Vec<Op>) -> Vec<Result<Answer>> {
        let count = ops.len();
        let answers = unless_reads_hang(self.run_to_end(share, ops)).await;
        answers.unwrap_or_else(|hang| vec![Err(self.revoke(&hang.message)); count])
    }

    async fn run_to_end(&mut self, share: &Share, ops: Vec<Op>) -> Vec<Result<Answer>> {
        if ops.iter().any(|op| !matches!(op, Op::Read(_))) {
            self.end_if_commit_is_unanswered();
        }
        let (state, count) = (self.watcher.take(), ops.len());
        if let Ok(state) = &state {
            state.renew_lease(&self.proposals);
        }
        let is_long = ops.iter().map(item_count).sum::<usize>() > LONG_REQUEST_ITEMS;
        let has_roots = ops.iter().any(|op| matches!(op, Op::Read(Read::Roots) | Op::Publish));
        self.expecting.iter().for_each(|expecting| expecting.note_writes(&ops));
        let run = async move {
            let mut answers = Vec::with_capacity(count);
            let ran = async {
                let mut state = state?;
                state.retraced.clear();
                let mut left_to_round = <_>::default();
                for stretch in stretches(&ops) {
                    let ops = &ops[..answers.len() + stretch.len()];
                    left_to_round = state.run_stretch(ops, &mut answers).await?;
                }
                state.count_down_foreseen();
                state.hash_early(left_to_round);
                Ok(state)
            };
            (ran.await, answers)
        };
        let run = Box::pin(run);
        let (ran, mut answers) =
            if is_long { share.run_in_bulk(run).await } else { share.run(run).await };
        match ran {
            Ok(state) => self.watcher.put_back(state),
            Err(error) => answers.resize(count, Err(self.watcher.end(error))),
        }
        self.expecting.iter().filter(|_| has_roots).for_each(Expecting::note_roots);
        answers
    }

    /// Whether the op at this place in the last run was a write of only a published block's items.
    #[doc(hidden)]
    pub fn has_retraced(&self, place: usize) -> bool {
        self.watcher.with_state(|state| state.retraced.contains(&place)).unwrap_or(false)
    }

    /// Call it before a change, for which the earlier commit's verdict could not answer.
    fn end_if_commit_is_unanswered(&mut self) {
        if self.unanswered_commit.take().is_some() {
            self.revoke("it was changed after an abandoned commit, which may have made a block");
        }
    }

    /// [`Fork::run`] for one operation.
    pub async fn run_one(&mut self, op: impl Into<Op>) -> Result<Answer> {
        self.run(&[op.into()]).await.pop().expect("one answer an operation")
    }

    /// Lets every client's forks share the work of this fork as it now stands, here and on the
    /// store's peers, and starts the proof that its commit would otherwise wait for.
    pub async fn publish(&mut self) -> Result<()> {
        self.run_one(Op::Publish).await.map(drop)
    }

    /// Refuses as `invalid_argument` unless the fork has these roots. Call it before a commit.
    pub async fn check_roots(&mut self, share: &Share, expected: &ExpectedRoots) -> Result<()> {
        if expected.0.is_empty() {
            return Ok(());
        }
        expected.check(&self.roots(share).await?)
    }

    async fn roots(&mut self, share: &Share) -> Result<Vec<TreeState>> {
        let answers = unless_reads_hang(self.run_to_end(share, vec![Read::Roots.into()])).await;
        let mut answers = answers.inspect_err(|hang| drop(self.revoke(&hang.message)))?;
        let Answer::Roots(trees) = answers.pop().expect("one answer an operation")? else {
            unreachable!("a read has the answer of its name");
        };
        Ok(trees)
    }

    /// How large a block it would make.
    pub fn change_counts(&mut self) -> Result<ChangeCounts> {
        let state = self.watcher.take()?;
        let counts = state.view.change_counts();
        self.watcher.put_back(state);
        Ok(counts)
    }

    /// What [`Fork::commit_command`] offers, for a fork of a block.
    pub async fn propose(&mut self, attempt: AttemptId, metadata: Vec<u8>) -> Result<Candidate> {
        match self.candidate(attempt, metadata).await? {
            (candidate, None) => Ok(candidate),
            _ => Err(Code::InvalidArgument.because("a fork of a proposal needs `commit_command`")),
        }
    }

    /// The fork's proved content, and the proposal that it builds on.
    async fn candidate(
        &mut self,
        attempt: AttemptId,
        metadata: Vec<u8>,
    ) -> Result<(Candidate, Option<ProposalId>)> {
        check_metadata(&metadata)?;
        let mut state = self.watcher.take()?;
        let proving = async {
            let (trees, draft) = state.prove().await?;
            let View { block, cursors, .. } = &state.view;
            let steps = match state.published_steps() {
                Some(steps) => [&draft.digest.preamble()[..], &steps].concat().into(),
                None => encode_steps(block, cursors, draft.digest.preamble()).await,
            };
            let parent = if let Parent::Proposal(id) = block.name() { Some(id) } else { None };
            Ok((Candidate { attempt, base: block.header.number, trees, metadata, steps }, parent))
        };
        // Work that was dropped half way leaves no state to go on from.
        let proved = unless_reads_hang(proving).await;
        let proved = proved.inspect_err(|hang| drop(self.revoke(&hang.message)))?;
        self.after_proof(state, proved)
    }

    /// A proof may be the first to find that the block under the fork's proposal has gone.
    fn after_proof<T>(&self, state: State, proved: Result<T>) -> Result<T> {
        self.watcher.put_back(state);
        self.touch()?;
        proved.map_err(|error| match error.code {
            Code::BlockPruned => self.watcher.end(error),
            _ => error,
        })
    }
}

impl std::ops::Deref for Fork {
    type Target = ForkWatcher;

    fn deref(&self) -> &ForkWatcher {
        &self.watcher
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        self.revoke("it was closed");
    }
}

fn item_count(op: &Op) -> usize {
    match op {
        Op::Write(write) => write.item_count(),
        Op::Insert { items, .. } => items.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use crate::owner::Owner;
    use crate::testing::TestChain;
    use forkwood_state::options::Options;
    use forkwood_trees::{Field, Op, Read, TreeId, Write};

    #[tokio::test]
    async fn a_run_of_reverts_hashes_only_a_few_of_the_points_that_it_passes() {
        let chain = TestChain::empty(Options::default());
        let build = async |transactions: u64| {
            let mut fork = chain.fork();
            fork.set_owner(Owner::Builder(transactions.to_string())).unwrap();
            for number in 0..transactions {
                let keys = (4 * number..4 * number + 4).map(Field::from_noise);
                fork.run_one(Op::Checkpoint).await.unwrap();
                fork.run_one(Write::default().with(TreeId::NULLIFIERS, keys)).await.unwrap();
            }
            (fork.run_one(Read::Roots).await.unwrap(), fork)
        };
        let ((_, mut fork), mut hashed_points) = (build(1000).await, 0);
        for _ in 0..500 {
            fork.run_one(Op::Revert).await.unwrap();
            hashed_points += u32::from(fork.unhashed_changes() == 0);
        }
        assert!(hashed_points < 10, "{hashed_points} reverts have hashed");
        // A try from here starts with the hashes of all before it.
        fork.run_one(Op::Checkpoint).await.unwrap();
        assert_eq!(fork.unhashed_changes(), 0);
        assert_eq!(fork.run_one(Read::Roots).await.unwrap(), build(500).await.0);
    }
}
