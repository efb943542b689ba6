// Both ends check certificates, and settings with a mistake are refused.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { once } from 'node:events';
import { copyFile, readFile, writeFile } from 'node:fs/promises';
import { type AddressInfo, createServer } from 'node:net';
import { join } from 'node:path';
import { after, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Client, ExecutorView, field, loadConfig } from '../src/index.js';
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
  await using client = await Client.connect(await cluster.issue('reader', 'reader'));
  const fork = await client.fork();
  await assert.rejects(fork.commit(), DENIED);
  await assert.rejects(client.rewind(0, 0), DENIED);
  assert.deepEqual(await fork.roots(), fork.base.trees);
});

test("a proposer publishes, and only a committer's call makes that a block", async () => {
  await using proposer = await Client.connect(await cluster.issue('builder', 'proposer'));
  await using committer = await Client.connect(await cluster.issue('consensus', 'committer'));
  await using view = await ExecutorView.open(proposer);
  view.put('public_data', field(1000), field(7));
  await assert.rejects(view.commit(), DENIED);
  const { id, trees } = await view.seal();
  await assert.rejects(committer.commitProposal(id), { code: 'fork_not_found' });
  await proposer.publishProposal(id);
  await assert.rejects(proposer.commitProposal(id), DENIED);
  assert.equal((await committer.tip()).number, view.base.number);
  assert.deepEqual((await committer.commitProposal(id, undefined, trees)).trees, trees);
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

/** To the client, though not to TLS, every certificate has run out. */
function skipToTheEnd(t: TestContext): void {
  const { now } = Date;
  t.mock.method(Date, 'now', () => now() + 100 * 365 * 86_400_000);
}

test('an open connection gives way only at its end, to a certificate of its name that the server takes', async (t) => {
  await using other = await LocalCluster.start('--voters', '1');
  const issue = (by: LocalCluster, name: string, role: string, out: string) =>
    forkwood('issue', 'client', name, '--role', role, '--dir', by.dir, '--out', join(by.dir, out));
  await Promise.all([
    issue(cluster, 'first', 'reader', 'used'),
    issue(cluster, 'first', 'admin', 'renewed'),
    issue(cluster, 'second', 'admin', 'stranger'),
    issue(other, 'first', 'admin', 'foreign'),
  ]);
  await using client = await Client.connect(join(cluster.dir, 'used/client.toml'));
  const replaceBy = async ({ dir }: LocalCluster, files: string) => {
    for (const end of ['pem', 'key']) {
      await copyFile(join(dir, `${files}.${end}`), join(cluster.dir, `used/first.${end}`));
    }
  };
  await using fork = await client.fork();
  const staysWith = async (by: LocalCluster, files: string) => {
    await replaceBy(by, files);
    await sleep(3500);
    await assert.rejects(client.finalize(0), { ...DENIED, message: /first/ });
    await fork.roots();
  };
  await staysWith(cluster, 'renewed/first');
  await replaceBy(other, 'foreign/first');
  await sleep(1500);
  skipToTheEnd(t);
  await staysWith(other, 'foreign/first');
  await staysWith(cluster, 'stranger/second');
  await replaceBy(cluster, 'renewed/first');
  await until(() =>
    client.finalize(0).then(
      () => true,
      () => false,
    ),
  );
});

test('a certificate that cannot be read for a while ends no process and no connection', async (t) => {
  const config = await loadConfig(join(cluster.dir, 'client.toml'));
  const { ca, cert, key } = config.tls as Required<typeof config>['tls'];
  let isMissing = false;
  const tls = {
    ca,
    key,
    get cert() {
      if (isMissing) throw new Error('no such file');
      return cert;
    },
  };
  await using client = await Client.connect({ ...config, tls });
  await client.tip();
  isMissing = true;
  skipToTheEnd(t);
  await sleep(2500);
  await client.tip();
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
