//! The chain as the planner sees it.

use crate::{
    schema::position::Position,
    state::node::{Node, blocking},
};
use forkwood_control::{Chain, Chosen, Situation};
use forkwood_store::{ChainSummary, Store};
use forkwood_trees::{BlockNumber, Error, Result, ServerId, TreeId};
use std::cell::OnceCell;

/// Asks `decide` about the situation, on a thread that may block.
pub async fn consider<T: Send + 'static>(
    node: &Node,
    decide: impl FnOnce(Situation) -> T + Send + 'static,
) -> Result<T> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let (heartbeats, expired, is_being_copied) = {
        let oversight = node.oversight.lock();
        let expired = [oversight.expired, oversight.half_expired];
        (oversight.heartbeats.clone(), expired, oversight.is_being_copied())
    };
    blocking(move || {
        let (store, position) = (&store, &*position);
        // A copy that the deadline passed would be followed by another, which takes as long.
        let [expired, half_expired] = if is_being_copied { [BlockNumber(0); 2] } else { expired };
        let overdue = expired.max(store.over_pin_budget());
        let half_due = half_expired.max(store.over_half_pin_budget());
        let (summary, failure) = (store.chain(), OnceCell::new());
        let chain =
            Applied { store, position, overdue, half_due, is_being_copied, summary, failure };
        let decided =
            decide(Situation { map: &position.map, heartbeats: &heartbeats, chain: &chain });
        chain.failure.into_inner().map_or(Ok(decided), Err)
    })
    .await?
}

struct Applied<'a> {
    store: &'a Store,
    position: &'a Position,
    summary: ChainSummary,
    overdue: BlockNumber,
    half_due: BlockNumber,
    is_being_copied: bool,
    /// A header could not be read, which voids whatever was decided.
    failure: OnceCell<Error>,
}

impl Chain for Applied<'_> {
    fn tip(&self) -> BlockNumber {
        self.summary.tip.number
    }

    fn oldest(&self) -> BlockNumber {
        self.summary.oldest.number
    }

    fn overdue(&self) -> BlockNumber {
        self.overdue.min(self.oldest())
    }

    fn half_due(&self) -> BlockNumber {
        self.half_due.min(self.oldest())
    }

    fn sizes(&self, block: BlockNumber) -> Vec<u64> {
        let header = self.store.header(block).map_err(|error| self.failure.set(error));
        header.iter().flat_map(|header| &header.trees).map(|tree| tree.size).collect()
    }

    fn leaf_bytes(&self, tree: TreeId) -> u64 {
        forkwood_control::leaf_bytes(self.store.genesis().trees[tree.at()].kind)
    }

    fn fork_servers(&self) -> Vec<ServerId> {
        self.position.fork_servers().collect()
    }

    fn is_being_copied(&self) -> bool {
        self.is_being_copied
    }

    fn chosen(&self) -> Chosen {
        self.position.registry.chosen
    }

    fn voter_sets(&self) -> Vec<Vec<ServerId>> {
        let sets = self.position.voters.get_joint_config().iter();
        sets.map(|set| set.iter().copied().collect()).collect()
    }
}
