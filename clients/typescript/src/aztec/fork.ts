// Aztec's write interface over an executor's view. Calls take effect in the order they are made,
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
import { WorldStateRevisionWithHandle } from '@aztec/stdlib/world-state';
import { ForkwoodError, hasCode } from '../errors.js';
import type { ExecutorView } from '../executor/executor-view.js';
import type { ViewTrees } from '../executor/trees.js';
import type { Header, Roots } from '../types.js';
import { checkParent } from './block.js';
import { CallOrder } from './call-order.js';
import type { Chain } from './chain.js';
import * as convert from './convert.js';
import { TREES } from './convert.js';
import type { Follower } from './follower.js';
import { hashOf, metadataOf } from './metadata.js';
import { Reader } from './reader.js';

/** Aztec's revisions number their forks. Forkwood's own ids are secrets, and too long for that. */
let forksMade = 0;

/**
 * Aztec's C++ simulator asks a fork's revision for a handle. Its processor takes an error there for
 * a bad transaction and goes on, so the fork fails too, which stops the processor at its next call.
 */
function revisionOf(view: ExecutorView): WorldStateRevisionWithHandle {
  const get = () => {
    const why =
      "Aztec's C++ simulator needs a handle to a world state in its own process, which a fork on " +
      'a cluster cannot give: use its TypeScript simulator, PublicTxSimulator';
    const error = new ForkwoodError('invalid_argument', why);
    view.fail(error);
    throw error;
  };
  const revision = new WorldStateRevisionWithHandle(++forksMade, 0, true, undefined);
  return Object.defineProperty(revision, 'handle', { get, enumerable: false });
}

/** Any other code would say that there is no block. */
function unheld({ message }: Error): never {
  const why = `the block is committed, but this node may not hold it, so commit again: ${message}`;
  throw new ForkwoodError('outcome_unknown', why);
}

export class AztecFork extends Reader implements MerkleTreeWriteOperations {
  readonly #order = new CallOrder();
  /** The fork as `updateArchive` left it at the end of its first block. */
  #block: { header: BlockHeader; metadata: Buffer; roots: Roots } | undefined;
  /** The chain's version that a commit has named, unless that was refused. A repeat names it too. */
  #version: number | undefined;
  /** Whether the node knows of the commit. A repeat must not undo an unwind. */
  #isNoted = false;

  /** @internal */
  constructor(
    chain: Chain,
    private readonly follower: Follower,
    private readonly view: ExecutorView,
    /** The cluster's next block number when the fork was opened. */
    private readonly nextBlock: number,
    private readonly closeDelayMs = 0,
  ) {
    super(chain, revisionOf(view));
  }

  protected once<T>(request: (fork: ViewTrees) => Promise<T>): Promise<T> {
    return this.#order.submit(() => request(this.view.trees));
  }

  protected atomically<T>(requests: (fork: ViewTrees) => Promise<T>): Promise<T> {
    return this.#order.alone(() => requests(this.view.trees));
  }

  async appendLeaves<ID extends MerkleTreeId>(treeId: ID, leaves: MerkleTreeLeafType<ID>[]) {
    if (this.chain.client.genesis.tree(TREES[treeId]).kind !== 'append_only') {
      const message = `"${TREES[treeId]}" is indexed: use batchInsert or sequentialInsert`;
      throw new ForkwoodError('invalid_argument', message);
    }
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf));
    await this.once((fork) => fork.write(TREES[treeId], items));
  }

  updateArchive(header: BlockHeader): Promise<void> {
    return this.atomically(async (fork) => {
      const [roots, metadata] = await Promise.all([fork.roots(), metadataOf(header)]);
      convert.checkState(roots, header.state, 'update archive tree');
      const written = fork.write(TREES[MerkleTreeId.ARCHIVE], [hashOf({ metadata })]);
      const [, archived] = await Promise.all([written, fork.roots()]);
      const blocks = (trees: Roots) => convert.stateOf(trees, MerkleTreeId.ARCHIVE).size;
      if (blocks(roots) === blocks(this.view.base.trees)) {
        this.#block = {
          header: header.clone(),
          metadata: Buffer.concat([metadata, this.follower.hold.run]),
          roots: archived,
        };
      }
    });
  }

  async batchInsert<Height extends number, PathHeight extends number, ID extends IndexedTreeId>(
    treeId: ID,
    leaves: Buffer[],
    subtreeHeight: number,
  ): Promise<BatchInsertionResult<Height, PathHeight>> {
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf));
    const made = await this.once((fork) =>
      fork.insertBatch(TREES[treeId], items, subtreeHeight, { unchecked: true }),
    );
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
    const items = leaves.map((leaf) => convert.toItem(treeId, leaf)).filter(convert.isNoPadding);
    const made = await this.once((fork) => fork.insertSequential(TREES[treeId], items));
    return {
      lowLeavesWitnessData: convert.toWitnessData(treeId, made.lowLeaves),
      insertionWitnessData: convert.toWitnessData(treeId, made.insertions),
    };
  }

  createCheckpoint(): Promise<number> {
    return this.once(async () => this.view.checkpoint());
  }

  commitCheckpoint(): Promise<void> {
    return this.once(async () => void this.view.keep());
  }

  revertCheckpoint(): Promise<void> {
    return this.once(async () => void this.view.revert());
  }

  commitAllCheckpointsTo(depth: number): Promise<void> {
    return this.#popTo(depth, 'keep');
  }

  revertAllCheckpointsTo(depth: number): Promise<void> {
    return this.#popTo(depth, 'revert');
  }

  #popTo(depth: number, how: 'keep' | 'revert'): Promise<void> {
    return this.once(async () => {
      if (!(Number.isInteger(depth) && depth >= 0 && depth < this.view.depth)) {
        const message = `cannot go to depth ${depth} with ${this.view.depth} checkpoints open`;
        throw new ForkwoodError('no_checkpoint', message);
      }
      while (this.view.depth > depth) this.view[how]();
    });
  }

  /**
   * Makes this fork the next block without executing it again, which Aztec cannot do. The fork
   * must hold exactly one block, ended by `updateArchive`, and nothing after it. Its base must be
   * the parent that the header names, and no block may have been committed since it was opened.
   */
  commit(): Promise<Header> {
    return this.atomically(async () => {
      if (!this.#block) {
        const message = 'the fork holds 0 blocks, and a commit takes exactly one';
        throw new ForkwoodError('invalid_argument', message);
      }
      checkParent(this.view.base, this.#block.header);
      const block = await this.#commit(this.#block.metadata, this.#block.roots);
      if (!this.#isNoted) await this.follower.noteCommit(this.view.base, block).catch(unheld);
      this.#isNoted = true;
      return block;
    });
  }

  async #commit(metadata: Buffer, roots: Roots): Promise<Header> {
    const { hold } = this.follower;
    const isRepeat = this.#version !== undefined;
    for (let version = this.#version ?? (await this.#versionNow()); ; ) {
      this.#version = version;
      try {
        return await hold.track(this.view.commitIf(version, metadata, roots));
      } catch (error) {
        if (hasCode(error, 'outcome_unknown')) throw error;
        this.#version = undefined;
        if (isRepeat || !hasCode(error, 'stale_base')) throw error;
        const raised = await this.#versionNow();
        if (raised === version) throw error;
        version = raised;
      }
    }
  }

  /** Refuses if any block has been committed. The tip would not tell, since it can come back. */
  async #versionNow(): Promise<number> {
    const { version, nextBlock } = await this.follower.hold.marks();
    // A leap of the numbers is no commit.
    if (nextBlock === this.nextBlock || !(await this.chain.client.headerFrom(this.nextBlock)))
      return version;
    throw new ForkwoodError('stale_base', 'a block has been committed since the fork was opened');
  }

  /** Lets other nodes' forks share the work of this one as it now stands. */
  publish(): Promise<void> {
    return this.once(async () => void (await this.view.publish()));
  }

  close(): Promise<void> {
    return this.once(() => this.view.close());
  }

  async [Symbol.asyncDispose](): Promise<void> {
    if (this.closeDelayMs > 0) setTimeout(() => void this.close(), this.closeDelayMs).unref();
    else await this.close();
  }
}
