// A fork that is gone says so, and the client carries on with the other servers.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { field } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';

const cluster = await LocalCluster.start();
after(() => cluster[Symbol.asyncDispose]());

const LOST = { code: 'fork_not_found' };

test("a killed server's fork is lost for good, and cannot be committed", async () => {
  await using client = await cluster.connect({ retryMs: 30_000 });
  const fork = await client.fork();
  await fork.write({ notes: [field(1)] });
  await cluster.signal(fork.server, 'SIGKILL');
  await assert.rejects(fork.roots(), LOST);
  await assert.rejects(fork.commit(), LOST);

  const again = await client.fork();
  assert.notEqual(again.server, fork.server);
  assert.equal((await again.commit()).parent, fork.base.number);
  await cluster.up();
  await assert.rejects(fork.roots(), LOST);
});

test('a fork that was idle while its server restarted is lost', async () => {
  await using client = await cluster.connect();
  const fork = await client.fork();
  await cluster.down();
  await cluster.up();
  await assert.rejects(fork.write({ notes: [field(1)] }), LOST);
});

test("a frozen server's fork is lost, and the tip's watcher moves on", async () => {
  await using client = await cluster.connect({ retryMs: 30_000 });
  // With no forks yet, both go to the server that this client prefers.
  const tips = client.watchTip();
  await tips.next();
  const fork = await client.fork();
  await cluster.signal(fork.server, 'SIGSTOP');
  try {
    await assert.rejects(fork.roots(), LOST);
    const block = await (await client.fork()).commit();
    assert.deepEqual((await tips.next()).value, block);
  } finally {
    await cluster.signal(fork.server, 'SIGCONT');
    await tips.return();
  }
});

test('a lease ends an idle fork, but not one that is kept alive', async () => {
  await cluster.limit([1], { lease_ms: 2000 });
  await using client = await cluster.connect();
  const kept = await client.fork({ server: 1, keepAliveMs: 100 });
  const idle = await client.fork({ server: 1 });
  await until(async () => (await client.status(1)).forks === 1);
  await assert.rejects(idle.roots(), { ...LOST, message: /lease/ });
  assert.deepEqual(await kept.roots(), kept.base.trees);
});

test('a commit without a majority is unknown, and its outcome is learned once there is one', async () => {
  await using client = await cluster.connect();
  const fork = await client.fork({ server: 2 });
  for (const server of [1, 3]) await cluster.signal(server, 'SIGKILL');
  await assert.rejects(fork.commit(), { code: 'outcome_unknown' });
  await cluster.up();
  const block = await fork.commit();
  assert.equal(block.parent, fork.base.number);
  assert.deepEqual(await client.tip(), block);
});

test('a replayable fork that cannot be rebuilt says why', async () => {
  await using small = await LocalCluster.start('--voters', '1', '--history-blocks', '1');
  await using client = await small.connect({ retryMs: 30_000 });
  const fork = await client.fork({ replayable: true });
  for (const _ of [1, 2, 3]) await (await client.fork()).commit();
  await small.down();
  await small.up();
  await assert.rejects(fork.roots(), { ...LOST, message: /a rebuild gave block_pruned/ });
});
