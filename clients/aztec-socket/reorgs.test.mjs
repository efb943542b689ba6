// Nodes whose sources lag behind reorgs. The cases are the adapter's, so build ../typescript first.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import { describe, test } from 'node:test';
import { Client } from '../typescript/dist/src/index.js';
import { CASES, poll, simulate } from '../typescript/dist/test/support/lagging-nodes.js';
import { at, build, field, LATEST } from './drivers.mjs';
import { Bed, FORKWOOD, REAL } from './servers.mjs';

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

async function rigFor(context, { isEmbedded = false } = {}) {
  const bed = Bed.for(context);
  const cluster = isEmbedded ? undefined : await bed.cluster('--voters', 1);
  const client = cluster && (await Client.connect(cluster));
  context.after(() => client?.close());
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
  const start = async (name) => nodeOf(await bed.start(FORKWOOD, name, { cluster }));
  /** Two chains that share their first block. */
  const rivals = async () => {
    const common = [await next([])];
    return [
      [...common, await next(common)],
      [...common, await next(common)],
    ];
  };
  const marks = (name, change) => {
    const file = `${bed.dir}/${name}/forkwood-node.json`;
    fs.writeFileSync(file, JSON.stringify(change(JSON.parse(fs.readFileSync(file)))));
  };
  return { client, start, build: next, rivals, marks };
}

describe('reorgs', { concurrency: 4 }, () => {
  for (const [name, run] of Object.entries(CASES))
    test(name, async (context) => run(await rigFor(context)));

  for (const seed of [1, 2, 3, 4, 5, 6]) {
    const mayReturn = seed % 2 === 0;
    test(`random lags, restarts and reorgs${mayReturn ? ' that return' : ''}, seed ${seed}`, async (context) => {
      assert.ok((await simulate(await rigFor(context), `${seed}`, mayReturn)) > 0);
    });
  }

  test('an embedded store follows its node back to a branch', async (context) => {
    const { start, build, rivals } = await rigFor(context, { isEmbedded: true });
    const [node, [a, b]] = [await start('node'), await rivals()];
    for (const chain of [a, b, a]) await poll(node, chain);
    await node.call('FinalizeBlocks', { toBlockNumber: 2 });
    await poll(node, [...a, await build(a)]);
    assert.equal(await node.height(), 3);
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
    await poll(await start('other'), a);
    const committing = `0x${a[1].hash}`;
    marks('node', (saved) => ({ ...saved, evidence: { ...saved.evidence, committing } }));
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
