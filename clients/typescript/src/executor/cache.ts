// A bounded cache of the base's values, which also notes the keys that were really read.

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

  noteRead(key: Key): void {
    if (this.read.size < this.generationKeys) this.read.add(key);
  }
}
