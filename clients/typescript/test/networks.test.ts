// A client works on odd networks, and outlives changes to its cluster.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import http2 from 'node:http2';
import { syncBuiltinESMExports } from 'node:module';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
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
  const isKept = network.watchOpen();
  await fork.write({ notes: new Random('slow').fields(8000) });
  assert.ok(isKept());
});

test('an upload keeps no fork on a server that greets no new connection', async () => {
  await using three = await LocalCluster.start();
  await using network = await Network.before(three, { retryMs: 30_000 });
  await using fork = await network.client.fork({ replayable: true });
  const home = fork.server;
  for (const { id, address } of network.client.servers) {
    if (id === home) network.isolated = address;
    else network.cut(address);
  }
  network.loseRequests();
  const [before, notes] = [network.connections, new Random('frozen').fields(9000)];
  const written = fork.write({ notes });
  // These are late whenever the client's own are. By its size, the upload explains 16.
  let ticks = 0;
  // One dial is the probe, and the next is to another server.
  for (; network.connections < before + 2; ticks++) await sleep(125);
  await written;
  assert.ok(ticks < 16, `${ticks}`);
  assert.notEqual(fork.server, home);
});

/** A relay whose kernel drops in silence whatever comes after 20 kB, on its first 3 uploads. */
const LOSING_RELAY = `
import socket, sys, threading
IP_MINTTL, losses = 21, [3]
def carry(source, sink, room):
    while data := source.recv(4096):
        sink.sendall(data)
        if room > 0 >= room - len(data) and losses[0] > 0:
            losses[0] -= 1
            source.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)
        room -= len(data)
listener = socket.create_server(("127.0.0.1", 0))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
print(listener.getsockname()[1], flush=True)
while True:
    near, far = listener.accept()[0], socket.create_connection(sys.argv[1].split(":"))
    for way in (near, far, 20000), (far, near, 0):
        threading.Thread(target=carry, args=way).start()
`;

const ON_LINUX = { skip: process.platform !== 'linux' };

// A known issue, since Node.js cannot ask a socket. Its fix gives each try up within a second.
test(
  'expected to fail: an upload whose packets are lost explains no silence',
  ON_LINUX,
  async () => {
    const relay = spawn('python3', ['-c', LOSING_RELAY, address], { stdio: 'pipe' });
    try {
      const [port] = await once(relay.stdout, 'data');
      await using client = await cluster.connect({
        via: { [address]: `127.0.0.1:${Number(port)}` },
      });
      await using fork = await client.fork();
      const startedMs = performance.now();
      await fork.write({ notes: new Random('lost').fields(8000) });
      // By its size, each try takes over 2 s.
      assert.ok(performance.now() - startedMs > 3 * 2000);
    } finally {
      relay.kill();
    }
  },
);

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
