// Checks the proofs of many leaves of one tree as one, which hashes each shared node once.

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

/** As a view's `multiproof` gives it. `forkwood.proto` has the order of the siblings. */
export interface Multiproof {
  readonly size: number;
  readonly leaves: readonly Omit<Proof, 'path'>[];
  readonly siblings: readonly FieldLike[];
}

/** The leaves of a multiproof that has been checked against a root. */
export interface ProvedLeaves {
  /** Whether it shows that the tree holds `key` (in an append-only tree, that value). */
  provesMembership(key: FieldLike): boolean;
  /** Whether it shows that the indexed tree lacks `key`. */
  provesNonMembership(key: FieldLike): boolean;
  /** The key's leaf or low leaf with its whole path, or `undefined` if neither was proved. */
  proof(key: FieldLike): Proof | undefined;
}

type Placed = Omit<Proof, 'path'> & HashedLeaf;
/** The known nodes of one level, by position. */
type Row = Map<number, bigint>;

const beside = (position: number) => position + (position % 2 ? -1 : 1);

export function verifyMultiproof(
  hash: Hash,
  tree: TreeSpec,
  root: FieldLike,
  proof: Multiproof,
): ProvedLeaves | undefined {
  if (!Array.isArray(proof?.leaves) || !Array.isArray(proof.siblings)) return undefined;
  if (!isBelow(proof.size, 2 ** tree.height + 1)) return undefined;
  const leaves: Placed[] = [];
  for (const given of proof.leaves) {
    const hashed = hashLeaf(hash, tree, given?.leaf);
    const last = leaves.at(-1)?.index ?? -1;
    if (!hashed || !isBelow(given.index, proof.size) || given.index <= last) return undefined;
    leaves.push({ index: given.index, leaf: { ...given.leaf }, ...hashed });
  }
  if (leaves.length === 0) {
    const [top, ...more] = proof.siblings.map((sibling) => toInteger(tree, sibling ?? ''));
    const isRoot = top !== undefined && top === toInteger(tree, root) && more.length === 0;
    return isRoot ? provedLeaves(tree, [], []) : undefined;
  }
  const rows = placeSiblings(tree, proof);
  if (!rows) return undefined;

  let nodes: Row = new Map(leaves.map((leaf) => [leaf.index, leaf.hash]));
  let empty = 0n;
  for (const row of rows) {
    const parents: Row = new Map();
    for (const [position, node] of nodes) {
      const other = beside(position);
      const sibling = nodes.get(other) ?? row.get(other) ?? empty;
      row.set(other, sibling);
      if (!parents.has(above(position, 1))) {
        parents.set(above(position, 1), hashParent(hash, tree, position, node, sibling));
      }
    }
    [nodes, empty] = [parents, hashParent(hash, tree, 0, empty, empty)];
  }
  const isSound = nodes.has(0) && nodes.get(0) === toInteger(tree, root);
  return isSound ? provedLeaves(tree, leaves, rows) : undefined;
}

/** Sorts the siblings into the levels below the root, if there are as many as the leaves need. */
function placeSiblings(tree: TreeSpec, { size, leaves, siblings }: Multiproof): Row[] | undefined {
  const rows = Array.from({ length: tree.height }, (): Row => new Map());
  let taken = 0;
  for (const [place, { index }] of leaves.entries()) {
    for (const [level, row] of rows.entries()) {
      const own = above(index, level);
      const nearer = leaves[place + beside(own) - own];
      const isShared = nearer && above(nearer.index, level + 1) === above(own, 1);
      if (isShared || beside(own) * 2 ** level >= size) continue;
      const sibling = toInteger(tree, siblings[taken++] ?? '');
      if (sibling === undefined) return undefined;
      row.set(beside(own), sibling);
    }
  }
  return taken === siblings.length ? rows : undefined;
}

function provedLeaves(tree: TreeSpec, leaves: Placed[], rows: Row[]): ProvedLeaves {
  const sorted = leaves.filter((leaf) => !leaf.isPadding);
  sorted.sort((a, b) => Number(a.key - b.key) || b.index - a.index);
  const atMost = (key: FieldLike) => {
    const wanted = toInteger(tree, key) ?? -1n;
    let [from, to] = [0, sorted.length];
    while (from < to) {
      const middle = (from + to) >>> 1;
      if ((sorted[middle] as Placed).key <= wanted) from = middle + 1;
      else to = middle;
    }
    return sorted[from - 1];
  };
  return {
    provesMembership: (key) => holds(tree, atMost(key), key),
    provesNonMembership: (key) => passesOver(tree, atMost(key), key),
    proof(key) {
      const found = atMost(key);
      if (!found || !(holds(tree, found, key) || passesOver(tree, found, key))) return undefined;
      const path = rows.map((row, level) => row.get(beside(above(found.index, level))) as bigint);
      return { index: found.index, leaf: found.leaf, path };
    },
  };
}
