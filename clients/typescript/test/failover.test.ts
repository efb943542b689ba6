// A pause loses no fork, and a replayable one does not wait for it.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { field, type Server } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';

const cluster = await LocalCluster.start();
const direct = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await direct.close();
  await cluster[Symbol.asyncDispose]();
});

/** Such a client never gives a fork up, so only a rebuild can get past a silent server. */
const WATCHFUL = { resumeMs: 3_600_000, retryMs: 30_000 };

test('a pause of five seconds loses no fork', async () => {
  await using fork = await direct.fork();
  await cluster.signal(fork.server, 'SIGSTOP');
  const written = fork.write({ notes: [field(1)] });
  await sleep(5000);
  await cluster.signal(fork.server, 'SIGCONT');
  await written;
  assert.equal((await fork.sizes()).notes, (fork.base.trees.notes?.size ?? 0) + 1);
});

test('a replayable fork leaves silent and dead servers, and applies each write once', async () => {
  await using client = await cluster.connect(WATCHFUL);
  await using fork = await client.fork({ replayable: true });
  const random = new Random('failover');
  const writes = Array.from({ length: 30 }, () => ({ notes: random.fields(300) }));
  await Promise.all([fork.write({ notes: [field(1)] }), fork.roots(), fork.checkpoint()]);
  for (const signal of ['SIGSTOP', 'SIGKILL'] as const) {
    const { server } = fork;
    const written = writes.map((leaves) => fork.write(leaves));
    await written[0];
    await cluster.signal(server, signal);
    await Promise.all([...written, fork.sizes()]);
    assert.notEqual(fork.server, server);
    await (signal === 'SIGSTOP' ? cluster.signal(server, 'SIGCONT') : cluster.up());
  }
  await using plain = await direct.fork();
  for (const leaves of [{ notes: [field(1)] }, ...writes, ...writes]) await plain.write(leaves);
  assert.deepEqual(await fork.roots(), await plain.roots());
  assert.equal(await fork.revert(), 0);
  assert.equal((await fork.commit()).trees.notes?.size, (fork.base.trees.notes?.size ?? 0) + 1);
});

test('a fork that is opening on a silent server opens elsewhere, and only there', async () => {
  const [{ id, address }] = direct.servers as [Server];
  await using client = await cluster.connect({ prefer: address, livenessMs: 8000 });
  await using there = await client.fork();
  assert.equal(there.server, id);
  const before = await direct.status(id);
  await cluster.signal(id, 'SIGSTOP');
  const opened = await client.fork().finally(() => cluster.signal(id, 'SIGCONT'));
  assert.notEqual(opened.server, id);
  await opened.close();
  await there.sizes();
  // The connection was never given up, and the fork that opened on it too late is closed.
  assert.equal((await direct.status(id)).counters.forks_resumed, before.counters.forks_resumed);
  await until(async () => {
    const { counters, forks } = await direct.status(id);
    return (
      counters.forks_opened === Number(before.counters.forks_opened) + 1 && forks <= before.forks
    );
  });
});

test('a watch that a silent server opens too late is cancelled', { timeout: 90_000 }, async () => {
  await using narrow = await LocalCluster.start();
  // An identity's share is then one call, which a forgotten watch would keep.
  await narrow.limit([1], { calls: 2 });
  await using other = await narrow.connect();
  const [{ id, address }] = other.servers as [Server];
  await using client = await narrow.connect({ prefer: address, livenessMs: 8000 });
  await client.tip();
  await narrow.signal(id, 'SIGSTOP');
  const tips = client.watchTip();
  await tips.next().finally(() => narrow.signal(id, 'SIGCONT'));
  await tips.return();
  await until(() => client.status(id).then(Boolean, () => false));
});

for (const fault of ['loseReplies', 'loseRequests'] as const) {
  test(`a commit on a silent server makes one block: ${fault}`, async () => {
    await using network = await Network.before(cluster, WATCHFUL);
    const fork = await network.client.fork({ replayable: true });
    await fork.write({ notes: [field(1)] });
    const roots = await fork.roots();
    network.unreachable = direct.servers.find(({ id }) => id === fork.server)?.address;
    network[fault](network.unreachable);
    const block = await fork.commit();
    assert.deepEqual([block.parent, block.trees], [fork.base.number, roots]);
    // Its base is the tip again, so a second attempt would win.
    await direct.rewind(block.number, block.parent);
    await assert.rejects(fork.roots(), { code: 'fork_not_found' });
    assert.deepEqual(await fork.commit(), block);
    assert.deepEqual(await direct.tip(), fork.base);
  });
}

test('a saved attempt gives the verdict on the commit of a fork that has moved since', async () => {
  await using network = await Network.before(cluster, WATCHFUL);
  const fork = await network.client.fork({ replayable: true });
  const { attempt, server } = fork;
  network.unreachable = direct.servers.find(({ id }) => id === server)?.address;
  network.loseRequests(network.unreachable);
  await fork.write({ notes: [field(1)] });
  assert.notEqual(fork.server, server);
  assert.deepEqual(await fork.commit(), await direct.outcome(attempt));
});

test('a commit whose attempt was saved is not made under another', async () => {
  await using network = await Network.before(cluster, WATCHFUL);
  const fork = await network.client.fork({ replayable: true });
  await fork.write({ notes: [field(1)] });
  const barred = fork.attempt;
  network.unreachable = direct.servers.find(({ id }) => id === fork.server)?.address;
  network.loseRequests(network.unreachable);
  await assert.rejects(fork.commit(), { code: 'not_committed' });
  await assert.rejects(direct.outcome(barred), { code: 'not_committed' });
  const next = fork.attempt;
  assert.deepEqual(await fork.commit(), await direct.outcome(next));
});

test('a saved attempt gives the verdict on a commit whose server is killed', async () => {
  const fork = await direct.fork({ replayable: true });
  await fork.write({ notes: [field(1)] });
  const { attempt } = fork;
  await cluster.signal(fork.server, 'SIGKILL');
  const told = ({ code }: { code: string }) => code;
  const verdict = await fork.commit().catch(told);
  assert.deepEqual(await direct.outcome(attempt).catch(told), verdict);
  await fork.commit();
  await cluster.up();
});

test('a replayable fork fails a commit behind a refusal, and reports a loss that recurs', async () => {
  await cluster.limit([1, 2, 3], { fork_budget_bytes: 1 << 20 });
  await using fork = await direct.fork({ replayable: true });
  const ends = await Promise.allSettled([fork.revert(), fork.commit(), fork.sizes()]);
  assert.deepEqual(
    ends.map(({ status }) => status),
    ['rejected', 'rejected', 'fulfilled'],
  );
  const calls = [fork.write({ notes: new Random('large').fields(50_000) }), fork.commit()];
  await Promise.all(
    calls.map((call) => assert.rejects(call, { code: 'fork_not_found', message: /budget/ })),
  );
});

for (const replayable of [false, true]) {
  test(`the refusal of an abandoned commit frees no saved id${replayable ? ', if replayable' : ''}`, async () => {
    await using fork = await direct.fork({ replayable });
    const parent = await fork.seal();
    const { attempt } = fork;
    await Promise.race([fork.commit(), Promise.resolve()]);
    await fork.roots();
    await direct.commitProposal(parent.id);
    await assert.rejects(fork.commit(), { code: 'stale_base' });
    await assert.rejects(direct.outcome(attempt), { code: 'stale_base' });
    assert.deepEqual(await fork.commit(), await direct.tip());
  });
}
