// The calls that Aztec's processor makes for one transaction, one at a time. Their kinds and numbers
// were counted on Aztec; their order and keys are modelled.

import {
  MAX_NOTE_HASHES_PER_TX,
  MAX_NULLIFIERS_PER_TX,
  NULLIFIER_SUBTREE_HEIGHT,
} from '@aztec/constants';
import { padArrayEnd } from '@aztec/foundation/collection';
import { Fr } from '@aztec/foundation/curves/bn254';
import type { IndexedTreeId, MerkleTreeWriteOperations } from '@aztec/stdlib/interfaces/server';
import { MerkleTreeId, PublicDataTreeLeaf } from '@aztec/stdlib/trees';
import type { Random } from './random.js';

const { NULLIFIER_TREE, NOTE_HASH_TREE, PUBLIC_DATA_TREE, L1_TO_L2_MESSAGE_TREE } = MerkleTreeId;

/** Runs one call, and may watch it. */
export type Caller = <T>(call: () => Promise<T>) => Promise<T>;
export type Transaction = (
  fork: MerkleTreeWriteOperations,
  random: Random,
  call: Caller,
) => Promise<void>;

const draw = (random: Random) => Fr.fromBuffer(random.field());
const account = (random: Random) => new Fr(1000 + random.below(200));
const slot = (key: Fr, random: Random) => [new PublicDataTreeLeaf(key, draw(random)).toBuffer()];

/** 9 calls. */
export const privateTransaction: Transaction = async (fork, random, call) => {
  const feePayer = account(random);
  const padded = (length: number) =>
    padArrayEnd<Fr, number>([draw(random), draw(random)], Fr.ZERO, length);
  const nullifiers = padded(MAX_NULLIFIERS_PER_TX).map((nullifier) => nullifier.toBuffer());
  await call(() => fork.createCheckpoint());
  await call(() => fork.getStateReference());
  const low = await call(() => fork.getPreviousValueIndex(PUBLIC_DATA_TREE, feePayer.toBigInt()));
  await call(() => fork.getLeafPreimage(PUBLIC_DATA_TREE, low?.index ?? 0n));
  await call(() => fork.appendLeaves(NOTE_HASH_TREE, padded(MAX_NOTE_HASHES_PER_TX)));
  await call(() => fork.batchInsert(NULLIFIER_TREE, nullifiers, NULLIFIER_SUBTREE_HEIGHT));
  await call(() => fork.sequentialInsert(PUBLIC_DATA_TREE, slot(feePayer, random)));
  await call(() => fork.getStateReference());
  await call(() => fork.commitCheckpoint());
};

/** 84 calls: 44 for roots, 10 each for a low leaf, its preimage and its path, 6 writes and 4 for checkpoints. */
export const publicTransfer: Transaction = async (fork, random, call) => {
  const roots = async (...trees: MerkleTreeId[]) => {
    for (const tree of trees) await call(() => fork.getTreeInfo(tree));
  };
  const read = async (tree: IndexedTreeId, key: Fr) => {
    await roots(tree);
    const index = (await call(() => fork.getPreviousValueIndex(tree, key.toBigInt())))?.index ?? 0n;
    await call(() => fork.getLeafPreimage(tree, index));
    await call(() => fork.getSiblingPath(tree, index));
    await roots(tree);
  };
  const write = async (tree: MerkleTreeId, change: () => Promise<unknown>) => {
    await roots(tree);
    await call(change);
    await roots(tree);
  };
  const allRoots = () =>
    roots(NULLIFIER_TREE, NOTE_HASH_TREE, PUBLIC_DATA_TREE, L1_TO_L2_MESSAGE_TREE);

  await call(() => fork.createCheckpoint());
  await allRoots();
  const nullifier = draw(random);
  await read(NULLIFIER_TREE, nullifier);
  await write(NULLIFIER_TREE, () => fork.sequentialInsert(NULLIFIER_TREE, [nullifier.toBuffer()]));
  await call(() => fork.createCheckpoint());
  await allRoots();
  for (let reads = 0; reads < 6; reads++) {
    await read(reads < 2 ? NULLIFIER_TREE : PUBLIC_DATA_TREE, draw(random));
  }
  for (const key of [account(random), account(random), account(random)]) {
    await read(PUBLIC_DATA_TREE, key);
    await write(PUBLIC_DATA_TREE, () => fork.sequentialInsert(PUBLIC_DATA_TREE, slot(key, random)));
  }
  await call(() => fork.commitCheckpoint());
  await write(NOTE_HASH_TREE, () =>
    fork.appendLeaves(NOTE_HASH_TREE, Array(MAX_NOTE_HASHES_PER_TX).fill(Fr.ZERO)),
  );
  await write(NULLIFIER_TREE, () =>
    fork.batchInsert(NULLIFIER_TREE, Array(MAX_NULLIFIERS_PER_TX - 1).fill(Fr.ZERO.toBuffer()), 0),
  );
  await allRoots();
  await call(() => fork.commitCheckpoint());
};
