// Checks membership and absence against a root, with no server. It uses nothing of Node.js, so it
// also runs in a browser. Whatever is malformed proves nothing.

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

interface ProvedLeaf {
  key: bigint;
  nextKey: bigint;
  isPadding: boolean;
}

export type Hash = (inputs: readonly bigint[]) => bigint;

export interface Checks {
  /** Whether the tree with this root holds exactly this leaf at this index. */
  provesLeaf(tree: TreeSpec, root: FieldLike, proof: Proof): boolean;
  /** Whether the tree holds `key` (in an append-only tree, that value), with the leaf's `value`. */
  provesMembership(tree: TreeSpec, root: FieldLike, key: FieldLike, proof: Proof): boolean;
  /** Whether the indexed tree lacks `key`, because this low leaf's link passes over it. */
  provesNonMembership(tree: TreeSpec, root: FieldLike, key: FieldLike, proof: Proof): boolean;
}

export function checksWith(hash: Hash): Checks {
  return {
    provesLeaf: (tree, root, proof) => provedLeaf(hash, tree, root, proof) !== undefined,
    provesMembership(tree, root, key, proof) {
      const leaf = provedLeaf(hash, tree, root, proof);
      return leaf !== undefined && !leaf.isPadding && leaf.key === toInteger(key);
    },
    provesNonMembership(tree, root, key, proof) {
      const [leaf, wanted] = [provedLeaf(hash, tree, root, proof), toInteger(key)];
      if (tree.kind === 'append_only' || !leaf || leaf.isPadding || wanted === undefined)
        return false;
      return leaf.key < wanted && (wanted < leaf.nextKey || leaf.nextKey === 0n);
    },
  };
}

function provedLeaf(
  hash: Hash,
  tree: TreeSpec,
  root: FieldLike,
  proof: Proof,
): ProvedLeaf | undefined {
  const { index, leaf, path } = proof ?? {};
  if (!leaf || !Array.isArray(path) || path.length !== tree.height) return undefined;
  if (!isBelow(index, 2 ** tree.height) || !isBelow(leaf.nextIndex, 2 ** 53)) return undefined;
  const fields = [leaf.key, leaf.value, leaf.nextKey, ...path].map(toInteger);
  if (fields.includes(undefined)) return undefined;
  const [key, value, nextKey, ...siblings] = fields as [bigint, bigint, bigint, ...bigint[]];
  const link = [nextKey, BigInt(leaf.nextIndex)];
  // Parts that the hash leaves out must be zero, or they could claim anything.
  const unhashed = { append_only: [value, ...link], indexed_set: [value], indexed_map: [] };
  if (unhashed[tree.kind].some((part) => part !== 0n)) return undefined;

  const hashBehind = (separator: bigint | undefined, inputs: bigint[]) =>
    hash(separator === undefined ? inputs : [separator, ...inputs]);
  const isPadding = [key, value, ...link].every((part) => part === 0n);
  const parts = tree.kind === 'indexed_map' ? [key, value, ...link] : [key, ...link];
  let node = isPadding || tree.kind === 'append_only' ? key : hashBehind(tree.leafSeparator, parts);
  for (const [level, sibling] of siblings.entries()) {
    const isRight = (BigInt(index) >> BigInt(level)) & 1n;
    node = hashBehind(tree.nodeSeparator, isRight ? [sibling, node] : [node, sibling]);
  }
  return node === toInteger(root) ? { key, nextKey, isPadding } : undefined;
}

function isBelow(value: number, bound: number): boolean {
  return Number.isInteger(value) && value >= 0 && value < bound;
}

/** `undefined` outside the field: the hash would take `x + p` for `x`. */
function toInteger(field: FieldLike): bigint | undefined {
  let integer = -1n;
  if (typeof field === 'bigint') integer = field;
  else if (typeof field === 'string' && /^0x[0-9a-f]{1,64}$/i.test(field)) integer = BigInt(field);
  else if (field instanceof Uint8Array && field.length === 32) {
    integer = field.reduce((sum, byte) => (sum << 8n) | BigInt(byte), 0n);
  }
  return integer >= 0n && integer < MODULUS ? integer : undefined;
}
