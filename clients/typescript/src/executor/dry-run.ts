// Finds the keys that transactions will read, by running them on a scratch copy of a view.

import type { Genesis } from '../genesis.js';
import { type Base, isOutOfReach } from './base.js';
import type { Cache, Value } from './cache.js';
import { Overlay, UNCERTAIN } from './overlay.js';
import type { Key } from './packed.js';
import { ExecutorState } from './state.js';

/** A dry run that still finds new keys after this many passes leaves the rest to the real run. */
const MAX_PASSES = 8;

export type Execute<T> = (state: ExecutorState, transaction: T) => Promise<unknown>;

/** One pass. A key that is not at hand reads as absent. */
class Scratch extends ExecutorState {
  readonly missed = new Set<Key>();

  constructor(
    genesis: Genesis,
    written: Overlay,
    private readonly cache: Cache,
  ) {
    super(genesis, new Overlay(new Map(written.values)));
  }

  protected read(key: Key): Value {
    const value = this.overlay.values.get(key) ?? this.cache.get(key);
    if (value === undefined) this.missed.add(key);
    return value === UNCERTAIN ? null : (value ?? null);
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

export async function dryRun<T>(
  genesis: Genesis,
  written: Overlay,
  base: Base,
  transactions: readonly T[],
  execute: Execute<T>,
): Promise<void> {
  // More keys would push out what the first transactions need.
  let room = base.cache.generationKeys;
  for (let pass = 0; pass < MAX_PASSES && room > 0; pass++) {
    const scratch = new Scratch(genesis, written, base.cache);
    await scratch.run(transactions, execute);
    const missed = [...scratch.missed].slice(0, room);
    if (missed.length === 0) return;
    room -= missed.length;
    try {
      await base.fetch(missed);
    } catch (error) {
      // Only the fork can still read the base, and its answers are not cached.
      if (isOutOfReach(error)) return;
      throw error;
    }
  }
}
