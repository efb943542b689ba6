// What Aztec's padding costs a server: the same leaves are committed with and without it.
// Usage: node dist/bench/padding.js [TXS_PER_BLOCK] [BLOCKS]

import { field } from '../src/index.js';
import { LocalCluster, until } from '../test/support/cluster.js';
import { Random } from '../test/support/random.js';

const [txs = 8000, blocks = 10] = process.argv.slice(2).map(Number);

/** Each transaction has two notes and two nullifiers, in this many positions of each tree. */
async function measure(positions: number) {
  await using cluster = await LocalCluster.start('--voters', '1', '--history-blocks', '1');
  await using client = await cluster.connect();
  const random = new Random('padding');
  const padding = new Array(positions - 2).fill(field(0));
  const leaves = () => Array.from({ length: txs }, () => [...random.fields(2), ...padding]).flat();
  const before = await client.status(1);
  for (let block = 0; block < blocks; block++) {
    const fork = await client.fork();
    await fork.write({ notes: leaves(), nullifiers: leaves() });
    await fork.commit();
  }
  const full = await client.status(1);
  // Empty blocks push the others out of the window, and so into the base.
  await until(async () => {
    const tip = await (await client.fork()).commit();
    return tip.number - ((await client.status(1)).counters.layers ?? 0) >= blocks;
  });
  const after = await client.status(1);
  const perLeaf = (bytes: number) => Math.round(bytes / (4 * txs * blocks));
  return {
    'CPU ms a block': Math.round((1000 * (after.cpuS - before.cpuS)) / blocks),
    'layer MB':
      Math.round((full.diskBytes - full.baseBytes) / (full.counters.layers ?? 1) / 1e5) / 10,
    'base bytes a real leaf': perLeaf(after.baseBytes - before.baseBytes),
    'received bytes a real leaf': perLeaf(after.bytesReceived - before.bytesReceived),
  };
}

console.table({ unpadded: await measure(2), 'padded to 64': await measure(64) });
