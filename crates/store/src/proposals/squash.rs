//! Squashing: making one block of a proposal and its uncommitted ancestors.
//!
//! Each of them is proved against its parent's roots, most often as it is published. So the merge
//! of their layers follows from the roots of the block under them. Only the old
//! groups that may have been written back are hashed, if this server has never read them.

use crate::commit::apply::Prepared;
use crate::proposals::{Found, ProposalHandle};
use crate::{Inner, Store};
use forkwood_forks::drafts::{Draft, Drafting};
use forkwood_forks::proposal::Sealed;
use forkwood_forks::view::{ChangeCounts, MAX_CHANGES, View, encode_steps, join_steps};
use forkwood_sched::{self as sched, Background};
use forkwood_state::chain::refusal::Refusal;
use forkwood_state::command::{Candidate, Command, Links, Squash, Verdict, check_metadata};
use forkwood_state::layer::digest::LayerDigest;
use forkwood_trees::{AttemptId, Code, Error, Parent, ProposalId, Result, TreeState};
use futures::future::{join_all, try_join_all};
use std::sync::Arc;

impl Store {
    /// Fails as `stale_base` if the block of a descendant has absorbed the proposal. Unlike a
    /// commit, this needs no copy of it.
    pub async fn check_not_absorbed(&self, id: ProposalId) -> Result<()> {
        let block = self.inner.look_up(|chain| chain.absorbed_into(id)).fetch().await?;
        block.map_or(Ok(()), |block| Err(Refusal::Absorbed(block).into()))
    }

    /// Whether this store has applied a squash of one of the proposal's descendants.
    pub async fn is_absorbed(&self, id: ProposalId) -> Result<bool> {
        let block = self.inner.look_up(|chain| chain.absorbed_into(id)).fetch();
        Ok(sched::unless_reads_hang(block).await??.is_some())
    }
}

impl ProposalHandle {
    /// Like [`ProposalHandle::commit`], but the block also has the writes of the proposal's
    /// uncommitted ancestors. The tip must be the parent of the oldest. Those ancestors and their
    /// other children are then `stale_base` for good.
    pub async fn commit_squashed(&self, metadata: Vec<u8>) -> Verdict {
        let decide = |command| self.store.decide_alone(command);
        self.squash_through(AttemptId(rand::random()), metadata, decide).await
    }

    /// Has `submit` log the [`ProposalHandle::squash_command`], and a new one whenever the log had
    /// committed an ancestor first.
    pub async fn squash_through<F: Future<Output = Verdict>>(
        &self,
        attempt: AttemptId,
        metadata: Vec<u8>,
        submit: impl Fn(Command) -> F,
    ) -> Verdict {
        loop {
            let command = self.squash_command(attempt, metadata.clone()).await?;
            let absorbed = command.absorbed().len();
            let is_overtaken = || absorbed > 0 && self.lineage().len() <= absorbed;
            match submit(command).await {
                Err(Error { code: Code::Unavailable, .. }) if is_overtaken() => {}
                verdict => return verdict,
            }
        }
    }

    /// How large a block the proposal would make with its uncommitted ancestors.
    pub fn squashed_change_counts(&self) -> ChangeCounts {
        self.lineage().iter().map(|(_, view)| view.change_counts()).sum()
    }

    /// As [`ProposalHandle::commit_command`], for the block of [`ProposalHandle::commit_squashed`].
    pub async fn squash_command(&self, attempt: AttemptId, metadata: Vec<u8>) -> Result<Command> {
        let (lineage, views): (Vec<_>, Vec<_>) = self.lineage().into_iter().unzip();
        let [oldest, .., last] = &lineage[..] else {
            return self.commit_command(attempt, metadata).await;
        };
        check_metadata(&metadata)?;
        check_fits_in_one_block(&views)?;
        let forks = lineage.iter().map(|sealed| self.fork_with_writes_of(sealed));
        let Some((forks, base)) = Option::<Vec<_>>::from_iter(forks).zip(oldest.committed_base())
        else {
            // The oldest has just been committed.
            return Box::pin(self.squash_command(attempt, metadata)).await;
        };
        let proved = try_join_all(forks.into_iter().map(|fork| fork.into_proved_layer())).await;
        let proved = proved.map_err(|error| self.undecided_if_lost(error))?;
        let steps = views.iter().map(|view| encode_steps(&view.block, &view.cursors, Vec::new()));
        let (draft, steps) = futures::join!(views[0].prove_merged(proved), join_all(steps));
        let draft = draft.map_err(|error| self.undecided_if_lost(error))?;
        let (draft, trees) = (Arc::new(draft), last.block.header.trees.clone());
        let forest = self.store.inner.forest.clone();
        let steps = join_steps(forest, steps, draft.digest.preamble()).await?;
        let candidate = Candidate { attempt, base, trees, metadata, steps };
        self.store.inner.prepare_merged(&candidate, async { Ok(draft) });

        let parent = if let Parent::Proposal(id) = views[0].block.name() { Some(id) } else { None };
        let links = Links { id: Some(last.id()), parent };
        let absorbed = lineage[..lineage.len() - 1].iter().map(|sealed| sealed.id()).collect();
        Ok(Command::Squash(candidate, Squash { links, absorbed, version: None }.into()))
    }

    /// The proposal and its uncommitted ancestors, oldest first, each with its writes.
    fn lineage(&self) -> Vec<(Arc<Sealed>, View)> {
        let Found::Sealed(sealed) = &self.found else { return Vec::new() };
        let with_writes = |sealed: Arc<Sealed>| sealed.writes().map(|(view, _)| (sealed, view));
        let mut lineage = Vec::from_iter(sealed.uncommitted().map_while(with_writes));
        lineage.reverse();
        lineage
    }
}

fn check_fits_in_one_block(views: &[View]) -> Result<()> {
    for (tree, spec) in views[0].block.forest.genesis.trees.iter().enumerate() {
        let changes: u64 = views.iter().map(|view| u64::from(view.cursors[tree].count)).sum();
        if changes > MAX_CHANGES.into() {
            return Err(Code::InvalidArgument.because(format!(
                "the proposals make {changes} changes to {}, and a block has at most {MAX_CHANGES}; \
                 commit an ancestor first",
                spec.name
            )));
        }
    }
    Ok(())
}

/// What this store has of one of the proposals that a log entry squashes.
struct SubBlock {
    drafting: Option<Arc<Drafting>>,
    writes: Option<View>,
    trees: Vec<TreeState>,
}

impl SubBlock {
    async fn layer(self) -> Result<Arc<Draft>> {
        if let Some(started) = self.drafting
            && let Some(draft) = started.wait_briefly().await
        {
            return Ok(draft);
        }
        let not_run = || Code::Unavailable.because("a proposal's publication was not run here");
        self.writes.ok_or_else(not_run)?.draft(&self.trees).await.map(Arc::new)
    }
}

impl Inner {
    /// Starts to merge this store's own layers of the proposals. `None` unless the candidate is on
    /// the tip and all of them are here.
    pub(crate) fn prepare_squash(
        &self,
        candidate: &Candidate,
        squash: &Squash,
    ) -> Option<Arc<Prepared>> {
        let sub_blocks = self.sub_blocks(candidate, squash)?;
        // A mirror takes nobody's word for it that they lead from the base to these roots.
        let base = self.view(Some(candidate.base)).ok()?;
        let end = sub_blocks.iter().try_fold(&base.block.header.trees, |start, next| {
            let follows = next.writes.as_ref().is_none_or(|it| it.block.header.trees == *start);
            follows.then_some(&next.trees)
        });
        end.filter(|end| **end == candidate.trees)?;
        let proved = LayerDigest::split_off(&candidate.steps).0?;
        self.prepare_merged(candidate, async move {
            let layers = try_join_all(sub_blocks.into_iter().map(SubBlock::layer)).await?;
            let draft = Draft::merge_by_guess(layers).await?;
            let differs = || Code::Unavailable.because("the proposals' layers add up to another");
            (draft.digest == proved).then(|| Arc::new(draft)).ok_or_else(differs)
        })
    }

    /// At least the disk that the merged layer takes, if the proposals' own layers are here.
    pub(crate) fn squashed_layer_bytes(
        &self,
        candidate: &Candidate,
        squash: &Squash,
    ) -> Option<u64> {
        self.sub_blocks(candidate, squash)?.into_iter().map(|it| it.drafting?.disk_bytes()).sum()
    }

    fn sub_blocks(&self, candidate: &Candidate, squash: &Squash) -> Option<Vec<SubBlock>> {
        // Only those who were asked for the last have a copy, but all have run its publication.
        let last = self.sub_block(squash.links.id?).or_else(|| {
            let parent = (*squash.absorbed.last()?).into();
            let drafting = Some(self.forest.drafts.find(parent, &candidate.trees)?);
            Some(SubBlock { drafting, writes: None, trees: candidate.trees.clone() })
        });
        squash.absorbed.iter().map(|id| self.sub_block(*id)).chain([last]).collect()
    }

    fn sub_block(&self, id: ProposalId) -> Option<SubBlock> {
        let sealed = self.proposals.get(id).filter(|sealed| sealed.check_alive().is_ok())?;
        let ((view, _), trees) = (sealed.writes()?, sealed.block.header.trees.clone());
        let started = || self.forest.drafts.find(view.block.name(), &trees);
        Some(SubBlock { drafting: sealed.drafting().or_else(started), writes: Some(view), trees })
    }

    /// Stages the `merged` layer while the voters write its entry, if the candidate is on the tip.
    fn prepare_merged(
        &self,
        Candidate { base, trees, .. }: &Candidate,
        merged: impl Future<Output = Result<Arc<Draft>>> + Send + 'static,
    ) -> Option<Arc<Prepared>> {
        let tip = self.view(None).ok().filter(|tip| tip.block.header.number == *base)?;
        let job = Background::start(None, async move {
            let draft = merged.await?;
            tip.stage(&draft).await;
            Ok(draft)
        });
        let prepared = Arc::new(Prepared { base: *base, trees: trees.clone(), job });
        let _freed_unlocked = self.prepared.lock().replace(prepared.clone());
        Some(prepared)
    }
}
