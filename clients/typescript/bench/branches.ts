// Tries orderings of a block's second half on branches: the bytes that they move, and the times.
// Usage: node dist/bench/branches.js [TXS] [ROUND_TRIP_MS]

import assert from 'node:assert/strict';
import { ExecutorView } from '../src/index.js';
import { LocalCluster } from '../test/support/cluster.js';
import { Network } from '../test/support/proxy.js';
import { Random } from '../test/support/random.js';
import { Ledger } from '../test/support/transfers.js';

const [txs = 8000, roundTripMs = 0] = process.argv.slice(2).map(Number);

await using cluster = await LocalCluster.start();
await using network = await Network.before(cluster, { livenessMs: 10_000 });
network.roundTripMs = roundTripMs;
network.cut();
const ledger = new Ledger('bench', 200_000);
await ledger.found(network.client);

const rows: object[] = [];

async function measured<T>(orderings: number, step: string, run: () => T): Promise<Awaited<T>> {
  const [startedMs, up, down] = [performance.now(), network.uploadedBytes, network.downloadedBytes];
  const result = await run();
  const ms = Number((performance.now() - startedMs).toFixed(2));
  const bytes = { up: network.uploadedBytes - up, down: network.downloadedBytes - down };
  rows.push({ orderings, step, ms, ...bytes });
  return result;
}

for (let block = 0; block < 3; block++) {
  const [first, second] = [ledger.draw(txs / 2), ledger.draw(txs / 2)];
  for (const count of [1, 8]) {
    const orderings = Array.from({ length: count }, (_, at) =>
      new Random(`${at}`).shuffled(second),
    );
    await using view = await ExecutorView.open(network.client);
    await ledger.run(view, first);
    await view.roots();
    const branches = await measured(count, 'branch', () => orderings.map(() => view.branch()));
    await measured(count, 'execute', () =>
      Promise.all(branches.map((branch, at) => ledger.run(branch, orderings[at] ?? []))),
    );
    await using chosen = branches.at(-1) ?? assert.fail();
    const roots = await measured(count, 'publish one', () => chosen.publish());
    await ledger.run(view, orderings.at(-1) ?? []);
    assert.deepEqual(await view.roots(), roots);
  }
}
console.table(rows);
