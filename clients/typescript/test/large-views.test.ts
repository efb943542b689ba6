// Large and deep blocks cost a view no more round trips than small ones, up to a limit that refuses.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { type ExecutorState, ExecutorView, type Field, field } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

const MAP = 'public_data';
const FIRST = 2 ** 32;
/** The distance from a slot to the one that it points to. */
const STEP = 2 ** 20;

const cluster = await LocalCluster.start('--voters', '1');
const client = await cluster.connect();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

type Range = [first: number, count: number];

const cost = ({ fetches }: ExecutorView) => [fetches.roundTrips, fetches.misses];
const range = (...[first, count]: Range) => Array.from({ length: count }, (_, n) => first + n);

function slot(n: number): Field {
  const key = Buffer.allocUnsafe(32).fill(0);
  key.writeUIntBE(n, 26, 6);
  return key;
}

async function read(state: ExecutorState, [first, count]: Range): Promise<void> {
  for (let n = first; n < first + count; n++) await state.get(MAP, slot(n));
}

/** Commits so many chains of so many pointers, and gives their first slots. */
async function commitChains(start: number, chains: number, pointers: number): Promise<number[]> {
  const slots = range(0, pointers).flatMap((level) => range(start + level * STEP, chains));
  await using fork = await client.fork();
  await fork.write({ [MAP]: slots.map((n) => [slot(n), slot(n + STEP)] as const) });
  await fork.commit();
  return range(start, chains);
}

async function lastOfChain(state: ExecutorState, first: number): Promise<number> {
  const next = await state.get(MAP, slot(first));
  return next ? lastOfChain(state, next.readUIntBE(26, 6)) : first;
}

test('a block of more keys than the cache holds has no miss and a whole list', async () => {
  const half = (1 << 18) + 500;
  const execute = async (view: ExecutorView) => {
    for (let at = 0; at < 2 * half; at += 4) {
      await read(view, [FIRST + at, 4]);
      assert.equal(view.fetches.misses, 0);
    }
  };
  await using view = await ExecutorView.open(client);
  for (const first of [FIRST, FIRST + half]) assert.ok(await view.dryRun([[first, half]], read));
  await execute(view);
  const keys = view.keysRead();
  assert.deepEqual([cost(view), keys[MAP]?.length], [[2, 0], 2 * half]);
  assert.ok(keys[MAP]?.every((key, n) => key.equals(slot(FIRST + n))));

  await using validator = await ExecutorView.open(client);
  await validator.load(keys);
  await execute(validator);
  assert.ok(validator.fetches.roundTrips <= 2);
});

test('a dry run takes one round trip for each level, however deep', async () => {
  for (const [start, chains, pointers] of [
    [2 * FIRST, 200, 12],
    [3 * FIRST, 20, 100],
  ] as const) {
    const firsts = await commitChains(start, chains, pointers);
    await using view = await ExecutorView.open(client);
    assert.equal(await view.dryRun(firsts, lastOfChain), true);
    for (const first of firsts)
      assert.equal(await lastOfChain(view, first), first + pointers * STEP);
    assert.deepEqual(cost(view), [pointers + 1, 0]);
  }
});

test('a dry run follows a chain that all transactions share to the keys behind it', async () => {
  const first = 4 * FIRST;
  await commitChains(first, 1, 12);
  const execute = async (state: ExecutorState, n: number) => {
    const last = await lastOfChain(state, first);
    if (last === first + 12 * STEP) await state.get(MAP, slot(last + n));
  };
  await using view = await ExecutorView.open(client);
  assert.equal(await view.dryRun(range(1, 3000), execute), true);
  for (const n of range(1, 3000)) await execute(view, n);
  assert.deepEqual(cost(view), [13, 0]);
});

test('a dry run says so when it leaves off passes that lead nowhere', async () => {
  await commitChains(5 * FIRST, 1, 100);
  await using view = await ExecutorView.open(client);
  let passes = 0;

  // One deep transaction does not make a block run a hundred times.
  const execute = async (state: ExecutorState) => {
    passes += 1;
    await read(state, [1000, 5000]);
    await lastOfChain(state, 5 * FIRST);
  };
  assert.deepEqual([await view.dryRun([0], execute), passes], [false, 9]);
  await execute(view);
  assert.deepEqual(cost(view), [101, 92]);

  // Nor does one that reads another key each time.
  passes = 0;
  const byTheClock = (state: ExecutorState) => state.get(MAP, slot(7000 + ++passes));
  assert.deepEqual([await view.dryRun([0], byTheClock), passes], [false, 9]);
});

test('past the limit a dry run and a list are refused, and the view goes on', async () => {
  const refused = { code: 'invalid_argument', message: /at most 2097152 keys/ };
  const [most, oneMore]: [Range, Range] = [
    [FIRST, 1 << 21],
    [1000, 1],
  ];
  await using view = await ExecutorView.open(client);
  await assert.rejects(view.dryRun([most, oneMore], read), refused);
  assert.deepEqual(cost(view), [0, 0]);

  await view.dryRun([most], read);
  await read(view, most);
  assert.deepEqual([view.keysRead()[MAP]?.length, cost(view)], [1 << 21, [1, 0]]);
  await read(view, oneMore);
  assert.throws(() => view.publishKeys(), refused);
  view.put(MAP, field(1000), field(1));
  await view.seal();
  await read(view, oneMore);
  assert.deepEqual(view.keysRead(), { [MAP]: [field(1000)] });
});
