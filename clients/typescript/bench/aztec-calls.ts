// Times the calls of Aztec's processor on its own world state and on the adapter, in turn.
// Usage: scripts/aztec-node dist/bench/aztec-calls.js [TXS] [ROUNDS]

import assert from 'node:assert/strict';
import { ForkwoodWorldState } from '../src/aztec/index.js';
import { openNative, stopHasher } from '../test/support/aztec.js';
import { privateTransaction, publicTransfer } from '../test/support/aztec-calls.js';
import { LocalCluster } from '../test/support/cluster.js';
import { Random } from '../test/support/random.js';
import { connectFromAfar } from './distance.js';

const [txs = 100, rounds = 5] = process.argv.slice(2).map(Number);

await using cluster = await LocalCluster.start('--profile', 'aztec');
const states = {
  Aztec: await openNative(),
  loopback: await ForkwoodWorldState.open(await cluster.connect()),
  '1 ms added': await ForkwoodWorldState.open(await connectFromAfar(cluster)),
};
const rows: object[] = [];
for (const [kind, transaction] of Object.entries({ publicTransfer, privateTransaction })) {
  for (let round = 0; round < rounds; round++) {
    const [rates, reached] = [{} as Record<string, number>, new Set<string>()];
    for (const [name, state] of Object.entries(states)) {
      await using fork = await state.fork();
      const [random, startedMs] = [new Random(`${kind} ${round}`), performance.now()];
      for (let done = 0; done < txs; done++) await transaction(fork, random, (call) => call());
      reached.add((await fork.getStateReference()).toBuffer().toString('hex'));
      rates[name] = Math.round((1000 * txs) / (performance.now() - startedMs));
    }
    assert.equal(reached.size, 1, 'they reached different states');
    rows.push({ kind, ...rates });
  }
}
await Promise.all([...Object.values(states).map((state) => state.close()), stopHasher()]);
console.log('Transactions a second');
console.table(rows);
