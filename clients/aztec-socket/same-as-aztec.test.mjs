// No reply differs from that of Aztec's own server: under its real VM, and under random requests.
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { at, build, field, on, random, recordings, replay } from './drivers.mjs';
import { Bed, FORKWOOD } from './servers.mjs';
import { unpack } from './wire.mjs';

const drivers = [
  ...Object.entries(recordings).map(([name, recording]) => [name, replay(recording)]),
  ...Array.from({ length: 10 }, (_, seed) => [`seed ${seed + 1}`, random(seed + 1)]),
];

// Each is a chain of round trips, which on a busy machine mostly waits for a core.
describe('replies', { concurrency: 8 }, () => {
  for (const [number, [name, drive]] of drivers.entries()) {
    for (const isEmbedded of [true, false]) {
      const ids = number % 2 === Number(isEmbedded);
      test(`${name}, ${isEmbedded ? 'embedded' : 'on a cluster'}, ${ids ? 'with' : 'without'} ids`, async (context) => {
        const bed = Bed.for(context);
        await bed.compare(drive, {
          ids,
          cluster: isEmbedded ? undefined : await bed.cluster('--voters', 1),
        });
      });
    }
  }

  test('a stale root in a reply makes the comparison fail', async (context) => {
    let first;
    const tamper = (reply) => {
      const [kind, { treeId }] = unpack(reply);
      if (kind !== 'WsdbGetTreeInfoResponse' || treeId !== 1) return reply;
      first ??= reply;
      return first;
    };
    await assert.rejects(Bed.for(context).compare(drivers[0][1], { tamper }), /WsdbGetTreeInfo/);
  });

  test('a key that was found is forgotten when its write is reverted', async (context) => {
    const bed = Bed.for(context);
    const drive = async ({ call }) => {
      const { forkId } = await call('CreateFork', { latest: true, blockNumber: 0 });
      const find = () => call('FindLowLeaf', { treeId: 0, revision: on(forkId), key: field(500) });
      for (const keys of [[500], [400, 500]]) {
        await call('CreateCheckpoint', { forkId });
        await call('SequentialInsertNullifier', {
          forkId,
          leaves: keys.map((key) => ({ nullifier: field(key) })),
        });
        await Promise.all([find(), find()]);
        await call('RevertCheckpoint', { forkId });
        await find();
      }
    };
    await bed.compare(drive, { cluster: await bed.cluster('--voters', 1) });
  });

  for (const held of [0, 5]) {
    test(`a block with empty public writes, and ${held} in slot 0`, async (context) => {
      const first = held ? [{ slot: field(0), value: field(held) }] : [];
      const drive = async ({ call }) => {
        for (const [parent, slots] of [[0], [0, 500, 0, 600], [700, 0]].entries()) {
          const block = await build(call, {
            blockNumber: parent + 1,
            blockHeaderHash: field(1000 + parent),
            paddedNoteHashes: [],
            paddedL1ToL2Messages: [],
            paddedNullifiers: [],
            publicDataWrites: [
              ...first,
              ...slots.map((slot) => ({ slot: field(slot), value: field(slot) })),
            ],
          });
          await call('SyncBlock', block);
          await call('GetTreeInfo', { treeId: 2, revision: at(parent + 1) });
        }
      };
      await Bed.for(context).compare(drive);
    });
  }

  test('a genesis with prefilled slots and a timestamp', async (context) => {
    const slots = [1000, 2000].map((slot) => [slot, 7].map((n) => field(n).toString('hex')));
    const more = [
      '--prefilled-public-data',
      JSON.stringify(slots),
      '--genesis-timestamp',
      '1700000000',
    ];
    const drive = async ({ call }) => {
      for (const treeId of [0, 1, 2, 3, 4]) await call('GetTreeInfo', { treeId, revision: at(0) });
      await call('GetPublicDataLeafPreimage', { revision: at(0), leafIndex: 126 });
    };
    await Bed.for(context).compare(drive, { more });
  });
});

test('a transfer takes at most 12 round trips', async (context) => {
  const bed = Bed.for(context);
  const server = await bed.start(FORKWOOD, 'ours', { cluster: await bed.cluster('--voters', 1) });
  const { ran } = await replay(recordings.builder)(server, bed.dir);
  const roundTrips = await bed.requestsServed();
  context.diagnostic(`${roundTrips} round trips for ${ran} transactions`);
  assert.ok(roundTrips > 0 && roundTrips <= 12 * ran, `${roundTrips} for ${ran}`);
});
