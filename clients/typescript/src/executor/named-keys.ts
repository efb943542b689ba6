// A key list that a proposal carries only by name.
//
// A list is about a megabyte, which a proposer would have to get to every validator before any could
// start. Their own servers have it by then, and are many. Even from there the keys are three
// quarters of what a validator is sent, so it asks only for their fingerprints.

import { setTimeout as sleep } from 'node:timers/promises';
import { blake3 } from 'hash-wasm';
import type { Client } from '../client.js';
import { type Field, pack } from '../field.js';
import type { Fork } from '../fork.js';
import type { Genesis } from '../genesis.js';
import type { View } from '../view.js';
import { type Base, KEYS_PER_READ, type KeyList } from './base.js';
import { FINGERPRINT_BYTES } from './fingerprinted.js';

/** A name has, for each part of the list, its tree, its count of keys and their hash. */
const PART_BYTES = 1 + 4 + 32;
/** A genesis has at most this many trees, and each tree's last part may be short. */
const MAX_SHORT_PARTS = 64;
/** How long a list may be on its way to a validator's own server. */
const ON_ITS_WAY_MS = 100;
const ON_ITS_WAY_MS_PER_KEY = 0.004;
/** The other servers are asked until so many times that has passed. */
const PATIENCE = 4;
const PAUSE_MS = 5;

interface Part {
  tree: number;
  count: number;
  digest: Buffer;
  keys?: Field[];
}

export async function nameOf(genesis: Genesis, list: KeyList): Promise<Buffer> {
  const parts: Buffer[] = [];
  for (const [tree, all] of Object.entries(list)) {
    for (let at = 0; at < all.length; at += KEYS_PER_READ) {
      const [keys, part] = [all.slice(at, at + KEYS_PER_READ), Buffer.alloc(PART_BYTES)];
      part.writeUInt8(genesis.id(tree));
      part.writeUInt32BE(keys.length, 1);
      part.write(await blake3(pack(keys, genesis.hash)), 5, 'hex');
      parts.push(part);
    }
  }
  return Buffer.concat(parts);
}

/** Leaves out what no builder could have named. */
function partsOf(name: Buffer, mostKeys: number): Part[] {
  const most = Math.min(name.length / PART_BYTES, mostKeys / KEYS_PER_READ + MAX_SHORT_PARTS);
  const parts: Part[] = [];
  for (let room = mostKeys; parts.length + 1 <= most; ) {
    const part = name.subarray(parts.length * PART_BYTES).subarray(0, PART_BYTES);
    const count = part.readUInt32BE(1);
    room -= count;
    if (room < 0 || count > KEYS_PER_READ) break;
    parts.push({ tree: part.readUInt8(), count, digest: part.subarray(5) });
  }
  return parts;
}

/** The search for one list, on the base of `fork`. */
export class Search {
  /** Those that have yet to be loaded. */
  #parts: Part[];
  readonly #keys: number;
  readonly #onItsWayMs: number;
  readonly #startedMs = performance.now();

  constructor(
    private readonly client: Client,
    private readonly fork: Pick<Fork, 'proposal' | 'base'>,
    name: Buffer,
    private readonly base: Base,
  ) {
    this.#parts = partsOf(name, base.cache.blockKeys);
    this.#keys = this.#parts.reduce((sum, part) => sum + part.count, 0);
    this.#onItsWayMs = ON_ITS_WAY_MS + ON_ITS_WAY_MS_PER_KEY * this.#keys;
  }

  get #tookMs(): number {
    return performance.now() - this.#startedMs;
  }

  /** Loads the parts that the validator's own server has. `source` is as for `Base.load`. */
  async loadFingerprinted(source: View | undefined): Promise<void> {
    const { base } = this;
    const named = base.cache.namedFor(this.#keys);
    const from = this.client.atParentOf(this.fork, { toValidators: true });
    const fetch = async (part: Part) => {
      // They are asked for apart, since the values may have to wait for the block.
      const [fingerprints, values] = await Promise.all([
        this.#onceItHasCome(() => from.fingerprints(part.tree, part, named.salt)),
        this.#onceItHasCome(() => base.askOfBase(source, (it) => it.namedValues(part.tree, part))),
        base.headerCheck,
      ]);
      if (!values || fingerprints?.length !== FINGERPRINT_BYTES * values.length) return undefined;
      return { tree: part.tree, fingerprints, values };
    };
    base.fetches.roundTrips += 1;
    const fetched = await Promise.all(this.#parts.map((it) => fetch(it).catch(() => undefined)));
    // All at once, so that no read finds one of two keys that share a fingerprint.
    for (const it of fetched) if (it) named.add(it.tree, it.fingerprints, it.values);
    if (named.isSpoiled) return;
    for (const it of fetched) base.fetches.keys += it?.values.length ?? 0;
    this.#parts = this.#parts.filter((_, place) => !fetched[place]);
  }

  async #onceItHasCome<T>(ask: () => Promise<T | undefined>): Promise<T | undefined> {
    for (; ; await sleep(PAUSE_MS)) {
      const answer = await ask();
      if (answer || this.#tookMs >= this.#onItsWayMs) return answer;
    }
  }

  /** The keys of the other parts, as far as some server has them. */
  async findRest(): Promise<KeyList> {
    const [{ client, fork }, parts, onItsWayMs] = [this, this.#parts, this.#onItsWayMs];
    if (parts.length === 0) return {};
    this.base.fetches.roundTrips += 1;
    const { servers } = client;
    for (let turn = Math.floor(Math.random() * servers.length); ; await sleep(PAUSE_MS)) {
      const server = this.#tookMs < onItsWayMs ? undefined : servers[turn++ % servers.length]?.id;
      const from = client.atParentOf(fork, { toValidators: true, server });
      const ask = async (part: Part) => {
        part.keys ??= (await from.getKeys(part.tree, part).catch(() => undefined)) ?? part.keys;
      };
      const asked = Promise.all(parts.map(ask));
      await (server ? Promise.race([asked, sleep(onItsWayMs, 0, { ref: false })]) : asked);
      if (parts.every((part) => part.keys) || this.#tookMs > PATIENCE * onItsWayMs) break;
    }
    const ofTree = (id: number) => parts.flatMap(({ tree, keys }) => (tree === id && keys) || []);
    return Object.fromEntries(client.genesis.trees.map(({ name }, id) => [name, ofTree(id)]));
  }
}
