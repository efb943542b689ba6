// A key list that a proposal carries only by name.
//
// A list is about a megabyte, which a proposer would have to get to every validator before any could
// start. Their own servers have it by then, and are many.

import { setTimeout as sleep } from 'node:timers/promises';
import { blake3 } from 'hash-wasm';
import type { Client } from '../client.js';
import { type Field, pack } from '../field.js';
import type { Fork } from '../fork.js';
import type { Genesis } from '../genesis.js';
import { KEYS_PER_READ, type KeyList } from './base.js';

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

/** The parts of the list that some server has for the base of `fork`. */
export async function findKeys(
  client: Client,
  fork: Pick<Fork, 'proposal' | 'base'>,
  name: Buffer,
  mostKeys: number,
): Promise<KeyList> {
  const parts = partsOf(name, mostKeys);
  const count = parts.reduce((sum, part) => sum + part.count, 0);
  const [startedMs, onItsWayMs] = [
    performance.now(),
    ON_ITS_WAY_MS + ON_ITS_WAY_MS_PER_KEY * count,
  ];
  const tookMs = () => performance.now() - startedMs;
  const { servers } = client;
  for (let turn = Math.floor(Math.random() * servers.length); ; await sleep(PAUSE_MS)) {
    const server = tookMs() < onItsWayMs ? undefined : servers[turn++ % servers.length]?.id;
    const from = client.atParentOf(fork, { toValidators: true, server });
    const ask = async (part: Part) => {
      part.keys ??= (await from.getKeys(part.tree, part).catch(() => undefined)) ?? part.keys;
    };
    const asked = Promise.all(parts.map(ask));
    await (server ? Promise.race([asked, sleep(onItsWayMs, 0, { ref: false })]) : asked);
    if (parts.every((part) => part.keys) || tookMs() > PATIENCE * onItsWayMs) break;
  }
  const ofTree = (id: number) => parts.flatMap(({ tree, keys }) => (tree === id && keys) || []);
  return Object.fromEntries(client.genesis.trees.map(({ name }, id) => [name, ofTree(id)]));
}
