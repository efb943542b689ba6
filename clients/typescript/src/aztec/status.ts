// The state of the chain in the shapes that Aztec's synchronizer expects.

import { BlockNumber } from '@aztec/foundation/branded-types';
import { Fr } from '@aztec/foundation/curves/bn254';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import type { Header } from '../types.js';
import type { Chain } from './chain.js';
import { stateOf, TREES } from './convert.js';

export type FullStatus = Awaited<ReturnType<MerkleTreeAdminDatabase['unwindBlocks']>>;
export type StatusSummary = FullStatus['summary'];

// Aztec's metrics insist on figures for LMDB tables. Forkwood has none, so they are empty.
const NO_TABLE = { name: '', numDataItems: 0n, totalUsedSize: 0n };
const NO_LMDB = {
  mapSize: 0n,
  physicalFileSize: 0n,
  blocksDBStats: NO_TABLE,
  nodesDBStats: NO_TABLE,
  leafPreimagesDBStats: NO_TABLE,
  leafIndicesDBStats: NO_TABLE,
  blockIndicesDBStats: NO_TABLE,
};

export async function fullStatus(chain: Chain, head: Header): Promise<FullStatus> {
  const ends = await chain.client.chain();
  const headNumber = chain.numberOf(head);
  const summary = {
    unfinalizedBlockNumber: BlockNumber(headNumber),
    finalizedBlockNumber: BlockNumber(await chain.finalizedOf(head, ends)),
    oldestHistoricalBlock: BlockNumber(
      Math.max(chain.oldestFor(head), Math.min(headNumber, chain.numberOf(ends.oldestReadable))),
    ),
    treesAreSynched: true,
  };
  const meta = (treeId: MerkleTreeId) => {
    const now = stateOf(head.trees, treeId);
    const initial = stateOf(chain.genesis.trees, treeId);
    return {
      name: TREES[treeId],
      depth: chain.client.genesis.tree(TREES[treeId]).height,
      size: BigInt(now.size),
      committedSize: BigInt(now.size),
      root: Fr.fromBuffer(now.root),
      initialSize: BigInt(initial.size),
      initialRoot: Fr.fromBuffer(initial.root),
      oldestHistoricBlock: summary.oldestHistoricalBlock,
      unfinalizedBlockHeight: summary.unfinalizedBlockNumber,
      finalizedBlockHeight: summary.finalizedBlockNumber,
    };
  };
  return {
    summary,
    meta: {
      noteHashTreeMeta: meta(MerkleTreeId.NOTE_HASH_TREE),
      messageTreeMeta: meta(MerkleTreeId.L1_TO_L2_MESSAGE_TREE),
      archiveTreeMeta: meta(MerkleTreeId.ARCHIVE),
      publicDataTreeMeta: meta(MerkleTreeId.PUBLIC_DATA_TREE),
      nullifierTreeMeta: meta(MerkleTreeId.NULLIFIER_TREE),
    },
    dbStats: {
      noteHashTreeStats: NO_LMDB,
      messageTreeStats: NO_LMDB,
      archiveTreeStats: NO_LMDB,
      publicDataTreeStats: NO_LMDB,
      nullifierTreeStats: NO_LMDB,
    },
  };
}
