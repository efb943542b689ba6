// An Aztec block's parent, and its leaves, padded as its circuits pad them.

import {
  MAX_NOTE_HASHES_PER_TX,
  MAX_NULLIFIERS_PER_TX,
  NUMBER_OF_L1_L2_MESSAGES_PER_ROLLUP,
} from '@aztec/constants';
import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import type { BlockHeader } from '@aztec/stdlib/tx';
import { ForkwoodError } from '../errors.js';
import { type Field, ZERO } from '../field.js';
import type { Header, Item, Leaves } from '../types.js';
import { stateOf } from './convert.js';

/** Two blocks of one height may have the same state, and then only the archive tells them apart. */
export function isParent(parent: Header, header: BlockHeader): boolean {
  const { root, size } = stateOf(parent.trees, MerkleTreeId.ARCHIVE);
  // Aztec 4 takes a header that names no archive.
  const fitsArchive =
    header.lastArchive.isEmpty() || header.lastArchive.root.toBuffer().equals(root);
  return fitsArchive && header.getBlockNumber() === size;
}

export function checkParent(parent: Header, header: BlockHeader): void {
  if (isParent(parent, header)) return;
  const why = `block ${header.getBlockNumber()} has another parent than this node's`;
  throw new ForkwoodError('stale_base', why);
}

export function blockLeaves(block: L2Block, messages: Fr[], blockHash: Field): Leaves {
  const txs = block.body.txEffects;
  // Only the first block of a checkpoint has room for messages.
  const messageRoom = block.indexWithinCheckpoint === 0 ? NUMBER_OF_L1_L2_MESSAGES_PER_ROLLUP : 0;
  const writes = txs.flatMap((tx) => tx.publicDataWrites);
  if (writes.some((write) => write.isEmpty())) {
    throw new ForkwoodError('invalid_argument', 'Public data write must not be empty when syncing');
  }
  return {
    notes: txs.flatMap((tx) => padded(tx.noteHashes, MAX_NOTE_HASHES_PER_TX, 'note hashes')),
    nullifiers: txs.flatMap((tx) => padded(tx.nullifiers, MAX_NULLIFIERS_PER_TX, 'nullifiers')),
    public_data: writes.map((write): Item => [write.leafSlot.toBuffer(), write.value.toBuffer()]),
    messages: padded(messages, messageRoom, 'L1 to L2 messages'),
    archive: [blockHash],
  };
}

function padded(values: Fr[], room: number, what: string): Field[] {
  if (values.length > room) {
    throw new ForkwoodError('invalid_argument', `${values.length} ${what} where ${room} fit`);
  }
  return Array.from({ length: room }, (_, at) => values[at]?.toBuffer() ?? ZERO);
}
