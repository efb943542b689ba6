//! The handle to a fork, and its typed operations.

use crate::requests::cut_into_requests;
use crate::{
    Fate, Publishes,
    pipeline::{Commit, Handle, Job, Seal},
    refusals::Report,
    wire::CommitTerms,
};
use forkwood_trees::{
    Answer, AttemptId, BatchWitness, BlockNumber, Code, Entry, Error, ExpectedRoots, Field, ForkId,
    Header, Item, Leaf, LeafIndex, LowLeaf, Multiproof, Op, Proposal, Read, Result,
    SequentialWitness, TreeId, TreeState, Values, WitnessKind, Write,
};
use smallvec::SmallVec;
use tokio::sync::oneshot;

/// A private copy of a block's state on one server. Dropping the handle closes the fork, once the
/// operations already submitted have run. If their futures are dropped too, the server stops those
/// operations at once, unless they lead up to a `publish`, a seal or a commit.
///
/// Every method submits its operation **when it is called**, not when its future is awaited, and
/// operations take effect in that order. Dropping a future does not take its operation back.
/// Submitting never waits, so it is the caller that bounds how much is queued, by awaiting answers.
pub struct Fork(pub(crate) Handle);

/// Defines methods that submit one op and unwrap the one kind of answer that it can have.
macro_rules! typed {
    ($($(#[$doc:meta])* fn $name:ident($($arg:ident: $type:ty),*) -> $out:ty
        { $op:expr, $answer:pat => $value:expr })*) => {$(
        $(#[$doc])*
        pub fn $name(&self $(, $arg: $type)*) -> impl Future<Output = Result<$out>> + Send + use<> {
            let answers = self.submit(vec![$op.into()]);
            async move {
                match answers.await.pop().expect("each op has a result")? {
                    $answer => Ok($value),
                    _ => Err(Code::Unavailable.because("the server gave the wrong kind of answer")),
                }
            }
        }
    )*};
}

impl Fork {
    /// The name under which its server lists the fork.
    pub fn id(&self) -> ForkId {
        self.0.id
    }

    /// The proposal that the fork builds on, as it was when the fork was opened or last sealed.
    pub fn proposal(&self) -> Option<Proposal> {
        self.0.proposal.lock().clone()
    }

    /// The block that the fork was made from. For a fork of a proposal, the newest committed block
    /// under that when the fork was opened.
    pub fn base(&self) -> &Header {
        &self.0.base
    }

    /// The id of the server that holds the fork.
    pub fn server(&self) -> u64 {
        self.0.link.server.id
    }

    /// The id of the commit that is in doubt, or else of the next one. Once you have read it,
    /// the fork commits under that id or not at all, until a commit has given you its refusal.
    pub fn attempt(&self) -> AttemptId {
        self.0.attempts.save()
    }

    /// Waits for the commits that have been called, and says what became of them. It makes none,
    /// and its future outlives the fork.
    pub fn fate(&self) -> impl Future<Output = Result<Fate>> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Fate(reply));
        self.0.interest.in_answer(async { replied.await.map_err(|_| stopped_in_doubt()) })
    }

    /// The record of its publishes, for a wrapper that takes calls after [`close`](Self::close).
    pub fn publishes(&self) -> Publishes {
        self.0.publishes.clone()
    }

    /// Submits any number of operations, and gives one result for each.
    pub fn submit(&self, ops: Vec<Op>) -> impl Future<Output = Vec<Result<Answer>>> + Send + use<> {
        self.send_ops(ops, true)
    }

    /// Like [`submit`](Self::submit), but a publish runs whether or not the changes before it are
    /// refused.
    pub fn submit_despite_refusals(
        &self,
        ops: Vec<Op>,
    ) -> impl Future<Output = Vec<Result<Answer>>> + Send + use<> {
        self.send_ops(ops, false)
    }

    fn send_ops(
        &self,
        mut ops: Vec<Op>,
        heeds_refusals: bool,
    ) -> impl Future<Output = Vec<Result<Answer>>> + Send + use<> {
        let send = |(ops, weight): (Vec<Op>, _)| {
            let (count, (reply, replied)) = (ops.len(), oneshot::channel());
            self.send(Job::Ops { ops, weight, reply });
            (count, replied)
        };
        let is_publish = |op: &Op| matches!(op, Op::Publish);
        let (publishes, calls) = (ops.iter().any(is_publish), self.0.publishes.call(&ops));
        let mut parts = SmallVec::<[_; 1]>::new();
        while let Some(at) = ops.iter().position(is_publish).filter(|_| heeds_refusals) {
            if at > 0 {
                parts.extend(cut_into_requests(ops.drain(..at).collect()).into_iter().map(send));
            }
            ops.remove(0);
            let (reply, replied) = oneshot::channel();
            self.send(Job::Publish { first_unheard: self.0.refusals.first_unheard(), reply });
            parts.push((1, replied));
        }
        if parts.is_empty() || !ops.is_empty() {
            parts.extend(cut_into_requests(ops).into_iter().map(send));
        }
        if publishes {
            self.finish_earlier_jobs();
        }
        self.0.interest.in_answer(async move {
            let mut reports = SmallVec::<[_; 1]>::new();
            for (count, replied) in parts {
                reports.push(replied.await.unwrap_or_else(|_| vec![Err(stopped()); count].into()));
            }
            let mut all = Vec::new();
            for answers in reports.into_iter().map(Report::deliver) {
                if all.is_empty() { all = answers } else { all.extend(answers) }
            }
            calls.end(&mut all, || false);
            all
        })
    }

    /// Says that the next writes are those of a published block, so that even the first are named
    /// by their digests. If the server lacks one, the fork waits up to 180 ms for it to learn of
    /// it.
    pub fn expect_known_writes(&self) {
        self.send(Job::ExpectKnownWrites);
    }

    /// For jobs that others can see the effect of.
    fn finish_earlier_jobs(&self) {
        self.send(Job::Finish(self.0.interest.clone()));
    }

    fn send(&self, job: Job) {
        // The pipeline outlives this handle unless the runtime has stopped. The reply is then
        // dropped with the job, which its future reports.
        let _ = self.0.jobs.send(job);
    }

    typed! {
        /// Applies items to any number of trees. If one item is refused, no tree changes.
        fn write(write: Write) -> () { write, Answer::Written => () }
        /// Writes to an indexed tree one item after another, and proves each change.
        fn insert_sequential(tree: TreeId, items: Vec<Item>) -> SequentialWitness {
            Op::Insert { tree, items, witness: WitnessKind::Sequential },
            Answer::Sequential(witness) => witness
        }
        /// Writes to an indexed tree as [`WitnessKind::Batch`] describes, and proves it.
        fn insert_batch(tree: TreeId, items: Vec<Item>, subtree_height: u8) -> BatchWitness {
            Op::Insert { tree, items, witness: WitnessKind::Batch { subtree_height } },
            Answer::Batch(witness) => witness
        }
        /// Each tree's root and size, in genesis order.
        fn roots() -> Vec<TreeState> { Read::Roots, Answer::Roots(roots) => roots }
        /// Each tree's size, in genesis order. Unlike the roots, these need no hashing.
        fn sizes() -> Vec<u64> { Read::Sizes, Answer::Sizes(sizes) => sizes }
        /// The leaf at a position, or `None` past the size.
        fn leaf(tree: TreeId, index: LeafIndex) -> Option<Leaf> {
            Read::Leaf { tree, index }, Answer::Leaf(leaf) => leaf
        }
        /// The siblings of a position from the leaf level up, also past the size.
        fn path(tree: TreeId, index: LeafIndex) -> Vec<Field> {
            Read::Path { tree, index }, Answer::Path(path) => path
        }
        /// Finds the leaf of an indexed tree with the largest key that is at most `key`.
        fn low_leaf(tree: TreeId, key: Field) -> LowLeaf {
            Read::LowLeaf { tree, key }, Answer::LowLeaf(low) => low
        }
        /// For each value or key, the lowest index at or after `from` that holds it.
        fn find(tree: TreeId, values: Vec<Field>, from: LeafIndex) -> Vec<Option<LeafIndex>> {
            Read::Find { tree, values, from }, Answer::Find(indices) => indices
        }
        /// Each key's leaf or low leaf. With `paths`, each is a proof. An append-only tree gives
        /// the first leaf with each value, or [`Entry::NONE`].
        fn get(tree: TreeId, keys: Vec<Field>, paths: bool) -> Vec<Entry> {
            Read::Get { tree, keys, paths }, Answer::Get(entries) => entries
        }
        /// The proofs of [`get`](Self::get) as one, in far fewer bytes.
        fn multiproof(tree: TreeId, keys: Vec<Field>) -> Multiproof {
            Read::Multiproof { tree, keys }, Answer::Multiproof(proof) => proof
        }
        /// Each key's value, or `None` if the tree lacks it.
        fn values(tree: TreeId, keys: Vec<Field>) -> Values {
            Read::Values { tree, keys }, Answer::Values(values) => values
        }
        /// The block that added each leaf, or `None` for one that the fork's base lacks.
        fn leaf_block(tree: TreeId, indices: Vec<LeafIndex>) -> Vec<Option<BlockNumber>> {
            Read::LeafBlock { tree, indices }, Answer::LeafBlock(blocks) => blocks
        }
        /// Saves the state of all trees, and gives the number of open checkpoints.
        fn checkpoint() -> u32 { Op::Checkpoint, Answer::Depth(depth) => depth }
        /// Ends the newest checkpoint and undoes the writes since. Gives the number still open.
        fn revert() -> u32 { Op::Revert, Answer::Depth(depth) => depth }
        /// Ends the newest checkpoint and keeps the writes since. Gives the number still open.
        fn keep() -> u32 { Op::Keep, Answer::Depth(depth) => depth }
        /// Lets every client's forks share the work of this fork as it now stands. A proposer calls
        /// it when its block is final. It changes no answer.
        ///
        /// Like a [`commit`](Self::commit), it is refused behind a refusal that you have yet to
        /// hear. After `outcome_unknown` the fork may be published.
        fn publish() -> () { Op::Publish, Answer::Written => () }
    }

    /// Renews the lease once, as any operation does. Unlike those, it fails alone if the fork's
    /// server is out of reach, and the fork is not given up.
    pub fn keep_alive(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Renew(reply));
        self.0.interest.in_answer(async {
            let answers = replied.await.map_err(|_| stopped())?.deliver();
            answers.into_iter().try_for_each(|answer| answer.map(drop))
        })
    }

    /// Makes the writes since the fork's base a proposal, on which the fork then goes on.
    ///
    /// It is refused as `invalid_argument` while a checkpoint is open, on top of 64 uncommitted
    /// proposals, and like a [`commit`](Self::commit) behind a refusal. The fork stays usable.
    pub fn seal(&self) -> impl Future<Output = Result<Proposal>> + Send + use<> {
        self.send_seal(self.0.refusals.first_unheard())
    }

    /// Like [`seal`](Self::seal), whether or not the changes before it are refused.
    pub fn seal_despite_refusals(&self) -> impl Future<Output = Result<Proposal>> + Send + use<> {
        self.send_seal(u64::MAX)
    }

    fn send_seal(
        &self,
        first_unheard: u64,
    ) -> impl Future<Output = Result<Proposal>> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Seal(Seal { first_unheard, reply }));
        self.finish_earlier_jobs();
        async { replied.await.map_or_else(|_| Err(stopped()), Report::deliver) }
    }

    /// Makes the fork the next block, if its base is still the tip.
    ///
    /// It is refused as `invalid_argument` if an earlier change is refused, and the future that
    /// says so had not finished when this was called. The fork stays usable.
    ///
    /// After `outcome_unknown` the fork is frozen, and calling this again gives the true outcome,
    /// even if the fork's server has died. Once it has succeeded it keeps giving that block.
    pub fn commit(&self, metadata: Vec<u8>) -> impl Future<Output = Result<Header>> + Send + use<> {
        self.commit_expecting(metadata, ExpectedRoots::default())
    }

    /// Like [`commit`](Self::commit), but refused as `invalid_argument` unless the fork has
    /// `roots`. If an earlier commit has won, that refusal names its block.
    pub fn commit_expecting(
        &self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        let terms = CommitTerms { metadata, roots: roots.clone(), if_version: None };
        with_roots(roots, self.commit_on(terms))
    }

    pub(crate) fn commit_on(
        &self,
        terms: CommitTerms,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        self.send_commit(terms, self.0.refusals.first_unheard())
    }

    /// Like [`commit_expecting`](Self::commit_expecting), for a caller that wants the block whether
    /// or not the changes before it are refused.
    pub fn commit_despite_refusals(
        &self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        let terms = CommitTerms { metadata, roots: roots.clone(), if_version: None };
        with_roots(roots, self.send_commit(terms, u64::MAX))
    }

    fn send_commit(
        &self,
        terms: CommitTerms,
        first_unheard: u64,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        let attempts = self.0.attempts.clone();
        self.send(Job::Commit(Commit { terms, first_unheard, bound_to: attempts.saved(), reply }));
        self.finish_earlier_jobs();
        async move {
            let verdict = replied.await.map_err(|_| stopped_in_doubt())?.deliver();
            verdict.inspect_err(|failure| attempts.hear(failure))
        }
    }

    /// Like dropping the fork, but the future tells when the server has let go of it.
    pub fn close(self) -> impl Future<Output = ()> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        self.send(Job::Close { _done: reply });
        async { replied.await.unwrap_or_default() }
    }
}

/// A fork's verdict as its caller gets it. The layers below must still see that the fork has won.
pub(crate) async fn with_roots(
    roots: ExpectedRoots,
    verdict: impl Future<Output = Result<Header>>,
) -> Result<Header> {
    roots.check_won(verdict.await?)
}

fn stopped() -> Error {
    Code::ForkNotFound.because("the client's runtime has stopped")
}

fn stopped_in_doubt() -> Error {
    Code::OutcomeUnknown.because(stopped().message)
}
