// Translates between Aztec's classes and Forkwood's plain values.

import { Fr } from '@aztec/foundation/curves/bn254';
import { type IndexedTreeLeafPreimage, SiblingPath } from '@aztec/foundation/trees';
import type { IndexedTreeId, LeafUpdateWitnessData } from '@aztec/stdlib/interfaces/server';
import {
  AppendOnlyTreeSnapshot,
  MerkleTreeId,
  NullifierLeaf,
  NullifierLeafPreimage,
  PublicDataTreeLeaf,
  PublicDataTreeLeafPreimage,
} from '@aztec/stdlib/trees';
import { PartialStateReference, StateReference } from '@aztec/stdlib/tx';
import { ForkwoodError } from '../errors.js';
import { FIELD_BYTES, type Field } from '../field.js';
import type { Item, Leaf, Roots, TreeState, Witness } from '../types.js';

/** The trees' names in the `aztec` profile. */
export const TREES = {
  [MerkleTreeId.NULLIFIER_TREE]: 'nullifiers',
  [MerkleTreeId.NOTE_HASH_TREE]: 'notes',
  [MerkleTreeId.PUBLIC_DATA_TREE]: 'public_data',
  [MerkleTreeId.L1_TO_L2_MESSAGE_TREE]: 'messages',
  [MerkleTreeId.ARCHIVE]: 'archive',
} as const;

export function stateOf(roots: Roots, treeId: MerkleTreeId): TreeState {
  const state = roots[TREES[treeId]];
  if (!state) {
    throw new ForkwoodError('invalid_argument', `the cluster has no tree for Aztec's id ${treeId}`);
  }
  return state;
}

export function toStateReference(roots: Roots): StateReference {
  const snapshot = (treeId: MerkleTreeId) => {
    const { root, size } = stateOf(roots, treeId);
    return new AppendOnlyTreeSnapshot(Fr.fromBuffer(root), size);
  };
  return new StateReference(
    snapshot(MerkleTreeId.L1_TO_L2_MESSAGE_TREE),
    new PartialStateReference(
      snapshot(MerkleTreeId.NOTE_HASH_TREE),
      snapshot(MerkleTreeId.NULLIFIER_TREE),
      snapshot(MerkleTreeId.PUBLIC_DATA_TREE),
    ),
  );
}

/** Refuses a header whose state is not what the trees hold. The words are Aztec's. */
export function checkState(roots: Roots, claimed: StateReference, action: string): void {
  if (!toStateReference(roots).equals(claimed)) {
    const message = `Can't ${action}: block state does not match world state`;
    throw new ForkwoodError('invalid_argument', message);
  }
}

/** Aztec serializes a public data leaf as its slot and then its value. */
export function toItem(treeId: MerkleTreeId, leaf: Fr | Buffer): Item {
  const bytes = Buffer.isBuffer(leaf) ? leaf : leaf.toBuffer();
  return treeId === MerkleTreeId.PUBLIC_DATA_TREE
    ? [bytes.subarray(0, FIELD_BYTES), bytes.subarray(FIELD_BYTES)]
    : bytes;
}

/** A map skips its empty items, but refuses them while slot 0 is not 0. Aztec's are always padding. */
export function isNoPadding(item: Item): boolean {
  return Buffer.isBuffer(item) || !item.every((word) => word.equals(Buffer.alloc(FIELD_BYTES)));
}

export function toKey(treeId: MerkleTreeId, leaf: Fr | Buffer): Field {
  const item = toItem(treeId, leaf);
  return Buffer.isBuffer(item) ? item : item[0];
}

export function itemToBuffer(item: Item): Buffer {
  return Buffer.isBuffer(item) ? item : Buffer.concat(item);
}

export function toLeafValue(treeId: MerkleTreeId, leaf: Leaf): Fr | Buffer {
  switch (treeId) {
    case MerkleTreeId.NULLIFIER_TREE:
      return leaf.key;
    case MerkleTreeId.PUBLIC_DATA_TREE:
      return itemToBuffer([leaf.key, leaf.value]);
    default:
      return Fr.fromBuffer(leaf.key);
  }
}

export function toPreimage(treeId: IndexedTreeId, leaf: Leaf): IndexedTreeLeafPreimage {
  const key = Fr.fromBuffer(leaf.key);
  const link = [Fr.fromBuffer(leaf.nextKey), BigInt(leaf.nextIndex)] as const;
  if (treeId === MerkleTreeId.NULLIFIER_TREE) {
    return new NullifierLeafPreimage(new NullifierLeaf(key), ...link);
  }
  const slotAndValue = new PublicDataTreeLeaf(key, Fr.fromBuffer(leaf.value));
  return new PublicDataTreeLeafPreimage(slotAndValue, ...link);
}

export function toSiblingPath<N extends number>(path: Field[]): SiblingPath<N> {
  return new SiblingPath(path.length as N, path);
}

export function toWitnessData<N extends number>(
  treeId: IndexedTreeId,
  witnesses: Witness[],
): LeafUpdateWitnessData<N>[] {
  // A batch's blank witnesses are one object, and stay so.
  const converted = new Map<Witness, LeafUpdateWitnessData<N>>();
  return witnesses.map((witness) => {
    const data = converted.get(witness) ?? {
      index: BigInt(witness.index),
      leafPreimage: toPreimage(treeId, witness.leaf),
      siblingPath: toSiblingPath<N>(witness.path),
    };
    converted.set(witness, data);
    return data;
  });
}
