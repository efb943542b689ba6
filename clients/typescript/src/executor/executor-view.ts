// An executor's view of a fork: state that lives beside the code that reads and writes it.
//
// A fork's base never changes, and only this client writes to the fork. So whatever the view has
// read or written stays true, and nothing is ever invalidated. The server still checks every write.

import { setImmediate as nextTurn } from 'node:timers/promises';
import type { Client, ForkOptions } from '../client.js';
import { ForkwoodError } from '../errors.js';
import type { Fork } from '../fork.js';
import { invalid, options, whole } from '../input.js';
import type { ExpectedRoots, Header, Roots } from '../types.js';
import { Base, type Fetches, type KeyList } from './base.js';
import type { Value } from './cache.js';
import { dryRun, type Execute } from './dry-run.js';
import { Overlay } from './overlay.js';
import type { Key } from './packed.js';
import { ExecutorState } from './state.js';

export interface ViewOptions extends Omit<ForkOptions, 'replayable'> {
  /**
   * The view keeps at least this many of the keys that it has read from the base, and at most twice
   * as many. It also bounds a key list. Default 262,144.
   */
  cachedKeys?: number;
  /** How many items the view gathers before it sends them. Default 2,048. */
  itemsPerWrite?: number;
}

/**
 * Reads cost a round trip only for keys that the view has not seen. Writes reach the server behind
 * the execution. If the server refuses one, every later call fails with that refusal, and so does
 * the commit. If the server fails, the view goes on with another.
 */
export class ExecutorView extends ExecutorState implements AsyncDisposable {
  readonly #base: Base;
  /** Why the view takes no more calls. */
  #failure: ForkwoodError | undefined;
  /** Settles once every write so far is answered. It never rejects. */
  #written: Promise<unknown> = Promise.resolve();
  #isFrozen = false;
  /** A run of hits never leaves the event loop's turn, and would keep a write from being sent. */
  #mustYield = false;

  private constructor(
    client: Client,
    private readonly fork: Fork,
    cachedKeys: number,
    private readonly itemsPerWrite: number,
  ) {
    super(client.genesis, new Overlay());
    this.#base = new Base(client.genesis, client.at(fork.base.number), fork, cachedKeys);
  }

  /** Forks a block, or the tip. */
  static async open(client: Client, given: ViewOptions = {}): Promise<ExecutorView> {
    options('`open`', given, 'block', 'server', 'keepAliveMs', 'cachedKeys', 'itemsPerWrite');
    const { cachedKeys = 1 << 18, itemsPerWrite = 2048, ...forFork } = given;
    if (whole('cachedKeys', cachedKeys) * whole('itemsPerWrite', itemsPerWrite) === 0) {
      throw invalid('`cachedKeys` and `itemsPerWrite` must be above 0');
    }
    const fork = await client.fork({ ...forFork, replayable: true });
    return new ExecutorView(client, fork, cachedKeys, itemsPerWrite);
  }

  get base(): Header {
    return this.fork.base;
  }

  /** The id of the server that holds its fork at present. */
  get server(): number {
    return this.fork.server;
  }

  /** What the reads have cost so far. */
  get fetches(): Fetches {
    return { ...this.#base.fetches };
  }

  /** The roots with every write so far, those under open checkpoints too. */
  async roots(): Promise<Roots> {
    this.#checkSound();
    this.#sendSettled();
    const revertible = this.overlay.revertible();
    if (revertible) this.#send(this.fork.checkpoint(), this.fork.write(revertible));
    const roots = this.fork.roots();
    if (revertible) this.#send(this.fork.revert());
    const [answer] = await Promise.all([roots, this.#written]);
    this.#checkSound();
    return answer;
  }

  /** Keeps all open checkpoints, and publishes the fork as `Fork.publish` does. */
  async publish(): Promise<Roots> {
    this.overlay.keepAll();
    const [roots] = await Promise.all([this.roots(), this.#failure ?? this.fork.publish()]);
    return roots;
  }

  /** Like `Fork.commit`. From this call on the view takes no more changes. */
  async commit(metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    this.#checkSound();
    this.#isFrozen = true;
    this.overlay.keepAll();
    this.#sendSettled();
    await this.#written;
    this.#checkSound();
    return this.fork.commit(metadata, roots);
  }

  /**
   * Fetches what these transactions will read, in a few round trips however many they are.
   *
   * It executes them in order on a scratch copy of this view, where a key that is not at hand reads
   * as absent. It fetches those keys together, and repeats until none is missing. So `execute` must
   * have no effect outside the state that it is given. What it returns or throws is ignored, and
   * the checkpoints that it leaves open are reverted.
   */
  async dryRun<T>(transactions: readonly T[], execute: Execute<T>): Promise<void> {
    this.#checkSound();
    await dryRun(this.genesis, this.overlay, this.#base, transactions, execute);
  }

  /** The keys that real reads have needed from the base, for a proposal to carry. */
  keysRead(): KeyList {
    return this.#base.keysRead();
  }

  /**
   * Fetches the keys of a **public** list, such as a proposal's, in one round trip. A list that is
   * wrong, partial or too long, or that cannot be fetched, costs only time.
   */
  load(keys: KeyList): Promise<void> {
    return this.#base.load(keys);
  }

  async close(): Promise<void> {
    // A commit that has been called is waiting for this too, and so goes first.
    await this.#written;
    this.#failure ??= new ForkwoodError('fork_not_found', 'the view is closed');
    await this.fork.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** @internal */
  protected read(key: Key): Value | Promise<Value> {
    this.#checkSound();
    const value = this.overlay.values.get(key) ?? this.#base.read(key);
    if (!this.#mustYield || value instanceof Promise) return value;
    this.#mustYield = false;
    return nextTurn(value);
  }

  /** @internal */
  protected change<T>(change: () => T): T {
    this.#checkSound();
    if (this.#isFrozen) throw invalid("the view's commit has been called");
    const changed = change();
    if (this.overlay.settledItems >= this.itemsPerWrite) this.#sendSettled();
    return changed;
  }

  #sendSettled(): void {
    const leaves = this.overlay.takeSettled();
    if (leaves) this.#send(this.fork.write(leaves));
  }

  #send(...changes: Promise<unknown>[]): void {
    const fail = ({ code, reason }: ForkwoodError) => {
      this.#failure ??= new ForkwoodError(code, `a write failed: ${reason}`);
    };
    this.#written = Promise.all([this.#written, Promise.all(changes).catch(fail)]).then(() => {});
    this.#mustYield = true;
  }

  #checkSound(): void {
    if (this.#failure) throw this.#failure;
  }
}
