// What the socket does beyond Aztec's own server: shared clusters, lost ones, and bad input.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import fs from 'node:fs';
import net from 'node:net';
import { describe, test } from 'node:test';
import { at, build, field, LATEST, on, random } from './drivers.mjs';
import { Bed, FORKWOOD, forkwood, REAL, SHAPE } from './servers.mjs';
import { frame, pack, start, unpack } from './wire.mjs';

const stateOf = async ({ call }) =>
  (await call('GetTreeInfo', { treeId: 4, revision: at(LATEST) })).root;

/** Builds blocks on Aztec's own server. The branch makes their content differ. */
async function extend(real, first, last, branch) {
  const blocks = [];
  for (let blockNumber = first; blockNumber <= last; blockNumber++) {
    const own = field(1000 * branch + blockNumber);
    const content = {
      paddedNoteHashes: [own],
      paddedL1ToL2Messages: [],
      paddedNullifiers: [{ nullifier: own }],
      publicDataWrites: [{ slot: field(5), value: own }],
    };
    blocks.push(await build(real.call, { ...content, blockNumber, blockHeaderHash: own }));
    await real.call('SyncBlock', blocks.at(-1));
  }
  return blocks;
}

const EXTREMES = [
  ...[0, 255, LATEST, 2n ** 42n, 2n ** 63n, 2n ** 64n - 1n, -1, 0.5, null, true, '', [], {}],
  ...[field(0), Buffer.alloc(31), Buffer.alloc(32, 0xff)],
];

/** The value with each of its parts in turn replaced by each extreme. */
function* variantsOf(value) {
  if (value === null || typeof value !== 'object' || Buffer.isBuffer(value)) return;
  for (const [key, part] of Object.entries(value)) {
    for (const variant of [...EXTREMES, ...variantsOf(part)])
      yield Array.isArray(value) ? value.with(Number(key), variant) : { ...value, [key]: variant };
  }
}

describe('nodes', { concurrency: 4 }, () => {
  test('those that lag, reorg, start late and restart share one chain, which is rewound once', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--history-blocks', 8);
    const real = await bed.start(REAL, 'real');
    const common = await extend(real, 1, 30, 1);
    const old = await extend(real, 31, 32, 1);
    await real.call('UnwindBlocks', { toBlockNumber: 30 });
    const replacement = await extend(real, 31, 33, 2);
    const sync = async ({ call }, blocks) => {
      for (const block of blocks) await call('SyncBlock', block);
    };
    const node = (name, config = cluster) => bed.start(FORKWOOD, name, { cluster: config });
    await bed.on('issue', 'client', 'plain', '--role', 'committer');

    const [first, restarted] = [
      await node('first'),
      await node('restarted', `${bed.dir}/c/clients/plain/client.toml`),
    ];
    await sync(restarted, common.slice(0, 3));
    await restarted.stop();
    await sync(first, common);
    const [lagging, stale] = [
      await node('restarted', `${bed.dir}/c/clients/plain/client.toml`),
      await node('stale'),
    ];
    const { forkId } = await stale.call('CreateFork', { latest: true, blockNumber: 0 });
    const pruned = await stale.call('GetSiblingPath', {
      treeId: 0,
      revision: on(forkId),
      leafIndex: 5,
    });
    assert.deepEqual(
      pruned,
      await real.call('GetSiblingPath', { treeId: 0, revision: at(0), leafIndex: 5 }),
    );
    await Promise.all([sync(lagging, common.slice(3)), sync(stale, common)]);

    await Promise.all([sync(first, old), sync(lagging, old)]);
    for (const { call } of [first, lagging]) await call('UnwindBlocks', { toBlockNumber: 30 });
    await assert.rejects(sync(lagging, replacement), /`sequencer`/);
    await sync(first, replacement);
    await sync(stale, old);
    await stale.call('UnwindBlocks', { toBlockNumber: 30 });
    for (const behind of [lagging, stale]) await sync(behind, replacement);

    for (const each of [first, lagging, stale])
      assert.deepEqual(await stateOf(each), await stateOf(real));
    const tip = JSON.parse(await forkwood('tip', '--json', '--cluster', cluster));
    assert.deepEqual([tip.block ?? tip.number, tip.height], [35, 33]);
  });

  test('a block with a wrong state or archive root is refused, and changes nothing', async (context) => {
    const bed = Bed.for(context);
    const [real, ours] = [await bed.start(REAL, 'real'), await bed.start(FORKWOOD, 'ours')];
    const before = await stateOf(real);
    const [block] = await extend(real, 1, 1, 1);
    const roots = { expectedPreviousArchiveRoot: before, expectedArchiveRoot: await stateOf(real) };
    const faults = [
      { paddedNoteHashes: [] },
      { blockStateRef: [] },
      { blockNumber: 2 },
      { expectedArchiveRoot: before },
      { expectedPreviousArchiveRoot: field(1) },
      { newField: 1 },
    ];
    for (const fault of faults)
      await assert.rejects(
        ours.call('SyncBlock', { ...block, ...roots, ...fault }),
        (error) => !/socket closed/.test(error.message),
      );
    await ours.call('SyncBlock', { ...block, ...roots });
  });

  test('neither block 0 nor one above the tip is finalized', async (context) => {
    await Bed.for(context).compare(async (both) => {
      await extend(both, 1, 2, 1);
      for (const toBlockNumber of [0, 3, LATEST])
        await assert.rejects(both.call('FinalizeBlocks', { toBlockNumber }));
      await both.call('GetStatus');
    });
  });

  test("block 0 is of the cluster's genesis, whichever the directory served before", async (context) => {
    const bed = Bed.for(context);
    const another = await bed.cluster('--voters', 1);
    for (const timestamp of ['1', '2']) {
      const [network, more] = [Bed.for(context), ['--genesis-timestamp', timestamp]];
      const real = await network.start(REAL, 'real', { more });
      const hash = (await real.call('GetLeafValue', { treeId: 4, revision: at(0), leafIndex: 0 }))
        .value;
      const run = ['msgpack', 'run', '--input', `${network.dir}/s`, '--data-dir', network.dir];
      await assert.rejects(forkwood(...run, ...SHAPE, ...more, '--cluster', another));
      const genesis = ['--genesis', `${network.dir}/genesis.toml`];
      const cluster = await network.cluster('--voters', 1, '--history-blocks', 1, ...genesis);
      fs.rmSync(`${bed.dir}/node/forkwood-node.json`, { force: true });
      const { call, stop } = await bed.start(FORKWOOD, 'node', { more, cluster });
      for (const block of await extend(real, 1, 3, 1)) await call('SyncBlock', block);
      const { forkId } = await call('CreateFork', { latest: false, blockNumber: 0 });
      const { value } = await call('GetLeafValue', {
        treeId: 4,
        revision: on(forkId),
        leafIndex: 0,
      });
      assert.deepEqual(value, hash);
      await stop();
    }
  });

  test('block 0 is read and forked while the archive that has it is down', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1, '--archives', 1, '--history-blocks', 1);
    const real = await bed.start(REAL, 'real');
    const ours = await bed.start(FORKWOOD, 'ours', { cluster });
    for (const block of await extend(real, 1, 3, 1)) await ours.call('SyncBlock', block);
    bed.signal(2, 'SIGKILL');
    const { forkId } = await ours.call('CreateFork', { latest: false, blockNumber: 0 });
    const path = ({ call }, revision) =>
      call('GetSiblingPath', { treeId: 0, revision, leafIndex: 5 });
    for (const revision of [on(forkId), at(0)])
      assert.deepEqual(await path(ours, revision), await path(real, at(0)));
  });

  test('without ids, a read sees the sync or unwind that was sent before it', async (context) => {
    const bed = Bed.for(context);
    const [real, ours] = [await bed.start(REAL, 'real'), await bed.start(FORKWOOD, 'ours')];
    const changes = (await extend(real, 1, 3, 1)).map((block) => ['SyncBlock', block]);
    const sizes = [...changes, ['UnwindBlocks', { toBlockNumber: 1 }]].map(async (change) => {
      const read = ['GetTreeInfo', { treeId: 1, revision: at(LATEST) }];
      const [, { size }] = await Promise.all([ours.call(...change), ours.call(...read)]);
      return size;
    });
    assert.deepEqual(await Promise.all(sizes), [1, 2, 3, 1]);
  });

  test('without ids, neither an unwind nor a deletion overtakes the reads before it', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1);
    const [real, ours] = [
      await bed.start(REAL, 'real'),
      await bed.start(FORKWOOD, 'ours', { cluster }),
    ];
    for (const block of await extend(real, 1, 3, 1)) await ours.call('SyncBlock', block);
    for (const end of ['DeleteFork', 'UnwindBlocks']) {
      const { forkId } = await ours.call('CreateFork', { latest: true, blockNumber: 0 });
      const paths = [on(forkId), { ...at(LATEST), forkId }, at(LATEST)].map(
        (revision) => () => ours.call('GetSiblingPath', { treeId: 1, leafIndex: 0, revision }),
      );
      const before = await paths[0]();
      const reads = Array.from({ length: 3000 }, (_, turn) => paths[turn % 3]());
      const ended = ours.call(end, end === 'DeleteFork' ? { forkId } : { toBlockNumber: 1 });
      for (const read of await Promise.all(reads)) assert.deepEqual(read, before);
      await ended;
    }
  });

  test("a second process takes neither a running one's directory nor its socket", async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1);
    const first = await bed.start(FORKWOOD, 'ours', { cluster });
    const second = (socket, dir) =>
      forkwood(
        'msgpack',
        'run',
        '--input',
        socket,
        '--data-dir',
        dir,
        '--cluster',
        cluster,
        ...SHAPE,
      );
    await assert.rejects(second(`${bed.dir}/other.sock`, `${bed.dir}/ours`), /another command/);
    await assert.rejects(second(first.path, `${bed.dir}/other`), /another process serves/);
    const socket = net.connect(first.path);
    await once(socket, 'connect');
    socket.destroy();
  });

  test('with the cluster gone, the only error on a fork is that it is not found', async (context) => {
    const bed = Bed.for(context);
    const { call } = await bed.start(FORKWOOD, 'ours', {
      cluster: await bed.cluster('--voters', 1),
    });
    const { forkId } = await call('CreateFork', { latest: true, blockNumber: 0 });
    bed.signal(1, 'SIGKILL');
    const revisions = [on(forkId), { ...on(forkId), includeUncommitted: false }];
    const lost = { message: 'Fork not found' };
    await Promise.all(
      revisions.map((revision) =>
        assert.rejects(call('FindLowLeaf', { treeId: 0, revision, key: field(9) }), lost),
      ),
    );
    await bed.on('cluster', 'up');
    await assert.rejects(call('GetTreeInfo', { treeId: 0, revision: on(forkId) }), lost);
  });

  test('a cut, oversized or malformed frame closes that connection only', async (context) => {
    const server = await Bed.for(context).start(FORKWOOD, 'ours');
    assert.equal(fs.statSync(server.path).mode & 0o777, 0o600);
    const status = pack([['WsdbGetStatus', {}]]);
    const frames = [
      frame(status).subarray(0, -1),
      Buffer.from([1, 0, 0, 0x10]),
      frame(),
      frame(status, Buffer.alloc(1)),
      frame(Buffer.alloc(9000, 0x91)),
    ];
    for (const [number, bytes] of frames.entries()) {
      const socket = net
        .connect(server.path)
        .on('error', () => {})
        .resume();
      socket[number === 0 ? 'end' : 'write'](bytes);
      await once(socket, 'close');
      assert.equal(socket.bytesRead, 0);
      await server.call('GetStatus');
    }
    await server.stop();
    assert.equal(server.log().match(/closed a connection/g).length, frames.length);
  });

  for (const where of ['embedded', 'on a cluster']) {
    test(`requests with extreme fields are answered or refused, and end no other fork, ${where}`, async (context) => {
      const bed = Bed.for(context);
      const cluster = where === 'embedded' ? undefined : await bed.cluster('--voters', 1);
      const server = await bed.start(FORKWOOD, 'ours', { cluster });
      const samples = new Map();
      const call = (name, fields = {}) => {
        samples.set(name, fields);
        return server.call(name, fields);
      };
      await random(1)({ call });
      const newFork = async () =>
        (await server.call('CreateFork', { latest: true, blockNumber: 0 })).forkId;
      const [target, bystander] = [await newFork(), await newFork()];
      const tree = () => server.call('GetTreeInfo', { treeId: 0, revision: on(bystander) });
      const before = await tree();

      // These would rightly end a fork, so they go last.
      const endsForks = /^(DeleteFork|UnwindBlocks|RemoveHistoricalBlocks)$/;
      const outcomes = { answered: 0, refused: 0 };
      const send = async ([name, sample]) => {
        const fields = { ...sample };
        if (sample.forkId) fields.forkId = target;
        if (sample.revision) fields.revision = on(target);
        for (const variant of variantsOf(fields)) {
          const [kind] = unpack(await server.raw(pack([[`Wsdb${name}`, variant]])));
          outcomes[kind === 'WsdbErrorResponse' ? 'refused' : 'answered']++;
        }
      };
      for (const sample of samples) if (!endsForks.test(sample[0])) await send(sample);
      assert.deepEqual(await tree(), before);
      await server.call('GetStateReference', { revision: on(target) });
      for (const sample of samples) if (endsForks.test(sample[0])) await send(sample);
      await server.call('GetStatus');
      assert.ok(samples.size >= 30, `${samples.size} kinds of request`);
      assert.ok(outcomes.answered > 100 && outcomes.refused > 1000, JSON.stringify(outcomes));
    });
  }

  test('a window that is too short is refused, and the default is long enough', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1);
    const args = ['--data-dir', bed.dir, ...SHAPE, '--cluster', cluster];
    const node = await start(FORKWOOD, `${bed.dir}/s`, args);
    await node.call('GetStatus').finally(node.stop);
    await forkwood('admin', 'history', 512, '--yes', '--cluster', cluster);
    const refused = forkwood('msgpack', 'run', '--input', `${bed.dir}/s`, ...args);
    await assert.rejects(refused, /keeps 512 blocks.*admin history 2048/);
  });

  test('the oldest block in a status can be read', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1, '--history-blocks', 2);
    const { call } = await bed.start(FORKWOOD, 'ours', { cluster });
    for (const block of await extend(await bed.start(REAL, 'real'), 1, 5, 1)) {
      const oldest = (await call('SyncBlock', block)).status.summary.oldestHistoricalBlock;
      assert.equal(oldest, Math.max(1, block.blockNumber - 1));
      await call('GetSiblingPath', { treeId: 1, leafIndex: 0, revision: at(oldest) });
    }
  });

  test('a wrong start says why', async (context) => {
    const bed = Bed.for(context);
    const run = (input, ...more) =>
      forkwood(
        'msgpack',
        'run',
        '--input',
        `${bed.dir}/${input}`,
        '--data-dir',
        bed.dir,
        ...SHAPE,
        ...more,
      );
    await assert.rejects(run('w.shm'), /shared memory/);
    await assert.rejects(run('w.sock', '--new-flag', 1), /--new-flag/);
    await assert.rejects(
      run('w.sock', '--genesis-timestamp', 5, '--cluster', await bed.cluster('--voters', 1)),
      /another genesis.*genesis.toml/,
    );
    assert.match(fs.readFileSync(`${bed.dir}/genesis.toml`, 'utf8'), /aztec-6/);
  });
});
