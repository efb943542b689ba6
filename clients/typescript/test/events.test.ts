// Events come in order and resume from a cursor, and a block's changes are its leaves.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { type ChainEvent, type EventsOptions, field } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';
import { Network } from './support/proxy.js';

test('events skip nothing, resume, and carry the changes if asked', async () => {
  await using cluster = await LocalCluster.start();
  await using client = await cluster.connect();
  const commit = async (value: number, notes: number) => {
    const fork = await client.fork();
    await fork.write({
      notes: Array.from({ length: notes }, (_, at) => field(at + 1)),
      public_data: [[field(0x777), field(value)]],
    });
    return fork.commit();
  };
  const take = async (count: number, from: EventsOptions) => {
    const taken: ChainEvent[] = [];
    for await (const event of client.events(from)) if (taken.push(event) === count) break;
    return taken;
  };
  await commit(5, 20_000);
  await commit(6, 0);
  await client.rewind(2, 1);
  await client.finalize(1);

  const all = await take(4, { afterBlock: 0, changes: true });
  assert.deepEqual(
    all.map(({ kind, block }) => `${kind} ${block.number}`),
    ['committed 1', 'committed 2', 'rewound 1', 'finalized 1'],
  );
  assert.deepEqual(await take(2, { cursor: all[1]?.cursor }), all.slice(2));
  assert.equal(all[0]?.changes?.notes?.length, 20_000);
  const leaf = await client.at(2).leaf('public_data', 128);
  assert.deepEqual(leaf?.value, field(6));
  assert.deepEqual(all[1]?.changes?.public_data, [{ index: 128, leaf }]);
  assert.deepEqual(all[1]?.changes, await client.changes(2));
  await assert.rejects(take(1, { cursor: 99 }), { code: 'invalid_argument' });
});

test('a block or a cursor leads past dropped blocks whose changes are pruned', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--history-blocks', '4');
  await using client = await cluster.connect();
  const commit = async () => (await client.fork()).commit();
  const first = async (from: EventsOptions) => (await client.events(from).next()).value;
  await commit();
  const { cursor } = (await first({ afterBlock: 0 })) ?? assert.fail();
  for (let reorg = 0; reorg < 6; reorg++) await client.rewind((await commit()).number, 1);
  const tip = await commit();
  for (const from of [{ cursor }, { afterBlock: 1 }]) {
    assert.deepEqual((await first({ ...from, changes: true }))?.block, tip);
  }
});

test('events outlast an outage that begins late in a poll', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  await using direct = await cluster.connect();
  await using network = await Network.before(cluster, { retryMs: 3000 });
  const outage = async () => {
    await sleep(1600);
    network.down = true;
    network.cut();
    await sleep(2200);
    network.down = false;
    return (await direct.fork()).commit();
  };
  const next = network.client.events({ afterBlock: 0 }).next();
  const [event, block] = await Promise.all([next, outage()]);
  assert.deepEqual(event.value?.block, block);
});
