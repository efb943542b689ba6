// The fork of a view's branch. It takes calls at once, and sends nothing until it is woken.

import { Deferred } from '../batcher.js';
import type { Change, Channel, Recipe } from '../channel.js';
import { ForkwoodError, hasCode } from '../errors.js';
import type * as proto from '../generated/forkwood.js';
import { Opening } from '../opening.js';
import { decodeOp, isRead, PendingOp } from '../request.js';
import type { Tree } from '../types.js';
import { openAgain, Replayer, type Spares } from './replayer.js';

export class Dormant extends Opening {
  isDormant = true;
  /** The changes from before the branch, as one. It is answered once the new fork has them. */
  readonly inherited: Change & { promise: Promise<unknown> };
  readonly #woken = new Deferred<void>();
  readonly #recipe: Promise<Recipe>;
  /** The changes that it has taken while dormant. */
  readonly #changes: Uint8Array[] = [];
  #proposal: proto.Proposal | undefined;
  #publishedTrees: readonly Tree[] | undefined;

  constructor(
    { base, proposal }: Channel,
    recipe: Promise<Recipe>,
    spares: Spares,
    private readonly onWake: () => void,
  ) {
    const opened = new Deferred<Channel>();
    super(base, opened.promise);
    [this.#recipe, this.#proposal] = [recipe, proposal];
    let ops: PendingOp[] = [];
    const fill = async () => {
      const { parent, changes } = await recipe;
      this.#proposal = parent;
      await this.#woken.promise;
      const pipeline = await openAgain(spares, base, parent).catch(asLoss);
      const channel = new Replayer(pipeline, spares, base);
      if (this.#publishedTrees) channel.expectPublished(this.#publishedTrees);
      ops = changes.map((bytes) => new PendingOp(decodeOp({ bytes })));
      for (const op of ops) channel.submit(op);
      opened.resolve(channel);
      await Promise.all(ops.map((op) => op.promise));
    };
    this.inherited = {
      promise: fill(),
      get refusal() {
        return ops.find((op) => op.refusal)?.refusal;
      },
    };
    this.inherited.promise.catch(opened.reject);
    this.#woken.promise.catch(() => {});
  }

  override get proposal(): proto.Proposal | undefined {
    return super.proposal ?? this.#proposal;
  }

  wake(): void {
    if (!this.isDormant) return;
    this.isDormant = false;
    this.onWake();
    this.#woken.resolve();
  }

  override expectPublished(trees: readonly Tree[]): void {
    if (this.isDormant) this.#publishedTrees = trees;
    else super.expectPublished(trees);
  }

  override submit(op: PendingOp): void {
    if (this.isDormant && !isRead(op.kind)) this.#changes.push(op.bytes);
    super.submit(op);
  }

  override async recipe(): Promise<Recipe> {
    if (!this.isDormant) return super.recipe();
    const own = this.#changes.slice();
    const { parent, changes } = await this.#recipe;
    return { parent, changes: changes.concat(own) };
  }

  override close(): Promise<void> {
    this.#woken.reject(new ForkwoodError('fork_not_found', 'it was closed'));
    return super.close();
  }
}

/** A fork never denies its base, and one that has ended must not ask to be tried later. */
function asLoss(why: Error): never {
  if (!hasCode(why, 'block_pruned', 'unavailable', 'overloaded')) throw why;
  throw new ForkwoodError('fork_not_found', `its fork did not open: ${why.message}`);
}
