// An executor's view of a fork: state that lives beside the code that reads and writes it.
//
// A fork's base never changes, and only this client writes to the fork. So whatever the view has
// read or written stays true, and nothing is ever invalidated. The server still checks every write.

import { setImmediate as nextTurn } from 'node:timers/promises';
import type { Client, ForkOptions } from '../client.js';
import type { ForkwoodError } from '../errors.js';
import type { Fork } from '../fork.js';
import { invalid, options, whole } from '../input.js';
import type { ExpectedRoots, Header, Roots } from '../types.js';
import { Base, type Fetches, type KeyList } from './base.js';
import type { Value } from './cache.js';
import { dryRun, type Execute } from './dry-run.js';
import { knownOfBase } from './known.js';
import { Overlay, UNCERTAIN } from './overlay.js';
import { fieldOf, type Key } from './packed.js';
import { ExecutorState } from './state.js';
import { ViewTrees } from './trees.js';
import { Writer } from './writer.js';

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
  /** Roots, indices, paths and witnesses, in few round trips. */
  readonly trees: ViewTrees;
  readonly #base: Base;
  readonly #writer: Writer;
  /** A run of hits never leaves the event loop's turn, and would keep a write from being sent. */
  #mustYield = false;

  private constructor(
    client: Client,
    private readonly fork: Fork,
    cachedKeys: number,
    private readonly itemsPerWrite: number,
  ) {
    super(client.genesis, new Overlay(new Map(), knownOfBase(Object.values(fork.base.trees))));
    this.#writer = new Writer(fork, this.overlay);
    this.trees = new ViewTrees(client.genesis, this.overlay, this.#writer);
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

  /** The checkpoints that are open. */
  get depth(): number {
    return this.overlay.depth;
  }

  /** The roots with every write so far, those under open checkpoints too. */
  roots(): Promise<Roots> {
    return this.#writer.ask((fork) => fork.roots());
  }

  /** Publishes the fork as `Fork.publish` does, and gives its roots. */
  async publish(): Promise<Roots> {
    const [, roots] = await Promise.all([this.#writer.ask((fork) => fork.publish()), this.roots()]);
    return roots;
  }

  /** Like `Fork.commit`. From this call on the view takes no changes, unless it is refused. */
  commit(metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    return this.#writer.commit(metadata, roots);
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
    this.#writer.checkSound();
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

  close(): Promise<void> {
    return this.#writer.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /**
   * Fails every later call.
   * @internal
   */
  fail(why: ForkwoodError): void {
    this.#writer.fail(why);
  }

  /** @internal */
  protected read(key: Key): Value | Promise<Value> {
    this.#writer.checkSound();
    const value = this.overlay.values.get(key) ?? this.#base.read(key);
    if (value === UNCERTAIN) return this.#readOnFork(key);
    if (!this.#mustYield || value instanceof Promise) return value;
    this.#mustYield = false;
    return nextTurn(value);
  }

  /** @internal */
  protected change<T>(change: () => T): T {
    this.#writer.checkMayChange();
    const changed = change();
    if (this.overlay.hasSettled(this.itemsPerWrite)) {
      this.#writer.flush();
      this.#mustYield = true;
    }
    return changed;
  }

  async #readOnFork(key: Key): Promise<Value> {
    const tree = this.genesis.trees[key.charCodeAt(0)]?.name ?? '';
    const [value] = await this.#writer.ask((fork) => fork.values(tree, [fieldOf(key)]));
    return value?.toString('latin1') ?? null;
  }
}
