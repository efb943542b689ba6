// A client takes calls about a pruned block to an archive by itself.

import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { type Client, field } from '../src/index.js';
import { forkwood, LocalCluster, until } from './support/cluster.js';

const PRUNED = { code: 'block_pruned' };

async function commit(client: Client, blocks: number): Promise<void> {
  for (let count = 0; count < blocks; count++) {
    const fork = await client.fork();
    await fork.write({ nullifiers: [field(1000 + fork.base.number)] });
    await fork.commit();
  }
}

async function answers(client: Client, block: number): Promise<unknown[]> {
  await using fork = await client.fork({ block });
  await fork.write({ nullifiers: [field(5000)] });
  const view = client.at(block);
  return Promise.all([
    view.get('nullifiers', [field(1000), field(5000)], { paths: true }),
    view.roots(),
    client.changes(block),
    fork.roots(),
  ]);
}

test('reads, changes and forks outlive the window, also on an archive that joined later', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--history-blocks', '3');
  await using client = await cluster.connect({ retryMs: 200 });
  await commit(client, 4);
  await until(async () => (await client.status(1)).folded === 2);
  await assert.rejects(client.at(1).roots(), PRUNED);
  const expected = await answers(client, 4);

  await forkwood('cluster', 'add', '--dir', cluster.dir, '--archive');
  await commit(client, 6);
  await assert.rejects(client.at(4, { server: 1 }).roots(), PRUNED);
  // It asks for archives at most once a second.
  await until(() =>
    client
      .at(4)
      .roots()
      .then(Boolean, () => false),
  );
  assert.deepEqual(await answers(client, 4), expected);
  await assert.rejects(client.at(1).roots(), { ...PRUNED, message: /only blocks 2 to/ });

  await cluster.signal(2, 'SIGKILL');
  await assert.rejects(client.at(4).roots(), { code: 'unavailable', message: /only an archive/ });
  assert.deepEqual(await client.at(10).roots(), (await client.tip()).trees);
});

test('an archive that is down is known after the other servers have restarted', async () => {
  const shape = ['--voters', '1', '--archives', '1', '--history-blocks', '2'];
  await using cluster = await LocalCluster.start(...shape);
  await using builder = await cluster.connect();
  await commit(builder, 4);
  await cluster.down();
  await rm(join(cluster.dir, 'node-2'), { recursive: true });
  await cluster.up();
  await using client = await cluster.connect({ retryMs: 200 });
  await assert.rejects(client.at(1).roots(), { code: 'unavailable', message: /only an archive/ });
});
