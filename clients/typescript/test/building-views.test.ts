// What a view's builder does not wait for, and what it does.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Fingerprinted } from '../src/executor/fingerprinted.js';
import { keyOf, PACKED_ZERO } from '../src/executor/packed.js';
import { ExecutorView, field } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Ledger } from './support/transfers.js';

const PATIENT = { livenessMs: 10_000, retryMs: 30_000, resumeMs: 60_000 };
const MAP = 'public_data';

const cluster = await LocalCluster.start('--voters', '3');
const direct = await cluster.connect(PATIENT);
after(async () => {
  await direct.close();
  await cluster[Symbol.asyncDispose]();
});

const slot = (n: number) => field(1000 + n);

async function commitSlots(count: number, value: number) {
  await using view = await ExecutorView.open(direct);
  for (let n = 0; n < count; n++) view.put(MAP, slot(n), field(value));
  return await view.commit();
}

async function readsOn(server: number): Promise<number> {
  return Number((await direct.status(server)).counters.reads);
}

test("a view's reads go to its fork's server", async () => {
  for (const server of [1, 2, 3]) {
    await using view = await ExecutorView.open(direct, { server });
    const before = await readsOn(server);
    await view.dryRun([1], (state, n) => state.get(MAP, slot(n)));
    assert.equal(await readsOn(server), before + 1);
  }
});

test('a miss and a dry run reach the server before the seals before them are answered', async () => {
  await commitSlots(5, 1);
  await using network = await Network.before(cluster, PATIENT);
  await using view = await ExecutorView.open(network.client, { server: 1 });
  const before = await readsOn(1);
  network.muted = direct.servers[0]?.address;
  network.loseReplies();
  const seals = [1, 2].map((n) => {
    view.put(MAP, slot(n), field(7));
    return view.seal();
  });
  const reads = Promise.all([
    view.get(MAP, slot(3)),
    view.dryRun([4], (state, n) => state.get(MAP, slot(n))),
  ]);
  await until(async () => (await readsOn(1)) >= before + 2);
  network.muted = undefined;
  network.cut();
  assert.deepEqual(await reads, [field(1), true]);
  await Promise.all(seals);
  assert.deepEqual([await view.get(MAP, slot(4)), view.fetches.misses], [field(1), 1]);
});

test('a miss on a key that an unanswered seal has written gives the new value', async () => {
  await commitSlots(30, 1);
  for (let missed = 0; missed < 3; missed++) {
    await using view = await ExecutorView.open(direct, { cachedKeys: 1 });
    const seals = [0, 1, 2].map((block) => {
      for (let n = 0; n < 10; n++) view.put(MAP, slot(10 * block + n), field(100 + block));
      return view.seal();
    });
    assert.deepEqual(await view.get(MAP, slot(10 * missed)), field(100 + missed));
    assert.equal(view.fetches.misses, 1);
    await Promise.all(seals);
  }
});

test('a builder waits for the next tip no longer than it said', async () => {
  const [first, never] = [await direct.tip(), 3_600_000];
  assert.deepEqual(await direct.tipAfter(first.number, 0), first);
  const [awaited, second] = await Promise.all([
    direct.tipAfter(first.number, never),
    sleep(100).then(() => commitSlots(1, 2)),
  ]);
  assert.deepEqual([awaited, await direct.tipAfter(first.number, never)], [second, second]);
});

test('a validator loads a list by name from whichever server has it, or else nothing', async () => {
  await commitSlots(10, 3);
  const slots = Array.from({ length: 70_000 }, (_, n) => n);
  await using builder = await ExecutorView.open(direct);
  await builder.dryRun(slots, (state, n) => state.get(MAP, slot(n)));
  for (const n of slots) await builder.get(MAP, slot(n));
  const name = await builder.publishNamedKeys();
  assert.equal(name.length, 2 * 37);

  const missesWith = async (name: Uint8Array) => {
    await using view = await ExecutorView.open(direct);
    await view.loadNamed(name);
    assert.deepEqual(await view.get(MAP, slot(0)), field(3));
    assert.equal(await view.get(MAP, slot(69_999)), undefined);
    return view.fetches.misses;
  };
  assert.equal(await missesWith(name), 0);
  {
    await using view = await ExecutorView.open(direct);
    await view.loadNamed(name);
    assert.deepEqual(view.fetches, { roundTrips: 1, keys: 70_000, misses: 0 });
    assert.deepEqual([await view.get(MAP, slot(70_000)), view.fetches.misses], [undefined, 1]);
    view.put(MAP, slot(0), field(4));
    await view.seal();
    assert.deepEqual(await view.get(MAP, slot(0)), field(4));
  }
  const half = Buffer.from(name);
  half.writeUInt8(half.readUInt8(60) ^ 1, 60);
  assert.equal(await missesWith(half), 1);
  for (const wrong of [name.subarray(0, 30), Buffer.alloc(400, 255)]) {
    assert.equal(await missesWith(wrong), 2);
  }
});

test('no fingerprint is read once two values have shared one', () => {
  // The key zero has the fingerprint zero, whatever the salt.
  const [named, key, zero] = [new Fingerprinted(), keyOf(1, PACKED_ZERO), Buffer.alloc(10)];
  named.add(1, Buffer.concat([zero, zero]), [field(7), field(7)]);
  assert.deepEqual([named.get(key), named.isSpoiled], [field(7).toString('latin1'), false]);
  for (const value of [undefined, field(7)]) {
    named.add(1, zero, [value]);
    assert.deepEqual([named.get(key), named.isSpoiled], [undefined, true]);
  }
});

test('a list that is named before the last seal is answered reaches the servers', async () => {
  await using builder = await ExecutorView.open(direct);
  builder.put(MAP, slot(0), field(7));
  const sealed = builder.seal();
  // The cache has it, so it waits for no server.
  await builder.get(MAP, slot(0));
  const name = await builder.publishNamedKeys();

  await using validator = await ExecutorView.open(direct, { proposal: (await sealed).id });
  // It gives up after 0.4 s, which a busy machine may need.
  await until(async () => {
    await validator.loadNamed(name);
    return validator.fetches.keys === 1;
  });
  assert.deepEqual([await validator.get(MAP, slot(0)), validator.fetches.misses], [field(7), 0]);
});

test('a dry run in parts makes the same block, with no miss and hardly more keys', async () => {
  const ledger = new Ledger('parts', 20_000);
  await ledger.found(direct);
  for (const count of [0, 1, 6000]) {
    const transfers = ledger.draw(count);
    await using whole = await ExecutorView.open(direct);
    await ledger.run(whole, transfers);
    await using view = await ExecutorView.open(direct);
    const given = [];
    for await (const part of view.dryRunInParts(transfers, ledger.execute)) {
      for (const transfer of part) await ledger.execute(view, transfer);
      given.push(...part);
    }
    assert.deepEqual([given, view.fetches.misses], [transfers, 0]);
    assert.deepEqual(
      [await view.roots(), view.keysRead()],
      [await whole.roots(), whole.keysRead()],
    );
    assert.ok(view.fetches.keys <= 1.1 * whole.fetches.keys, `${view.fetches.keys} keys`);
    assert.equal(view.fetches.roundTrips > whole.fetches.roundTrips, count > 1, 'it is cut up');
  }
});

test('parts grow step by step, though all keys have come', async () => {
  await using view = await ExecutorView.open(direct);
  const slots = Array.from({ length: 80_000 }, (_, n) => slot(n));
  let given = 0;
  for await (const part of view.dryRunInParts(slots, (scratch, key) => scratch.get(MAP, key))) {
    assert.ok(part.length <= Math.max(5000, 2 * given), `a part of ${part.length} after ${given}`);
    given += part.length;
    await until(async () => view.fetches.keys === slots.length);
  }
  assert.equal(given, slots.length);
});

test('the parts are of the transactions as they were at the call', async () => {
  await using view = await ExecutorView.open(direct);
  const pool = [1, 2, 3];
  const parts = view.dryRunInParts(pool, async () => {});
  pool.length = 1;
  assert.deepEqual((await parts.next()).value, [1, 2, 3]);
  assert.equal((await parts.next()).done, true);
});

test('a seal between parts leaves no old value to the later ones', async () => {
  const ledger = new Ledger('seals', 20_000);
  await ledger.found(direct);
  const transfers = ledger.draw(6000);
  await using whole = await ExecutorView.open(direct);
  await ledger.run(whole, transfers);
  await using view = await ExecutorView.open(direct, { cachedKeys: 1 });
  let seals = 0;
  for await (const part of view.dryRunInParts(transfers, ledger.execute)) {
    for (const transfer of part) await ledger.execute(view, transfer);
    if (seals++ < 4) await view.seal();
  }
  assert.deepEqual(await view.roots(), await whole.roots());
});
