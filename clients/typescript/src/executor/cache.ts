// A bounded cache of the base's values, which also notes the keys that were really read.

import { UNCERTAIN } from './overlay.js';
import type { Key, Packed } from './packed.js';

/** `null` for a key that the base lacks. */
export type Value = Packed | null;

/**
 * Two generations: when the young one is full, the old one is dropped. A hit in the old one makes
 * its key young again, so keys in use stay.
 */
export class Cache {
  /** In the order of their first reads. */
  readonly read = new Set<Key>();
  #young = new Map<Key, Value>();
  #old = new Map<Key, Value>();

  constructor(readonly generationKeys: number) {}

  /** `undefined` is a miss. */
  get(key: Key): Value | undefined {
    const young = this.#young.get(key);
    if (young !== undefined) return young;
    const old = this.#old.get(key);
    if (old !== undefined) this.set(key, old);
    return old;
  }

  set(key: Key, value: Value): void {
    if (this.#young.size >= this.generationKeys)
      [this.#old, this.#young] = [this.#young, new Map()];
    this.#young.set(key, value);
  }

  /** Moves the values to a new cache for the state that has these writes too. */
  moveOnto(written: ReadonlyMap<Key, Packed>): Cache {
    const next = new Cache(this.generationKeys);
    [next.#young, next.#old] = [this.#young, this.#old];
    [this.#young, this.#old] = [new Map(), new Map()];
    for (const [key, value] of written) {
      next.#old.delete(key);
      if (value === UNCERTAIN) next.#young.delete(key);
      else next.set(key, value);
    }
    return next;
  }

  noteRead(key: Key): void {
    if (this.read.size < this.generationKeys) this.read.add(key);
  }
}
