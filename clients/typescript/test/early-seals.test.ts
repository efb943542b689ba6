// A seal shares the round trip of the writes before it, and never passes one that is refused.
// While the replies are lost, whatever the server does has needed no round trip.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { type Client, ExecutorView, type Fork, field } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

const PATIENT = { livenessMs: 10_000, retryMs: 30_000, resumeMs: 60_000 };

const cluster = await LocalCluster.start('--voters', '1');
// No proposal may expire while they are counted.
await cluster.limit([1], { lease_ms: 600_000 });
const direct = await cluster.connect(PATIENT);
after(async () => {
  await direct.close();
  await cluster[Symbol.asyncDispose]();
});

async function sealedCount(): Promise<number> {
  return Number((await direct.status(1)).counters.proposals);
}

/** Writes the items from 1 on. The nullifiers have that one from the start. */
function write(fork: Fork | ExecutorView, tree: string, count: number): Promise<void> {
  const items = Array.from({ length: count }, (_, at) => field(at + 1));
  return fork instanceof ExecutorView
    ? fork.trees.write(tree, items)
    : fork.write({ [tree]: items });
}

const kinds = {
  'a fork': (client: Client) => client.fork(),
  'a replayable fork': (client: Client) => client.fork({ replayable: true }),
  'a view': (client: Client) => ExecutorView.open(client),
};

for (const [kind, open] of Object.entries(kinds)) {
  test(`the writes and the seal of ${kind} take one round trip`, async () => {
    await using network = await Network.before(cluster, PATIENT);
    await using fork = await open(network.client);
    const before = await sealedCount();
    network.muted = direct.servers[0]?.address;
    network.loseReplies();
    const writes = Promise.all([write(fork, 'notes', 2000), write(fork, 'notes', 2000)]);
    const calls = Promise.all([writes, fork.seal()]);
    await until(async () => (await sealedCount()) > before);
    network.muted = undefined;
    network.cut();
    const [, sealed] = await calls;
    assert.equal(sealed.trees.notes?.size, 4000);
    assert.equal(await sealedCount(), before + 1);
  });

  test(`the seal of ${kind} stays behind a refusal when it is sent again`, async () => {
    await using network = await Network.before(cluster, PATIENT);
    // The seal is then still on its way when the refusal arrives.
    network.uplinkBytesPerMs = 200;
    network.cut();
    await using fork = await open(network.client);
    const before = await sealedCount();
    const refused = assert.rejects(write(fork, 'nullifiers', 1), { code: 'duplicate_key' });
    const written = write(fork, 'notes', 4000);
    const sealed = assert.rejects(fork.seal(), { code: 'invalid_argument' });
    await refused;
    network.uplinkBytesPerMs = undefined;
    network.cut();
    await Promise.all([written, sealed]);
    assert.equal(await sealedCount(), before);
  });
}
