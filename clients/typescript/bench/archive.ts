// Times proofs and changes at the given blocks of a cluster: node archive.js CLIENT.TOML BLOCK...

import { randomBytes } from 'node:crypto';
import { Client } from '../src/index.js';

const PROOFS = 1000;
const CHANGES = 9;

async function medianMs(count: number, work: () => Promise<unknown>): Promise<string> {
  const times: number[] = [];
  while (times.length < count) {
    const startMs = performance.now();
    await work();
    times.push(performance.now() - startMs);
  }
  return (times.sort((a, b) => a - b)[count >> 1] ?? Number.NaN).toPrecision(3);
}

const [config = '', ...blocks] = process.argv.slice(2);
await using client = await Client.connect(config);
for (const block of blocks.map(Number)) {
  const key = () => randomBytes(32).fill(0, 0, 1);
  const prove = () => client.at(block).get('nullifiers', [key()], { paths: true });
  // The first round lets the compiler warm up.
  await medianMs(PROOFS, prove);
  const proof = await medianMs(PROOFS, prove);
  const changes = await medianMs(CHANGES, () => client.changes(block));
  console.log(`block ${block}: a proof ${proof} ms, its changes ${changes} ms`);
}
