// A client works on odd networks, and outlives changes to its cluster.

import assert from 'node:assert/strict';
import http2 from 'node:http2';
import { syncBuiltinESMExports } from 'node:module';
import { after, test } from 'node:test';
import { field, loadConfig } from '../src/index.js';
import { forkwood, LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';

const cluster = await LocalCluster.start('--voters', '1');
const [address = ''] = (await loadConfig(cluster.configPath)).servers;
after(() => cluster[Symbol.asyncDispose]());

test('a slow upload is not taken for a dead connection', async () => {
  await using network = await Network.before(cluster);
  network.uplinkBytesPerMs = 110;
  network.cut();
  await using fork = await network.client.fork();
  const before = network.connections;
  await fork.write({ notes: new Random('slow').fields(8000) });
  assert.equal(network.connections, before);
});

test('forks that write at once over a slow uplink are all answered', async () => {
  await using network = await Network.before(cluster);
  network.uplinkBytesPerMs = 250;
  network.cut();
  const forks = await Promise.all(Array.from({ length: 48 }, () => network.client.fork()));
  const notes = forks.map((_, at) => new Random(`fork ${at}`).fields(3000));
  await Promise.all(forks.map((fork, at) => fork.write({ notes: notes[at] ?? [] })));
});

test("so are those whose server has only its share of the client's uplink", async () => {
  await using three = await LocalCluster.start();
  const [prefer = ''] = (await loadConfig(three.configPath)).servers;
  await using network = await Network.before(three, { prefer });
  network.uplinkBytesPerMs = 70;
  network.cut();
  const forks = await Promise.all(Array.from({ length: 48 }, () => network.client.fork()));
  const notes = forks.map((_, at) => new Random(`fork ${at}`).fields(1500));
  await Promise.all(forks.map((fork, at) => fork.write({ notes: notes[at] ?? [] })));
  // The first connection is ended early. A second that is ended wastes most of the upload.
  assert.ok(network.bytesOfClosed < (48 * 1500 * 32) / 2, `${network.bytesOfClosed}`);
});

test('a slow download is not taken for a dead connection', async () => {
  // A TLS record takes 4 s, which is twice the longest silence.
  await using network = await Network.before(cluster, { livenessMs: 2000 });
  await using fork = await network.client.fork();
  const keys = new Random('download').fields(16);
  const expected = await fork.get('nullifiers', keys, { paths: true });
  network.downlinkBytesPerMs = 4;
  network.cut();
  assert.deepEqual(await fork.get('nullifiers', keys, { paths: true }), expected);
});

test("a distant client's window grows, so that a long answer needs no word from it", async () => {
  await using network = await Network.before(cluster, { livenessMs: 10_000 });
  await using observer = await cluster.connect();
  network.roundTripMs = 300;
  network.cut();
  const fork = await network.client.fork();
  const keys = new Random('window').fields(500);
  const proofs = () => fork.get('nullifiers', keys, { paths: true });
  for (let turn = 0; turn < 3; turn++) await proofs();
  const reads = async () => (await observer.status(1)).counters.reads;
  const [readsBefore, connections] = [await reads(), network.connections];
  const last = proofs();
  await until(async () => (await reads()) !== readsBefore);
  network.loseRequests();
  assert.equal((await last).length, keys.length);
  assert.equal(network.connections, connections);
  network.cut();
});

test('a connection that has no stream ids left is replaced', async (context) => {
  const connect = context.mock.method(http2, 'connect');
  syncBuiltinESMExports();
  await using client = await cluster.connect();
  await using fork = await client.fork();
  const session = connect.mock.calls.at(-1)?.result as unknown as {
    setNextStreamID(id: number): void;
  };
  const before = connect.mock.callCount();
  session.setNextStreamID(2 ** 31 - 1);
  for (let calls = 0; calls < 3; calls++) assert.deepEqual(await client.tip(), fork.base);
  await fork.write({ notes: [field(1)] });
  assert.equal(connect.mock.callCount(), before + 1);
});

test('a server whose certificate is refused is passed over', async () => {
  await using stranger = await LocalCluster.start('--voters', '1');
  const [prefer = ''] = (await loadConfig(stranger.configPath)).servers;
  await using client = await cluster.connect({ servers: [prefer, address], prefer });
  assert.equal((await client.tip()).number, 0);
});

test('a client whose servers are all gone returns to its configured address', async () => {
  // Never dialled itself: it stands for a name that leads to one server and later to another.
  const door = `${new URL(`tcp://${address}`).hostname}:1`;
  const via = { [door]: address };
  await using client = await cluster.connect({ servers: [door], via, retryMs: 30_000 });
  await forkwood('cluster', 'add', '--dir', cluster.dir, '--voter');
  await using watcher = await cluster.connect();
  via[door] = watcher.servers[1]?.address ?? '';
  await forkwood('admin', 'hand-over', '2', '--cluster', cluster.configPath);
  await forkwood('admin', 'remove', '1', '--cluster', cluster.configPath);
  await cluster.signal(1, 'SIGKILL');
  assert.equal((await client.tip()).number, 0);
  assert.deepEqual(
    client.servers.map(({ id }) => id),
    [2],
  );
});
