// Reading a view's base block: from the cache, or else in batches from any server. These reads
// name the block and not the fork, so they never wait behind the fork's writes.

import { Batcher, Deferred } from '../batcher.js';
import { hasCode } from '../errors.js';
import type { Field } from '../field.js';
import type { Fork } from '../fork.js';
import type { Genesis } from '../genesis.js';
import type { Snapshot } from '../snapshot.js';
import { Cache, type Value } from './cache.js';
import { byTree, fieldOf, type Key, keyOf, toPacked } from './packed.js';

/** Well within what a request may hold. */
const KEYS_PER_READ = 1 << 16;

/** Keys by the name of their tree, with nothing about their values. */
export type KeyList = Record<string, Field[]>;

export interface Fetches {
  roundTrips: number;
  keys: number;
  /** The reads that had to wait for a server. */
  misses: number;
}

export class Base {
  readonly cache: Cache;
  readonly fetches: Fetches = { roundTrips: 0, keys: 0, misses: 0 };
  readonly #awaited = new Map<Key, Deferred<Value>>();
  readonly #misses = new Batcher<Key>((keys) => {
    const settle = (how: (read: Deferred<Value>, key: Key) => void) => {
      for (const key of keys) {
        const read = this.#awaited.get(key);
        this.#awaited.delete(key);
        if (read) how(read, key);
      }
    };
    // Taken from the answers, since a small cache may have dropped them by then.
    const values = new Map<Key, Value>();
    this.fetch(keys, 'values', (key, value) => values.set(key, value)).then(
      () => settle((read, key) => read.resolve(values.get(key) as Value)),
      (error) => settle((read) => read.reject(error)),
    );
  });

  constructor(
    private readonly genesis: Genesis,
    private readonly block: Snapshot,
    private readonly fork: Fork,
    cachedKeys: number,
  ) {
    this.cache = new Cache(cachedKeys);
  }

  read(key: Key): Value | Promise<Value> {
    this.cache.noteRead(key);
    const cached = this.cache.get(key);
    if (cached !== undefined) return cached;
    this.fetches.misses += 1;
    let read = this.#awaited.get(key);
    if (!read) {
      read = new Deferred();
      this.#awaited.set(key, read);
      this.#misses.add(key);
    }
    return read.promise;
  }

  /** Reads the keys in one round trip, and caches them. */
  async fetch(
    keys: Iterable<Key>,
    how: 'values' | 'sharedValues',
    onValue?: (key: Key, value: Value) => void,
  ): Promise<void> {
    const read = async (tree: number, part: Key[]) => {
      const [name, fields] = [this.#name(tree), part.map(fieldOf)];
      const values = await this.block[how](name, fields).catch((error) => {
        // Only the fork still holds such a base. It can never commit, so its keys are no secret.
        if (hasCode(error, 'block_pruned')) return this.fork.sharedValues(name, fields);
        throw error;
      });
      this.fetches.keys += part.length;
      for (const [at, key] of part.entries()) {
        const value = values[at]?.toString('latin1') ?? null;
        this.cache.set(key, value);
        onValue?.(key, value);
      }
    };
    const reads: Promise<void>[] = [];
    for (const [tree, all] of byTree(keys)) {
      for (let at = 0; at < all.length; at += KEYS_PER_READ) {
        reads.push(read(tree, all.slice(at, at + KEYS_PER_READ)));
      }
    }
    this.fetches.roundTrips += Math.min(reads.length, 1);
    await Promise.all(reads);
  }

  keysRead(): KeyList {
    const lists = [...byTree(this.cache.read)];
    return Object.fromEntries(lists.map(([tree, keys]) => [this.#name(tree), keys.map(fieldOf)]));
  }

  /** Whatever is wrong with the list or its answers only leaves keys unloaded. */
  async load(list: KeyList): Promise<void> {
    try {
      const keys: Key[] = [];
      for (const [tree, { name, kind }] of this.genesis.trees.entries()) {
        if (kind === 'append_only' || !Object.hasOwn(list, name)) continue;
        for (const key of list[name]?.slice(0, this.cache.generationKeys - keys.length) ?? []) {
          keys.push(keyOf(tree, toPacked(key)));
        }
      }
      await this.fetch(keys, 'sharedValues');
    } catch {}
  }

  #name(tree: number): string {
    return this.genesis.trees[tree]?.name ?? '';
  }
}
