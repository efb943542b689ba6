// Aztec's server here lacks the flag for prefilled nullifiers, so version 5's addon judges them.
// It comes with ../typescript, whose scripts/aztec-node can load it.
import assert from 'node:assert/strict';
import { createRequire } from 'node:module';
import { test } from 'node:test';
import { at, field, on } from './drivers.mjs';
import { Bed, FORKWOOD } from './servers.mjs';
import { pack, unpack } from './wire.mjs';

const ADDON = '../typescript/node_modules/aztec-5-addon/build/amd64-linux/nodejs_module.node';
const [TREE_INFO, CLOSE] = [100, 999];

test('a genesis with prefilled nullifiers has the same roots', async (context) => {
  const bed = Bed.for(context);
  const keys = [1000, 2000, 3000].map(field);
  const more = ['--prefilled-nullifiers', JSON.stringify(keys.map((key) => key.toString('hex')))];
  const ours = await bed.start(FORKWOOD, 'ours', { more: [...more, '--aztec-header', '5'] });

  const { WorldState } = createRequire(import.meta.url)(ADDON);
  const trees = [{ 0: 42, 1: 42, 2: 40, 3: 36, 4: 30 }, { 0: 128, 2: 128 }, [], keys];
  const theirs = new WorldState(bed.dir, ...trees, 4195546849, 0, 1 << 20, 1);
  const ask = async (msgType, value) =>
    unpack(await theirs.call(pack({ msgType, header: { messageId: 0, requestId: 0 }, value })))
      .value;
  for (const treeId of [0, 4]) {
    const { root } = await ours.call('GetTreeInfo', { treeId, revision: at(0) });
    assert.deepEqual(root, (await ask(TREE_INFO, { treeId, revision: on(0) })).root);
  }
  await ask(CLOSE, {});
});
