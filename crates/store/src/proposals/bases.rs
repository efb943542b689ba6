//! Pinning the block under each published proposal, on the servers that have no copy too.
//!
//! A copy runs the proposal's steps on that block, and a proposal can outlive the window. A pin ends
//! when its proposal is committed or given up, or at the deadline and the budget for all pins.

use crate::Inner;
use forkwood_forks::block::Block;
use forkwood_forks::trail::TrailedBlock;
use forkwood_forks::view::View;
use forkwood_transfer::peers::Request;
use forkwood_trees::{Parent, ProposalId, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::Notify;

/// As many as the log lists.
const MAX_BASES: usize = 4096;
/// A mirror names what it knows in each small request.
const MAX_NEWS: usize = 32;

/// Newest first.
#[derive(Default)]
pub(crate) struct Bases {
    all: Mutex<VecDeque<Base>>,
    added: Notify,
}

struct Base {
    of: ProposalId,
    name: Parent,
    /// `None` until it is a block here.
    pin: Option<Arc<Block>>,
}

impl Bases {
    /// Call it for each new block, with the proposal that it was.
    pub fn note_block(&self, block: &Arc<Block>, proposal: Option<ProposalId>) {
        proposal.into_iter().for_each(|id| self.forget(id));
        let names = [Some(block.header.number.into()), proposal.map(Parent::from)];
        for base in self.all.lock().iter_mut().filter(|it| names.contains(&Some(it.name))) {
            base.pin = Some(block.clone());
        }
    }

    pub fn forget(&self, id: ProposalId) {
        self.all.lock().retain(|base| base.of != id);
    }

    pub fn sweep(&self) {
        self.all.lock().retain(|base| base.pin.as_ref().is_none_or(|it| it.revoked().is_none()));
    }

    /// For a mirror, which nobody tells: waits for recent proposals that are not `known`.
    pub async fn news(&self, known: &[u128]) -> Vec<(ProposalId, Parent)> {
        loop {
            let added = self.added.notified();
            let mut news =
                Vec::from_iter(self.all.lock().iter().take(MAX_NEWS).map(|it| (it.of, it.name)));
            news.retain(|(id, _)| !known.contains(&id.0));
            if !news.is_empty() {
                return news;
            }
            added.await;
        }
    }
}

impl Inner {
    /// Has every server pin these proposals' bases, and does not wait for the peers.
    pub(crate) async fn have_bases_pinned(&self, proposals: Vec<(ProposalId, Parent)>) {
        let Some(link) = self.link.get().filter(|_| !proposals.is_empty()) else { return };
        let _only_mirrors_need_this_one = self.pin_bases(&proposals).await;
        let request = Request::PinBases(proposals);
        let told = link.peers.ids().into_iter().map(|peer| link.ask::<()>(peer, &request));
        link.runtime.spawn(join_all(told));
    }

    pub(crate) async fn pin_bases(&self, proposals: &[(ProposalId, Parent)]) -> Result<()> {
        for &(of, name) in proposals {
            // The entry comes first, so that whatever the chain lacks below will find it.
            {
                let mut all = self.bases.all.lock();
                all.push_front(Base { of, name, pin: None });
                all.truncate(MAX_BASES);
            }
            self.pin_unless_settled(of, name).await.inspect_err(|_| self.bases.forget(of))?;
        }
        self.bases.added.notify_waiters();
        Ok(())
    }

    async fn pin_unless_settled(&self, of: ProposalId, name: Parent) -> Result<()> {
        let block_of = |id| self.look_up(|chain| chain.block_of(id)).fetch();
        if block_of(of).await?.is_some() || self.look_up(|it| it.is_given_up(of)).fetch().await? {
            self.bases.forget(of);
            return Ok(());
        }
        let (number, proposal) = match name {
            Parent::Block(number) => (Some(number), None),
            Parent::Proposal(id) => (block_of(id).await?.map(|block| block.number), Some(id)),
        };
        let block = number.and_then(|it| Some(self.blocks.read().readable.get(&it)?.bare.clone()));
        block.iter().for_each(|block| self.bases.note_block(block, proposal));
        Ok(())
    }

    pub(super) fn pinned_base_of(&self, id: ProposalId) -> Option<View> {
        let pin =
            self.bases.all.lock().iter().filter(|it| it.of == id).find_map(|it| it.pin.clone());
        let block = TrailedBlock::new(pin.filter(|block| block.revoked().is_none())?);
        Some(View::new(block.into(), self.chain.clone()))
    }
}
