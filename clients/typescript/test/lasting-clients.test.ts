// A client keeps up with a cluster that changes or splits while the client only waits.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { forkwood, LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

test('a watch or an open fork learns of new servers without making a call', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  await using watcher = await cluster.connect();
  await using builder = await cluster.connect();
  const tips = watcher.watchTip();
  await tips.next();
  await builder.fork();
  await forkwood('cluster', 'add', '--dir', cluster.dir);
  for (const client of [watcher, builder]) await until(() => client.servers.length === 2);
  await tips.return();
});

test('a commit on a server that is cut off gets its verdict from the others', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  await using peers = await Network.before(cluster);
  const [first, second] = Object.values(peers.via);
  await cluster.configure([1, 2], { dial: { 1: first, 2: second } });
  await using client = await cluster.connect({ retryMs: 30_000 });
  const fork = await client.fork({ server: 2 });
  peers.down = true;
  peers.cut();
  await until(() => client.status(2).then((it) => !it.ready && !it.catchingUp));
  await assert.rejects(fork.commit(), { code: 'fork_not_found', message: /cut off/ });
  await assert.rejects(client.outcome(fork.attempt), { code: 'not_committed' });
});

test("a replayable fork does not sit out its server's wait for a leader", async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  await using peers = await Network.before(cluster);
  const [first, second] = Object.values(peers.via);
  await cluster.configure([1, 2], { dial: { 1: first, 2: second } });
  await using client = await cluster.connect({ prefer: Object.keys(peers.via)[1] });
  const fork = await client.fork({ replayable: true });
  assert.equal(fork.server, 2);
  peers.down = true;
  peers.cut();
  await until(() => client.status(2).then((it) => !it.ready && !it.catchingUp));
  const startedMs = performance.now();
  assert.deepEqual(await fork.commit(), await client.tip());
  // That wait would end after 5.9 s.
  assert.ok(performance.now() - startedMs < 5_500);
});

test('a plain fork sits out a break no longer than a silence', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  await using peers = await Network.before(cluster);
  const [first, second] = Object.values(peers.via);
  await cluster.configure([1, 2], { dial: { 1: first, 2: second } });
  await using client = await cluster.connect({ resumeMs: 900 });
  const fork = await client.fork({ server: 2 });
  peers.down = true;
  peers.cut();
  const startedMs = performance.now();
  await assert.rejects(fork.commit(), { code: 'fork_not_found', message: /cut off/ });
  assert.ok(performance.now() - startedMs < 4_900);
});

test('a published proposal is committed elsewhere when its server is cut off', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  await using peers = await Network.before(cluster);
  const [first, second] = Object.values(peers.via);
  await cluster.configure([1, 2], { dial: { 1: first, 2: second } });
  await using client = await cluster.connect();
  const { id } = await (await client.fork({ server: 2 })).seal();
  await client.publishProposal(id);
  peers.down = true;
  peers.cut();
  const startedMs = performance.now();
  assert.deepEqual(await client.commitProposal(id), await client.tip());
  assert.ok(performance.now() - startedMs < 4_900);
});

test('without a majority a call waits at one server only', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '7');
  await using reader = await cluster.connect();
  await using admin = await cluster.connect();
  await cluster.signal(1, 'SIGKILL');
  const startedMs = performance.now();
  await Promise.all([
    assert.rejects(reader.tip(), { code: 'unavailable' }),
    assert.rejects(admin.rewind(0, 0), { code: 'outcome_unknown' }),
  ]);
  // To wait at each takes at least 45 s.
  assert.ok(performance.now() - startedMs < 40_000);
});

test('a client whose first server is cut off learns of new servers from the others', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  await using peers = await Network.before(cluster);
  const [first, second] = Object.values(peers.via);
  await cluster.configure([1, 2], { dial: { 1: first, 2: second } });
  await using client = await cluster.connect({ prefer: Object.keys(peers.via)[1] });
  peers.down = true;
  peers.cut();
  await until(() => client.status(2).then((it) => !it.ready && !it.catchingUp));
  await forkwood('cluster', 'add', '--dir', cluster.dir);
  // While it follows the tip, it asks every 2 s.
  const tips = client.watchTip();
  await tips.next();
  await until(() => client.servers.length === 3);
  await sleep(5000);
  assert.equal(client.servers.length, 3);
  await tips.return();
});
