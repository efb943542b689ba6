// Reading a view's base, a block or a proposal: from the cache, or else in batches from any server.
// Misses name the base and not the fork, so they never wait behind the fork's writes. A key list goes
// to the fork, since the servers that take validators' forks are the ones that have its answer.

import { Batcher, Deferred } from '../batcher.js';
import { hasCode } from '../errors.js';
import type { Field } from '../field.js';
import type { Genesis } from '../genesis.js';
import type { View } from '../view.js';
import type { Cache, Value } from './cache.js';
import { byTree, fieldOf, type Key, keyOf, toPacked } from './packed.js';
import type { Parent } from './parent.js';

/** Well within what a request may hold. */
export const KEYS_PER_READ = 1 << 16;

/** Whether only a fork that is already on this base can still read it. */
export function isOutOfReach(error: unknown): boolean {
  return hasCode(error, 'block_pruned', 'fork_not_found');
}

/** Keys by the name of their tree, with nothing about their values. */
export type KeyList = Record<string, Field[]>;

export interface Fetches {
  roundTrips: number;
  keys: number;
  /** The reads that had to wait for a server. */
  misses: number;
}

type Read = (tree: string, fields: Field[], keys: Key[]) => Promise<(Field | undefined)[]>;

/** The keys that branches have asked for, each with the answer to its request. */
type Flights = Map<Key, Promise<Map<Key, Value>>>;

export class Base {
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
    this.fetch(keys, (key, value) => values.set(key, value)).then(
      () => settle((read, key) => read.resolve(values.get(key) as Value)),
      (error) => settle((read) => read.reject(error)),
    );
  });

  constructor(
    private readonly genesis: Genesis,
    readonly parent: Parent,
    readonly cache: Cache,
    readonly fetches: Fetches = { roundTrips: 0, keys: 0, misses: 0 },
    /** Resolves once a server has compared the caller's header with its own. */
    readonly headerCheck?: Promise<unknown>,
    /** Set once branches share the cache. */
    private flights?: Flights,
  ) {}

  /** A reader of the same state, which shares this one's cache and requests. */
  branch(): Base {
    this.flights ??= new Map();
    return new Base(
      this.genesis,
      this.parent,
      this.cache.share(),
      undefined,
      this.headerCheck,
      this.flights,
    );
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
  async fetch(keys: Iterable<Key>, onValue?: (key: Key, value: Value) => void): Promise<void> {
    const read: Read = (tree, fields, part) =>
      this.parent.read(part, (from) => from.values(tree, fields));
    if (this.flights) await this.#fetchWithBranches(this.flights, read, keys, onValue);
    else await this.#fetchBy(read, keys, onValue);
  }

  /**
   * Asks only for the keys that no branch has asked for. Branches mostly miss the same keys at the
   * same moment, when a shared cache does not help yet.
   */
  async #fetchWithBranches(
    flights: Flights,
    read: Read,
    keys: Iterable<Key>,
    onValue?: (key: Key, value: Value) => void,
  ): Promise<void> {
    const own = new Deferred<Map<Key, Value>>();
    const [asked, awaited]: [Key[], Flights] = [[], new Map()];
    for (const key of keys) {
      const cached = this.cache.get(key);
      if (cached !== undefined) {
        onValue?.(key, cached);
        continue;
      }
      const flight = flights.get(key) ?? own.promise;
      if (flight === own.promise) asked.push(key);
      awaited.set(key, flight);
    }
    for (const key of asked) flights.set(key, own.promise);
    const values = new Map<Key, Value>();
    this.#fetchBy(read, asked, (key, value) => values.set(key, value))
      .finally(() => {
        for (const key of asked) flights.delete(key);
      })
      .then(() => own.resolve(values), own.reject);
    await Promise.all(new Set(awaited.values()));
    if (onValue)
      for (const [key, flight] of awaited) onValue(key, (await flight).get(key) as Value);
  }

  async #fetchBy(
    readValues: Read,
    keys: Iterable<Key>,
    onValue?: (key: Key, value: Value) => void,
  ): Promise<void> {
    const read = async (tree: number, part: Key[]) => {
      const values = await readValues(this.#name(tree), part.map(fieldOf), part);
      await this.headerCheck;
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
    const lists = [...byTree(this.cache.keysRead())];
    return Object.fromEntries(lists.map(([tree, keys]) => [this.#name(tree), keys.map(fieldOf)]));
  }

  /**
   * Asks `source`, or else any server. Whatever is wrong with the list or its answers only leaves keys
   * unloaded. A list that `mayBeSecret` is shared only if it is public already.
   */
  async load(source: View | undefined, list: KeyList, mayBeSecret: boolean): Promise<void> {
    try {
      const keys: Key[] = [];
      for (const [tree, { name, kind }] of this.genesis.trees.entries()) {
        if (kind === 'append_only' || !Object.hasOwn(list, name)) continue;
        for (const key of list[name]?.slice(0, this.cache.blockKeys - keys.length) ?? []) {
          keys.push(keyOf(tree, toPacked(key, this.genesis.hash)));
        }
      }
      // After a refused seal, the fork would answer for the base before it.
      const state = await this.parent.view;
      this.cache.keepForBlock(keys.length);
      const ofBase = <T>(ask: (from: View) => Promise<T>) => this.askOfBase(source, ask);
      let isListed = false;
      const read: Read = async (tree, fields) => {
        const known = await ofBase((from) => from.knownValues(tree, fields));
        if (!known && !isListed) this.fetches.roundTrips += 1;
        isListed ||= !known;
        if (!known && mayBeSecret) return state.values(tree, fields);
        return known ?? ofBase((from) => from.sharedValues(tree, fields));
      };
      await this.#fetchBy(read, keys);
    } catch {}
  }

  /** Asks `source`, or else any server, for shared values. */
  async askOfBase<T>(source: View | undefined, ask: (from: View) => Promise<T>): Promise<T> {
    const state = await this.parent.view;
    // A fork answers for the base that it has by then, which a seal changes.
    if (!source || this.cache.isReleased) return ask(state);
    const answer = await ask(source);
    return this.cache.isReleased ? ask(state) : answer;
  }

  #name(tree: number): string {
    return this.genesis.trees[tree]?.name ?? '';
  }
}
