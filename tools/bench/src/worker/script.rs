//! The operations that execute a block: its writes, and the reads between them.

use super::writes::BlockWrites;
use crate::{
    Execution, WitnessMode, recipe::Recipe, rng::SeededRng, targets::Expected, targets::Targets,
};
use forkwood_trees::{Op, Read, TreeId, WitnessKind, Write};
use std::{collections::VecDeque, sync::Arc};

/// How one client executes blocks.
#[derive(Clone, Copy)]
pub struct ExecutionOptions {
    pub execution: Execution,
    pub txs_per_write: u64,
    pub reads_per_write: u32,
    pub witness: WitnessMode,
    pub revert_share: f64,
    /// Whether it only repeats the requests of another validator.
    pub echoes: bool,
    /// Whether its reads count towards the validators' read latency.
    pub timed: bool,
    /// Whether the audit gets its roots and the answers around one of its writes.
    pub sampled: bool,
    /// Whether it gets the answers around one more write, the same for all who execute the block.
    /// The reference hashes once for all of those.
    pub sampled_in_common: bool,
}

/// What to do with an operation's answer. Positions count the transactions written before it.
pub enum Check {
    Nothing,
    Written,
    Read { expected: Expected, sample_at: Option<u64> },
    Roots { sample_at: Option<u64> },
    Insert { tree: TreeId, items: usize, sample_at: Option<u64> },
}

/// The operations of one execution, made one write at a time.
pub struct Script<'a> {
    pub targets: Targets<'a>,
    pub options: ExecutionOptions,
    rng: &'a mut SeededRng,
    /// Draws the extra writes in place of `rng`, if all who execute the block are to revert alike.
    common_reverts: Option<SeededRng>,
    txs_written: u64,
    writes: u64,
    sampled_txs: [Option<u64>; 2],
    block: Arc<BlockWrites>,
    ready: VecDeque<(Op, Check)>,
}

impl<'a> Script<'a> {
    pub fn new(
        targets: Targets<'a>,
        block: Arc<BlockWrites>,
        options: ExecutionOptions,
        rng: &'a mut SeededRng,
    ) -> Self {
        let Recipe { id, .. } = targets.recipe;
        let sampled_txs = [
            options.sampled.then(|| rng.below(targets.recipe.end())),
            options.sampled_in_common.then(|| SeededRng::new(*id).below(targets.recipe.end())),
        ];
        let common_reverts =
            targets.workload.replay_reverts.then(|| SeededRng::new(*id).named("revert"));
        Self {
            targets,
            options,
            rng,
            common_reverts,
            txs_written: 0,
            writes: 0,
            sampled_txs,
            block,
            ready: VecDeque::new(),
        }
    }

    /// Operations that may be in flight together: a write waits for the reads before it.
    pub fn next_batch(&mut self) -> (Vec<Op>, Vec<Check>) {
        let limit = self.targets.workload.pipeline;
        let mut ops = Vec::with_capacity(16);
        let mut checks = Vec::with_capacity(16);
        while limit == 0 || ops.len() < limit {
            if self.ready.is_empty() && (limit > 0 || ops.is_empty()) {
                self.make_write();
            }
            let after_read = matches!(ops.last(), Some(Op::Read(_)));
            if after_read && !matches!(self.ready.front(), Some((Op::Read(_), _))) {
                break;
            }
            let Some((op, check)) = self.ready.pop_front() else { break };
            ops.push(op);
            checks.push(check);
        }
        (ops, checks)
    }

    fn make_write(&mut self) {
        let Targets { workload, recipe, .. } = self.targets;
        if self.txs_written == recipe.end() {
            return;
        }
        let jitter = 1.0 + workload.batch_jitter * (2.0 * self.rng.unit() - 1.0);
        let count = (self.options.txs_per_write as f64 * jitter).round().max(1.0) as u64;
        let txs = self.txs_written..self.txs_written.saturating_add(count).min(recipe.end());
        let checkpointed = self.options.revert_share > 0.0;
        if checkpointed {
            self.ready.push_back((Op::Checkpoint, Check::Nothing));
        }
        let reverts = self.common_reverts.as_mut().unwrap_or(self.rng);
        if reverts.chance(self.options.revert_share) {
            let extra = Recipe { id: reverts.word(), ..*recipe };
            self.push_write(extra.write(self.targets.origin, txs.clone()).into(), None);
            // These aim only at leaves that the revert leaves alone.
            self.push_reads(txs.start, Reads::UnderAnExtraWrite);
            return self.ready.push_back((Op::Revert, Check::Nothing));
        }
        let sampled = self.sampled_txs.iter().flatten().any(|tx| txs.contains(tx));
        self.push_write(self.block.of(txs.clone()), sampled.then_some(txs.start));
        if checkpointed {
            self.ready.push_back((Op::Keep, Check::Nothing));
        }
        self.push_reads(txs.end, if sampled { Reads::Sampled } else { Reads::Plain });
        (self.txs_written, self.writes) = (txs.end, self.writes + 1);
        let last = txs.end == recipe.end();
        if last || self.writes.is_multiple_of(workload.roots_every) {
            let sample_at = (sampled || last && self.options.sampled).then_some(txs.end);
            self.ready.push_back((Read::Roots.into(), Check::Roots { sample_at }));
        }
    }

    fn push_write(&mut self, write: Arc<Write>, sample_at: Option<u64>) {
        let mode = self.options.witness;
        if mode == WitnessMode::None {
            return self.ready.push_back((Op::Write(write), Check::Written));
        }
        let Write { mut trees } = Arc::unwrap_or_clone(write);
        let inserted =
            |(tree, _): &mut (TreeId, _)| [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA].contains(tree);
        for (tree, items) in trees.extract_if(.., inserted) {
            // A batch insert of public data would pad its updates, which `write` cannot replay.
            let witness = if mode == WitnessMode::Batch && tree == TreeId::NULLIFIERS {
                WitnessKind::Batch { subtree_height: items.len().next_power_of_two().ilog2() as u8 }
            } else {
                WitnessKind::Sequential
            };
            let check = Check::Insert { tree, items: items.len(), sample_at };
            self.ready.push_back((Op::Insert { tree, items, witness }, check));
        }
        self.ready.push_back((Write { trees }.into(), Check::Written));
    }

    fn push_reads(&mut self, txs: u64, reads: Reads) {
        for _ in 0..self.options.reads_per_write {
            let (read, mut expected) = self.targets.pick(txs, self.rng);
            if let (
                &Read::Leaf { tree: TreeId::PUBLIC_DATA, index },
                Expected::Leaf { own_value },
            ) = (&read, &mut expected)
            {
                let key = self.targets.key_at(TreeId::PUBLIC_DATA, index);
                *own_value = key.and_then(|key| self.block.value(&key, txs));
            }
            if reads == Reads::UnderAnExtraWrite {
                expected = expected.under_an_extra_write();
            }
            let sample_at = (reads == Reads::Sampled).then_some(txs);
            self.ready.push_back((read.into(), Check::Read { expected, sample_at }));
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reads {
    Plain,
    Sampled,
    UnderAnExtraWrite,
}
