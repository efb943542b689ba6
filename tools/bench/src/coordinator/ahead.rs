//! Working ahead of the chain: the blocks that are agreed on and wait as proposals.
//!
//! Only the generator commits in such a run, so each proposal's header is known when it is sealed.

use super::Coordinator;
use crate::{Execution, chain::Pending, message::Notice, rng::SeededRng};
use anyhow::{Context, Result};
use forkwood_trees::Code;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Ahead {
    /// The newest proposals, oldest first. Some may have been committed.
    proposals: VecDeque<Pending>,
    refusal: Option<Code>,
}

impl Coordinator {
    /// Seals as many proposals as are to wait, so that every slot has one to commit.
    pub(super) async fn get_ahead(&self) -> Result<()> {
        let mut rng = SeededRng::new(self.workload.seed).named("ahead");
        // After a rewind the next block's number is not the tip's plus one. After a commit it is.
        let (fork, recipe) = self.write_block(None, &mut rng).await?;
        fork.commit_to_verdict(recipe.to_metadata(Execution::Batches)).await?;
        self.follow_tip().await?;
        for _ in 0..self.workload.ahead {
            let parent = self.ahead.lock().proposals.back().cloned();
            let (fork, recipe) = self.write_block(parent.as_ref(), &mut rng).await?;
            let sealed = fork.propose(&self.client, recipe.to_metadata(Execution::Batches)).await?;
            anyhow::ensure!(self.extend_with(&sealed), "something else commits blocks");
        }
        Ok(())
    }

    /// Makes the proposal the one to build on, unless another has taken its place.
    pub(super) fn extend_with(&self, proposal: &Pending) -> bool {
        self.tip.send_if_modified(|newest| {
            let is_next = *newest == proposal.header.parent;
            if is_next {
                *newest = proposal.header.number;
                self.announce(Notice::Ahead(proposal.clone()));
                self.ahead.lock().proposals.push_back(proposal.clone());
            }
            is_next
        })
    }

    pub(super) fn proposal_was_refused(&self, code: Code) {
        self.ahead.lock().refusal.get_or_insert(code);
    }

    /// Forgets what is committed, and fails if a proposal could not be: all later work is on that.
    pub(super) async fn check_proposals(&self) -> Result<()> {
        let tip = self.chain.lock().await.links.last().map(|link| link.number);
        let mut ahead = self.ahead.lock();
        ahead.proposals.retain(|proposal| Some(proposal.header.number) > tip);
        match ahead.refusal {
            Some(code) => anyhow::bail!("the commit of a proposal was refused as {code}"),
            None => Ok(()),
        }
    }

    /// Commits the proposals that still wait, since the audit reads blocks by number.
    pub(super) async fn commit_the_rest(&self) -> Result<()> {
        self.check_proposals().await?;
        let waiting = std::mem::take(&mut self.ahead.lock().proposals);
        for proposal in &waiting {
            let committed = self.history.commit_proposal(&self.client, proposal).await;
            committed.context("committing the last proposals")?;
        }
        Ok(self.follow_tip().await.map(drop)?)
    }
}
