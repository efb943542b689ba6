// Aztec's own world state, and blocks that are built as its sequencer builds them.

import { BackendType, Barretenberg } from '@aztec/bb.js';
import {
  MAX_NOTE_HASHES_PER_TX,
  MAX_NULLIFIERS_PER_TX,
  NULLIFIER_SUBTREE_HEIGHT,
  NUMBER_OF_L1_L2_MESSAGES_PER_ROLLUP,
} from '@aztec/constants';
import { BlockNumber, IndexWithinCheckpoint, SlotNumber } from '@aztec/foundation/branded-types';
import { padArrayEnd } from '@aztec/foundation/collection';
import { Fr } from '@aztec/foundation/curves/bn254';
import { PublicDataWrite } from '@aztec/stdlib/avm';
import { L2Block } from '@aztec/stdlib/block';
import type { MerkleTreeWriteOperations } from '@aztec/stdlib/interfaces/server';
import { AppendOnlyTreeSnapshot, MerkleTreeId, type PublicDataTreeLeaf } from '@aztec/stdlib/trees';
import { BlockHeader, TxEffect } from '@aztec/stdlib/tx';
import { NativeWorldStateService } from '@aztec/world-state/native';
import { Random } from './random.js';

// Left to choose, Aztec's hasher may fall back to WebAssembly, which downloads a proving key.
await Barretenberg.initSingleton({
  backend: BackendType.NativeUnixSocket,
  bbPath: process.env.BB,
  threads: 1,
});

export const stopHasher = () => Barretenberg.destroySingleton();
export const openNative = (prefilled: PublicDataTreeLeaf[] = []) =>
  NativeWorldStateService.tmp(undefined, true, prefilled);

export interface Shape {
  txs: number;
  /** Notes, nullifiers and public writes a transaction. Default: drawn for each. */
  effects?: [number, number, number];
  startsCheckpoint?: boolean;
}

export interface Built {
  block: L2Block;
  messages: Fr[];
}

export class BlockMaker {
  readonly random: Random;
  readonly slots: Fr[] = [new Fr(5)];
  #drafted = 0;

  constructor(seed: string) {
    this.random = new Random(seed);
  }

  frs(count: number): Fr[] {
    return this.random.fields(count).map((bytes) => Fr.fromBuffer(bytes));
  }

  /** A block of the next slot, whose header still lacks its state. Half of its public writes are updates. */
  draft(number: number, { txs, effects, startsCheckpoint = true }: Shape): Built {
    const block = L2Block.empty();
    block.header.globalVariables.blockNumber = BlockNumber(number);
    block.header.globalVariables.slotNumber = SlotNumber(++this.#drafted);
    block.indexWithinCheckpoint = IndexWithinCheckpoint(startsCheckpoint ? 0 : 1);
    const draw = () => this.random.pick([0, 1, 1, 2, 2, 3, 9, 64]);
    for (let at = 0; at < txs; at++) {
      const [notes, nullifiers, writes] = effects ?? [draw(), draw(), draw()];
      const tx = TxEffect.empty();
      tx.noteHashes = this.frs(notes);
      tx.nullifiers = this.frs(nullifiers);
      tx.publicDataWrites = this.frs(writes).map(
        (value) => new PublicDataWrite(this.#slot(), value),
      );
      block.body.txEffects.push(tx);
    }
    return { block, messages: startsCheckpoint ? this.frs(16) : [] };
  }

  #slot(): Fr {
    if (this.random.below(2) === 0) return this.random.pick(this.slots);
    const slot = Fr.fromBuffer(this.random.field());
    this.slots.push(slot);
    return slot;
  }
}

/** Applies a block a transaction at a time, completes its header, and gives every witness. */
export async function execute(fork: MerkleTreeWriteOperations, built: Built): Promise<unknown[]> {
  const { block, messages } = built;
  const witnesses: unknown[] = [];
  if (block.indexWithinCheckpoint === 0) {
    const padded = padArrayEnd<Fr, number>(messages, Fr.ZERO, NUMBER_OF_L1_L2_MESSAGES_PER_ROLLUP);
    await fork.appendLeaves(MerkleTreeId.L1_TO_L2_MESSAGE_TREE, padded);
  }
  const serialized = (leaves: { toBuffer(): Buffer }[]) => leaves.map((leaf) => leaf.toBuffer());
  for (const tx of block.body.txEffects) {
    const notes = padArrayEnd(tx.noteHashes, Fr.ZERO, MAX_NOTE_HASHES_PER_TX);
    const nullifiers = serialized(padArrayEnd(tx.nullifiers, Fr.ZERO, MAX_NULLIFIERS_PER_TX));
    await fork.appendLeaves(MerkleTreeId.NOTE_HASH_TREE, notes);
    witnesses.push(
      await fork.batchInsert(MerkleTreeId.NULLIFIER_TREE, nullifiers, NULLIFIER_SUBTREE_HEIGHT),
      await fork.sequentialInsert(MerkleTreeId.PUBLIC_DATA_TREE, serialized(tx.publicDataWrites)),
    );
  }
  const [state, { root, size }] = await Promise.all([
    fork.getStateReference(),
    fork.getTreeInfo(MerkleTreeId.ARCHIVE),
  ]);
  const lastArchive = new AppendOnlyTreeSnapshot(Fr.fromBuffer(root), Number(size));
  block.header = BlockHeader.from({ ...block.header, state, lastArchive });
  await fork.updateArchive(block.header);
  return witnesses;
}
