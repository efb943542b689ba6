// A bounded cache of the base's values, which also notes the keys that were really read.

import { UNCERTAIN } from './overlay.js';
import type { Key, Packed } from './packed.js';

/** `null` for a key that the base lacks. */
export type Value = Packed | null;

/**
 * When the young one is full, the old one is dropped. A hit in the old one makes its key young
 * again, so keys in use stay.
 */
interface Generations {
  young: Map<Key, Value>;
  old: Map<Key, Value>;
  /** The views that are open and read these. */
  readers: number;
}

/** Branches share the values. Each has its own `read`, which tells nothing of the others. */
export class Cache {
  #isReleased = false;

  constructor(
    readonly generationKeys: number,
    private readonly values: Generations = { young: new Map(), old: new Map(), readers: 0 },
    /** In the order of their first reads. */
    readonly read = new Set<Key>(),
  ) {
    values.readers += 1;
  }

  /** `undefined` is a miss. */
  get(key: Key): Value | undefined {
    const young = this.values.young.get(key);
    if (young !== undefined) return young;
    const old = this.values.old.get(key);
    if (old !== undefined) this.set(key, old);
    return old;
  }

  set(key: Key, value: Value): void {
    const { values } = this;
    if (values.young.size >= this.generationKeys)
      [values.old, values.young] = [values.young, new Map()];
    values.young.set(key, value);
  }

  /** A cache that has read what this one has. Each finds what the other adds. */
  share(): Cache {
    return new Cache(this.generationKeys, this.values, new Set(this.read));
  }

  /** Whether its view has called a seal, or is closed. */
  get isReleased(): boolean {
    return this.#isReleased;
  }

  /** Its view starts no more reads. */
  release(): void {
    if (!this.#isReleased) this.values.readers -= 1;
    this.#isReleased = true;
  }

  /**
   * Moves the values to a new cache for the state that has these writes too. They are copied if a
   * branch still reads them.
   */
  moveOnto(written: ReadonlyMap<Key, Packed>): Cache {
    this.release();
    const { values } = this;
    const own = { ...values, readers: 0 };
    const left = (taken: Map<Key, Value>) => new Map(values.readers > 0 ? taken : []);
    [values.young, values.old] = [left(own.young), left(own.old)];
    const next = new Cache(this.generationKeys, own);
    for (const [key, value] of written) {
      own.old.delete(key);
      if (value === UNCERTAIN) own.young.delete(key);
      else next.set(key, value);
    }
    return next;
  }

  /** The seal between the two was refused, so their reads are of one block. */
  noteReadBefore(earlier: Cache): void {
    const keys = [...earlier.read, ...this.read];
    this.read.clear();
    for (const key of keys) this.noteRead(key);
  }

  noteRead(key: Key): void {
    if (this.read.size < this.generationKeys) this.read.add(key);
  }
}
