// Times Aztec's own world state and the adapter through the same interface, on the same blocks.
// Usage: npm run bench -- [TXS_PER_BLOCK] [BLOCKS]

import assert from 'node:assert/strict';
import { BlockNumber } from '@aztec/foundation/branded-types';
import type { MerkleTreeReadOperations } from '@aztec/stdlib/interfaces/server';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import { ForkwoodWorldState } from '../src/aztec/index.js';
import { BlockMaker, type Built, execute, openNative, stopHasher } from '../test/support/aztec.js';
import { LocalCluster } from '../test/support/cluster.js';

const [txs = 1000, blocks = 5] = process.argv.slice(2).map(Number);
const READS = 2000;
const FORKS_AT_ONCE = 8;

async function readPaths(view: MerkleTreeReadOperations, inFlight: number): Promise<void> {
  let read = 0;
  const reader = async () => {
    while (read < READS) {
      await view.getSiblingPath(MerkleTreeId.NULLIFIER_TREE, BigInt((read++ * 7919) % (64 * txs)));
    }
  };
  await Promise.all(Array.from({ length: inFlight }, reader));
}

/** The median milliseconds of each step, and the state that the blocks led to. */
async function measure(state: MerkleTreeAdminDatabase) {
  const samples = new Map<string, number[]>();
  const time = async (step: string, run: () => Promise<unknown>) => {
    const started = performance.now();
    await run();
    samples.set(step, [...(samples.get(step) ?? []), performance.now() - started]);
  };
  const build = async (built: Built) => {
    await using fork = await state.fork();
    await execute(fork, built);
  };
  const maker = new BlockMaker('bench');
  const draft = (number: number, count = txs) =>
    maker.draft(number, { txs: count, effects: [2, 2, 1] });

  for (let number = 1; number <= blocks; number++) {
    const built = draft(number);
    await time('fork and close', async () => (await state.fork()).close());
    await time('build a block, with witnesses', () => build(built));
    await time('sync it', () => state.handleL2BlockAndMessages(built.block, built.messages));
    await using fork = await state.fork();
    await time(`${READS} paths, one at a time`, () => readPaths(fork, 1));
    await time(`${READS} paths, 64 at a time`, () => readPaths(fork, 64));
    await time(`${READS} paths of the tip, 64 at a time`, () =>
      readPaths(state.getCommitted(), 64),
    );
  }
  const shares = Array.from({ length: FORKS_AT_ONCE }, () =>
    draft(blocks + 1, txs / FORKS_AT_ONCE),
  );
  await time(`${FORKS_AT_ONCE} forks build a share of a block each`, () =>
    Promise.all(shares.map(build)),
  );
  const reached = await state.getCommitted().getStateReference();
  for (let number = blocks - 1; number >= 1; number--) {
    await time('unwind a block', () => state.unwindBlocks(BlockNumber(number)));
  }
  await state.close();
  const median = (all: number[]) => all.toSorted((a, b) => a - b)[all.length >> 1] ?? Number.NaN;
  return { reached, ms: new Map([...samples].map(([step, all]) => [step, median(all)])) };
}

const theirs = await measure(await openNative());
await using cluster = await LocalCluster.start('--profile', 'aztec');
const ours = await measure(await ForkwoodWorldState.open(await cluster.connect()));
await stopHasher();
assert.ok(ours.reached.equals(theirs.reached), 'the two reached different states');

console.log(`${blocks} padded blocks of ${txs} transactions; median milliseconds`);
const row = (step: string) => ({
  Aztec: Number(theirs.ms.get(step)?.toFixed(1)),
  Forkwood: Number(ours.ms.get(step)?.toFixed(1)),
});
console.table(Object.fromEntries([...theirs.ms.keys()].map((step) => [step, row(step)])));
