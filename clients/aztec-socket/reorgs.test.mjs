// Nodes whose sources lag behind reorgs. The cases are the adapter's, so build ../typescript first.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import { describe, test } from 'node:test';
import { LocalCluster, until } from '../typescript/dist/test/support/cluster.js';
import {
  CASES,
  poll,
  pollPastHolds,
  simulate,
} from '../typescript/dist/test/support/lagging-nodes.js';
import { LATE_CASES } from '../typescript/dist/test/support/late-changes.js';
import { LEAP_CASES } from '../typescript/dist/test/support/lost-voters.js';
import { at, build, field, LATEST } from './drivers.mjs';
import { Bed, FORKWOOD, forkwood, REAL, SHAPE } from './servers.mjs';

const nodeOf = ({ call, stop }) => ({
  call,
  stop,
  height: async () => (await call('GetStatus')).status.unfinalizedBlockNumber,
  hashAt: async (leafIndex) =>
    (await call('GetLeafValue', { treeId: 4, revision: at(LATEST), leafIndex })).value.toString(
      'hex',
    ),
  unwind: (toBlockNumber) => call('UnwindBlocks', { toBlockNumber }),
  sync: (block) => call('SyncBlock', block),
});

async function rigFor(context, { isEmbedded = false, archives = 0, voters = 1 } = {}) {
  const bed = Bed.for(context);
  const cluster = isEmbedded
    ? undefined
    : await LocalCluster.start(
        '--voters',
        `${voters}`,
        '--profile',
        'aztec-5',
        '--archives',
        `${archives}`,
      );
  const client = await cluster?.connect();
  context.after(async () => {
    await client?.close();
    await cluster?.[Symbol.asyncDispose]();
  });
  const real = nodeOf(await bed.start(REAL, 'real'));
  let built = 0;
  const next = async (parents) => {
    await poll(real, parents);
    const own = field(1000 + ++built);
    const content = await build(real.call, {
      blockNumber: parents.length + 1,
      blockHeaderHash: own,
      paddedNoteHashes: [field(0), own, field(0)],
      paddedL1ToL2Messages: [field(0)],
      paddedNullifiers: [{ nullifier: field(0) }, { nullifier: own }, { nullifier: field(0) }],
      publicDataWrites: [field(5), own].map((slot) => ({ slot, value: own })),
    });
    return { hash: own.toString('hex'), content };
  };
  const start = async (name, witnessOf, config = cluster?.configPath) => {
    const node = nodeOf(await bed.start(FORKWOOD, name, { cluster: config, witnessOf }));
    const retire = () => {
      fs.rmSync(`${bed.dir}/${name}`, { recursive: true });
      return node.stop();
    };
    return { ...node, retire };
  };
  /** Two chains that share their first block. */
  const rivals = async () => {
    const common = [await next([])];
    return [
      [...common, await next(common)],
      [...common, await next(common)],
    ];
  };
  const marksFile = (name) => `${bed.dir}/${name}/forkwood-node.json`;
  const marksOf = (name) => JSON.parse(fs.readFileSync(marksFile(name)));
  const marks = (name, change) =>
    fs.writeFileSync(marksFile(name), JSON.stringify(change(marksOf(name))));
  const startBehind = async ({ via }) => {
    const config = `${cluster.dir}/behind.toml`;
    const proxies = Object.entries(via).map(([server, proxy]) => `"${server}" = "${proxy}"`);
    const settings = fs.readFileSync(cluster.configPath, 'utf8');
    const hasty = settings.replace(/^(retry_ms|resume_ms) = .*/gm, '$1 = 1000');
    fs.writeFileSync(config, [hasty, '[via]', ...proxies].join('\n'));
    const isChanging = () => marksOf('behind').evidence.committing.length > 0;
    return { ...(await start('behind', undefined, config)), isChanging };
  };
  return { cluster, dir: bed.dir, client, start, startBehind, build: next, rivals, marks };
}

describe('reorgs', { concurrency: 4 }, () => {
  for (const [name, run] of Object.entries({ ...CASES, ...LATE_CASES }))
    test(name, async (context) => run(await rigFor(context)));

  for (const [name, run] of Object.entries(LEAP_CASES))
    test(name, async (context) => run(await rigFor(context, { voters: 3 })));

  for (const seed of [1, 2, 3, 4, 5, 6]) {
    const mayReturn = seed % 2 === 0;
    test(`random lags, restarts and reorgs${mayReturn ? ' that return' : ''}, seed ${seed}`, async (context) => {
      assert.ok((await simulate(await rigFor(context), `${seed}`, mayReturn)) > 0);
    });
  }

  test('a node that was stopped and cleared follows its next reorg', async (context) => {
    const { start, rivals, dir } = await rigFor(context);
    const [first, [a, b]] = [await start('node'), await rivals()];
    await poll(first, a);
    await first.stop();
    fs.rmSync(`${dir}/node`, { recursive: true });
    const cleared = await start('node');
    for (const chain of [a, b]) await poll(cleared, chain);
    assert.equal(await cleared.hashAt(2), b[1].hash);
  });

  test('a directory that was renamed keeps its hold from a new node at its old path', async (context) => {
    const { start, rivals, dir } = await rigFor(context);
    const [first, [a, b]] = [await start('node'), await rivals()];
    await poll(first, a);
    await first.stop();
    fs.renameSync(`${dir}/node`, `${dir}/renamed`);
    const renamed = await start('renamed');
    await renamed.height();
    await renamed.stop();
    const second = await start('node');
    await poll(second, a);
    await assert.rejects(poll(second, b), /holds block 2.*\/renamed" of/);
  });

  test('a block that is dropped just before it is held is not synced', async (context) => {
    const { client, start, build } = await rigFor(context);
    const [node, block] = [await start('node'), await build([])];
    await node.height();
    await (await client.fork()).commit();
    await client.rewind(1, 0);
    // The node's hold has to wait for room.
    const hold = (id, head) =>
      client.holdHead({ id: Buffer.alloc(16, id), seq: 1, head, name: '' });
    for (let id = 0; id < 256; id++) await hold(id, 1);
    const refused = assert.rejects(node.sync(block.content), /just dropped/);
    await until(async () => (await client.tip()).number === 2);
    await client.rewind(2, 0);
    await hold(0);
    await refused;
    assert.equal(await node.height(), 0);
  });

  test('an embedded store follows its node back to a branch', async (context) => {
    const { start, build, rivals } = await rigFor(context, { isEmbedded: true });
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const chain of [a, b, a]) await poll(node, chain);
    await node.call('FinalizeBlocks', { toBlockNumber: 2 });
    await poll(node, [...a, await build(a)]);
    assert.equal(await node.height(), 3);
  });

  test('an embedded store takes back the blocks that 0.2.0 left its node reading', async (context) => {
    const { start, build, rivals, marks } = await rigFor(context, { isEmbedded: true });
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const chain of [a, b]) await poll(node, chain);
    await node.stop();
    marks('node', ({ finalized, oldest }) => ({
      tip: 2,
      tip_hash: `0x${a[1].hash}`,
      finalized,
      oldest,
    }));
    const restarted = await start('node');
    await poll(restarted, [...a, await build(a)]);
    assert.equal(await restarted.height(), 3);
  });

  for (const archives of [0, 1]) {
    test(`a node that missed a reorg and its return reads and forks its tip${archives ? ', while the archive is down' : ''}`, async (context) => {
      const { cluster, client, start, build } = await rigFor(context, { archives });
      await cluster.operate('admin', 'history', '4');
      const [first, late, a] = [await start('first'), await start('late'), [await build([])]];
      const b = [...a];
      for (const chain of [a, a, a, b, b, b]) chain.push(await build(chain));
      for (const node of [first, late]) await poll(node, a);
      await pollPastHolds(client, first, b);
      await poll(first, a);
      if (archives) await cluster.signal(2, 'SIGKILL');
      const path = ({ call }) =>
        call('GetSiblingPath', { treeId: 1, leafIndex: 0, revision: at(LATEST) });
      assert.deepEqual(await path(late), await path(first));
      await late.call('CreateFork', { latest: true, blockNumber: 0 });
    });
  }

  test('a stopped node keeps its hold, which a copy of its directory does not move', async (context) => {
    const { cluster, dir, start, rivals } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    await poll(node, a);
    await node.stop();
    fs.cpSync(`${dir}/node`, `${dir}/copy`, { recursive: true });
    await assert.rejects(poll(await start('copy'), b), /holds block 2.*\/node" of/);
    assert.match(await forkwood('status', '--cluster', cluster.configPath), /^2 +2 .*\/node$/m);
  });

  test('nor does a clone of its disk, and the node goes on with its hold', async (context) => {
    const { client, dir, start, rivals } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    await poll(node, a);
    await node.stop();
    // Unlike a copy, a clone has the original's inodes. A real one would need root to mount it.
    fs.renameSync(`${dir}/node`, `${dir}/clone`);
    fs.cpSync(`${dir}/clone`, `${dir}/node`, { recursive: true });
    const clone = await start('clone');
    await assert.rejects(poll(clone, b), /holds block 2.*\/node" of/);
    await clone.stop();
    assert.equal((await client.tip()).metadata.toString('hex', 0, 32), a[1].hash);

    // The original has its inodes back, and its files from before the clone ran.
    fs.cpSync(`${dir}/node`, `${dir}/clone`, { recursive: true });
    fs.rmSync(`${dir}/node`, { recursive: true });
    fs.renameSync(`${dir}/clone`, `${dir}/node`);
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex', 0, 32), b[1].hash);
  });

  // A known issue. With the host's name too, the clone's start is the node's own restart.
  test('expected to fail: nor does a clone of its whole machine', async (context) => {
    const { client, dir, start, rivals } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    await poll(node, a);
    await node.stop();
    fs.cpSync(`${dir}/node`, `${dir}/original`, { recursive: true });
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex', 0, 32), b[1].hash);
  });

  test('the late hold of a dead run bars no reorg of the next', async (context) => {
    const { client, dir, start, rivals } = await rigFor(context);
    const [earlier, [a, b]] = [await start('node'), await rivals()];
    await poll(earlier, a);
    await earlier.stop();
    const [, digits] = fs
      .readFileSync(`${dir}/.node.forkwood-hold.json`, 'utf8')
      .match(/"id":(\d+)/);
    const id = Buffer.from(BigInt(digits).toString(16).padStart(32, '0'), 'hex');
    const { seq } = await client.holdHead({ id, seq: 0, name: '' });
    assert.ok(seq > 0);
    // What a run in between would have sent first, with the largest leap that it can draw.
    const late = { id, seq: seq + 2 ** 33 - 1, head: 2, name: 'dead' };
    const next = await start('node');
    await poll(next, a);
    assert.ok((await client.holdHead(late)).seq > late.seq);
    await poll(next, b);
    assert.equal(await next.hashAt(2), b[1].hash);
  });

  test('a change that cannot be saved is refused, and has no effect', async (context) => {
    const { dir, start, build, rivals } = await rigFor(context, { isEmbedded: true });
    const [node, [a]] = [await start('node'), await rivals()];
    for (const _ of [3, 4]) a.push(await build(a));
    await poll(node, a.slice(0, 3));
    await node.call('FinalizeBlocks', { toBlockNumber: 2 });
    const [before, file] = [await node.call('GetStatus'), `${dir}/node/forkwood-node.json`];
    fs.rmSync(file);
    fs.mkdirSync(file);
    for (const [kind, request] of [
      ['SyncBlock', a[3].content],
      ['UnwindBlocks', { toBlockNumber: 2 }],
      ['FinalizeBlocks', { toBlockNumber: 3 }],
      ['RemoveHistoricalBlocks', { toBlockNumber: 2 }],
    ]) {
      await assert.rejects(node.call(kind, request), /directory/);
      assert.deepEqual(await node.call('GetStatus'), before, kind);
    }
    fs.rmdirSync(file);
    await node.sync(a[3].content);
  });

  test('a node that restarts after an unwind is still a witness', async (context) => {
    const { client, start, rivals } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const chain of [a, a.slice(0, 1)]) await poll(node, chain);
    await node.stop();
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex'), b[1].hash);
  });

  test('a node that died before it noted its commit is a witness of that block', async (context) => {
    const { client, start, rivals, marks } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    await poll(node, a.slice(0, 1));
    await node.stop();
    const other = await start('other');
    await poll(other, a);
    await other.retire();
    const committing = [`0x${a[1].hash}`];
    marks('node', (saved) => ({ ...saved, evidence: { ...saved.evidence, committing } }));
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex'), b[1].hash);
  });

  test('a node is a witness of its commit that lands after it has tried another', async (context) => {
    const { cluster, client, start, rivals } = await rigFor(context);
    const [other, [a, b]] = [await start('other'), await rivals()];
    await poll(other, a.slice(0, 1));
    // Its commits fail once they have begun, and the other node's stands for the one that lands.
    await forkwood('issue', 'client', 'mute', '--role', 'reader', '--dir', cluster.dir);
    const node = await start('node', undefined, `${cluster.dir}/clients/mute/client.toml`);
    for (const chain of [a, [], b]) await poll(node, chain).catch(() => {});
    await node.stop();
    await poll(other, a);
    await other.retire();
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex'), b[1].hash);
  });

  test('a node whose tip a restore has lost can build, though no new block comes', async (context) => {
    const { cluster, client, start, rivals } = await rigFor(context);
    const [node, [a]] = [await start('node'), await rivals()];
    await poll(node, a.slice(0, 1));
    const oldDisk = await cluster.copyDisk();
    await poll(node, a);
    await cluster.restore(oldDisk);
    const fork = () => node.call('CreateFork', { latest: true, blockNumber: 0 });
    await assert.rejects(fork(), /goes on from block 1/);
    await poll(node, a);
    await fork();
    assert.equal((await client.tip()).height, 2);
  });

  test('a node that starts after a restore goes on from its last block that is left', async (context) => {
    const { cluster, start, build, rivals } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const _ of [3, 4, 5]) b.push(await build(b));
    for (const chain of [a, b.slice(0, 3)]) await poll(node, chain);
    await node.call('FinalizeBlocks', { toBlockNumber: 2 });
    const oldDisk = await cluster.copyDisk();
    await poll(node, b);
    await node.stop();
    await cluster.restore(oldDisk);
    const { status } = await (await start('node')).call('GetStatus');
    assert.deepEqual([status.unfinalizedBlockNumber, status.finalizedBlockNumber], [3, 2]);
  });

  test('a node that is ahead of a restored cluster says what to do', async (context) => {
    const { cluster, dir, start, rivals, marks } = await rigFor(context);
    const [node, [a]] = [await start('node'), await rivals()];
    await poll(node, a);
    await node.stop();
    marks('node', (saved) => ({ ...saved, tip: saved.tip + 1 }));
    const places = ['--input', `${dir}/again.sock`, '--data-dir', `${dir}/node`];
    const restart = forkwood(
      'msgpack',
      'run',
      ...places,
      ...SHAPE,
      '--cluster',
      cluster.configPath,
    );
    await assert.rejects(restart, /forkwood-node.json.*delete it to sync anew/s);
  });

  test('a directory of 0.3.0 opens, and its node is still a witness', async (context) => {
    const { client, start, rivals, marks } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const chain of [a, a.slice(0, 1)]) await poll(node, chain);
    await node.stop();
    marks('node', (saved) => ({ ...saved, evidence: { ...saved.evidence, in_doubt: 2 ** 65 } }));
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex'), b[1].hash);
  });

  test("a directory of 0.2.0 makes its node a witness of that node's tip", async (context) => {
    const { client, start, rivals, marks } = await rigFor(context);
    const [node, [a, b]] = [await start('node'), await rivals()];
    await poll(node, a);
    await node.stop();
    marks('node', ({ tip, tip_hash, finalized, oldest }) => ({ tip, tip_hash, finalized, oldest }));
    await poll(await start('node'), b);
    assert.equal((await client.tip()).metadata.toString('hex'), b[1].hash);
  });
});
