// A broken connection loses no fork, repeats no write and hides no outcome.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { field } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';

const cluster = await LocalCluster.start();
const direct = await cluster.connect();
after(async () => {
  await direct.close();
  await cluster[Symbol.asyncDispose]();
});

test('each write applies once, however often the connection is cut', async () => {
  await using network = await Network.before(cluster);
  await using fork = await network.client.fork();
  await using untroubled = await direct.fork();
  const random = new Random('cuts');
  for (let round = 0; round < 30; round++) {
    // Notes may repeat, so a write that ran twice would show in the root.
    const writes = Array.from({ length: 20 }, () => ({ notes: random.fields(600) }));
    const answers = writes.map((leaves) => fork.write(leaves));
    await answers[random.below(answers.length)];
    network.cut();
    await Promise.all([...answers, ...writes.map((leaves) => untroubled.write(leaves))]);
  }
  assert.deepEqual(await fork.roots(), await untroubled.roots());
});

for (const fault of ['loseReplies', 'loseRequests'] as const) {
  test(`a connection that goes silent is replaced: ${fault}`, async () => {
    await using network = await Network.before(cluster);
    await using fork = await network.client.fork({ block: 0 });
    network[fault]();
    const [, sizes] = await Promise.all([fork.write({ notes: [field(1)] }), fork.sizes()]);
    assert.equal(sizes.notes, 1);
  });
}

test('an idle fork outlives an outage', async () => {
  await using network = await Network.before(cluster, { retryMs: 1000 });
  await using fork = await network.client.fork({ block: 0 });
  await fork.write({ notes: [field(1)] });
  network.down = true;
  network.cut();
  await assert.rejects(network.client.tip(), { code: 'unavailable' });
  network.down = false;
  assert.equal((await fork.sizes()).notes, 1);
});

test('a commit whose reply is lost gives the block that it became', async () => {
  await using network = await Network.before(cluster);
  const fork = await network.client.fork();
  network.loseReplies();
  const block = await fork.commit(Buffer.from('once'));
  assert.equal(block.parent, fork.base.number);
  assert.deepEqual(await direct.tip(), block);
});

test('a commit that won out of reach is unknown, and later known, even after a rewind', async () => {
  await using network = await Network.before(cluster, { retryMs: 100, resumeMs: 100 });
  const fork = await network.client.fork();
  network.down = true;
  network.loseReplies();
  await assert.rejects(fork.commit(), { code: 'outcome_unknown' });
  assert.ok(fork.inDoubt);
  await until(async () => (await direct.tip()).number !== fork.base.number);
  const block = await direct.tip();
  await direct.rewind(block.number, block.parent);
  network.down = false;
  assert.deepEqual(await fork.commit(), block);
  assert.deepEqual(await direct.outcome(fork.attempt), block);
  assert.equal((await direct.tip()).number, block.parent);
});

test('a commit that never arrived is unknown, and later a lost fork', async () => {
  await using network = await Network.before(cluster, { retryMs: 100, resumeMs: 100 });
  const fork = await network.client.fork();
  network.down = true;
  network.loseRequests();
  await assert.rejects(fork.commit(), { code: 'outcome_unknown' });
  network.down = false;
  await assert.rejects(fork.commit(), { code: 'fork_not_found' });
  await assert.rejects(direct.outcome(fork.attempt), { code: 'not_committed' });
  assert.deepEqual(await direct.tip(), fork.base);
});

test('a rewind that is asked again learns its outcome, and does not run again', async () => {
  await using network = await Network.before(cluster, { retryMs: 100, resumeMs: 100 });
  const dropped = await (await network.client.fork()).commit();
  await network.client.tip();
  network.down = true;
  network.loseReplies();
  const rewind = () => network.client.rewind(dropped.number, dropped.parent);
  await assert.rejects(rewind(), { code: 'outcome_unknown' });
  await until(async () => (await direct.tip()).number === dropped.parent);
  const next = await (await direct.fork()).commit();
  network.down = false;
  assert.equal((await rewind()).number, dropped.parent);
  assert.deepEqual(await direct.tip(), next);
});

test('a blocked event loop is not blamed on the server', async () => {
  await using client = await cluster.connect({ retryMs: 0 });
  await using fork = await client.fork();
  const roots = fork.roots();
  await new Promise(process.nextTick);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
  assert.deepEqual(await roots, fork.base.trees);
});

test('the end of an upload that is sent again is given as much time as its start', async () => {
  await using network = await Network.before(cluster);
  const open = () => network.client.fork({ server: 1, block: 0 });
  const [one, other] = [await open(), await open()];
  network.down = true;
  network.loseRequests();
  // Together they are more than a stream's window, and each alone is less. They differ by several
  // frames, so that one ends well before the other even if Node.js interleaves them.
  const random = new Random('end');
  const [more, fewer] = [random.fields(8000), random.fields(6000)];
  const writes = [one.write({ notes: more }), other.write({ notes: fewer })];
  const isUploading = () => network.uploadedBytes > 32 * more.length;
  await until(isUploading);
  await until(() => !isUploading());
  const stalled = network.stallUploadAfter(32 * (more.length + fewer.length));
  network.down = false;
  const [deliver] = await Promise.all([stalled, Promise.race(writes)]);
  // The last is allowed at most 2 s with the whole link, and at least 4.5 s with a third of it.
  await sleep(3500);
  assert.ok(network.bytesOfClosed < 32 * fewer.length, `${network.bytesOfClosed}`);
  deliver();
  await Promise.all(writes);
});
