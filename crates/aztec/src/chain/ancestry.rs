//! The numbers of a node's blocks, for when a restore has lost its tip and with it that header.

use super::Synced;
use crate::backend::Backend;
use forkwood_trees::{BlockNumber, Field, Header, Result};
use serde::{Deserialize, Serialize};

/// Each reorg starts a run.
const MOST_RUNS: usize = 64;

/// Blocks of the node's chain with consecutive numbers.
#[derive(Serialize, Deserialize)]
pub struct Run {
    first: BlockNumber,
    /// Tells that block from one with its number in another cluster.
    first_hash: Field,
    last: BlockNumber,
}

/// The runs of a chain, newest first. `blocks` are by height, without the genesis.
pub fn runs_of(mut blocks: &[Synced]) -> Vec<Run> {
    let skipped = |block: &Synced| block.number.0 - block.height;
    let next = || {
        let last = blocks.last()?;
        let start = blocks.partition_point(|it| skipped(it) < skipped(last));
        let first = blocks[start];
        blocks = &blocks[..start];
        Some(Run { first: first.number, first_hash: first.hash, last: last.number })
    };
    std::iter::from_fn(next).take(MOST_RUNS).collect()
}

/// The newest of those blocks that the cluster has, or else the genesis.
pub async fn last_left(runs: &[Run], backend: &Backend) -> Result<Header> {
    for run in runs {
        let is_first = |it: &Header| it.metadata == run.first_hash.as_bytes();
        if !backend.find_header(run.first).await?.as_ref().is_some_and(is_first) {
            continue;
        }
        for number in (run.first.0..=run.last.0).rev() {
            if let Some(left) = backend.find_header(BlockNumber(number)).await? {
                return Ok(left);
            }
        }
    }
    backend.header(BlockNumber(0)).await
}
