//! Reading the block that a sampled view was forked from, and the evidence for its leaves.

use super::tree::Evidence;
use forkwood_client::{Client, Fork};
use forkwood_trees::{Answer, Field, Header, LeafIndex, Op, Read, Result, TreeId, TreeSpec};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const READS_PER_REQUEST: usize = 1000;
const REQUESTS_AT_ONCE: usize = 8;
/// Beside timed slots one small request is out at a time, and for a quarter of the time.
const READS_PER_GENTLE_REQUEST: usize = 250;
const REST_PER_REQUEST: u32 = 3;

pub enum Base<'a> {
    /// Read by its number, at full speed.
    Block(&'a Client, &'a Header),
    /// Read gently until the token says that the slots have ended. The fork keeps it from being
    /// pruned meanwhile.
    Pinned(&'a Fork, &'a CancellationToken),
}

impl Base<'_> {
    pub fn header(&self) -> &Header {
        match self {
            Self::Block(_, header) => header,
            Self::Pinned(fork, _) => fork.base(),
        }
    }

    pub async fn read_all(&self, reads: Vec<Read>) -> Result<Vec<Answer>> {
        match *self {
            Self::Block(client, base) => {
                let requests: Vec<_> = reads.chunks(READS_PER_REQUEST).map(Vec::from).collect();
                let requests = stream::iter(requests).map(|reads| client.read(base.number, reads));
                requests.buffered(REQUESTS_AT_ONCE).flat_map(stream::iter).try_collect().await
            }
            Self::Pinned(fork, slots_ended) => {
                let mut answers = Vec::with_capacity(reads.len());
                for reads in reads.chunks(READS_PER_GENTLE_REQUEST) {
                    let (sent, ops) =
                        (Instant::now(), reads.iter().cloned().map(Op::Read).collect());
                    for answer in fork.submit(ops).await {
                        answers.push(answer?);
                    }
                    slots_ended.run_until_cancelled(sleep(REST_PER_REQUEST * sent.elapsed())).await;
                }
                Ok(answers)
            }
        }
    }

    /// The leaves and paths of these indices, of these keys and of the first free index.
    pub async fn evidence(
        &self,
        tree: TreeId,
        spec: &TreeSpec,
        keys: Vec<Field>,
        mut indices: BTreeSet<u64>,
    ) -> Result<Vec<Evidence>> {
        let look_up = |key| match spec.kind.is_indexed() {
            true => Read::LowLeaf { tree, key },
            false => Read::Find { tree, values: vec![key], from: LeafIndex(0) },
        };
        for answer in self.read_all(keys.into_iter().map(look_up).collect()).await? {
            match answer {
                Answer::LowLeaf(low) => indices.extend([low.index.0]),
                Answer::Find(found) => indices.extend(found.into_iter().flatten().map(|at| at.0)),
                _ => {}
            }
        }
        let size = self.header().trees[tree.at()].size;
        indices.retain(|&index| index < size);
        indices.insert(size.min(spec.capacity() - 1));
        let reads = indices.iter().map(|&index| LeafIndex(index));
        let reads =
            reads.flat_map(|index| [Read::Leaf { tree, index }, Read::Path { tree, index }]);
        let mut answers = self.read_all(reads.collect()).await?.into_iter();
        let evidence = |index| match (answers.next(), answers.next()) {
            (Some(Answer::Leaf(leaf)), Some(Answer::Path(path))) => Evidence { index, leaf, path },
            // The reference refuses an empty path.
            _ => Evidence { index, leaf: None, path: Vec::new() },
        };
        Ok(indices.into_iter().map(evidence).collect())
    }
}
