//! Asking the archives which blocks they have, and reading at those.

use super::Probe;
use crate::{history::Call, traffic::Traffic};
use forkwood_trees::{
    Answer, BlockNumber, Code, Header, LeafIndex, Read, Result, ServerId, TreeId,
};
use std::ops::RangeInclusive;

impl Probe {
    /// The servers that are archives, among those that answer.
    pub async fn archives(&self) -> Vec<ServerId> {
        let statuses = self.client.status().await.into_iter().flat_map(|(_, status)| status);
        statuses.filter(|it| !it.archived.is_empty()).map(|it| ServerId(it.id)).collect()
    }

    /// Records the blocks that this probe's server has for good. There are none unless it is an
    /// archive.
    pub async fn archived_blocks(&self) -> Result<Vec<RangeInclusive<BlockNumber>>> {
        let server =
            self.caller.server.ok_or_else(|| Code::InvalidArgument.because("it needs a server"))?;
        let sent_us = self.recorder().now_us();
        let status = self.client.status_of(server.0).await?;
        // Those that are still in its window would go if it had to copy a state.
        let ranges = status.archived.iter().map(|it| (it.first, it.last.min(status.folded)));
        let blocks =
            Vec::from_iter(ranges.map(|(first, last)| BlockNumber(first)..=BlockNumber(last)));
        if !blocks.is_empty() {
            self.recorder().record(
                sent_us,
                self.caller.server,
                Call::Archived { blocks: blocks.clone() },
            );
        }
        Ok(blocks)
    }

    /// Reads of every kind at a block, and its changes. That it is pruned is left to the checker.
    pub async fn read_old_block(&self, block: BlockNumber, traffic: &mut Traffic) -> Result<()> {
        let header = self.header(block).await?;
        let reads =
            [traffic.reads(12, &header.trees), self.searches_for_later_leaves(&header).await];
        let read = self.read(block, reads.concat()).await;
        // The model compares a block with its parent, and block 0 has none.
        let changes = if block.0 > 0 { self.changes(block).await.err() } else { None };
        let errors = [read.err(), changes].into_iter().flatten();
        let mut errors =
            errors.filter(|it| it.code != Code::BlockPruned && !it.code.is_about_content());
        errors.next().map_or(Ok(()), Err)
    }

    /// An archive searches with today's indexes, so the keys that came next are the likeliest to
    /// leak.
    async fn searches_for_later_leaves(&self, header: &Header) -> Vec<Read> {
        let trees = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
        let next =
            |tree: TreeId| Read::Leaf { tree, index: LeafIndex(header.trees[tree.at()].size) };
        let leaves = self.client.read(self.newest_seen(), trees.map(next).into()).await;
        let search = |(tree, leaf)| match leaf {
            Ok(Answer::Leaf(Some(leaf))) if tree == TreeId::NOTES => {
                Some(Read::Find { tree, values: vec![leaf.key], from: LeafIndex(0) })
            }
            Ok(Answer::Leaf(Some(leaf))) => Some(Read::LowLeaf { tree, key: leaf.key }),
            _ => None,
        };
        trees.into_iter().zip(leaves).filter_map(search).collect()
    }
}
