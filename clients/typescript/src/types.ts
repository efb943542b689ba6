// The values that calls take and give. Indices, sizes and block numbers are below 2^53.

import type { Field } from './field.js';
import type { TreeSpec } from './proofs/hashing.js';

/** A leaf or key to write, or `[key, value]` for an indexed map. */
export type Item = Field | readonly [key: Field, value: Field];

/** Items by the name of their tree. */
export type Leaves = Readonly<Record<string, readonly Item[]>>;

export interface Tree extends TreeSpec {
  readonly name: string;
  /** An indexed tree has this if its genesis lacks `aztec_padding`. It refuses the empty item. */
  readonly refusesPadding?: boolean;
}

export interface TreeState {
  root: Field;
  /** Filled positions, padding included. */
  size: number;
}

/** Every tree's state, by its name. */
export type Roots = Record<string, TreeState>;

/** Roots for any of the trees, by name. What `roots` gives is fit for it, and names sizes too. */
export type ExpectedRoots = Readonly<Record<string, Field | TreeState>>;

export interface Header {
  /** Never reused, not even after a rewind. */
  number: number;
  parent: number;
  /** The distance from genesis. */
  height: number;
  trees: Roots;
  metadata: Buffer;
}

/** A fork's sealed writes, on which others can build before they are a block. */
export interface Proposal {
  /** 32 hex digits. */
  id: string;
  /** Once it is committed, this is its block's parent. */
  parent: { block: number } | { proposal: string };
  /** The height that it has or would have as a block. */
  height: number;
  trees: Roots;
  /** The block that it became, which a rewind may have dropped since. */
  block?: number;
}

/** The parts that the tree's kind lacks are zero. An append-only leaf is its `key`. */
export interface Leaf {
  key: Field;
  value: Field;
  nextKey: Field;
  nextIndex: number;
}

export interface LowLeaf {
  index: number;
  /** Whether that leaf holds the key itself. */
  present: boolean;
}

/** A key's own leaf, or else its low leaf. With its path it proves the key present or absent. */
export interface Entry extends LowLeaf, Witness {}

export interface Witness {
  index: number;
  leaf: Leaf;
  path: Field[];
}

/** All of a block's metadata or its first 32 bytes, or the root of one of its trees. */
export type HeaderKey = { metadata: Uint8Array } | { tree: string; root: Field };

/** Many proofs of one tree as one. `verifyMultiproof` of `forkwood/proofs` checks it. */
export interface Multiproof {
  size: number;
  /** By ascending index. */
  leaves: { index: number; leaf: Leaf }[];
  siblings: Field[];
}

export interface SequentialWitness {
  lowLeaves: Witness[];
  insertions: Witness[];
}

export interface BatchWitness {
  lowLeaves: Witness[];
  sortedLeaves: Item[];
  sortedIndices: number[];
  subtreePath: Field[];
}

export interface ChainSummary {
  tip: Header;
  finalized: Header;
  oldestReadable: Header;
}
