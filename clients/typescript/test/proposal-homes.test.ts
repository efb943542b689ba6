// A call about a proposal says only what is known of it, and gets its own verdict.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { onHolder } from '../src/homes.js';
import { type Client, ForkwoodError, field } from '../src/index.js';
import type { Cluster, Routing } from '../src/transport/cluster.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

async function sealOn(on: Client, server: number) {
  await using fork = await on.fork({ server });
  await fork.write({ notes: [field(1)] });
  return { ...(await fork.seal()), address: on.servers[server - 1]?.address };
}

test('a proposal whose server is out of reach for a while is not called lost', async () => {
  await using network = await Network.before(cluster, { resumeMs: 60_000 });
  const { id, address } = await sealOn(network.client, 1);
  network.unreachable = address;
  network.cut();
  const asked = network.client.proposal(id);
  setTimeout(() => {
    network.unreachable = undefined;
  }, 1500);
  assert.equal((await asked).id, id);
});

test('a publish that may have arrived is not told that the proposal is lost', async () => {
  await using network = await Network.before(cluster, { resumeMs: 500, livenessMs: 500 });
  const { id, address } = await sealOn(network.client, 1);
  network.loseRequests(address);
  network.unreachable = address;
  await assert.rejects(network.client.publishProposal(id), { code: 'outcome_unknown' });
});

test('a commit that cannot reach its unpublished proposal is not told that it is lost', async () => {
  await using network = await Network.before(cluster, { resumeMs: 500, retryMs: 3000 });
  const { id, address } = await sealOn(network.client, 1);
  network.unreachable = address;
  network.cut();
  await assert.rejects(network.client.commitProposal(id), {
    code: /^(unavailable|outcome_unknown)$/,
  });
  const tip = await client.tip();
  assert.equal((await client.commitProposal(id)).parent, tip.number);
});

test('a commit gets its own verdict, and not that of an earlier call in flight', async () => {
  await using network = await Network.before(cluster, { retryMs: 30_000, livenessMs: 2000 });
  await using fork = await network.client.fork({ server: 1 });
  const [parent, child] = await Promise.all([fork.seal(), fork.seal()]);
  await client.publishProposal(child.id);
  const entries = async () => (await client.status(1)).appliedEntries;
  const before = await entries();
  network.loseReplies(network.client.servers[0]?.address);
  const early = network.client.commitProposal(child.id).catch(() => {});
  await until(async () => (await entries()) > before);
  const block = await client.commitProposal(parent.id);
  assert.equal((await network.client.commitProposal(child.id)).parent, block.number);
  await early;
});

test('equal calls that are in doubt at once leave the verdict of the one that won', async () => {
  await using small = await LocalCluster.start('--voters', '1');
  await using direct = await small.connect({ retryMs: 30_000 });
  await using network = await Network.before(small, {
    retryMs: 200,
    resumeMs: 200,
    livenessMs: 30_000,
  });
  const { id } = await sealOn(network.client, 1);
  const entries = async () => (await direct.status(1)).appliedEntries;
  const calls = [() => network.client.commitProposal(id), () => network.client.rewind(1, 0)];
  for (const [place, call] of calls.entries()) {
    await until(() => network.client.tip().then(Boolean, () => false));
    network.loseReplies();
    const inDoubt: Promise<void>[] = [];
    for (const _ of [1, 2]) {
      const before = await entries();
      inDoubt.push(assert.rejects(call(), { code: 'outcome_unknown' }));
      await until(async () => (await entries()) > before);
    }
    network.down = true;
    network.cut();
    await Promise.all(inDoubt);
    await Promise.all([1, 2, 3].map(() => assert.rejects(call(), { code: 'outcome_unknown' })));
    network.down = false;
    await until(() => network.client.tip().then(Boolean, () => false));
    assert.equal((await call()).number, 1 - place);
  }
  // No attempt is left over, to answer for a later call.
  for (const call of calls) await assert.rejects(call(), { code: 'stale_base' });
});

test('a call for one server is not answered by another at its address', async () => {
  await using network = await Network.before(cluster);
  network.divertedTo = network.client.servers[0]?.address;
  network.cut();
  await until(() => network.client.status(1).then(Boolean, () => false));
  await network.client.status(2).catch(() => {});
  await assert.rejects(network.client.status(2), { code: 'unavailable' });
});

test('a late call does not end with what its home said before the others answered', async () => {
  const refusals = ['unavailable', 'fork_not_found', 'fork_not_found'] as const;
  const asked: (number | undefined)[] = [];
  const scripted = {
    servers: [{ id: 1 }, { id: 2 }],
    settings: { retryMs: 0, resumeMs: 60_000, livenessMs: 1000 },
    isShunned: () => false,
    onFirst: async (_: unknown, { server }: Routing) => {
      throw new ForkwoodError(refusals[asked.push(server) - 1] ?? 'invalid_argument', 'refused');
    },
  } as unknown as Cluster;
  const search = onHolder(scripted, Buffer.from([0, 1]), true, () => assert.fail());
  await assert.rejects(search, { code: 'fork_not_found' });
  assert.deepEqual(asked, [1, undefined, 1]);
});
