//! Every operation through the library, the client and `run`, small and large, by key shape.
//!
//! For each shape the chain first grows by more blocks than its window holds, so that the base,
//! the layers and the fork all hold keys of that shape.

use super::{Blocks, Setup, access_path::AccessPath, script_pipe::ScriptPipe};
use anyhow::Result;
use forkwood_access::target::Target;
use forkwood_bench::data::Recipe;
use forkwood_bench::{KeyShape, Percentiles, Workload};
use forkwood_client::Client;
use forkwood_store::{Options, Store};
use forkwood_trees::{BlockNumber, Field, LeafIndex, Op, Read, TreeId, WitnessKind};
use serde::Serialize;
use std::{path::Path, time::Duration};

pub const ACCESS_PATHS: [&str; 3] = ["library", "client", "run"];
pub const SHAPES: [KeyShape; 4] =
    [KeyShape::Random, KeyShape::Ascending, KeyShape::Descending, KeyShape::Clustered];
const HISTORY_BLOCKS: u64 = 8;
const BLOCKS_PER_SHAPE: usize = 12;
const HISTORY_DEPTH: usize = 6;
const SMALL_TXS: u64 = 27;

/// The median milliseconds of one operation, by access path and then by shape.
#[derive(Serialize)]
pub struct Row {
    pub what: String,
    pub ms: [[f64; SHAPES.len()]; ACCESS_PATHS.len()],
}

pub async fn run(setup: &Setup, dir: &Path) -> Result<Vec<Row>> {
    let mut rows: Vec<Row> = Vec::new();
    for (place, name) in ACCESS_PATHS.into_iter().enumerate() {
        let dir = tempfile::TempDir::new_in(dir)?;
        let (mut cluster, data) = (None, dir.path().join("data"));
        if name != "client" {
            let create = || {
                Store::create(&data, &setup.genesis(), HISTORY_BLOCKS, &Options::default(), &|_| ())
            };
            tokio::task::block_in_place(create)?;
        }
        let mut access = match name {
            "library" => {
                let store = Store::open(&data, Options::default())?;
                AccessPath::Direct(Target::Embedded { store, replicated: false, _copy: None }, None)
            }
            "client" => {
                let cluster = cluster.insert(setup.cluster(dir.path(), HISTORY_BLOCKS).await?);
                AccessPath::Direct(
                    Target::Cluster(Client::connect(&cluster.client_config()?).await?),
                    None,
                )
            }
            _ => AccessPath::Script(Box::new(ScriptPipe::start(&data, setup.genesis())?)),
        };
        let mut tip = BlockNumber(0);
        for (column, key_shape) in SHAPES.into_iter().enumerate() {
            eprintln!("timing the {name} with {key_shape:?} keys");
            let blocks = Blocks::new(setup, Workload { key_shape, ..Workload::default() }, "ops")?;
            let mut pass = Pass {
                setup,
                access: &mut access,
                blocks,
                chain: Vec::new(),
                tip,
                times: Vec::new(),
            };
            pass.run().await?;
            tip = pass.tip;
            for (at, (what, times)) in pass.times.into_iter().enumerate() {
                if at == rows.len() {
                    rows.push(Row { what, ms: Default::default() });
                }
                rows[at].ms[place][column] = Percentiles::of(times).p50;
            }
        }
    }
    Ok(rows)
}

/// All timings for one access path and one shape.
struct Pass<'a> {
    setup: &'a Setup,
    access: &'a mut AccessPath,
    blocks: Blocks,
    /// The blocks that this pass committed, oldest first.
    chain: Vec<(BlockNumber, Recipe)>,
    tip: BlockNumber,
    times: Vec<(String, Vec<Duration>)>,
}

impl Pass<'_> {
    async fn run(&mut self) -> Result<()> {
        for _ in 0..BLOCKS_PER_SHAPE {
            self.grow().await?;
        }
        for _ in 0..self.setup.repeats {
            for txs in [SMALL_TXS, self.setup.txs] {
                self.writes(txs).await?;
            }
            self.inserts().await?;
        }
        self.reads().await?;
        for _ in 0..self.setup.repeats {
            self.chain_changes().await?;
        }
        Ok(())
    }

    async fn grow(&mut self) -> Result<()> {
        let recipe = self.blocks.next(self.tip, self.setup.txs);
        self.access.fork().await?;
        self.access
            .submit(vec![
                recipe.write(&self.blocks.origin, 0..recipe.txs).into(),
                Read::Roots.into(),
            ])
            .await?;
        let (time, block) = self.access.commit().await?;
        self.record(format!("commit {} txs", recipe.txs), time);
        self.chain.push((block, recipe));
        self.tip = block;
        Ok(())
    }

    async fn writes(&mut self, txs: u64) -> Result<()> {
        let time = self.access.fork().await?;
        self.record("fork", time);
        let [first, second, third] = [(); 3].map(|()| self.blocks.next_write(self.tip, txs));
        for (what, op) in [
            ("write", first),
            ("roots after", Read::Roots.into()),
            ("checkpoint after", Op::Checkpoint),
            ("", second),
            ("revert", Op::Revert),
            ("", Op::Checkpoint),
            ("", third),
            ("keep", Op::Keep),
        ] {
            let time = self.access.submit(vec![op]).await?;
            if !what.is_empty() {
                self.record(format!("{what} {txs} txs"), time);
            }
        }
        let time = self.access.close().await?;
        self.record(format!("close after {txs} txs"), time);
        Ok(())
    }

    async fn inserts(&mut self) -> Result<()> {
        for count in [1, self.setup.txs.next_power_of_two().div_ceil(8)] {
            let batch = WitnessKind::Batch { subtree_height: count.ilog2() as u8 };
            for (name, tree, witness) in [
                ("sequential insert, nullifiers", TreeId::NULLIFIERS, WitnessKind::Sequential),
                ("sequential insert, slots", TreeId::PUBLIC_DATA, WitnessKind::Sequential),
                ("batch insert, nullifiers", TreeId::NULLIFIERS, batch),
            ] {
                let write = self.blocks.next(self.tip, count).write(&self.blocks.origin, 0..count);
                let items = write.trees.into_iter().filter(|(to, _)| *to == tree);
                let items = items.flat_map(|(_, items)| items).take(count as usize).collect();
                self.access.fork().await?;
                let time = self.access.submit(vec![Op::Insert { tree, items, witness }]).await?;
                self.record(format!("{name} x{count}"), time);
                self.access.close().await?;
            }
        }
        Ok(())
    }

    /// On a fork that holds a block, and at a past block.
    async fn reads(&mut self) -> Result<()> {
        self.access.fork().await?;
        let block = self.blocks.next_write(self.tip, self.setup.txs);
        self.access.submit(vec![block, Read::Roots.into()]).await?;
        let past = self.chain[BLOCKS_PER_SHAPE - 1 - HISTORY_DEPTH].0;
        for kind in ["low_leaf", "leaf", "path", "find note", "find nullifier", "leaf_block"] {
            for (count, repeats) in [(1, 20 * self.setup.repeats), (1000, self.setup.repeats)] {
                for _ in 0..repeats {
                    if kind != "leaf_block" {
                        let reads = (0..count).map(|_| self.read(kind).into()).collect();
                        let time = self.access.submit(reads).await?;
                        self.record(format!("{kind} x{count}, fork"), time);
                    }
                    let reads = (0..count).map(|_| self.read(kind)).collect();
                    let time = self.access.read(past, reads).await?;
                    self.record(format!("{kind} x{count}, past block"), time);
                }
            }
        }
        self.access.close().await.map(drop)
    }

    /// Keys are those of this pass's blocks, or half of the time absent ones of the same shape.
    fn read(&mut self, kind: &str) -> Read {
        let Blocks { origin, rng, .. } = &mut self.blocks;
        let tree = if kind == "find note" { TreeId::NOTES } else { TreeId::NULLIFIERS };
        let (_, mut recipe) = self.chain[rng.below(self.chain.len() as u64) as usize];
        recipe.id ^= rng.below(2);
        let key: Field = recipe.new_key(tree, rng.below(recipe.leaves_before(tree, recipe.txs)));
        let index = LeafIndex(rng.below(origin.seeded(tree).size()));
        match kind {
            "low_leaf" => Read::LowLeaf { tree, key },
            "leaf" => Read::Leaf { tree, index },
            "path" => Read::Path { tree, index },
            "leaf_block" => Read::LeafBlock { tree, indices: vec![index] },
            _ => Read::Find { tree, values: vec![key], from: LeafIndex(0) },
        }
    }

    async fn chain_changes(&mut self) -> Result<()> {
        let mut commit_empty = async || {
            self.access.fork().await?;
            self.access.commit().await
        };
        let ((_, kept), (commit, dropped)) = (commit_empty().await?, commit_empty().await?);
        self.record("commit 0 txs", commit);
        let time = self.access.rewind(dropped, kept).await?;
        self.record("rewind", time);
        let time = self.access.finalize(kept).await?;
        self.record("finalize", time);
        self.tip = kept;
        Ok(())
    }

    fn record(&mut self, what: impl Into<String>, time: Duration) {
        let what = what.into();
        match self.times.iter_mut().find(|(known, _)| *known == what) {
            Some((_, times)) => times.push(time),
            None => self.times.push((what, vec![time])),
        }
    }
}
