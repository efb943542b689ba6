// A slow or broken name server costs a client only time.

import assert from 'node:assert/strict';
import dns from 'node:dns';
import { test } from 'node:test';
import { loadConfig } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

const NAME = 'server.test';

test('a slow look-up is not taken for a silent server, and its answer is kept', async (t) => {
  await using cluster = await LocalCluster.start('--voters', '1');
  const [address = ''] = (await loadConfig(cluster.configPath)).servers;
  const via = { [address]: address.replace('127.0.0.1', NAME) };
  const real = dns.lookup;
  let isBroken = false;
  t.mock.method(dns, 'lookup', (host: string, how: object, done: (error: unknown) => void) => {
    if (host !== NAME) real(host, how, done);
    else if (isBroken) setImmediate(done, new Error('no name server answers'));
    else setTimeout(() => real('127.0.0.1', how, done), 5000);
  });
  for (isBroken of [false, true]) {
    await using client = await cluster.connect({ via });
    assert.equal((await client.tip()).number, 0);
  }
});
