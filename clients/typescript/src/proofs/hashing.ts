// The hashes of leaves and nodes, from input that may be malformed.

import { MODULUS } from './poseidon2.js';

/** 32 big-endian bytes, an integer, or `0x` and hex digits. */
export type FieldLike = Uint8Array | bigint | string;

/** As `client.genesis.tree(name)` gives it. Take it, and the root, from a source that you trust. */
export interface TreeSpec {
  readonly kind: 'append_only' | 'indexed_set' | 'indexed_map';
  readonly height: number;
  readonly nodeSeparator?: bigint;
  readonly leafSeparator?: bigint;
}

/** As `get` gives it when asked for paths. The parts that the tree's kind lacks are zero. */
export interface Proof {
  readonly index: number;
  readonly leaf: {
    readonly key: FieldLike;
    readonly value: FieldLike;
    readonly nextKey: FieldLike;
    readonly nextIndex: number;
  };
  readonly path: readonly FieldLike[];
}

export type Hash = (inputs: readonly bigint[]) => bigint;

export interface HashedLeaf {
  key: bigint;
  nextKey: bigint;
  isPadding: boolean;
  hash: bigint;
}

export function hashLeaf(hash: Hash, tree: TreeSpec, leaf: Proof['leaf']): HashedLeaf | undefined {
  if (!leaf || !isBelow(leaf.nextIndex, 2 ** 53)) return undefined;
  const [key, value, nextKey] = [leaf.key, leaf.value, leaf.nextKey].map(toInteger);
  if (key === undefined || value === undefined || nextKey === undefined) return undefined;
  const link = [nextKey, BigInt(leaf.nextIndex)];
  // Parts that the hash leaves out must be zero, or they could claim anything.
  const unhashed = { append_only: [value, ...link], indexed_set: [value], indexed_map: [] };
  if (unhashed[tree.kind].some((part) => part !== 0n)) return undefined;

  const isPadding = [key, value, ...link].every((part) => part === 0n);
  const parts = tree.kind === 'indexed_map' ? [key, value, ...link] : [key, ...link];
  const isOwnHash = isPadding || tree.kind === 'append_only';
  return {
    key,
    nextKey,
    isPadding,
    hash: isOwnHash ? key : hash(behind(tree.leafSeparator, parts)),
  };
}

/** The parent of the `node` at `position` in its level. */
export function hashParent(
  hash: Hash,
  tree: TreeSpec,
  position: number,
  node: bigint,
  sibling: bigint,
): bigint {
  return hash(behind(tree.nodeSeparator, position % 2 ? [sibling, node] : [node, sibling]));
}

function behind(separator: bigint | undefined, inputs: bigint[]): bigint[] {
  return separator === undefined ? inputs : [separator, ...inputs];
}

/** The position of a leaf's ancestor. Shifts would cut an index to 32 bits. */
export function above(index: number, level: number): number {
  return Math.floor(index / 2 ** level);
}

export function holds(leaf: HashedLeaf | undefined, key: FieldLike): boolean {
  return leaf !== undefined && !leaf.isPadding && leaf.key === toInteger(key);
}

export function passesOver(tree: TreeSpec, leaf: HashedLeaf | undefined, key: FieldLike): boolean {
  const wanted = toInteger(key);
  if (tree.kind === 'append_only' || !leaf || leaf.isPadding || wanted === undefined) return false;
  return leaf.key < wanted && (wanted < leaf.nextKey || leaf.nextKey === 0n);
}

export function isBelow(value: number, bound: number): boolean {
  return Number.isInteger(value) && value >= 0 && value < bound;
}

/** `undefined` outside the field: the hash would take `x + p` for `x`. */
export function toInteger(field: FieldLike): bigint | undefined {
  let integer = -1n;
  if (typeof field === 'bigint') integer = field;
  else if (typeof field === 'string' && /^0x[0-9a-f]{1,64}$/i.test(field)) integer = BigInt(field);
  else if (field instanceof Uint8Array && field.length === 32) {
    integer = field.reduce((sum, byte) => (sum << 8n) | BigInt(byte), 0n);
  }
  return integer >= 0n && integer < MODULUS ? integer : undefined;
}
