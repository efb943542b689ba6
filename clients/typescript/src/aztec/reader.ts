// Aztec's read interface over any Forkwood view.

import { BlockNumber } from '@aztec/foundation/branded-types';
import { Fr } from '@aztec/foundation/curves/bn254';
import type { IndexedTreeLeafPreimage, SiblingPath } from '@aztec/foundation/trees';
import type {
  IndexedTreeId,
  MerkleTreeLeafType,
  MerkleTreeReadOperations,
  TreeInfo,
} from '@aztec/stdlib/interfaces/server';
import type { MerkleTreeId, TreeHeights } from '@aztec/stdlib/trees';
import type { BlockHeader, StateReference } from '@aztec/stdlib/tx';
import type { WorldStateRevision } from '@aztec/stdlib/world-state';
import { ForkwoodError } from '../errors.js';
import { field } from '../field.js';
import type { Leaf, TreeState } from '../types.js';
import type { View } from '../view.js';
import type { Chain } from './chain.js';
import * as convert from './convert.js';
import { TREES } from './convert.js';

/** What a reader needs of a fork or a block. */
export interface TreeReads
  extends Pick<View, 'roots' | 'leaf' | 'path' | 'lowLeaf' | 'find' | 'leafBlocks'> {
  /** One tree's part of `roots`, if that can be cheaper. */
  state?(tree: string): Promise<TreeState>;
}

export abstract class Reader implements MerkleTreeReadOperations {
  constructor(
    protected readonly chain: Chain,
    private readonly revision: WorldStateRevision,
  ) {}

  /** Runs one request on the view. */
  protected abstract once<T>(request: (view: TreeReads) => Promise<T>): Promise<T>;

  /** Runs several requests that must all see one state. */
  protected abstract atomically<T>(requests: (view: TreeReads) => Promise<T>): Promise<T>;

  protected leaf(treeId: MerkleTreeId, index: number): Promise<Leaf | undefined> {
    return this.once((view) => view.leaf(TREES[treeId], index));
  }

  getInitialHeader(): BlockHeader {
    return this.chain.initialHeader;
  }

  getRevision(): WorldStateRevision {
    return this.revision;
  }

  async getTreeInfo(treeId: MerkleTreeId): Promise<TreeInfo> {
    const { root, size } = await this.once(
      async (view) => view.state?.(TREES[treeId]) ?? convert.stateOf(await view.roots(), treeId),
    );
    const depth = this.chain.client.genesis.tree(TREES[treeId]).height;
    return { treeId, root, size: BigInt(size), depth };
  }

  async getStateReference(): Promise<StateReference> {
    return convert.toStateReference(await this.once((view) => view.roots()));
  }

  async getSiblingPath<ID extends MerkleTreeId>(
    treeId: ID,
    index: bigint,
  ): Promise<SiblingPath<TreeHeights[ID]>> {
    const path = await this.once((view) => view.path(TREES[treeId], Number(index)));
    return convert.toSiblingPath(path);
  }

  async getPreviousValueIndex(treeId: IndexedTreeId, value: bigint) {
    const low = await this.once((view) => view.lowLeaf(TREES[treeId], field(value)));
    return { index: BigInt(low.index), alreadyPresent: low.present };
  }

  async getLeafPreimage(
    treeId: IndexedTreeId,
    index: bigint,
  ): Promise<IndexedTreeLeafPreimage | undefined> {
    const leaf = await this.leaf(treeId, Number(index));
    return leaf && convert.toPreimage(treeId, leaf);
  }

  async getLeafValue<ID extends MerkleTreeId>(
    treeId: ID,
    index: bigint,
  ): Promise<MerkleTreeLeafType<ID> | undefined> {
    const leaf = await this.leaf(treeId, Number(index));
    if (leaf) return convert.toLeafValue(treeId, leaf) as MerkleTreeLeafType<ID>;
    // Aztec's VM reads past the size of such a tree, and relies on finding zero there.
    const isAppendOnly = this.chain.client.genesis.tree(TREES[treeId]).kind === 'append_only';
    const isSnapshot = this.revision.blockNumber > 0;
    return isAppendOnly && !isSnapshot ? (Fr.ZERO as MerkleTreeLeafType<ID>) : undefined;
  }

  findLeafIndices<ID extends MerkleTreeId>(treeId: ID, values: MerkleTreeLeafType<ID>[]) {
    return this.findLeafIndicesAfter(treeId, values, 0n);
  }

  async findLeafIndicesAfter<ID extends MerkleTreeId>(
    treeId: ID,
    values: MerkleTreeLeafType<ID>[],
    startIndex: bigint,
  ): Promise<(bigint | undefined)[]> {
    const keys = values.map((value) => convert.toKey(treeId, value));
    const indices = await this.once((view) => view.find(TREES[treeId], keys, Number(startIndex)));
    return indices.map((index) => (index === undefined ? undefined : BigInt(index)));
  }

  async findSiblingPaths<ID extends MerkleTreeId>(
    treeId: ID,
    values: MerkleTreeLeafType<ID>[],
  ): Promise<({ path: SiblingPath<TreeHeights[ID]>; index: bigint } | undefined)[]> {
    const keys = values.map((value) => convert.toKey(treeId, value));
    return this.atomically(async (view) => {
      const withPath = async (index: number) => ({
        path: convert.toSiblingPath<TreeHeights[ID]>(await view.path(TREES[treeId], index)),
        index: BigInt(index),
      });
      const indices = await view.find(TREES[treeId], keys);
      return Promise.all(indices.map((index) => (index === undefined ? index : withPath(index))));
    });
  }

  async getBlockNumbersForLeafIndices(
    treeId: MerkleTreeId,
    leafIndices: bigint[],
  ): Promise<(BlockNumber | undefined)[]> {
    const indices = leafIndices.map(Number);
    const blocks = await this.once((view) => view.leafBlocks(TREES[treeId], indices));
    if (this.chain.firstNumber > 0 && blocks.includes(0)) {
      const why = `it is not known which block up to ${this.chain.firstNumber} added an imported leaf`;
      throw new ForkwoodError('block_pruned', why);
    }
    const distinct = [...new Set(blocks)].filter((block) => block !== undefined);
    const headers = await Promise.all(distinct.map((block) => this.chain.client.header(block)));
    const numbers = new Map(headers.map((it) => [it.number, BlockNumber(this.chain.numberOf(it))]));
    return blocks.map((block) => (block === undefined ? block : numbers.get(block)));
  }
}
