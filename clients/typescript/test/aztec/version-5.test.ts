// The `aztec-5` profile gives the roots and paths of that version's own C++ world state.

import assert from 'node:assert/strict';
import { mkdir } from 'node:fs/promises';
import { createRequire } from 'node:module';
import { join } from 'node:path';
import { test } from 'node:test';
import { Encoder } from 'msgpackr';
import { field } from '../../src/index.js';
import { LocalCluster, REPOSITORY } from '../support/cluster.js';
import { Random } from '../support/random.js';

/** In the order of Aztec's ids. */
const TREES = ['nullifiers', 'notes', 'public_data', 'messages', 'archive'];
const MESSAGES = { treeInfo: 100, path: 105, append: 110, sequentialInsert: 112, close: 999 };
const HEADER_SEPARATOR = 4195546849;
const UNCOMMITTED = { forkId: 0, blockNumber: 2 ** 32 - 1, includeUncommitted: true };

/** Only the addon is loaded, since version 5's TypeScript cannot be installed beside version 4's. */
function openAddon(dir: string, heights: number[]) {
  const platform = `${process.arch === 'x64' ? 'amd64' : process.arch}-linux`;
  const build = join(REPOSITORY, 'clients/typescript/node_modules/aztec-5-addon/build', platform);
  const { WorldState } = createRequire(import.meta.url)(join(build, 'nodejs_module.node'));
  const [prefill, timestamp, mapKiB, threads] = [{ 0: 128, 2: 128 }, 0, 1 << 20, 1];
  const trees = [{ ...heights }, prefill, [], []];
  const state = new WorldState(dir, ...trees, HEADER_SEPARATOR, timestamp, mapKiB, threads);
  const codec = new Encoder({ useRecords: false });
  return async (kind: keyof typeof MESSAGES, value: object) => {
    const message = { msgType: MESSAGES[kind], header: { messageId: 0, requestId: 0 }, value };
    return codec.unpack(await state.call(Buffer.from(codec.encode(message)))).value;
  };
}

test('every tree agrees at genesis and after each write', async (context) => {
  await using cluster = await LocalCluster.start('--voters', '1', '--profile', 'aztec-5');
  await using client = await cluster.connect();
  await using fork = await client.fork();
  const dir = join(cluster.dir, 'addon');
  await mkdir(dir);
  const call = openAddon(
    dir,
    TREES.map((name) => client.genesis.tree(name).height),
  );
  context.after(() => call('close', {}));

  const random = new Random('version 5');
  for (let round = 0; round < 10; round++) {
    const roots = await fork.roots();
    for (const [treeId, tree] of TREES.entries()) {
      const view = { treeId, revision: UNCOMMITTED };
      const { root, size } = await call('treeInfo', view);
      assert.deepEqual(roots[tree], { root, size: Number(size) }, `${tree} in round ${round}`);
      const leafIndex = random.below(Number(size) + 5);
      assert.deepEqual(
        await fork.path(tree, leafIndex),
        await call('path', { ...view, leafIndex }),
      );

      const keys = [...random.fields(1 + random.below(9)), field(0)];
      const write = { treeId, forkId: 0 };
      if (tree === 'public_data') {
        const slots = keys.with(-1, field(5)).map((slot) => ({ slot, value: random.field() }));
        await call('sequentialInsert', { ...write, leaves: slots });
        await fork.write({ [tree]: slots.map(({ slot, value }) => [slot, value]) });
      } else {
        const leaves = tree === 'nullifiers' ? keys.map((nullifier) => ({ nullifier })) : keys;
        await call('append', { ...write, leaves });
        await fork.write({ [tree]: keys });
      }
    }
  }
});
