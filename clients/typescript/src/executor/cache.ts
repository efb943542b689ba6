// A bounded cache of the base's values, which also notes the keys that were really read.
// It holds a fixed number of keys, and besides those all that are fetched ahead for the block.

import { invalid } from '../input.js';
import { Fingerprinted } from './fingerprinted.js';
import { UNCERTAIN } from './overlay.js';
import type { Key, Packed } from './packed.js';

/** The keys that a key list or a dry run may have, unless the cache's size is more. */
const MAX_BLOCK_KEYS = 1 << 21;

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
  /** What the young one holds until the next block, once keys have been fetched ahead. */
  sizeForBlock?: number;
}

/** Branches share the values. Each has its own `read`, which tells nothing of the others. */
export class Cache {
  #isReleased = false;
  /** In the order of their first reads. Dropped once no list could have them all. */
  #read: Set<Key> | undefined = new Set();
  /** The lists that were loaded by name for this block. */
  #named: Fingerprinted | undefined;

  constructor(
    private readonly generationKeys: number,
    private readonly values: Generations = { young: new Map(), old: new Map(), readers: 0 },
  ) {
    values.readers += 1;
  }

  /** The most keys that one block may read. */
  get blockKeys(): number {
    return Math.max(this.generationKeys, MAX_BLOCK_KEYS);
  }

  /** `undefined` is a miss. */
  get(key: Key): Value | undefined {
    const young = this.values.young.get(key);
    if (young !== undefined) return young;
    const old = this.values.old.get(key);
    if (old === undefined) return this.#named?.get(key);
    this.set(key, old);
    return old;
  }

  /** Where lists of so many more keys go. If those would be too many, it forgets the others. */
  namedFor(keys: number): Fingerprinted {
    if (!this.#named || this.#named.isSpoiled || this.#named.size + keys > this.blockKeys)
      this.#named = new Fingerprinted();
    return this.#named;
  }

  set(key: Key, value: Value): void {
    this.#turnOverIfFull();
    this.values.young.set(key, value);
  }

  #turnOverIfFull(): void {
    const { values } = this;
    if (values.young.size >= (values.sizeForBlock ?? this.generationKeys))
      [values.old, values.young] = [values.young, new Map()];
  }

  /**
   * Makes room for so many keys that are fetched ahead. Until the next block, neither they nor the
   * usual number of misses push out a key that is here now.
   */
  keepForBlock(moreKeys: number): void {
    const { values, generationKeys } = this;
    // The old keys take room again when they are read.
    const size = values.sizeForBlock ?? generationKeys + values.young.size + values.old.size;
    values.sizeForBlock = Math.min(size + moreKeys, this.blockKeys + 2 * generationKeys);
  }

  /** A cache that has read what this one has. Each finds what the other adds. */
  share(): Cache {
    const shared = new Cache(this.generationKeys, this.values);
    shared.#read = this.#read && new Set(this.#read);
    shared.#named = this.#named;
    return shared;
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
    own.sizeForBlock = undefined;
    next.#turnOverIfFull();
    return next;
  }

  /** The seal between the two was refused, so their reads are of one block. */
  noteReadBefore(earlier: Cache): void {
    const own = this.#read;
    this.#read = own && earlier.#read && new Set(earlier.#read);
    for (const key of own ?? []) this.noteRead(key);
  }

  noteRead(key: Key): void {
    if ((this.#read?.add(key).size ?? 0) > this.blockKeys) this.#read = undefined;
  }

  keysRead(): ReadonlySet<Key> {
    if (this.#read) return this.#read;
    throw invalid(`a key list has at most ${this.blockKeys} keys, and more were read`);
  }
}
