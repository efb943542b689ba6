//! Pruning: folding old layers into the base, deleting dropped ones, and ending overdue pins.

mod pace;
mod schedule;

pub(crate) use pace::Pace;

use crate::{Blocks, Inner};
use forkwood_control::{Load, Pile};
use forkwood_forks::block::Block;
use forkwood_forks::trail::TrailedBlock;
use forkwood_sched as sched;
use forkwood_state::base::Cut;
use forkwood_state::chain::Chain;
use forkwood_state::layer::Layer;
use forkwood_trees::{BlockNumber, Code, Result};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Instant;

/// The newest layer that was seen waiting for a batch, and since when.
#[derive(Default)]
pub(crate) struct Waiting(Option<(BlockNumber, Instant)>);

/// What pruning can do at one moment.
struct Plan {
    /// Canonical layers that every live view descends from, oldest first.
    fold: Vec<Arc<Layer>>,
    /// Layers of dropped blocks that no live view reads.
    delete: Vec<BlockNumber>,
    /// What only pins keep from those two lists.
    pinned: Vec<Arc<Layer>>,
}

impl Inner {
    /// Prunes until nothing is left to do, or `go_on` says no.
    pub(crate) fn prune(&self, go_on: impl Fn() -> bool + Sync) -> Result<()> {
        let mut pruned = Ok(true);
        while pruned == Ok(true) && go_on() {
            pruned = self.prune_once(&go_on);
        }
        if !go_on() {
            // A fold that was cut short is repeated at the next start.
            return Ok(());
        }
        *self.failures.pruning.lock() = pruned.as_ref().err().cloned();
        pruned.map(drop)
    }

    /// Returns whether another round may do more.
    fn prune_once(&self, go_on: &(dyn Fn() -> bool + Sync)) -> Result<bool> {
        let mut waiting = self.pruning.lock();
        let is_archive_behind = self.extend_archive(&|| unless_closed(go_on()))?;
        let mut plan = self.plan();
        if let Some(archived) = &self.archived {
            plan.fold.retain(|layer| layer.number() <= archived.last());
        }
        self.assert_unbroken(&plan.fold);
        // What the plan rests on must outlive a crash before anything is destroyed.
        let oldest = self.chain.read().oldest().number;
        self.chain_log.sync()?;
        self.synced_final.store(oldest.0, Relaxed);
        self.remove_layers(&plan.delete)?;
        let batch = self.next_batch(&plan.fold, &mut waiting);
        plan.fold.truncate(self.affordable(&plan.fold[..batch]));
        let before = self.forest.base.folded_here();
        self.fold(&plan.fold, go_on).map_err(|error| self.forest.base.record_corruption(error))?;
        let after = self.forest.base.folded_here();
        let is_new = |layer: &&Arc<Layer>| before < layer.number() && layer.number() <= after;
        self.pace.note_folded(plan.fold.iter().filter(is_new).count());
        let folded = self.forest.base.folded();
        let done = plan.fold.iter().filter(|layer| layer.number() <= folded);
        let budget = self.pin_budget();
        done.clone().for_each(|layer| self.sessions.keep(layer, budget.bytes, budget.layers));
        let done: Vec<BlockNumber> = done.map(|layer| layer.number()).collect();
        self.forest.change_layer_set(|layer_set| layer_set.folded = folded);
        for tree in self.forest.trees() {
            self.forest.latest_writers(tree).note_fold(self.forest.base.size(tree));
        }
        self.remove_layers(&done)?;
        let is_base_behind = self.forest.base.backlog(&plan.fold[done.len()..]) > 0;
        Ok(!done.is_empty() || is_base_behind || is_archive_behind)
    }

    /// How many of the layers that are `due` to fold now.
    fn next_batch(&self, due: &[Arc<Layer>], waiting: &mut Waiting) -> usize {
        let Some(newest) = due.last().map(|layer| layer.number()) else { return 0 };
        let (base, options) = (&self.forest.base, &self.forest.options);
        let mut batch_bytes = self.batch_bytes();
        if batch_bytes == 0 {
            return due.len();
        }
        let begun = due.partition_point(|layer| layer.number() <= base.started());
        if begun > 0 {
            return begun;
        }
        if options.budgets().fold_batch_bytes.is_none() {
            batch_bytes =
                schedule::batch_bytes_within(batch_bytes, options.page_cache().room_bytes);
        }
        waiting.0.take_if(|(block, _)| *block != newest);
        let (_, since) = waiting.0.get_or_insert((newest, Instant::now()));
        let is_disk_short = base.free_bytes().is_ok_and(|free| free < batch_bytes / 2);
        // Their keys would soon refuse the blocks that the batch waits for.
        let is_memory_short = load_of(due).keys > options.pin_budget_keys;
        let is_urgent = since.elapsed() > schedule::IDLE_TIMEOUT
            || is_disk_short
            || is_memory_short
            || self.is_fold_awaited();
        let full = schedule::full_batch(due.iter().map(|layer| layer.disk_bytes()), batch_bytes);
        full.unwrap_or(if is_urgent { due.len() } else { 0 })
    }

    /// How many of `batch` the disk has room to fold at once. The base grows by about their size
    /// before any is deleted, and a fold that has begun must be finished.
    fn affordable(&self, batch: &[Arc<Layer>]) -> usize {
        let base = &self.forest.base;
        if base.cut() == Cut::TopOnly {
            return batch.len();
        }
        let begun = batch.partition_point(|layer| layer.number() <= base.started());
        let mut left_bytes = base.free_bytes().map_or(u64::MAX, |free| free / 2);
        let fits = |layer: &&Arc<Layer>| {
            left_bytes.checked_sub(layer.disk_bytes()).map(|left| left_bytes = left).is_some()
        };
        batch.iter().take_while(fits).count().max(begun).max(1).min(batch.len())
    }

    /// The most, or 0 if layers do not wait. Those of a spread base wait for other servers instead.
    fn batch_bytes(&self) -> u64 {
        let (base, options) = (&self.forest.base, &self.forest.options);
        // A state copy is lent a whole batch at once, out of the budget for pins.
        let most_bytes =
            options.max_fold_batch_bytes.min(options.budgets().pin_budget_bytes / 4 * 3);
        let default = || schedule::default_batch_bytes(base.disk_bytes(), most_bytes);
        if base.waits_for_others() {
            0
        } else {
            options.budgets().fold_batch_bytes.unwrap_or_else(default)
        }
    }

    /// A repair waits for a fold to end, and may need what it writes.
    fn is_fold_awaited(&self) -> bool {
        self.pace.is_awaited() || !self.forest.base.damage.lock().is_empty()
    }

    /// Takes one step of folding. A batch gives way to forks while it is ahead of its schedule.
    fn fold(&self, layers: &[Arc<Layer>], go_on: &dyn Fn() -> bool) -> Result<()> {
        let tip = || u64::from(self.chain.read().tip().number.serial());
        let (began, first_tip) = (Instant::now(), tip());
        // An archive's own work is done between folds.
        let may_wait = layers.len() > 1 && self.batch_bytes() > 0 && self.archived.is_none();
        self.forest.base.fold_throttled(layers, &mut |share_done| {
            sched::give_way(|| {
                let new_blocks = tip().saturating_sub(first_tip);
                let share_due = schedule::share_due(layers.len(), began.elapsed(), new_blocks);
                may_wait && share_done > share_due && !self.is_fold_awaited() && go_on()
            });
            unless_closed(go_on())
        })
    }

    /// Takes the blocks that the store no longer reads by itself out of `blocks`, and returns them.
    /// From now on, whatever holds one pins it.
    pub(crate) fn retire_blocks(
        &self,
        blocks: &mut Blocks,
        chain: &Chain,
    ) -> Vec<Arc<TrailedBlock>> {
        let is_needed = |block| self.archived.as_ref().is_some_and(|it| it.needs(chain, block));
        let is_gone = |block| !chain.is_readable(block) && !is_needed(block);
        let (readable, oldest) = (&mut blocks.readable, chain.oldest().number);
        let mut gone = Vec::from_iter(readable.extract_if(..oldest, |block, _| is_gone(*block)));
        // Any further one was dropped. Only then is the whole window searched, under these locks.
        if readable.len() - readable.range(..oldest).count() > chain.count_readable() {
            gone.extend(readable.extract_if(oldest.., |block, _| is_gone(*block)));
        }
        let gone = Vec::from_iter(gone.into_iter().map(|(_, block)| block));
        blocks
            .pruned
            .extend(gone.iter().map(|block| (Arc::downgrade(&block.bare), Instant::now())));
        self.archived.iter().for_each(|archived| archived.follow(blocks));
        gone
    }

    /// A fold over a gap could not be undone.
    fn assert_unbroken(&self, layers: &[Arc<Layer>]) {
        let Some(last) = layers.last() else { return };
        let (chain, folded) = (self.chain.read(), self.forest.layer_set.load().folded);
        let lineage = chain.lineage(last.number()).map(|header| header.number);
        let planned = layers.iter().rev().map(|layer| layer.number()).chain([folded]);
        let is_unbroken = lineage.take(layers.len() + 1).eq(planned);
        assert!(is_unbroken, "the layers to fold do not lead from block {folded} to the last");
    }

    fn remove_layers(&self, blocks: &[BlockNumber]) -> Result<()> {
        if !blocks.is_empty() {
            self.forest.trees().for_each(|tree| self.forest.window_keys(tree).remove_all(blocks));
            self.forest.change_layer_set(|layer_set| {
                blocks.iter().for_each(|block| layer_set.layers.remove(block))
            });
        }
        // Not `is_canonical`, since the chain may have left a folded block to its index by now.
        let is_dropped = |block| matches!(self.chain.read().if_canonical(block), Ok(Err(_)));
        blocks.iter().try_for_each(|&block| {
            self.layer_files.remove(block)?;
            if self.archived.is_some() && !is_dropped(block) {
                return Ok(());
            }
            self.sessions.keep_order(block, || self.orders.read_unmatched(block));
            self.orders.remove(block)
        })
    }

    fn plan(&self) -> Plan {
        let (blocks, chain) = (self.blocks.read(), self.chain.read());
        let (pins, oldest) = (live_pins(&blocks), chain.oldest().number);
        let fold_to = shared_by(&pins, &chain);
        let fold = self.layers_through(&chain, fold_to);
        let layer_set = self.forest.layer_set.load();
        let pinned = chain.canonical_after(fold_to).take_while(|&block| block <= oldest);
        let pinned = pinned.filter_map(|block| layer_set.layers.get(&block).cloned()).collect();
        let mut plan = Plan { fold, delete: Vec::new(), pinned };
        if layer_set.layers.len() == chain.count_canonical_after(layer_set.folded) {
            return plan;
        }
        for layer in layer_set.layers.values().filter(|it| !chain.is_canonical(it.number())) {
            let number = layer.number();
            if !blocks.readable.range(number..).any(|(_, block)| block.includes(number)) {
                if pins.iter().any(|block| block.includes(number)) {
                    plan.pinned.push(layer.clone());
                } else {
                    plan.delete.push(number);
                }
            }
        }
        plan
    }

    /// [`Plan::fold`], in a time that does not grow with the layers that are pinned.
    fn due_layers(&self) -> Vec<Arc<Layer>> {
        let (blocks, chain) = (self.blocks.read(), self.chain.read());
        self.layers_through(&chain, shared_by(&live_pins(&blocks), &chain))
    }

    /// The unfolded canonical layers up to `last`, oldest first.
    pub(crate) fn layers_through(&self, chain: &Chain, last: BlockNumber) -> Vec<Arc<Layer>> {
        let layer_set = self.forest.layer_set.load();
        let blocks = chain.canonical_after(layer_set.folded).take_while(|&block| block <= last);
        blocks.filter_map(|block| layer_set.layers.get(&block).cloned()).collect()
    }

    /// Revokes the pins that are past their deadline, then the oldest while over the budget.
    pub(crate) fn end_overdue_pins(&self) {
        let options = &self.forest.options;
        let mut blocks = self.blocks.write();
        blocks.pruned.retain(|(block, _)| block.upgrade().is_some_and(|b| b.revoked().is_none()));
        let pins = blocks.pruned.clone();
        drop(blocks);
        let base = &self.forest.base;
        // A whole base reads no holder, and folds its own leaves no further than its pins allow.
        let readable_from = base.floor().filter(|_| !base.searches_alone()).map(|it| it.fold_to);
        let mut may_pass_budget = true;
        for (block, pruned_at) in pins {
            let Some(block) = block.upgrade() else { continue };
            // Until it ends, such a pin makes this server refuse the holders' replies for any view.
            let branch_point = || self.chain.read().branch_point(block.header.number);
            let is_passed_over = readable_from.is_some_and(|from| Some(from) > branch_point());
            let limit = if is_passed_over {
                "what the other servers still hold".into()
            } else if pruned_at.elapsed() > options.budgets().pin_deadline {
                format!("the deadline of {:?}", options.budgets().pin_deadline)
            } else if may_pass_budget
                && let Some(budget) = load_of(&self.plan().pinned).passes(self.pin_budget())
            {
                budget
            } else {
                // A pin that was pruned later can branch off earlier, and so be passed over.
                may_pass_budget = false;
                continue;
            };
            block.revoke(format!(
                "block {} is pruned, and its pin passed {limit}",
                block.header.number
            ));
        }
    }

    pub(crate) fn pin_budget(&self) -> Load {
        let options = &self.forest.options;
        let (keys, layers) = (options.pin_budget_keys, options.pin_budget_layers);
        Load { bytes: options.budgets().pin_budget_bytes, keys, layers }
    }

    pub(crate) fn pile(&self) -> Pile {
        let chain = self.chain.read();
        let layers = self.layers_through(&chain, chain.oldest().number);
        Pile(layers.chunks(1).map(|layer| (layer[0].number(), load_of(layer))).collect())
    }
}

fn load_of(layers: &[Arc<Layer>]) -> Load {
    let load = |it: &Arc<Layer>| Load { bytes: it.disk_bytes(), keys: it.all_keys(), layers: 1 };
    layers.iter().map(load).sum()
}

fn live_pins(blocks: &Blocks) -> Vec<Arc<Block>> {
    let pins = blocks.pruned.iter().filter_map(|(block, _)| block.upgrade());
    pins.filter(|block| block.revoked().is_none()).collect()
}

/// The newest block from which the window and all `pins` descend.
fn shared_by(pins: &[Arc<Block>], chain: &Chain) -> BlockNumber {
    let shared = pins.iter().map(|block| {
        chain.branch_point(block.header.number).expect("a pin descends from the folded block")
    });
    shared.fold(chain.oldest().number, Ord::min)
}

fn unless_closed(is_open: bool) -> Result<()> {
    if is_open { Ok(()) } else { Err(Code::Unavailable.because("the store was closed")) }
}

#[cfg(test)]
mod tests {
    use crate::{BlockSet, LAYERS, Options, Store};
    use forkwood_disk::Simulator;
    use forkwood_trees::{BlockNumber, Genesis};
    use std::time::Duration;

    #[tokio::test(flavor = "multi_thread")]
    async fn an_archive_keeps_the_orders_of_blocks_that_are_indexed_just_as_they_are_folded() {
        let dir = tempfile::tempdir().unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        let disk = simulator.disk();
        let options = Options { disk, archive: true, archive_every_events: 1, ..<_>::default() };
        Store::create(dir.path(), &Genesis::default(), 2, &options, &|_| ()).unwrap();
        let store = Store::open(dir.path(), options).unwrap();
        let commit = async || store.commit(&mut store.fork(None).unwrap(), vec![]).await.unwrap();
        let pin = store.snapshot(BlockNumber(0)).unwrap();
        for _ in 1..=5 {
            commit().await;
        }
        // Or a round that is under way would fold only as far as the archive had got.
        store.prune().await.unwrap();
        // The blocks 1 to 4 are folded together, and the removal of the first layer waits.
        let hang = simulator.hang_under(&dir.path().join(LAYERS).join("1"));
        drop(pin);
        let index = async {
            while store.inner.forest.layer_set.load().folded < BlockNumber(4) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            commit().await;
            store.inner.index_chain(&|| Ok(())).unwrap();
            assert!(!store.inner.chain.read().is_canonical(BlockNumber(1)));
            drop(hang);
        };
        tokio::join!(store.prune(), index).0.unwrap();
        let all = BlockSet::from_iter([BlockNumber(1)..=BlockNumber(6)]);
        assert_eq!(store.inventory().await.unwrap().sound.orders, all);
    }
}
