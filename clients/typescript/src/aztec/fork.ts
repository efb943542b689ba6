// Aztec's write interface over a Forkwood fork. Calls take effect in the order they are made,
// awaited or not.

import type {
  BatchInsertionResult,
  IndexedTreeId,
  MerkleTreeLeafType,
  MerkleTreeWriteOperations,
  SequentialInsertionResult,
} from '@aztec/stdlib/interfaces/server';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import type { BlockHeader } from '@aztec/stdlib/tx';
import { WorldStateRevision } from '@aztec/stdlib/world-state';
import { ForkwoodError } from '../errors.js';
import type { Fork } from '../fork.js';
import type { Header } from '../types.js';
import type { Chain } from './chain.js';
import * as convert from './convert.js';
import { TREES } from './convert.js';
import { Reader } from './reader.js';

/** Aztec's revisions number their forks. Forkwood's own ids are secrets, and too long for that. */
let forksMade = 0;

export class AztecFork extends Reader implements MerkleTreeWriteOperations {
  /** Settles when the newest call that needs several round trips is over. */
  #barrier: Promise<void> | undefined;
  /** The open checkpoints, once every call made so far has run. */
  #depth = 0;

  /** @internal */
  constructor(
    chain: Chain,
    private readonly fork: Fork,
    private readonly closeDelayMs = 0,
  ) {
    super(chain, new WorldStateRevision(++forksMade, 0, true));
  }

  protected once<T>(request: (fork: Fork) => Promise<T>): Promise<T> {
    return this.#barrier ? this.#barrier.then(() => request(this.fork)) : request(this.fork);
  }

  protected atomically<T>(requests: (fork: Fork) => Promise<T>): Promise<T> {
    const result = this.once(requests);
    const lift = () => {
      if (this.#barrier === barrier) this.#barrier = undefined;
    };
    const over = () => {};
    const barrier = result.then(over, over);
    // Lifted in the same burst of callbacks as the calls that wait, so none can slip between.
    void barrier.then(lift);
    this.#barrier = barrier;
    return result;
  }

  async appendLeaves<ID extends MerkleTreeId>(treeId: ID, leaves: MerkleTreeLeafType<ID>[]) {
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf));
    await this.once((fork) => fork.write({ [TREES[treeId]]: items }));
  }

  updateArchive(header: BlockHeader): Promise<void> {
    return this.atomically(async (fork) => {
      const [roots, hash] = await Promise.all([fork.roots(), header.hash()]);
      convert.checkState(roots, header.state, 'update archive tree');
      await fork.write({ [TREES[MerkleTreeId.ARCHIVE]]: [hash.toBuffer()] });
    });
  }

  async batchInsert<Height extends number, PathHeight extends number, ID extends IndexedTreeId>(
    treeId: ID,
    leaves: Buffer[],
    subtreeHeight: number,
  ): Promise<BatchInsertionResult<Height, PathHeight>> {
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf));
    const made = await this.once((fork) => fork.insertBatch(TREES[treeId], items, subtreeHeight));
    return {
      lowLeavesWitnessData: convert.toWitnessData(treeId, made.lowLeaves),
      newSubtreeSiblingPath: convert.toSiblingPath(made.subtreePath),
      sortedNewLeaves: made.sortedLeaves.map(convert.itemToBuffer),
      sortedNewLeavesIndexes: made.sortedIndices,
    };
  }

  async sequentialInsert<Height extends number, ID extends IndexedTreeId>(
    treeId: ID,
    leaves: Buffer[],
  ): Promise<SequentialInsertionResult<Height>> {
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf));
    const made = await this.once((fork) => fork.insertSequential(TREES[treeId], items));
    return {
      lowLeavesWitnessData: convert.toWitnessData(treeId, made.lowLeaves),
      insertionWitnessData: convert.toWitnessData(treeId, made.insertions),
    };
  }

  createCheckpoint(): Promise<number> {
    this.#depth += 1;
    return this.once((fork) => fork.checkpoint());
  }

  commitCheckpoint(): Promise<void> {
    return this.#pop('keep');
  }

  revertCheckpoint(): Promise<void> {
    return this.#pop('revert');
  }

  commitAllCheckpointsTo(depth: number): Promise<void> {
    return this.#popTo(depth, 'keep');
  }

  revertAllCheckpointsTo(depth: number): Promise<void> {
    return this.#popTo(depth, 'revert');
  }

  async #pop(how: 'keep' | 'revert'): Promise<void> {
    this.#depth = Math.max(0, this.#depth - 1);
    await this.once((fork) => fork[how]());
  }

  async #popTo(depth: number, how: 'keep' | 'revert'): Promise<void> {
    if (!(Number.isInteger(depth) && depth >= 0 && depth < this.#depth)) {
      const message = `cannot go to depth ${depth} with ${this.#depth} checkpoints open`;
      throw new ForkwoodError('no_checkpoint', message);
    }
    await Promise.all(Array.from({ length: this.#depth - depth }, () => this.#pop(how)));
  }

  /**
   * Makes this fork the next block without executing it again, which Aztec cannot do. The fork
   * must hold exactly one block, ended by `updateArchive`, and its base must still be the tip.
   */
  commit(): Promise<Header> {
    return this.atomically(async (fork) => {
      // A fork whose outcome is unknown answers nothing until a commit has learned it.
      if (!fork.inDoubt) {
        const archived = convert.stateOf(await fork.roots(), MerkleTreeId.ARCHIVE).size;
        const blocks = archived - convert.stateOf(fork.base.trees, MerkleTreeId.ARCHIVE).size;
        if (blocks !== 1) {
          const message = `the fork holds ${blocks} blocks, and a commit takes exactly one`;
          throw new ForkwoodError('invalid_argument', message);
        }
      }
      return fork.commit();
    });
  }

  close(): Promise<void> {
    return this.once((fork) => fork.close());
  }

  async [Symbol.asyncDispose](): Promise<void> {
    if (this.closeDelayMs > 0) setTimeout(() => void this.close(), this.closeDelayMs).unref();
    else await this.close();
  }
}
