// Both ends check certificates, and settings with a mistake are refused.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { Client, loadConfig } from '../src/index.js';
import { forkwood, LocalCluster } from './support/cluster.js';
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
