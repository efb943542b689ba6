// Which server a client's calls go to.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { withDefaults } from '../src/config.js';
import { type Client, loadConfig } from '../src/index.js';
import { Cluster } from '../src/transport/cluster.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

async function serversOfForks(client: Client): Promise<number[]> {
  const forks = await Promise.all([1, 2, 3, 4].map(() => client.fork()));
  await Promise.all(forks.map((fork) => fork.close()));
  return forks.map((fork) => fork.server);
}

test('a server that takes no clients gets them only when no other answers', async () => {
  await using cluster = await LocalCluster.start();
  await cluster.configure([1, 2], { takes_clients: false });
  const config = await loadConfig(cluster.configPath);
  const servers = config.servers.slice(0, 1);
  await until(async () => {
    const first = new Cluster(withDefaults({ ...config, servers }));
    const { offeredCores } = await first.describe().finally(() => first.close());
    return offeredCores[2] === 0 && 3 in offeredCores;
  });

  await using client = await cluster.connect({ servers, livenessMs: 10_000 });
  assert.deepEqual(await serversOfForks(client), [3, 3, 3, 3]);
  await client.at(0).sizes();
  assert.equal((await client.status(3)).counters.reads, 1);
  assert.equal((await client.status(1)).takesClients, false);

  await cluster.signal(3, 'SIGKILL');
  assert.ok((await serversOfForks(client)).every((server) => server < 3));
});

test('a client uses the server on its own machine, which can be closed to all others', async () => {
  await using cluster = await LocalCluster.start();
  await cluster.configure([2], { local_clients_only: true });
  const { servers } = await loadConfig(cluster.configPath);
  // Whatever is behind `via` is taken to be on another machine.
  const beside = async (own?: number) => {
    const far = servers.filter((_, index) => index + 1 !== own);
    const via = Object.fromEntries(far.map((address) => [address, address]));
    await using client = await cluster.connect({
      servers: servers.slice(0, 1),
      via,
      livenessMs: 10_000,
    });
    return [...new Set(await serversOfForks(client))].sort();
  };
  await until(async () => !(await beside()).includes(2));
  assert.deepEqual([await beside(2), await beside(3), await beside()], [[2], [3], [1, 3]]);
});

test('the first fork after a server has become slow goes elsewhere', async () => {
  await using cluster = await LocalCluster.start();
  await using client = await cluster.connect({ livenessMs: 10_000 });
  assert.ok((await serversOfForks(client)).includes(3));
  let isSlowed = true;
  const stopAndGo = (async () => {
    while (isSlowed) {
      await cluster.signal(3, 'SIGSTOP');
      await sleep(100);
      await cluster.signal(3, 'SIGCONT');
      await sleep(20);
    }
  })();
  try {
    await until(async () => Boolean((await client.status(3)).counters.slow_by_us));
    assert.ok(!(await serversOfForks(client)).includes(3));
  } finally {
    isSlowed = false;
    await stopAndGo;
  }
});

test('a preferred server takes every fork while it answers', async () => {
  await using cluster = await LocalCluster.start();
  const { servers } = await loadConfig(cluster.configPath);
  await using client = await cluster.connect({ prefer: String(servers[1]), livenessMs: 10_000 });
  assert.deepEqual(await serversOfForks(client), [2, 2, 2, 2]);
  await cluster.signal(2, 'SIGKILL');
  assert.ok((await serversOfForks(client)).every((server) => server !== 2));
});

test('servers without a majority send a fork on, and one of them takes it in the end', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '2');
  await using client = await cluster.connect({ retryMs: 0 });
  assert.equal(client.servers.length, 3);
  await cluster.signal(1, 'SIGKILL');
  await assert.rejects(client.fork({ server: 2 }), { code: 'unavailable' });

  await using fork = await client.fork({ block: 0 });
  assert.notEqual(fork.server, 1);
  const statuses = await Promise.all([2, 3].map((server) => client.status(server)));
  assert.ok(statuses.some(({ counters }) => counters.calls_sent_on));
});

test('a client leaves a favourite that has far more than its share', async () => {
  await using cluster = await LocalCluster.start();
  const connect = () => cluster.connect({ livenessMs: 10_000 });
  const [client, ...crowd] = await Promise.all(Array.from({ length: 12 }, connect));
  assert.ok(client);
  const serverOfFork = async (of: Client, server?: number) => {
    await using fork = await of.fork({ server });
    return fork.server;
  };
  const favourite = await serverOfFork(client);
  await Promise.all(crowd.map((other) => serverOfFork(other, favourite)));
  await until(async () => (await serverOfFork(client)) !== favourite);
  await Promise.all([client, ...crowd].map((each) => each.close()));
});

test('a validator dials its server ahead of its first fork', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  await using network = await Network.before(cluster);
  const before = network.connections;
  network.client.expectNoBuilding();
  await until(() => network.connections === before + 1);
  await using _fork = await network.client.fork();
  assert.equal(network.connections, before + 1);
});
