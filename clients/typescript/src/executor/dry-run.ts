// Finds the keys that transactions will read, by running them on a scratch copy of a view.

import type { Genesis } from '../genesis.js';
import { invalid } from '../input.js';
import { type Base, isOutOfReach } from './base.js';
import type { Cache, Value } from './cache.js';
import { Overlay, UNCERTAIN } from './overlay.js';
import type { Key } from './packed.js';
import { ExecutorState } from './state.js';

/** About so many reads of a pass take as long as one round trip. */
const READS_PER_ROUND_TRIP = 1024;
/**
 * The passes that a dry run makes though they cost more than reading their keys one by one. Most
 * lead nowhere, but the keys behind them may be many.
 */
const PATIENCE = 32;
/** Such a pass counts so many times, unless it has held up many reads. */
const WEIGHT_OF_A_LONE_PASS = 4;

export type Execute<T> = (state: ExecutorState, transaction: T) => Promise<unknown>;

/** One pass. A key that is not at hand reads as absent. */
export class Scratch extends ExecutorState {
  readonly missed = new Set<Key>();
  /** The reads of the base before the first miss, which the real run will make too. */
  trueReads = 0;
  #reads = 0;
  #missedReads = 0;
  #untaken: Key[] = [];

  constructor(
    genesis: Genesis,
    private readonly written: Overlay,
    private readonly cache: Cache,
    /** The keys that the dry run may still fetch. */
    private readonly room: number,
  ) {
    super(genesis, new Overlay(new Map()));
  }

  protected read(key: Key): Value {
    const written = this.overlay.values.get(key) ?? this.written.values.get(key);
    if (written !== undefined) return written === UNCERTAIN ? null : written;
    let value = this.cache.get(key);
    // An earlier transaction has gone without it, so the base's value may be out of date here, and
    // would only lead to keys that nothing reads.
    if (value !== undefined && this.#hasTaken && this.missed.has(key)) value = undefined;
    this.#reads += 1;
    if (value === undefined) {
      this.#missedReads += 1;
      const { size } = this.missed;
      if (size <= this.room && this.missed.add(key).size > size) this.#untaken.push(key);
    }
    if (this.#missedReads === 0) this.trueReads += 1;
    return value ?? null;
  }

  get #hasTaken(): boolean {
    return this.#untaken.length < this.missed.size;
  }

  /** The keys that were missed since the last that it gave, if they are at least so many. */
  takeMissed(least: number): Key[] | undefined {
    if (this.missed.size > this.room)
      throw invalid(`a dry run fetches at most ${this.cache.blockKeys} keys`);
    return this.#untaken.length >= least ? this.#untaken.splice(0) : undefined;
  }

  /** What it takes from the dry run's patience, after a pass with those true reads. */
  waste(trueReadsBefore: number): number {
    const isWorthIt = (roundTrips: number) => roundTrips * READS_PER_ROUND_TRIP >= this.#reads;
    // Transactions that read other keys in each pass, as by a clock, get no further.
    if (trueReadsBefore >= this.trueReads || !isWorthIt(this.#missedReads))
      return WEIGHT_OF_A_LONE_PASS;
    return isWorthIt(this.missed.size) ? 0 : 1;
  }

  protected change<T>(change: () => T): T {
    return change();
  }

  async run<T>(transactions: readonly T[], execute: Execute<T>): Promise<void> {
    for (const transaction of transactions) {
      try {
        await execute(this, transaction);
      } catch {
        // It saw values that are not the real ones, so its failure means nothing.
      }
      this.overlay.forgetHistory();
    }
  }
}

/** The passes of one dry run, which share the keys that a block may fetch. */
export class DryRun<T> {
  #room: number;

  constructor(
    private readonly genesis: Genesis,
    private readonly written: Overlay,
    /** A seal replaces it. */
    private readonly base: () => Base,
    readonly execute: Execute<T>,
    /** No key is fetched before this. */
    private readonly placed: Promise<unknown> | undefined,
  ) {
    this.#room = base().cache.blockKeys;
  }

  scratch({ cache } = this.base()): Scratch {
    // A pass moves old keys among the young, so the first needs room too.
    cache.keepForBlock(0);
    return new Scratch(this.genesis, this.written, cache, this.#room);
  }

  /** Counts the keys as fetched, and gives what fetches them. */
  claim(keys: Key[], base = this.base()): () => Promise<void> {
    base.cache.keepForBlock(keys.length);
    this.#room -= keys.length;
    return async () => {
      await this.placed;
      await base.fetch(keys);
    };
  }

  /** Whether it has found every key. */
  async passes(transactions: readonly T[]): Promise<boolean> {
    const base = this.base();
    for (let patience = PATIENCE, trueReads = -1; patience > 0; ) {
      const scratch = this.scratch(base);
      await scratch.run(transactions, this.execute);
      patience -= scratch.waste(trueReads);
      trueReads = scratch.trueReads;
      const missed = scratch.takeMissed(1);
      if (!missed) return true;
      try {
        await this.claim(missed, base)();
      } catch (error) {
        // Only the fork can still read the base, and its answers are not cached.
        if (isOutOfReach(error)) break;
        throw error;
      }
    }
    return false;
  }
}
