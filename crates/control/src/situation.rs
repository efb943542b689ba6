//! All that a decision may rest on, and the terms in which the rules are written.

use crate::chain::Chain;
use crate::heartbeat::{Have, Heartbeat, Heartbeats, HolderReport};
use crate::map::{Holding, Map, Stage};
use crate::migration::Migration;
use crate::overdue::Overdue;
use crate::pile::Load;
use forkwood_trees::{BlockNumber, ExtentId, ServerId, TreeId};
use std::collections::BTreeSet;

/// What the leader knows at one moment.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// As of the same place in the log as `chain`.
    pub map: &'a Map,
    /// What the servers have said.
    pub heartbeats: &'a Heartbeats,
    /// The blocks and the fork servers.
    pub chain: &'a dyn Chain,
}

impl<'a> Situation<'a> {
    /// The report of a holder that answers.
    pub(crate) fn report(self, holder: ServerId) -> Option<&'a HolderReport> {
        self.heartbeats.fresh(holder)?.holder.as_ref()
    }

    /// The reports of all holders that answer, but for the removed ones.
    pub(crate) fn reports(self) -> impl Iterator<Item = (ServerId, &'a HolderReport)> {
        self.heartbeats.fresh_holders().filter(move |(id, _)| !self.map.removed.contains(id))
    }

    /// Whether a server has been silent for so long that nothing waits for it.
    pub(crate) fn is_dead(self, server: ServerId) -> bool {
        self.heartbeats.silent_ms(server) >= self.map.settings.dead_after_ms
            && self.heartbeats.fresh(server).is_none()
    }

    /// [`Situation::is_dead`] as a holder. It may live on as a fork server.
    pub(crate) fn is_dead_holder(self, holder: ServerId) -> bool {
        let limit_ms = self.map.settings.dead_after_ms.max(Heartbeats::ANSWER_MS);
        self.heartbeats.holder_silent_ms(holder) >= limit_ms
    }

    /// Whether a holder is dead, or answers but has got nothing done for as long.
    pub(crate) fn has_failed(self, holder: ServerId) -> bool {
        match self.report(holder) {
            Some(report) => report.stalled_ms >= self.map.settings.dead_after_ms,
            None => self.is_dead_holder(holder),
        }
    }

    /// The last report that counts for this holding, however old.
    pub(crate) fn last_word(self, holding: &Holding) -> Option<&'a HolderReport> {
        word_on(holding, self.heartbeats.last(holding.holder)?)
    }

    /// How far a holding is folded, if it is *ready*: it serves, and its holder says so now.
    pub(crate) fn folded(self, extent: ExtentId, holding: &Holding) -> Option<BlockNumber> {
        let have =
            word_on(holding, self.heartbeats.fresh(holding.holder)?)?.extents.get(&extent)?;
        let is_ready = holding.stage == Stage::Serving && have.is_usable(self.map.floor.drop_to);
        have.reached().filter(|_| is_ready)
    }

    pub(crate) fn ready(self, extent: ExtentId) -> impl Iterator<Item = &'a Holding> {
        self.map.holdings(extent).iter().filter(move |it| self.folded(extent, it).is_some())
    }

    pub(crate) fn is_foreign(self, extent: ExtentId, holder: ServerId) -> bool {
        self.report(holder).is_some_and(|it| it.extents.get(&extent) == Some(&Have::Foreign))
    }

    /// Whether a [refounded](Map::refounded) map has yet to hear of some copies. Their holders are
    /// waited for as any silent one is, or the first to start would be copied to all the others.
    pub(crate) fn awaits_old_holders(self) -> bool {
        let is_short = |extent| {
            let foreign = self.map.holders.keys().filter(|&&id| self.is_foreign(extent, id));
            let heard = self.map.holdings(extent).iter().filter_map(|it| self.last_word(it));
            heard.count() + foreign.count() < self.map.settings.copies.into()
        };
        self.map.is_unassigned()
            && self.heartbeats.listened_ms() < self.map.settings.dead_after_ms
            && self.extents_at(self.map.floor.fold_to).into_iter().any(is_short)
    }

    /// While holders have yet to take a strided base over.
    pub fn migration(self) -> Option<Migration> {
        let of = |id| self.heartbeats.last(id)?.fork_server?.migration;
        let found = self.chain.fork_servers().into_iter().find_map(of)?;
        (!self.map.is_spread()).then(|| found.yielding_to(self.map.settings, self.chain.chosen()))
    }

    /// How far the floor must rise, whichever single server would keep it back.
    pub(crate) fn overdue(self) -> Overdue {
        let (chain, budget) = (self.chain, self.least_budget());
        let bytes = if chain.has_an_advancing_copy() { u64::MAX } else { budget.bytes };
        let budget = Load { bytes: bytes.min(chain.spare_bytes()), ..budget };
        // A copy that the deadline passed would be followed by another, which takes as long.
        let due = chain.floor_history().overdue(&chain.pile(), budget, !chain.is_being_copied());
        let [half, pins, holders] =
            [due.half, due.pins, due.holders].map(|block| block.min(chain.oldest()));
        Overdue { half, pins, holders }
    }

    /// The floor is one for all, so it keeps to every budget by which some server refuses blocks.
    /// A follower refuses only for its keys.
    fn least_budget(self) -> Load {
        let voters = self.chain.voter_sets().concat();
        let living = self.chain.fork_servers().into_iter().filter(|&id| !self.is_dead(id));
        let budgets = living.filter_map(|id| {
            let budget = self.heartbeats.last(id)?.fork_server?.budget;
            let of_keys = Load { keys: budget.keys, ..Load::UNLIMITED };
            Some(if voters.contains(&id) { budget } else { of_keys })
        });
        budgets.fold(Load::UNLIMITED, Load::least)
    }

    /// The extents that have leaves at a block.
    pub(crate) fn extents_at(self, block: BlockNumber) -> BTreeSet<ExtentId> {
        self.extents_with(block, 0)
    }

    /// The extents that need holders. A tree's next one does when its last is half full, so that
    /// the floor need not wait for it.
    pub(crate) fn wanted_extents(self) -> BTreeSet<ExtentId> {
        let mut wanted = self.extents_with(self.chain.tip(), self.map.level.leaves() / 2);
        wanted.extend(self.map.extents.keys());
        wanted
    }

    fn extents_with(self, block: BlockNumber, more_leaves: u64) -> BTreeSet<ExtentId> {
        let trees = self.chain.sizes(block).into_iter().zip((0..=u8::MAX).map(TreeId));
        trees.flat_map(|(size, tree)| self.map.level.extents(tree, size + more_leaves)).collect()
    }

    /// The room that an extent is given: what it takes when full, so that growth moves nothing.
    pub(crate) fn extent_bytes(self, tree: TreeId) -> u64 {
        self.chain.leaf_bytes(tree) * self.map.level.leaves()
    }
}

fn word_on<'a>(holding: &Holding, heartbeat: &'a Heartbeat) -> Option<&'a HolderReport> {
    heartbeat.holder.as_ref().filter(|report| report.version >= holding.since)
}
