// A client takes calls about a pruned block to an archive by itself.

import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Client, ExecutorView, ForkwoodError, field } from '../src/index.js';
import { Archives, type CallOn } from '../src/transport/archives.js';
import type { Link } from '../src/transport/link.js';
import { forkwood, LocalCluster, until } from './support/cluster.js';

const PRUNED = { code: 'block_pruned' };
const WITH_ARCHIVE = ['--voters', '1', '--archives', '1', '--history-blocks', '2'];

async function commit(client: Client, blocks: number): Promise<void> {
  for (let count = 0; count < blocks; count++) {
    const fork = await client.fork();
    await fork.write({ nullifiers: [field(1000 + fork.base.number)] });
    await fork.commit();
  }
}

/** Commits until the block has left the voter's window. */
async function prune(client: Client, block: number): Promise<void> {
  await until(async () => {
    await commit(client, 1);
    return (await client.status(1)).oldestReadable > block;
  });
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

test('a client that was idle while the archive was replaced asks the new one', async () => {
  await using cluster = await LocalCluster.start(...WITH_ARCHIVE);
  await using idle = await cluster.connect();
  await forkwood('cluster', 'add', '--dir', cluster.dir, '--archive');
  await cluster.signal(2, 'SIGKILL');
  await using builder = await cluster.connect();
  await prune(builder, 1);
  await until(() =>
    builder
      .at(1, { server: 3 })
      .roots()
      .then(Boolean, () => false),
  );
  assert.deepEqual(await idle.at(1).roots(), (await builder.header(1)).trees);
});

test('an archive that is down is known after the other servers have restarted', async () => {
  await using cluster = await LocalCluster.start(...WITH_ARCHIVE);
  await using builder = await cluster.connect();
  await commit(builder, 4);
  await cluster.down();
  await rm(join(cluster.dir, 'node-2'), { recursive: true });
  await cluster.up();
  await using client = await cluster.connect({ retryMs: 200 });
  await assert.rejects(client.at(1).roots(), { code: 'unavailable', message: /only an archive/ });
});

test('a committed proposal is forked and read by its id on an archive', async () => {
  await using cluster = await LocalCluster.start(...WITH_ARCHIVE);
  await using client = await cluster.connect();
  const { id: proposal } = await (await client.fork({ server: 1 })).seal();
  const block = await client.commitProposal(proposal);
  await prune(client, block.number);
  assert.deepEqual((await client.fork({ proposal })).base, block);
  assert.deepEqual(await client.atProposal(proposal).roots(), block.trees);
  assert.deepEqual(
    await client.witness({ proposal }),
    await client.witness({ block: block.number }),
  );
  await assert.rejects(client.fork({ proposal, server: 1 }), { code: 'fork_not_found' });
});

test('a view reads its pruned base without the archive', async () => {
  await using cluster = await LocalCluster.start(...WITH_ARCHIVE);
  await using builder = await cluster.connect();
  await commit(builder, 1);
  // A read that waited for the archive would outlast the test.
  await using client = await cluster.connect({ retryMs: 600_000 });
  await using view = await ExecutorView.open(client, { server: 1 });
  await using sealed = await ExecutorView.open(client, { server: 1 });
  await client.commitProposal((await sealed.seal()).id);
  await prune(builder, 2);
  await cluster.signal(2, 'SIGKILL');
  for (const each of [view, sealed]) {
    await each.dryRun([1001], (state, key) => state.get('nullifiers', field(key)));
    assert.ok(await each.get('nullifiers', field(1000)));
  }
});

test('a slow archive that lacks a block does not speak for the one that raced it', async () => {
  const [slow, other] = [{ isArchive: true }, { isArchive: true }] as [Link, Link];
  const pruned = () => Promise.reject(new ForkwoodError('block_pruned', 'it starts later'));
  const goRound = <T>(links: Link[], call: CallOn<T>) =>
    Promise.race(links.map((link) => call(link)));
  const archives = new Archives({ links: () => [slow, other], refresh: pruned, goRound }, 0);
  const read = (link: Link) => (link === slow ? pruned() : sleep(10, 'the answer'));
  assert.equal(await archives.route(1, read, pruned), 'the answer');
});

test('events pass a dropped block while the archive is down', async () => {
  await using cluster = await LocalCluster.start(...WITH_ARCHIVE);
  await using client = await cluster.connect();
  await cluster.signal(2, 'SIGKILL');
  await commit(client, 1);
  const first = await client.events({ afterBlock: 0 }).next();
  for (let count = 0; count < 8; count++) {
    const dropped = await (await client.fork()).commit();
    await client.rewind(dropped.number, dropped.parent);
  }
  const tip = await (await client.fork()).commit();
  for await (const event of client.events({ cursor: first.value?.cursor, changes: true })) {
    if (event.block.number !== tip.number) continue;
    assert.deepEqual(event.changes, await client.changes(tip.number));
    break;
  }
});
