// The genesis of Aztec 6.0.0, whose block header has one more field than the older server's.
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { at, build, field, LATEST } from './drivers.mjs';
import { Bed, FORKWOOD, forkwood, SHAPE } from './servers.mjs';

// Aztec publishes these together, in `genesis_protocol_nullifiers.hpp`.
const NULLIFIERS = [
  '04287df03953b0d68b0e83e08a89067afc602626defd6002277cd6df34696818',
  '0d99507b7ecac720c73bf197a0e7366a5ed80c1c1b0afe8ff8c6ecc7b5a7aefe',
  '0eb50b367fb754d3a7d1238bfc105cc9b391a02e187be69038876ae9a502e877',
  '16f917edd8e333013e5bb0633f7f484725bd19403854d6112992dccef4961e32',
  '1cea539e01abaa5db980e7ff52ef0d2a7772310306ac625783ae435756ee326d',
  '268b77cfa59397698ab19812d17573156d9a964fae96ab2d80929882f4a93837',
];
const ARCHIVE_ROOT = '1fdfe7b76afd4dc9b9b6bd09f5fd6fb354f22cf7055ef1f11490b55a4e197291';

const SIX = ['--prefilled-nullifiers', JSON.stringify(NULLIFIERS)];
/** The genesis that 0.3.0 made of the same options. */
const OLDER = [...SIX, '--aztec-header', '5'];

const archive = ({ call }, block) => call('GetTreeInfo', { treeId: 4, revision: at(block) });
const genesisRoot = async (node) => (await archive(node, 0)).root.toString('hex');

async function syncFirstBlock({ call }, more) {
  const block = await build(call, {
    blockNumber: 1,
    blockHeaderHash: field(1),
    paddedNoteHashes: [field(2)],
    paddedL1ToL2Messages: [],
    paddedNullifiers: [],
    publicDataWrites: [],
  });
  await call('SyncBlock', { ...block, ...more });
}

const run = ({ dir }, ...more) =>
  forkwood('msgpack', 'run', '--input', `${dir}/s`, '--data-dir', dir, ...SHAPE, ...more);

/** Founds a cluster on the file that a node with these options asks for. */
async function clusterFor(context, more) {
  const bed = Bed.for(context);
  const another = await Bed.for(context).cluster('--voters', 1);
  await assert.rejects(run(bed, ...more, '--cluster', another), /another genesis/);
  return bed.cluster('--voters', 1, '--genesis', `${bed.dir}/genesis.toml`);
}

describe('genesis', { concurrency: 4 }, () => {
  for (const where of ['embedded', 'on a cluster']) {
    const place = (context, more) => (where === 'embedded' ? undefined : clusterFor(context, more));

    test(`a node of 6.0.0 gets the root that Aztec publishes, and syncs block 1, ${where}`, async (context) => {
      const cluster = await place(context, SIX);
      const node = await Bed.for(context).start(FORKWOOD, 'node', { more: SIX, cluster });
      assert.equal(await genesisRoot(node), ARCHIVE_ROOT);
      await syncFirstBlock(node, { expectedPreviousArchiveRoot: Buffer.from(ARCHIVE_ROOT, 'hex') });
    });

    test(`a state with blocks keeps the header that it was made with, ${where}`, async (context) => {
      const [bed, cluster] = [Bed.for(context), await place(context, OLDER)];
      const node = await bed.start(FORKWOOD, 'node', { more: OLDER, cluster });
      await syncFirstBlock(node);
      const before = await archive(node, LATEST);
      await node.stop();
      const upgraded = await bed.start(FORKWOOD, 'node', { more: SIX, cluster });
      assert.deepEqual(await archive(upgraded, LATEST), before);
    });
  }

  test('a node that may have either header is refused until that is named', async (context) => {
    const bed = Bed.for(context);
    const others = ['--prefilled-nullifiers', JSON.stringify(NULLIFIERS.slice(1))];
    const unnamed = await bed.start(FORKWOOD, 'node', { ids: true });
    await assert.rejects(genesisRoot(unnamed), /set FORKWOOD_AZTEC_HEADER/);
    await unnamed.stop();
    await assert.rejects(run(bed, ...others), /set FORKWOOD_AZTEC_HEADER/);
    const named = await bed.start(FORKWOOD, 'node', { ids: true, header: 6 });
    assert.notEqual(await genesisRoot(named), await genesisRoot(await bed.start(FORKWOOD, 'bare')));
  });

  test('a state with blocks is refused if another header is named', async (context) => {
    const bed = Bed.for(context);
    const node = await bed.start(FORKWOOD, 'node');
    await syncFirstBlock(node);
    await node.stop();
    await assert.rejects(run({ dir: `${bed.dir}/node` }, '--aztec-header', 6), /another header/);
  });

  test('a cluster with another hash is refused', async (context) => {
    const bed = Bed.for(context);
    const cluster = await bed.cluster('--voters', 1, '--hash', 'sha256');
    await assert.rejects(run(bed, '--cluster', cluster), /the hash sha256.*poseidon2/);
  });

  test('with the other header and no blocks, a store is made anew and a cluster is refused', async (context) => {
    const bed = Bed.for(context);
    const node = await bed.start(FORKWOOD, 'node', { more: OLDER });
    assert.notEqual(await genesisRoot(node), ARCHIVE_ROOT);
    await node.stop();
    assert.equal(await genesisRoot(await bed.start(FORKWOOD, 'node', { more: SIX })), ARCHIVE_ROOT);
    const cluster = await clusterFor(context, OLDER);
    await assert.rejects(run(bed, ...SIX, '--cluster', cluster), /another genesis/);
  });
});
