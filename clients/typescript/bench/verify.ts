// Times a validator that verifies a block of transfers, and a prover that replays it.
// Usage: node dist/bench/verify.js [TXS] [LEAVES] [ROUND_TRIP_MS]

import assert from 'node:assert/strict';
import { ExecutorView, Replay, VerifyingView } from '../src/index.js';
import { LocalCluster } from '../test/support/cluster.js';
import { Network } from '../test/support/proxy.js';
import { Ledger } from '../test/support/transfers.js';

const [txs = 8000, leaves = 8e6, roundTripMs = 0] = process.argv.slice(2).map(Number);
const BLOCKS = 3;
const ITEMS_PER_CALL = 512;

await using cluster = await LocalCluster.start('--voters', '1', '--leaves', String(leaves));
await using near = await cluster.connect();
await using network = await Network.before(cluster);
network.roundTripMs = roundTripMs;
await using far = await cluster.connect({ via: network.via });
const ledger = new Ledger('bench', 200_000);
await ledger.found(near);

const rows: object[] = [];

/** The CPU time is of all threads. */
async function timed<T>(step: string, work: () => Promise<T>): Promise<T> {
  const [startedMs, cpu] = [performance.now(), process.cpuUsage()];
  const result = await work();
  const { user, system } = process.cpuUsage(cpu);
  const ms = Math.round(performance.now() - startedMs);
  const bytes = result instanceof Buffer ? { bytes: result.length } : {};
  rows.push({ step, ms, cpuMs: Math.round((user + system) / 1000), ...bytes });
  return result;
}

for (let block = 0; block < BLOCKS; block++) {
  const transfers = ledger.draw(txs);
  await using builder = await ExecutorView.open(near);
  await builder.dryRun(transfers, ledger.execute);
  for (const transfer of transfers) await ledger.execute(builder, transfer);
  const [keys, published] = [builder.publishKeys(), await builder.publish()];
  const trusted = { trees: near.genesis.trees, parent: builder.base.trees };

  const request = { block: builder.base.number, published, keys };
  const witness = await timed('validator: fetch', () =>
    far.witness(request, { withoutWrites: true }),
  );
  await timed('validator: check, execute, roots', async () => {
    using view = await VerifyingView.of(witness, trusted);
    for (const transfer of transfers) await ledger.execute(view, transfer);
    assert.deepEqual(await view.roots(), published);
  });

  const { number } = await builder.commit();
  const whole = await timed('prover: fetch', () => far.witness({ block: number }));
  await timed("prover: check, every item's witnesses", async () => {
    using replay = await Replay.of(whole, trusted);
    for (const tree of ['nullifiers', 'public_data']) {
      while (replay.insert(tree, ITEMS_PER_CALL).lowLeaves.length > 0);
    }
    assert.deepEqual(replay.finish(), published);
  });
}
console.table(rows);
