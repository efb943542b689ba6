// A client that has seen later voters is not served by earlier ones.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { cp, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { FORKWOOD, forkwood, LocalCluster, until } from './support/cluster.js';

test('a removed voter that is restored as it was refuses only a client that knows better', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  const machine = join(cluster.dir, 'earlier');
  await cluster.down();
  await cp(join(cluster.dir, 'node-1'), machine, { recursive: true });
  await cluster.up();
  await using knowing = await cluster.connect({ retryMs: 0 });
  await using unaware = await cluster.connect({ retryMs: 0 });
  await forkwood('cluster', 'add', '--dir', cluster.dir, '--voter');
  await knowing.tip();
  await forkwood('admin', 'remove', '1', '--cluster', cluster.configPath);
  await cluster.down();

  const restored = spawn(FORKWOOD, ['serve', '--config', join(machine, 'server.toml')]);
  try {
    await until(() => unaware.tip().then(Boolean, () => false));
    await assert.rejects(knowing.tip(), { code: 'unavailable', message: /this client has seen/ });
    await assert.rejects(knowing.fork(), { code: 'unavailable' });
    assert.equal((await unaware.tip()).number, 0);
  } finally {
    restored.kill();
    await once(restored, 'exit');
  }
});

test('a new client that reaches a later voter does not believe an earlier one, even if it is late', async () => {
  await using cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
  const machine = join(cluster.dir, 'earlier');
  await cluster.down();
  await cp(join(cluster.dir, 'node-1'), machine, { recursive: true });
  await cluster.up();
  await forkwood('cluster', 'add', '--dir', cluster.dir, '--voter');
  await using knowing = await cluster.connect();
  const [first = '', followers = '', later = ''] = knowing.servers.map(({ address }) => address);
  await forkwood('admin', 'remove', '1', '--cluster', cluster.configPath);
  await cluster.signal(1, 'SIGKILL');
  // At its old address the later voter would call it, and it would stop. So it takes its monitor's.
  const file = join(machine, 'server.toml');
  const config = await readFile(file, 'utf8');
  const [line = '', elsewhere = ''] = /^monitor = "(.*)"$/m.exec(config) ?? [];
  await writeFile(file, config.replace(line, '').replaceAll(first, elsewhere));
  const atANewAddress = { servers: [elsewhere, later] };
  const atAReusedOne = { servers: [elsewhere, followers], via: { [followers]: later } };

  const restored = spawn(FORKWOOD, ['serve', '--config', file]);
  try {
    await using unaware = await cluster.connect({ servers: [elsewhere], retryMs: 60_000 });
    await unaware.tip();
    for (let round = 0; round < 40; round++) {
      await using fresh = await cluster.connect(round < 20 ? atANewAddress : atAReusedOne);
      assert.deepEqual(
        fresh.servers.map(({ id }) => id),
        [2, 3],
      );
    }

    await cluster.signal(3, 'SIGSTOP');
    await using early = await cluster
      .connect(atANewAddress)
      .finally(() => cluster.signal(3, 'SIGCONT'));
    await until(async () => early.servers.every(({ id }) => id !== 1));
    assert.deepEqual(
      early.servers.map(({ id }) => id),
      [2, 3],
    );
  } finally {
    restored.kill();
    await once(restored, 'exit');
  }
});
