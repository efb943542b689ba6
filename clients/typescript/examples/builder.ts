// Builds a block on a fork of the tip and commits it.
// Usage: node builder.js client.toml

import { randomBytes } from 'node:crypto';
import { Client, type Fork, field, type Header, hasCode, toHex } from 'forkwood';

const randomField = () => field(`0x${randomBytes(31).toString('hex')}`);

async function build(fork: Fork): Promise<void> {
  // Nothing is awaited in between, so all of this is pipelined, and it runs in this order.
  const writes = Array.from({ length: 100 }, () =>
    fork.write({
      notes: [randomField(), randomField()],
      nullifiers: [randomField()],
      public_data: [[randomField(), field(1)]],
    }),
  );
  const [roots] = await Promise.all([fork.roots(), ...writes]);
  for (const [tree, { root, size }] of Object.entries(roots)) console.log(tree, toHex(root), size);
}

async function commit(fork: Fork): Promise<Header> {
  for (;;) {
    try {
      return await fork.commit();
    } catch (error) {
      // The block may exist, so building another could apply its transactions twice.
      if (!hasCode(error, 'outcome_unknown')) throw error;
    }
  }
}

await using client = await Client.connect(process.argv[2] ?? 'client.toml');
for (;;) {
  await using fork = await client.fork();
  try {
    await build(fork);
    console.log(`committed block ${(await commit(fork)).number}`);
    break;
  } catch (error) {
    // Another builder won, or the fork's server died. Nothing was committed, so start again.
    if (!hasCode(error, 'stale_base', 'fork_not_found')) throw error;
  }
}
