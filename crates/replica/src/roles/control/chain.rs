//! The chain as the planner sees it.

use crate::{
    peer::LOG_HOLD,
    raft::Host,
    schema::position::Position,
    state::node::{Node, blocking},
};
use forkwood_control::{Chain, Chosen, FloorHistory, Pile, Situation};
use forkwood_store::{ChainSummary, Store};
use forkwood_trees::{BlockNumber, Error, Result, ServerId, TreeId};
use std::{cell::OnceCell, time::Instant};

/// Keeps the log and the layers for a server that copies the state. Past the disk's budget for pins,
/// it keeps them only while the copy advances, and each server has room for that budget once more.
pub fn hold_for_a_copy(node: &Host, is_advancing: bool) {
    node.oversight.lock().copied_at = Some(Instant::now());
    let (true, Ok(run), Ok(store)) = (is_advancing, node.run(), node.applier.store()) else {
        return;
    };
    let rooms = Vec::from_iter(run.answers.lock().values().filter_map(|it| it.standing.room));
    // The floor is one for all, so the followers keep those layers too. One that is not ready, as
    // the copier, is passed over.
    let follower_lacks_room =
        node.load_reports.recent().values().any(|it| it.is_ready && it.lacks_room);
    let mut rooms = rooms.into_iter().chain(node.room());
    if rooms.all(|room| room.can_keep_pins(&node.config)) && !follower_lacks_room {
        store.keep_layers_for_a_copy(LOG_HOLD);
        node.oversight.lock().copy_advanced_at = Some(Instant::now());
    }
}

/// Asks `decide` about the situation, on a thread that may block.
pub async fn consider<T: Send + 'static>(
    node: &Node,
    decide: impl FnOnce(Situation) -> T + Send + 'static,
) -> Result<T> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let (heartbeats, history, is_being_copied, is_advancing) = {
        let oversight = node.oversight.lock();
        (
            oversight.heartbeats.clone(),
            oversight.floor_history.clone(),
            oversight.is_being_copied(),
            oversight.has_an_advancing_copy(),
        )
    };
    blocking(move || {
        let (store, position) = (&store, &*position);
        let (summary, failure) = (store.chain(), OnceCell::new());
        let chain =
            Applied { store, position, history, is_being_copied, is_advancing, summary, failure };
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
    history: FloorHistory,
    is_being_copied: bool,
    is_advancing: bool,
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

    fn pile(&self) -> Pile {
        let mut pile = self.store.pile();
        pile.0.retain(|(block, _)| *block <= self.oldest());
        pile
    }

    fn floor_history(&self) -> FloorHistory {
        self.history.clone()
    }

    fn spare_bytes(&self) -> u64 {
        self.store.spare_bytes()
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

    fn has_an_advancing_copy(&self) -> bool {
        self.is_advancing
    }

    fn chosen(&self) -> Chosen {
        self.position.registry.chosen
    }

    fn voter_sets(&self) -> Vec<Vec<ServerId>> {
        let sets = self.position.voters.get_joint_config().iter();
        sets.map(|set| set.iter().copied().collect()).collect()
    }
}
