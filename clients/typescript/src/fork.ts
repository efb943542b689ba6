// The handle to a fork, and its writes.

import { ForkwoodError } from './errors.js';
import { type Field, orZero, pack, unpack } from './field.js';
import type * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import type { Pipeline } from './pipeline.js';
import type { PendingOp } from './request.js';
import type { BatchWitness, Header, Item, Leaves, SequentialWitness, Witness } from './types.js';
import { leafFromWire, View, whole } from './view.js';

/**
 * A private copy of a block's state on one server.
 *
 * Every method submits its operation **when it is called**, and operations take effect in that
 * order, awaited or not. Submitting never waits, so it is the caller that bounds how much is
 * queued, by awaiting answers. A fork that is not closed lives until its lease ends.
 */
export class Fork extends View implements AsyncDisposable {
  readonly base: Header;
  /** The id of the server that holds the fork. */
  readonly server: number;
  readonly #pipeline: Pipeline;

  /** @internal */
  constructor(genesis: Genesis, pipeline: Pipeline) {
    super(genesis);
    this.#pipeline = pipeline;
    this.base = genesis.header(pipeline.base);
    this.server = pipeline.link.server.id;
  }

  /** In hex, as `forkwood forks` lists it. */
  get id(): string {
    return this.#pipeline.id.toString('hex');
  }

  /** The id of the commit that is in doubt, or else of the next one, for `Client.outcome`. */
  get attempt(): string {
    return this.#pipeline.attempt.toString('hex');
  }

  /** Whether the last commit's outcome is still to be learned. */
  get inDoubt(): boolean {
    return this.#pipeline.inDoubt;
  }

  /** @internal */
  protected submit(op: PendingOp): void {
    this.#pipeline.submit(op);
  }

  /** Atomic over all its trees. */
  async write(leaves: Leaves): Promise<void> {
    const trees = Object.entries(leaves).map(([tree, items]) => this.#items(tree, items));
    await this.run({ $case: 'write', value: { trees } }, 'written');
  }

  /** Writes to an indexed tree one item at a time, with witnesses. */
  async insertSequential(tree: string, items: readonly Item[]): Promise<SequentialWitness> {
    const value = { items: this.#items(tree, items) };
    const { lowLeaves, insertions } = await this.run({ $case: 'insert', value }, 'sequential');
    return { lowLeaves: lowLeaves.map(witness), insertions: insertions.map(witness) };
  }

  /** Writes to an indexed tree as one subtree, with witnesses. */
  async insertBatch(
    tree: string,
    items: readonly Item[],
    subtreeHeight: number,
  ): Promise<BatchWitness> {
    const { kind, height } = this.genesis.tree(tree);
    whole('subtree height', subtreeHeight, height);
    const value = { items: this.#items(tree, items), subtreeHeight };
    const batch = await this.run({ $case: 'insert', value }, 'batch');
    const keys = unpack(batch.sortedLeaves?.keys ?? Buffer.alloc(0));
    const values = unpack(batch.sortedLeaves?.values ?? Buffer.alloc(0));
    return {
      lowLeaves: batch.lowLeaves.map(witness),
      sortedLeaves:
        kind === 'indexed_map' ? keys.map((key, at) => [key, orZero(values[at])]) : keys,
      sortedIndices: batch.sortedIndices,
      subtreePath: unpack(batch.subtreePath),
    };
  }

  /** Pushes the state of all trees. This and the next two give the checkpoints open afterwards. */
  checkpoint(): Promise<number> {
    return this.run({ $case: 'checkpoint', value: {} }, 'depth');
  }

  /** Pops a checkpoint and restores it. */
  revert(): Promise<number> {
    return this.run({ $case: 'revert', value: {} }, 'depth');
  }

  /** Pops a checkpoint and leaves the trees alone. */
  keep(): Promise<number> {
    return this.run({ $case: 'keep', value: {} }, 'depth');
  }

  /**
   * Makes the fork the next block, if its base is still the tip.
   *
   * After `outcome_unknown` the fork is frozen, and calling this again gives the true outcome,
   * even if the fork's server has died. Once it has succeeded it keeps giving that block.
   */
  async commit(metadata: Uint8Array = Buffer.alloc(0)): Promise<Header> {
    return this.genesis.header(await this.#pipeline.commit(Buffer.from(metadata)));
  }

  /** Lets go of the fork once the operations already submitted have run. It never fails. */
  close(): Promise<void> {
    return this.#pipeline.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #items(name: string, items: readonly Item[]): proto.Items {
    const tree = this.genesis.id(name);
    if (this.genesis.tree(name).kind !== 'indexed_map') {
      return { tree, keys: pack(items as Field[]), values: Buffer.alloc(0) };
    }
    if (!items.every((item) => Array.isArray(item) && item.length === 2)) {
      throw new ForkwoodError('invalid_argument', `the items of "${name}" are [key, value] pairs`);
    }
    const pairs = items as [Field, Field][];
    return { tree, keys: pack(pairs.map(([key]) => key)), values: pack(pairs.map(([, v]) => v)) };
  }
}

function witness({ index, leaf, path }: proto.Witness): Witness {
  return { index, leaf: leafFromWire(leaf), path: unpack(path) };
}
