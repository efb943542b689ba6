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
class Scratch extends ExecutorState {
  readonly missed = new Set<Key>();
  /** The reads of the base before the first miss, which the real run will make too. */
  trueReads = 0;
  #reads = 0;
  #missedReads = 0;

  constructor(
    genesis: Genesis,
    written: Overlay,
    private readonly cache: Cache,
    /** The keys that the dry run may still fetch. */
    private readonly room: number,
  ) {
    super(genesis, new Overlay(new Map(written.values)));
  }

  protected read(key: Key): Value {
    const written = this.overlay.values.get(key);
    if (written !== undefined) return written === UNCERTAIN ? null : written;
    const value = this.cache.get(key);
    this.#reads += 1;
    if (value === undefined) {
      this.#missedReads += 1;
      if (this.missed.size <= this.room) this.missed.add(key);
    }
    if (this.#missedReads === 0) this.trueReads += 1;
    return value ?? null;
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

/** Whether it has found every key. It fetches none before `placed`. */
export async function dryRun<T>(
  genesis: Genesis,
  written: Overlay,
  base: Base,
  transactions: readonly T[],
  execute: Execute<T>,
  placed: Promise<unknown> | undefined,
): Promise<boolean> {
  const { cache } = base;
  // A pass moves old keys among the young, so the first needs room too.
  cache.keepForBlock(0);
  for (let room = cache.blockKeys, patience = PATIENCE, trueReads = -1; patience > 0; ) {
    const scratch = new Scratch(genesis, written, cache, room);
    await scratch.run(transactions, execute);
    const { missed } = scratch;
    if (missed.size === 0) return true;
    if (missed.size > room) throw invalid(`a dry run fetches at most ${cache.blockKeys} keys`);
    cache.keepForBlock(missed.size);
    room -= missed.size;
    patience -= scratch.waste(trueReads);
    trueReads = scratch.trueReads;
    try {
      await placed;
      await base.fetch(missed);
    } catch (error) {
      // Only the fork can still read the base, and its answers are not cached.
      if (isOutOfReach(error)) break;
      throw error;
    }
  }
  return false;
}
