//! Finding the block that a witness is asked of, with its parent and the order of its writes.

use crate::Store;
use crate::proposals::Found;
use bytes::Bytes;
use forkwood_forks::owner::Owner;
use forkwood_forks::view::View;
use forkwood_forks::witness::{Transition, Writes};
use forkwood_sched::{self as sched, Share};
use forkwood_trees::{BlockNumber, Code, Error, Height, Parent, ProposalId, Result};
use forkwood_trees::{TreeState, WitnessOf, WitnessRequest};
use std::time::{Duration, Instant};

/// A validator may hear of a block before this server does.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The publisher's server may have died before it sent the steps.
const STEPS_TIMEOUT: Duration = Duration::from_secs(3);
const ANNOUNCEMENT_POLL: Duration = Duration::from_millis(10);

impl Store {
    /// A block's witness, which the crate `forkwood-witness` checks.
    pub async fn witness(&self, request: WitnessRequest) -> Result<Bytes> {
        let (WitnessRequest { of, reads, with_writes }, share) = (request, Share::default());
        let transition = self.transition(&of, &Owner::Local, &share).await?;
        transition.start(&share, reads, with_writes, |bytes| Ok(bytes.into())).wait().await
    }

    /// The first half of [`Store::witness`], for a client who cannot tell another's secret from
    /// what does not exist.
    pub async fn transition(
        &self,
        of: &WitnessOf,
        owner: &Owner,
        share: &Share,
    ) -> Result<Transition> {
        self.transition_since(Instant::now(), of, owner, share).await
    }

    /// [`Store::transition`], whose wait for a publication counts from when it was `asked` for.
    #[doc(hidden)]
    pub async fn transition_since(
        &self,
        asked: Instant,
        of: &WitnessOf,
        owner: &Owner,
        share: &Share,
    ) -> Result<Transition> {
        match of {
            WitnessOf::Block(block) => self.transition_to(*block).await,
            WitnessOf::Proposal(id) => self.transition_to_proposal(*id, owner, share).await,
            WitnessOf::Published { base: Parent::Block(base), trees } => {
                self.load(*base).await?;
                self.transition_from(self.inner.view(Some(*base))?, trees, asked).await
            }
            WitnessOf::Published { base: Parent::Proposal(id), trees } => {
                let found = self.inner.find_proposal(*id, owner, share).await?;
                let (base, sealed) = self.inner.view_of(*id, &found)?;
                let is_public = sealed.is_none_or(|sealed| sealed.is_published());
                Ok(Transition { is_public, ..self.transition_from(base, trees, asked).await? })
            }
        }
    }

    async fn transition_to(&self, block: BlockNumber) -> Result<Transition> {
        if block.0 == 0 {
            return Err(Code::InvalidArgument.because("block 0 has no parent, and so no witness"));
        }
        self.load(block).await?;
        let header = self.inner.view(Some(block))?.block.header.clone();
        self.load(header.parent).await?;
        let pruned = |error: Error| match error.code {
            Code::BlockPruned => {
                error.code.because(format!("the parent of block {block} has been pruned"))
            }
            _ => error,
        };
        let parent = self.inner.view(Some(header.parent)).map_err(pruned)?;
        let writes = Writes::Encoded(self.inner.order_of(&header).await?.steps());
        Ok(Transition { parent, after: header.trees.clone(), writes, is_public: true })
    }

    async fn transition_to_proposal(
        &self,
        id: ProposalId,
        owner: &Owner,
        share: &Share,
    ) -> Result<Transition> {
        let sealed = match self.inner.find_proposal(id, owner, share).await? {
            Found::Committed(block) => return self.transition_to(block.number).await,
            Found::Sealed(sealed) => sealed,
        };
        let Some((view, _)) = sealed.writes() else {
            let block = sealed.describe().block.expect("only a commit takes its writes away");
            return self.transition_to(block).await;
        };
        let (parent, after) = (view.on(view.block.clone()), sealed.block.header.trees.clone());
        let is_public = sealed.is_published();
        Ok(Transition { parent, after, writes: Writes::Trails(view), is_public })
    }

    /// The published fork of `base` with these trees, or the block that it has become.
    async fn transition_from(
        &self,
        base: View,
        trees: &[TreeState],
        asked: Instant,
    ) -> Result<Transition> {
        let height = Height(base.block.header.height.0 + 1);
        let steps_due = (asked + STEPS_TIMEOUT).into();
        loop {
            let names = self.names_of(&base, self.inner.publications.bases_of(trees)).await?;
            let published = self.inner.publications.writes_to(&base, &names, trees);
            if let Ok(Some(writes)) = tokio::time::timeout_at(steps_due, published).await {
                return Ok(Transition {
                    parent: base,
                    after: trees.into(),
                    writes,
                    is_public: true,
                });
            }
            let child = self.inner.look_up(|chain| chain.canonical_at(height)).fetch();
            let child = sched::unless_reads_hang(child).await??;
            if let Some(child) = child.filter(|child| child.trees == trees) {
                let committed = self.transition_to(child.number).await?;
                if committed.parent.block.header.trees == base.block.header.trees {
                    return Ok(committed);
                }
            }
            if asked.elapsed() >= ANNOUNCEMENT_TIMEOUT {
                break;
            }
            tokio::time::sleep(ANNOUNCEMENT_POLL).await;
        }
        let base = base.block.name();
        Err(Code::Unavailable.because(format!("no published fork of {base} has those roots")))
    }
}
