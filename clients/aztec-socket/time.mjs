// Times the recorded transfers and the sync of a block on Aztec's server and on Forkwood, in turn.
// Usage: node time.mjs [ROUNDS] [TXS]
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import fs from 'node:fs';
import net from 'node:net';
import { build, field, recordings, replay } from './drivers.mjs';
import { Bed, FORKWOOD, REAL } from './servers.mjs';
import { pack, unpack } from './wire.mjs';

const [rounds = 3, txs = 8000] = process.argv.slice(2).map(Number);

/** Adds a timer of 1 ms to all that the client sends. */
async function fromAfar(config) {
  const text = fs.readFileSync(config, 'utf8');
  let via = '\n[via]\n';
  for (const [address, host, port] of text.matchAll(/([\d.]+):(\d+)/g)) {
    const proxy = net.createServer({ noDelay: true }, (near) => {
      const far = net.connect({ host, port, noDelay: true });
      near.on('data', (bytes) => setTimeout(() => far.write(bytes), 1));
      far.pipe(near);
      for (const end of [near, far]) end.on('error', () => {}).unref();
    });
    await once(proxy.listen(0, '127.0.0.1').unref(), 'listening');
    via += `"${address}" = "127.0.0.1:${proxy.address().port}"\n`;
  }
  fs.writeFileSync(config, text + via);
  return config;
}

const servers = {
  'aztec-wsdb': (bed) => bed.start(REAL, 'w'),
  embedded: (bed) => bed.start(FORKWOOD, 'w'),
  cluster: async (bed) => bed.start(FORKWOOD, 'w', { cluster: await bed.cluster() }),
  '1 ms added': async (bed) =>
    bed.start(FORKWOOD, 'w', { cluster: await fromAfar(await bed.cluster()) }),
};

async function on(start, work) {
  const bed = new Bed();
  try {
    const server = await start(bed);
    await server.call('GetStatus');
    return await work(server, bed.dir);
  } finally {
    await bed.close();
  }
}

const fresh = () => randomBytes(32).fill(0, 0, 1);
const padded = () =>
  Array.from({ length: 64 * txs }, (_, at) => (at % 64 < 2 ? fresh() : field(0)));
const rows = [];
for (let round = 0; round < rounds; round++) {
  // Built elsewhere, so that no server that is timed has seen it.
  const block = await on(servers.embedded, ({ call }) =>
    build(call, {
      blockNumber: 1,
      blockHeaderHash: fresh(),
      paddedNoteHashes: padded(),
      paddedL1ToL2Messages: [fresh()],
      paddedNullifiers: padded().map((nullifier) => ({ nullifier })),
      publicDataWrites: Array.from({ length: txs }, () => ({ slot: fresh(), value: fresh() })),
    }),
  );
  const request = pack([['WsdbSyncBlock', block]]);
  for (const [name, start] of Object.entries(servers)) {
    const { ran, ms } = await on(start, replay(recordings.builder));
    const syncMs = await on(start, async ({ raw }) => {
      const startedMs = performance.now();
      assert.equal(unpack(await raw(request))[0], 'WsdbSyncBlockResponse');
      return Math.round(performance.now() - startedMs);
    });
    rows.push({ name, 'ms a transaction': Number((ms / ran).toFixed(1)), 'ms to sync': syncMs });
  }
}
console.table(rows.toSorted((a, b) => a.name.localeCompare(b.name)));
