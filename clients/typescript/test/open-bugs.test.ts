// Bugs that stand. Each test runs, and is expected to fail.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { field } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

test('a published proposal is not called lost while its holders are paused', {
  todo: true,
}, async () => {
  await using cluster = await LocalCluster.start('--voters', '3');
  await using client = await cluster.connect({ retryMs: 30_000 });
  const fork = await client.fork({ server: 1 });
  await fork.write({ notes: [field(1)] });
  const { id } = await fork.seal();
  await client.publishProposal(id);
  await cluster.signal(1, 'SIGKILL');
  await cluster.up();
  await sleep(4000);

  for (const server of [2, 3]) await cluster.signal(server, 'SIGSTOP');
  const answer = client.proposal(id).catch(({ code }) => code);
  await sleep(4000);
  for (const server of [2, 3]) await cluster.signal(server, 'SIGCONT');
  assert.notEqual(await answer, 'fork_not_found');
});
