// Times a builder and a validator of dependent transfers, with 1 ms added to each round trip.
// Usage: node dist/bench/transfers.js [TXS] [BLOCKS]

import assert from 'node:assert/strict';
import { ExecutorView } from '../src/index.js';
import { LocalCluster } from '../test/support/cluster.js';
import { Ledger, type Transfer } from '../test/support/transfers.js';
import { connectFromAfar } from './distance.js';

const [txs = 8000, blocks = 7] = process.argv.slice(2).map(Number);

await using cluster = await LocalCluster.start();
await using client = await connectFromAfar(cluster);
const ledger = new Ledger('bench', 200_000);
await ledger.found(client);

const rows: object[] = [];

/** From the opening of the view to its roots. */
async function execute(
  role: string,
  transfers: Transfer[],
  prepare: (view: ExecutorView) => unknown,
) {
  const [startedMs, cpu] = [performance.now(), process.cpuUsage()];
  const view = await ExecutorView.open(client);
  await prepare(view);
  const preparedMs = Math.round(performance.now() - startedMs);
  for (const transfer of transfers) await ledger.execute(view, transfer);
  const roots = await view.roots();
  const ms = Math.round(performance.now() - startedMs);
  const cpuMs = Math.round(process.cpuUsage(cpu).user / 1000);
  rows.push({ role, txs: transfers.length, ms, preparedMs, cpuMs, ...view.fetches });
  return { view, roots };
}

for (let block = 0; block < blocks; block++) {
  const transfers = ledger.draw(txs);
  const builder = await execute('builder', transfers, (view) =>
    view.dryRun(transfers, ledger.execute),
  );
  const keys = builder.view.publishKeys();
  const validator = await execute('validator', transfers, (view) => view.load(keys));
  assert.deepEqual(validator.roots, builder.roots);
  await Promise.all([validator.view.close(), builder.view.commit()]);
}
await (await execute('no prefetching', ledger.draw(txs / 8), () => {})).view.close();
console.table(rows);
