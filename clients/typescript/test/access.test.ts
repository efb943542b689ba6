// Both ends check certificates, and settings with a mistake are refused.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { once } from 'node:events';
import { copyFile, readFile, writeFile } from 'node:fs/promises';
import { type AddressInfo, createServer } from 'node:net';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Client, loadConfig } from '../src/index.js';
import { FORKWOOD, forkwood, LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';

const cluster = await LocalCluster.start('--voters', '1');
after(() => cluster[Symbol.asyncDispose]());

const DENIED = { code: 'permission_denied' };
const config = await loadConfig(cluster.configPath);

test('certificates of another authority are refused by either end', async () => {
  await using other = await LocalCluster.start('--voters', '1');
  const [ours, theirs] = [config.tls, (await loadConfig(other.configPath)).tls];
  assert.ok(ours && theirs);
  await assert.rejects(cluster.connect({ tls: { ...ours, ca: theirs.ca } }), DENIED);
  await assert.rejects(cluster.connect({ tls: { ...theirs, ca: ours.ca } }), DENIED);
  await assert.rejects(cluster.connect({ tls: undefined, retryMs: 0 }), { code: 'unavailable' });
});

test("a server's certificate must name the host that was asked for", async () => {
  const via = { 'another.invalid:1': config.servers[0] ?? '' };
  await assert.rejects(cluster.connect({ servers: Object.keys(via), via }), DENIED);
});

test('a reader forks but cannot commit or rewind', async () => {
  const dir = join(cluster.dir, 'reader');
  await forkwood(
    'issue',
    'client',
    '--dir',
    cluster.dir,
    'reader',
    '--role',
    'reader',
    '--out',
    dir,
  );
  await using client = await Client.connect(join(dir, 'client.toml'));
  const fork = await client.fork();
  await assert.rejects(fork.commit(), DENIED);
  await assert.rejects(client.rewind(0, 0), DENIED);
  assert.deepEqual(await fork.roots(), fork.base.trees);
});

test('a client that is locked out does not take that for a verdict', async () => {
  await using stranger = await LocalCluster.start('--voters', '1');
  await using network = await Network.before(cluster, { retryMs: 100 });
  const fork = await network.client.fork();
  network.divertedTo = (await loadConfig(stranger.configPath)).servers[0];
  network.loseReplies();
  const changes = [fork.commit(), network.client.rewind(0, 0)];
  await Promise.all(changes.map((change) => assert.rejects(change, { code: 'outcome_unknown' })));
  await assert.rejects(network.client.outcome(fork.attempt), DENIED);
  network.divertedTo = undefined;
  assert.equal((await fork.commit()).parent, fork.base.number);
});

test('settings read the same with a byte-order mark and CRLF', async () => {
  const path = join(cluster.dir, 'windows.toml');
  const text = await readFile(cluster.configPath, 'utf8');
  await writeFile(path, `\ufeff${text.replaceAll('\n', '\r\n')}`);
  assert.deepEqual(await loadConfig(path), config);
});

test('a mistake in the settings is reported with its file and key', async () => {
  const path = join(cluster.dir, 'wrong.toml');
  const mistakes = {
    'server = []': /wrong.toml.*`server`/,
    'retry_ms = "1"': /`retry_ms`/,
    '': /`servers`/,
  };
  for (const [text, message] of Object.entries(mistakes)) {
    await writeFile(path, text);
    await assert.rejects(Client.connect(path), { code: 'invalid_argument', message });
  }
  await assert.rejects(Client.connect({ servers: ['127.0.0.1'] }), { message: /host:port/ });
});

test('a new connection has the certificate that the files have by then, if it is whole', async () => {
  const issue = (name: string, role: string) =>
    forkwood('issue', 'client', name, '--role', role, '--dir', cluster.dir);
  await Promise.all([issue('old', 'reader'), issue('new', 'admin')]);
  const file = (name: string, end: string) => join(cluster.dir, 'clients', name, `${name}.${end}`);
  await using client = await Client.connect(join(cluster.dir, 'clients/old/client.toml'));
  const replaceAndReconnect = async (end: string) => {
    await copyFile(file('new', end), file('old', end));
    await cluster.down();
    await Promise.all([cluster.up(), sleep(1100)]);
  };
  await replaceAndReconnect('pem');
  await assert.rejects(client.finalize(0), { ...DENIED, message: /old/ });
  await replaceAndReconnect('key');
  await client.finalize(0);
});

test('an open connection gives way to a new certificate, but only if its server takes that', async () => {
  await using other = await LocalCluster.start('--voters', '1');
  const issue = (by: LocalCluster, name: string, role: string) =>
    forkwood('issue', 'client', name, '--role', role, '--dir', by.dir);
  await Promise.all([
    issue(cluster, 'first', 'reader'),
    issue(cluster, 'next', 'admin'),
    issue(other, 'next', 'admin'),
  ]);
  await using client = await Client.connect(join(cluster.dir, 'clients/first/client.toml'));
  const renewBy = async ({ dir }: LocalCluster) => {
    for (const end of ['pem', 'key']) {
      await copyFile(
        join(dir, `clients/next/next.${end}`),
        join(cluster.dir, `clients/first/first.${end}`),
      );
    }
  };
  await client.tip();
  await renewBy(other);
  await sleep(3500);
  await assert.rejects(client.finalize(0), { ...DENIED, message: /first/ });
  await renewBy(cluster);
  await until(() =>
    client.finalize(0).then(
      () => true,
      () => false,
    ),
  );
});

test('a server is reached at an IPv6 address', async () => {
  const free = createServer().listen(0, '::1');
  await once(free, 'listening');
  const address = `[::1]:${(free.address() as AddressInfo).port}`;
  await promisify(free.close.bind(free))();
  const dir = join(cluster.dir, 'ipv6');
  const config = join(dir, 'node-1/server.toml');
  await forkwood('init', '--dir', dir, '--voters', address);
  await forkwood('found', '--config', config);
  const server = execFile(FORKWOOD, ['serve', '--config', config, '--stop-with-stdin']);
  try {
    await using client = await Client.connect(join(dir, 'client.toml'));
    assert.deepEqual(client.servers, [{ id: 1, address, voter: true }]);
    assert.equal((await (await client.fork()).commit()).number, 1);
  } finally {
    server.stdin?.end();
    await once(server, 'exit');
  }
});
