//! What a fork holds, and how each operation changes it.

use super::memory::{CHECKPOINT_BYTES, LEAF_BYTES};
use super::together::Span;
use crate::drafts::{Draft, Drafting};
use crate::forest::charge::Charge;
use crate::owner::Owner;
use crate::proposal::{Proposals, Sealed};
use crate::publish::{Patience, Publications, PublishedCopy, check_size};
use crate::trail::{Behind, Cursor, Holding, UndoneHashes};
use crate::view::{Arrived, Deferred, Fetching, LookAhead, MAX_CHANGES, View};
use crate::weight::Weight;
use bytes::Bytes;
use forkwood_sched::{Background, Share, TimeSlice, idle_cores};
use forkwood_state::base::fetched::Retained;
use forkwood_trees::{Answer, Code, MAX_PROPOSAL_DEPTH, Op, Read, Result, TreeState};
use futures::{FutureExt, TryFutureExt};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// A change that no holder of a spread base answers ends its fork. So it waits this much longer than
/// a read, whose wait a break of 5 s and the new connection after it can use up.
const WAIT_FOR_HOLDERS: Duration = Duration::from_secs(3);

/// Half of what a view sends at a time.
const LARGE_WRITE_ITEMS: usize = 1024;

pub(super) struct State {
    pub view: View,
    /// The proposal whose block the view is on.
    parent: Option<Arc<Sealed>>,
    pub publications: Arc<Publications>,
    patience: Patience,
    /// The coming requests that have been looked ahead to, from the next on.
    pub foreseen: VecDeque<Foreseen>,
    checkpoints: Vec<Checkpoint>,
    /// By tree, once it has worked during a round.
    pub behind: Vec<Behind>,
    /// One for each tree during a run of reverts. They fit no cursor that has moved on since.
    undone_hashes: Vec<UndoneHashes>,
    /// The memory of writes that were reverted or refused, and that the trails keep for as long as
    /// this fork.
    pub undone_bytes: u64,
    pub owner: Owner,
    /// The proof of the fork as it now stands, if one was started and is still kept.
    pub drafting: Weak<Drafting>,
    /// What it last published.
    published: Option<Arc<PublishedCopy>>,
    is_published: bool,
    /// The places in the last request of the writes that only followed a published block.
    pub retraced: Vec<usize>,
}

/// Consecutive requests that have been looked ahead to.
pub(super) struct Foreseen {
    /// `None` if they need nothing of the base.
    pub look_ahead: Option<LookAhead>,
    pub requests_left: usize,
    /// Whether the keys of their writes were asked for.
    pub has_keys: bool,
    pub _memory: Box<dyn Send + Sync>,
}

/// The saved cursors of a fork. It counts against the budget for all forks for as long as it is
/// open.
struct Checkpoint {
    cursors: Vec<Cursor>,
    _charge: Charge,
    /// The charges of this checkpoint and of all before it.
    stack_bytes: u64,
}

impl Checkpoint {
    /// A checkpoint at `view`. It is charged for the old hashes that the checkpoint before it keeps
    /// alive.
    fn of(view: &View, previous: Option<&Self>) -> Result<Self> {
        let forest = &view.block.forest;
        forest.check_room_for_forks()?;
        let pairs = view.cursors.iter().zip(previous.iter().flat_map(|it| &it.cursors));
        let replaced =
            pairs.map(|(new, old)| new.bytes_replaced_since(old, view.block.size(new.tree)));
        let bytes = CHECKPOINT_BYTES + replaced.sum::<u64>();
        Ok(Self {
            cursors: view.cursors.clone(),
            _charge: forest.charge(bytes),
            stack_bytes: bytes + previous.map_or(0, |it| it.stack_bytes),
        })
    }
}

impl State {
    pub fn new(
        mut view: View,
        parent: Option<Arc<Sealed>>,
        publications: Arc<Publications>,
    ) -> Self {
        view.cursors.iter_mut().for_each(|cursor| cursor.is_budgeted = true);
        Self {
            view,
            parent,
            publications,
            patience: Patience::default(),
            foreseen: VecDeque::new(),
            checkpoints: Vec::new(),
            behind: Vec::new(),
            undone_hashes: Vec::new(),
            undone_bytes: 0,
            owner: Owner::default(),
            drafting: Weak::new(),
            published: None,
            is_published: false,
            retraced: Vec::new(),
        }
    }

    pub fn set_owner(&mut self, owner: Owner) -> Result<()> {
        if self.view.cursors.iter().any(|cursor| cursor.count > 0) || !self.checkpoints.is_empty() {
            return Err(Code::InvalidArgument.because("a fork gets its owner before any change"));
        }
        for cursor in &mut self.view.cursors {
            cursor.audience = owner.audience();
        }
        self.patience = Patience::of(&owner);
        self.owner = owner;
        Ok(())
    }

    pub fn expect_no_building(&mut self) {
        self.patience = Patience::of(&Owner::anyone());
    }

    /// Renews the lease on the proposal that the fork builds on, as every use of the fork does.
    pub fn renew_lease(&self, proposals: &Proposals) {
        if let Some(parent) = &self.parent {
            proposals.renew(parent, &self.owner);
        }
    }

    /// Turns the view, which is hashed and has these `trees`, into a proposal, and starts again on
    /// that.
    pub fn seal(
        &mut self,
        trees: Vec<TreeState>,
        proposals: &Proposals,
        is_untrusted: bool,
    ) -> Result<Arc<Sealed>> {
        if !self.checkpoints.is_empty() {
            return Err(
                Code::InvalidArgument.because("a fork with an open checkpoint cannot be sealed")
            );
        }
        if self.parent.iter().flat_map(Sealed::uncommitted).count() >= MAX_PROPOSAL_DEPTH {
            let message =
                format!("at most {MAX_PROPOSAL_DEPTH} proposals in a row can be uncommitted");
            return Err(Code::InvalidArgument.because(message));
        }
        self.view.block.forest.check_room_for_forks()?;
        let (view, parent, owner) = (self.view.clone(), self.parent.clone(), self.owner.clone());
        let sealed =
            Sealed::new(proposals.new_id(), view, parent, trees, Some(owner.clone()), is_untrusted);
        if let Some(drafting) = self.drafting.upgrade().filter(|_| self.is_published) {
            let publisher = owner.publisher().unwrap_or_default();
            sealed.keep_layer(drafting, publisher, self.published.clone());
        }
        let mut start = sealed.start();
        start.anchor = Some(self.view.base().clone());
        *self = Self::new(start, Some(sealed.clone()), self.publications.clone());
        self.set_owner(owner)?;
        self.renew_lease(proposals);
        Ok(sealed)
    }

    /// Waits for a publication that `ops` retrace, and fetches what they need from other servers.
    pub async fn prefetch(&mut self, ops: &[Op], arrived: Option<Arrived<'_>>) -> Retained {
        let writes = ops.iter().filter_map(Op::as_write);
        self.publications.wait_if_retraced(&self.view, writes.clone(), &mut self.patience).await;
        let look_ahead = self.foreseen.front().and_then(|it| it.look_ahead.as_ref());
        let fetching = Fetching { look_ahead, arrived, may_revert: ops.contains(&Op::Revert) };
        self.view.prefetch(writes, ops.iter().filter_map(as_read), fetching).await
    }

    /// An error ends the fork. The operations that have no answer by then did not run.
    pub async fn run(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) -> Result<()> {
        let mut time_slice = TimeSlice::new();
        let mut end_of_span = 0;
        while answers.len() < ops.len() {
            time_slice.yield_if_due().await;
            let done = answers.len();
            if !self.undone_hashes.is_empty() && !matches!(ops[done], Op::Revert | Op::Keep) {
                Box::pin(self.end_run_of_reverts()).await;
            }
            if done >= end_of_span {
                let span = Span::at_start_of(&ops[done..]);
                end_of_span = done + span.ops;
                if span.has_many_moments {
                    Box::pin(self.try_together(&ops[..end_of_span], answers)).await;
                    continue;
                }
            }
            if let Err(error) = self.run_next(ops, answers).await {
                let base = &self.view.block.forest.base;
                if error.code != Code::Unavailable
                    || !Box::pin(base.hears_holders_within(WAIT_FOR_HOLDERS)).await
                {
                    return Err(error);
                }
                Box::pin(self.run_next(ops, answers)).await?;
            }
            self.check_still_valid(&answers[done..]).inspect_err(|_| answers.truncate(done))?;
        }
        Ok(())
    }

    async fn end_run_of_reverts(&mut self) {
        for (cursor, undone) in self.view.cursors.iter_mut().zip(self.undone_hashes.drain(..)) {
            cursor.hash_back(undone, &self.view.block).await;
        }
    }

    /// Runs the next change, or the next run of reads. After `unavailable` nothing has changed.
    async fn run_next(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) -> Result<()> {
        let (done, ops) = (answers.len(), &ops[answers.len()..]);
        let reads: SmallVec<[&Read; 16]> = ops.iter().map_while(as_read).collect();
        // Of the changes, only an insert defers work, and so can fail after it has been made.
        let saved = matches!(ops[0], Op::Insert { .. }).then(|| self.view.cursors.clone());
        let mut deferred = Deferred::default();
        if reads.is_empty() {
            self.change_or_refuse(&ops[0], &mut deferred, answers).await?;
        } else {
            self.view.read(&reads, answers).await;
        }
        if !deferred.is_empty() {
            let settled = Box::pin(self.view.settle(deferred, answers)).await;
            settled.inspect_err(|_| {
                answers.truncate(done);
                saved.into_iter().for_each(|saved| self.go_back(saved));
            })?;
        }
        Ok(())
    }

    /// An error ends the fork. The paths of an insert's answer are left to `deferred`.
    pub async fn change_or_refuse(
        &mut self,
        op: &Op,
        deferred: &mut Deferred,
        answers: &mut Vec<Result<Answer>>,
    ) -> Result<()> {
        match self.change(op, answers.len(), deferred).await {
            Err(error) if !error.code.is_about_content() => return Err(error),
            answer => answers.push(answer),
        }
        Ok(())
    }

    /// Fails if the view was revoked while it gave these answers.
    pub fn check_still_valid(&self, answers: &[Result<Answer>]) -> Result<()> {
        // The holders of a spread base may have folded past a view that is still valid here.
        let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
        let pruned = errors.find(|error| error.code == Code::BlockPruned).cloned();
        self.view.block.if_still_valid(pruned.map_or(Ok(()), Err))?;
        self.view.check_not_revoked()
    }

    /// After an error the cursors are where they were.
    async fn change(&mut self, op: &Op, place: usize, deferred: &mut Deferred) -> Result<Answer> {
        if matches!(op, Op::Write(_) | Op::Insert { .. } | Op::Match(_) | Op::Revert) {
            self.drafting = Weak::new();
            self.is_published = false;
        }
        match op {
            Op::Write(write) => {
                self.check_budget(write.item_count())?;
                if !self.view.follow_published(write) {
                    let saved = self.view.cursors.clone();
                    let written = Box::pin(self.view.write(write)).await;
                    written.inspect_err(|_| self.go_back(saved))?;
                    if write.item_count() >= LARGE_WRITE_ITEMS {
                        Box::pin(self.hash_streamed()).await;
                    }
                }
                let mut lists = write.trees.iter().filter(|(_, items)| !items.is_empty());
                if lists.all(|(tree, _)| self.view.cursors[tree.at()].is_on_published()) {
                    self.retraced.push(place);
                }
                self.check_budget(0).map(|()| Answer::Written)
            }
            Op::Match(digests) => {
                // A request holds memory while it runs, so it waits for one announcement at most.
                let following =
                    self.publications.follow_digests(&mut self.view, digests, place == 0);
                if !Box::pin(following).await {
                    let why = "no published block has these digests, so send the writes";
                    return Err(Code::InvalidArgument.because(why));
                }
                self.check_budget(0).map(|()| Answer::Written)
            }
            Op::Insert { tree, items, witness } => {
                self.check_budget(items.len())?;
                let saved = self.view.cursors.clone();
                let inserting = self.view.insert(*tree, items, *witness, place, deferred);
                let answer = Box::pin(inserting).await.inspect_err(|_| self.go_back(saved))?;
                self.check_budget(0).map(|()| answer)
            }
            Op::Checkpoint => {
                self.checkpoints.push(Checkpoint::of(&self.view, self.checkpoints.last())?);
                self.check_budget(0).map(|()| self.depth())
            }
            Op::Revert | Op::Keep => {
                let none = || Code::NoCheckpoint.because("the fork has no open checkpoint");
                let mut saved = self.checkpoints.pop().ok_or_else(none)?;
                if *op == Op::Revert {
                    self.undone_hashes.resize_with(saved.cursors.len(), Default::default);
                    let pairs = saved.cursors.iter_mut().zip(&self.view.cursors);
                    for ((saved, tried), undone) in pairs.zip(&mut self.undone_hashes) {
                        Box::pin(saved.revert_from(tried, undone, &self.view.block)).await;
                        tried.leave_for_others(saved, &self.view.block);
                    }
                    self.go_back(std::mem::take(&mut saved.cursors));
                }
                Ok(self.depth())
            }
            Op::Publish => Box::pin(self.publish()).await.map(|()| Answer::Written),
            Op::Read(_) => unreachable!("reads are run in batches"),
        }
    }

    /// Not for a reader, which soon has the hashes of a published block, nor for a write that may be
    /// reverted.
    async fn hash_streamed(&mut self) {
        if self.owner.publisher().is_some() && self.checkpoints.is_empty() {
            for cursor in &mut self.view.cursors {
                cursor.hash_streamed(&self.view.block, idle_cores).await;
            }
        }
    }

    async fn publish(&mut self) -> Result<()> {
        let is_done = self.is_published && self.drafting.strong_count() > 0;
        let Some(publisher) = self.owner.publisher().filter(|_| !is_done) else { return Ok(()) };
        check_size(&self.view)?;
        let trees = self.view.roots().await?;
        let published = self.publications.publish(&self.view, trees, publisher, Share::current());
        if let Some((drafting, copy)) = published.await {
            self.drafting = Arc::downgrade(&drafting);
            self.published = Some(copy);
            self.is_published = true;
        }
        Ok(())
    }

    /// Takes over what has been published and proved of `sealed`, whose writes the view has.
    pub fn take_work_of(&mut self, sealed: &Sealed) {
        self.drafting = sealed.drafting().as_ref().map(Arc::downgrade).unwrap_or_default();
        self.published = sealed.published_copy();
        self.is_published = self.published.is_some();
    }

    /// The fork's steps, if it has made or retraced a publication that has encoded them.
    pub fn published_steps(&self) -> Option<Bytes> {
        let ends = self.published.as_ref().filter(|_| self.is_published).and_then(|it| it.ends());
        self.publications.steps_ending_at(ends.as_ref().unwrap_or(&self.view.cursors))
    }

    /// The fork's roots and its layer, once they are proved.
    pub async fn prove(&mut self) -> Result<(Vec<TreeState>, Arc<Draft>)> {
        self.end_run_of_reverts().await;
        let trees = match self.view.vouched_roots() {
            Some(trees) => trees,
            None => self.view.roots().await?,
        };
        // Validators that race the proposer have only retraced what was proved.
        let View { block, cursors, .. } = &self.view;
        let is_retraced = cursors.iter().all(Cursor::is_on_proved_segment);
        let published = || block.forest.drafts.find(block.name(), &trees).filter(|_| is_retraced);
        // A peer's layer has leaves that hash to these roots, which says nothing of this trail.
        let own = self.drafting.upgrade().filter(|it| is_retraced || !it.is_of_a_peer());
        // A proof that could not read a record may be able to now.
        if let Some(started) = own.or_else(published)
            && let Some(draft) = started.wait().await
            && draft.is_proved
        {
            // One that was run here for a peer's publication has been hashed only once.
            if self.publications.has_peers() {
                let proofs = self.view.cursors.iter().map(Cursor::proved).collect();
                let confirmed = Box::pin(self.view.confirm(&draft, proofs)).await;
                confirmed.inspect_err(|_| self.view.block.forest.drafts.forget(&[started]))?;
            }
            return Ok((trees, draft));
        }
        self.view.check_not_revoked()?;
        let trees = self.view.roots().await?;
        let (view, states) = (self.view.clone(), trees.clone());
        let proving = match self.publications.has_peers() {
            true => async move { view.prove_and_confirm(&states).await }.boxed(),
            false => async move { view.prove(&states).await }.boxed(),
        };
        let job = Background::start(None, proving.map_ok(Arc::new));
        let (block, states) = (&self.view.block, trees.clone());
        let weight = Weight::of(self.view.bytes());
        let drafting = Drafting {
            base: block.name(),
            trees: states,
            weight,
            job,
            is_origin_silent: None,
            is_wanted: <_>::default(),
        };
        let drafting = block.forest.drafts.add(drafting);
        self.drafting = Arc::downgrade(&drafting);
        let draft = drafting.job.wait().await?;
        let committer = self.owner.publisher().unwrap_or_default();
        self.drafting = Arc::downgrade(&block.forest.drafts.keep_once(drafting, committer));
        Ok((trees, draft))
    }

    fn go_back(&mut self, cursors: Vec<Cursor>) {
        let before = self.view.bytes();
        self.view.cursors = cursors;
        // Nobody would be charged for what was hashed past them.
        let pairs = self.view.cursors.iter_mut().zip(self.behind.drain(..));
        pairs.for_each(|(cursor, behind)| cursor.take_over(&behind));
        let undone = self.undone_bytes + before.saturating_sub(self.view.bytes());
        let kept = self.view.cursors.iter().map(Cursor::bytes_left_behind).sum();
        self.undone_bytes = undone.min(kept);
    }

    fn depth(&self) -> Answer {
        Answer::Depth(self.checkpoints.len() as u32)
    }

    pub fn bytes(&self) -> u64 {
        self.view.bytes() + self.undone_bytes + self.checkpoint_bytes()
    }

    fn checkpoint_bytes(&self) -> u64 {
        self.checkpoints.last().map_or(0, |last| last.stack_bytes)
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let own = Holding { id: self.checkpoints.as_ptr().addr(), bytes: self.checkpoint_bytes() };
        let mut holdings = vec![own];
        for (tree, mut later) in self.view.cursors.iter().enumerate() {
            holdings.extend(later.holdings());
            for saved in self.checkpoints.iter().rev().map(|it| &it.cursors[tree]) {
                if !saved.shares_segment_with(later) {
                    holdings.extend(saved.holdings());
                    later = saved;
                }
            }
        }
        holdings.extend(self.parent.iter().flat_map(Sealed::holdings));
        holdings.retain(|holding| holding.bytes > 0);
        holdings.sort_unstable();
        holdings.dedup_by_key(|holding| holding.id);
        holdings
    }

    fn check_budget(&self, new_items: usize) -> Result<()> {
        let budget = self.view.block.forest.options.budgets().fork_budget_bytes;
        // A write past the limit on items is refused for that, which does not end the fork.
        let new_items = if new_items > crate::view::MAX_WRITE_ITEMS { 0 } else { new_items as u64 };
        if self.bytes() + new_items * LEAF_BYTES > budget
            || self.view.cursors.iter().any(|cursor| cursor.count > MAX_CHANGES)
        {
            Err(Code::Overloaded.because(format!("it passed its budget of {budget} bytes")))
        } else {
            Ok(())
        }
    }
}

pub(super) fn as_read(op: &Op) -> Option<&Read> {
    if let Op::Read(read) = op { Some(read) } else { None }
}
