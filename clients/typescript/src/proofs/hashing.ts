// The hashes of leaves and nodes, from input that may be malformed.

import { MODULUS } from './poseidon2.js';

/** 32 big-endian bytes, an integer, or `0x` and hex digits. */
export type FieldLike = Uint8Array | bigint | string;

export const HASHES = ['poseidon2', 'blake3', 'sha256', 'keccak256'] as const;
export type HashName = (typeof HASHES)[number];

/** As `client.genesis.tree(name)` gives it. Take it, and the root, from a source that you trust. */
export interface TreeSpec {
  readonly kind: 'append_only' | 'indexed_set' | 'indexed_map';
  readonly height: number;
  /** Default: `poseidon2`. */
  readonly hash?: HashName;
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

export type Hash = (name: HashName, inputs: readonly bigint[]) => bigint;

/** A hash of bytes, as a hash of 32-byte big-endian words. */
export function overWords(
  hash: (bytes: Uint8Array) => Uint8Array,
  inputs: readonly bigint[],
): bigint {
  const bytes = new DataView(new ArrayBuffer(32 * inputs.length));
  for (let at = 0; at < 4 * inputs.length; at++) {
    bytes.setBigUint64(8 * at, (inputs[at >> 2] as bigint) >> BigInt(192 - 64 * (at & 3)));
  }
  return fromBytes(hash(new Uint8Array(bytes.buffer)));
}

function fromBytes(word: Uint8Array): bigint {
  const bytes = new DataView(word.buffer, word.byteOffset, 32);
  return [0, 8, 16, 24].reduce((sum, at) => (sum << 64n) | bytes.getBigUint64(at), 0n);
}

export interface HashedLeaf {
  key: bigint;
  nextKey: bigint;
  isPadding: boolean;
  hash: bigint;
}

export function hashLeaf(hash: Hash, tree: TreeSpec, leaf: Proof['leaf']): HashedLeaf | undefined {
  if (!leaf || !isBelow(leaf.nextIndex, 2 ** 53)) return undefined;
  const [key, value, nextKey] = [leaf.key, leaf.value, leaf.nextKey].map((part) =>
    toInteger(tree, part),
  );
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
    hash: isOwnHash ? key : hash(hashOf(tree), behind(tree.leafSeparator, parts)),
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
  return hash(
    hashOf(tree),
    behind(tree.nodeSeparator, position % 2 ? [sibling, node] : [node, sibling]),
  );
}

function hashOf(tree: TreeSpec): HashName {
  return tree.hash ?? 'poseidon2';
}

function behind(separator: bigint | undefined, inputs: bigint[]): bigint[] {
  return separator === undefined ? inputs : [separator, ...inputs];
}

/** The position of a leaf's ancestor. Shifts would cut an index to 32 bits. */
export function above(index: number, level: number): number {
  return Math.floor(index / 2 ** level);
}

export function holds(tree: TreeSpec, leaf: HashedLeaf | undefined, key: FieldLike): boolean {
  return leaf !== undefined && !leaf.isPadding && leaf.key === toInteger(tree, key);
}

export function passesOver(tree: TreeSpec, leaf: HashedLeaf | undefined, key: FieldLike): boolean {
  const wanted = toInteger(tree, key);
  if (tree.kind === 'append_only' || !leaf || leaf.isPadding || wanted === undefined) return false;
  return leaf.key < wanted && (wanted < leaf.nextKey || leaf.nextKey === 0n);
}

export function isBelow(value: number, bound: number): boolean {
  return Number.isInteger(value) && value >= 0 && value < bound;
}

/** `undefined` unless the tree can have it. Poseidon2 would take `x + p` for `x`. */
export function toInteger(tree: TreeSpec, field: FieldLike): bigint | undefined {
  let integer = -1n;
  if (typeof field === 'bigint') integer = field;
  else if (typeof field === 'string' && /^0x[0-9a-f]{1,64}$/i.test(field)) integer = BigInt(field);
  else if (field instanceof Uint8Array && field.length === 32) integer = fromBytes(field);
  if (!HASHES.includes(hashOf(tree))) return undefined;
  const fits = hashOf(tree) === 'poseidon2' ? integer < MODULUS : integer >> 256n === 0n;
  return integer >= 0n && fits ? integer : undefined;
}
