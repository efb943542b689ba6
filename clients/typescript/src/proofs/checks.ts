// Checks membership and absence against a root, with no server. It uses nothing of Node.js, so it
// also runs in a browser. Whatever is malformed proves nothing.

import {
  above,
  type FieldLike,
  type Hash,
  type HashedLeaf,
  hashLeaf,
  hashParent,
  holds,
  isBelow,
  type Proof,
  passesOver,
  type TreeSpec,
  toInteger,
} from './hashing.js';
import { type Multiproof, type ProvedLeaves, verifyMultiproof } from './multiproof.js';

export interface Checks {
  /** Whether the tree with this root holds exactly this leaf at this index. */
  provesLeaf(tree: TreeSpec, root: FieldLike, proof: Proof): boolean;
  /** Whether the tree holds `key` (in an append-only tree, that value), with the leaf's `value`. */
  provesMembership(tree: TreeSpec, root: FieldLike, key: FieldLike, proof: Proof): boolean;
  /** Whether the indexed tree lacks `key`, because this low leaf's link passes over it. */
  provesNonMembership(tree: TreeSpec, root: FieldLike, key: FieldLike, proof: Proof): boolean;
  /** `undefined` unless the tree with this root holds all the leaves at their indices. */
  verifyMultiproof(tree: TreeSpec, root: FieldLike, proof: Multiproof): ProvedLeaves | undefined;
}

export function checksWith(hash: Hash): Checks {
  return {
    provesLeaf: (tree, root, proof) => provedLeaf(hash, tree, root, proof) !== undefined,
    provesMembership: (tree, root, key, proof) =>
      holds(tree, provedLeaf(hash, tree, root, proof), key),
    provesNonMembership: (tree, root, key, proof) =>
      passesOver(tree, provedLeaf(hash, tree, root, proof), key),
    verifyMultiproof: (tree, root, proof) => verifyMultiproof(hash, tree, root, proof),
  };
}

function provedLeaf(
  hash: Hash,
  tree: TreeSpec,
  root: FieldLike,
  proof: Proof,
): HashedLeaf | undefined {
  const { index, leaf, path } = proof ?? {};
  if (!Array.isArray(path) || path.length !== tree.height) return undefined;
  const hashed = hashLeaf(hash, tree, leaf);
  if (!hashed || !isBelow(index, 2 ** tree.height)) return undefined;
  let node = hashed.hash;
  for (const [level, sibling] of Array.from(path, (it) => toInteger(tree, it)).entries()) {
    if (sibling === undefined) return undefined;
    node = hashParent(hash, tree, above(index, level), node, sibling);
  }
  return node === toInteger(tree, root) ? hashed : undefined;
}
