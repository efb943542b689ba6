// What the client itself cannot do says nothing about a fork or a commit.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ExecutorView, field, loadConfig } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

const cluster = await LocalCluster.start();
const direct = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await direct.close();
  await cluster[Symbol.asyncDispose]();
});

test('settings that no dial could use are refused at once', async () => {
  const { tls = assert.fail() } = await loadConfig(cluster.configPath);
  for (const slip of [{ via: { 'elsewhere:1': '127.0.0.1' } }, { tls: { ...tls, key: 'junk' } }]) {
    await assert.rejects(cluster.connect(slip), { code: 'invalid_argument' });
  }
});

test('a dial that fails is not the verdict on a commit whose reply was lost', async () => {
  const tls = { ...((await loadConfig(cluster.configPath)).tls ?? assert.fail()) };
  const { key } = tls;
  for (const replayable of [false, true]) {
    const settings = { tls, livenessMs: 10_000, retryMs: 500, resumeMs: 500 };
    await using network = await Network.before(cluster, settings);
    const fork = await network.client.fork({ replayable });
    tls.key = 'half written';
    network.loseReplies();
    const told = assert.rejects(fork.commit(), { code: 'outcome_unknown' });
    await until(async () => (await direct.tip()).number > fork.base.number);
    network.cut();
    await told;
    tls.key = key;
    assert.deepEqual(await fork.commit(), await direct.tip());
  }
});

test('renewals wait out an outage, and go on after it', async () => {
  await using network = await Network.before(cluster, {
    livenessMs: 10_000,
    retryMs: 100,
    resumeMs: 100,
  });
  const fork = await network.client.fork({ keepAliveMs: 20 });
  const view = await ExecutorView.open(network.client, { keepAliveMs: 20 });
  network.down = true;
  network.cut();
  await sleep(3000);
  network.down = false;
  for (const handle of [fork, view]) assert.deepEqual(await handle.roots(), handle.base.trees);
  // With no call, only a renewal dials again.
  const before = network.connections;
  network.cut();
  await until(() => network.connections > before);
});

test('a signal ends a stream that waits for a server', async () => {
  await using network = await Network.before(cluster, { livenessMs: 10_000, retryMs: 20_000 });
  const stop = new AbortController();
  const tips = network.client.watchTip(stop.signal);
  await tips.next();
  network.down = true;
  network.cut();
  const waits = [tips.next(), network.client.events({ signal: stop.signal }).next()];
  await sleep(500);
  stop.abort();
  for (const { done } of await Promise.all(waits)) assert.ok(done);
});

test('a commit and a close end behind a renewal that no server answers', async () => {
  const impatient = { livenessMs: 10_000, retryMs: 100, resumeMs: 100 };
  await using network = await Network.before(cluster, impatient);
  const open = () => network.client.fork({ replayable: true });
  const [committed, closed] = [await open(), await open()];
  network.down = true;
  network.cut();
  for (const fork of [committed, closed]) void fork.renew();
  await assert.rejects(committed.commit(), { code: 'fork_not_found' });
  await closed.close();
});

test('nothing runs behind a write that a frozen replayable fork has refused', async () => {
  const fork = await direct.fork({ server: 2, replayable: true });
  await (await direct.fork()).commit();
  for (const server of [1, 3]) await cluster.signal(server, 'SIGKILL');
  await assert.rejects(fork.commit(), { code: 'outcome_unknown' });
  await assert.rejects(fork.write({ notes: [field(1)] }), { code: 'unavailable' });
  await cluster.up();
  await until(() => assert.rejects(fork.commit()).then(() => !fork.inDoubt));
  await assert.rejects(fork.write({ notes: [field(2)] }), { code: 'fork_not_found' });
});

test('a read loses no fork whose holders return after the voters', async () => {
  const shape = '--voters 1 --holders 1 --copies 1 --leaves 100000';
  await using spread = await LocalCluster.start(...shape.split(' '));
  await using client = await spread.connect({ livenessMs: 10_000, retryMs: 30_000 });
  const fork = await client.fork({ replayable: true });
  const nullifiers = Array.from({ length: 98 }, (_, at) => field(BigInt(at + 1) << 245n));
  await fork.write({ nullifiers });
  const roots = await fork.roots();
  await spread.signal(1, 'SIGKILL');
  await spread.up();
  await spread.signal(2, 'SIGSTOP');
  const read = await fork.sizes().catch(({ code }) => code);
  await spread.signal(2, 'SIGCONT');
  assert.equal(read, 'unavailable');
  assert.deepEqual((await fork.commit()).trees, roots);
});
