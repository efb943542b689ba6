// Forks and snapshots give typed answers, in the order of the calls.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { type Field, field, MODULUS, toHex, type View } from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect();
const random = new Random('operations');
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

test('genesis has the known trees and roots', async () => {
  assert.deepEqual(client.genesis.tree('public_data'), {
    name: 'public_data',
    kind: 'indexed_map',
    height: 40,
  });
  const { nullifiers } = await client.at(0).roots();
  assert.ok(nullifiers);
  assert.equal(
    toHex(nullifiers.root),
    '0x0c499b373a1f0fe1b510a63563546d2d39e206895056a5af0143c5f30d639073',
  );
  assert.equal(nullifiers.size, 128);
});

test('a fork reads what it wrote', async () => {
  await using fork = await client.fork({ block: 0 });
  await fork.write({
    notes: [field(7)],
    public_data: [
      [field(500), field(9)],
      [field(900), field(1)],
    ],
  });
  assert.deepEqual(await fork.leaf('public_data', 128), {
    key: field(500),
    value: field(9),
    nextKey: field(900),
    nextIndex: 129,
  });
  assert.equal(await fork.leaf('notes', 1), undefined);
  assert.deepEqual(await fork.lowLeaf('public_data', field(600)), { index: 128, present: false });
  assert.deepEqual(await fork.find('notes', [field(8), field(7)]), [undefined, 0]);
  const path = await fork.path('notes', 1);
  assert.deepEqual([path.length, path[0]], [40, field(7)]);
  assert.deepEqual(await fork.leafBlocks('nullifiers', [3, 1000]), [0, undefined]);
});

test('each of thousands of pipelined reads sees the writes before it and none after', async () => {
  await using fork = await client.fork({ block: 0 });
  // Far more requests and bytes than the window holds.
  const seen = Array.from({ length: 3000 }, () =>
    Promise.all([fork.write({ notes: random.fields(100) }), fork.sizes()]),
  );
  const sizes = (await Promise.all(seen)).map(([, { notes }]) => notes);
  assert.deepEqual(
    sizes,
    sizes.map((_, at) => 100 * (at + 1)),
  );
});

test('a refused write changes nothing, and the pipeline carries on', async () => {
  await using fork = await client.fork({ block: 0 });
  const refused = fork.write({ notes: [field(1)], nullifiers: [field(5)] });
  const behind = fork.write({ notes: [field(2)] });
  await assert.rejects(refused, { name: 'ForkwoodError', code: 'duplicate_key' });
  await behind;
  assert.deepEqual(await fork.find('notes', [field(1), field(2)]), [undefined, 0]);
});

test('bad input is refused, and the fork stays usable', async () => {
  await using fork = await client.fork({ block: 0 });
  const modulus = Buffer.from(MODULUS.toString(16), 'hex');
  const calls = [
    () => fork.write({ forest: [field(1)] }),
    () => fork.write({ notes: [modulus] }),
    () => fork.write({ notes: [Buffer.alloc(31), Buffer.alloc(33)] }),
    () => fork.write({ public_data: [field(1)] }),
    () => fork.write({ nullifiers: [[field(1000), field(1)]] }),
    () => fork.leaf('notes', -1),
    () => fork.leaf('notes', 0.5),
    () => fork.path('notes', 2 ** 40),
    () => fork.lowLeaf('notes', field(1)),
    () => fork.insertBatch('nullifiers', [], 2 ** 32),
    () => fork.insertSequential('nullifiers', new Array<Field>(65_537).fill(field(0))),
    () => fork.commit(Buffer.alloc(4097)),
    async () => field(MODULUS),
    async () => field('12'),
    async () => field(2 ** 53),
  ];
  for (const call of calls) await assert.rejects(call, { code: 'invalid_argument' }, `${call}`);
  await assert.rejects(fork.revert(), { code: 'no_checkpoint' });
  assert.deepEqual(await fork.roots(), fork.base.trees);
});

test('a buffer may be reused as soon as the call returns', async () => {
  await using fork = await client.fork({ block: 0 });
  const note = field(1);
  const written = fork.write({ notes: [note] });
  note.fill(2, 31);
  await written;
  assert.deepEqual((await fork.leaf('notes', 0))?.key, field(1));
});

test('an answer larger than every window arrives whole', async () => {
  await using fork = await client.fork({ block: 0 });
  const keys = random.fields(4000);
  const { insertions } = await fork.insertSequential('nullifiers', keys);
  assert.deepEqual(
    insertions.map(({ index }) => index),
    keys.map((_, at) => 128 + at),
  );
  assert.deepEqual(insertions.at(-1)?.path, await fork.path('nullifiers', 128 + 3999));
});

test('a snapshot answers more reads at once than a request holds', async () => {
  const genesis = client.at(0);
  const indices = Array.from({ length: 3000 }, (_, at) => at % 128);
  const leaves = await Promise.all(indices.map((index) => genesis.leaf('nullifiers', index)));
  assert.deepEqual(
    leaves.map((leaf) => leaf?.key),
    indices.map(field),
  );
  await assert.rejects(client.at(999).roots(), { code: 'block_not_found' });
});

test('reads at one block share a request, however often its view is asked for', async () => {
  // A further seed that is late is asked again, on a connection whose bytes would count.
  const servers = client.servers.slice(0, 1).map(({ address }) => address);
  await using network = await Network.before(cluster, { servers });
  const uploadOf = async (view: () => View) => {
    const before = network.uploadedBytes;
    const indices = Array.from({ length: 128 }, (_, at) => at);
    const leaves = await Promise.all(indices.map((index) => view().leaf('nullifiers', index)));
    assert.deepEqual(
      leaves.map((leaf) => leaf?.key),
      indices.map(field),
    );
    return network.uploadedBytes - before;
  };
  const one = network.client.at(0, { server: 1 });
  await one.roots();
  const [ofOne, ofMany] = [
    await uploadOf(() => one),
    await uploadOf(() => network.client.at(0, { server: 1 })),
  ];
  assert.ok(ofMany < 1.5 * ofOne, `${ofMany} bytes against ${ofOne}`);
});

test('forks spread over the servers, and closing frees them', async () => {
  // A client rightly avoids a server that is silent or slow, or whose cores it has not heard of.
  await using client = await cluster.connect({ livenessMs: 10_000 });
  await until(async () => {
    const trials = await Promise.all(Array.from({ length: 12 }, () => client.fork()));
    await Promise.all(trials.map((fork) => fork.close()));
    return new Set(trials.map((fork) => fork.server)).size === 3;
  });
  const forks = await Promise.all([1, 2, 3].map(() => client.fork()));
  assert.deepEqual(forks.map((fork) => fork.server).sort(), [1, 2, 3]);
  for (const fork of forks) {
    const [before, closed, behind] = [fork.sizes(), fork.close(), fork.sizes()];
    await Promise.all([before, closed, assert.rejects(behind, { code: 'fork_not_found' })]);
    await until(async () => (await client.status(fork.server)).forks === 0);
  }
});

test('one of many racing forks wins, and the others stay usable', async () => {
  const forks = await Promise.all([1, 2, 3, 4, 5, 6].map(() => client.fork()));
  const verdicts = await Promise.allSettled(forks.map((fork) => fork.commit(Buffer.from(fork.id))));
  const tip = await client.tip();
  for (const [at, fork] of forks.entries()) {
    const verdict = verdicts[at];
    if (tip.metadata.toString() === fork.id) {
      assert.deepEqual(verdict, { status: 'fulfilled', value: tip });
      assert.deepEqual(await fork.commit(), tip);
      await assert.rejects(fork.roots(), { code: 'fork_not_found' });
    } else {
      assert.equal(verdict?.status === 'rejected' && verdict.reason.code, 'stale_base');
      assert.deepEqual(await fork.roots(), fork.base.trees);
      await fork.close();
    }
  }
});

test('a rewind keeps the dropped block readable, and the watcher follows', async () => {
  const commit = async (note: number) => {
    const fork = await client.fork();
    return (await Promise.all([fork.write({ notes: [field(note)] }), fork.commit()]))[1];
  };
  const tips = client.watchTip();
  const sees = async (block: number) => {
    while ((await tips.next()).value?.number !== block);
  };
  const dropped = await commit(1);
  await sees(dropped.number);
  await client.rewind(dropped.number, dropped.parent);
  await sees(dropped.parent);
  await tips.return();
  const kept = await commit(2);
  assert.deepEqual([kept.number, kept.height], [dropped.number + 1, dropped.height]);
  assert.deepEqual(await client.canonicalAt(dropped.height), kept);
  assert.deepEqual((await client.at(dropped.number).leaf('notes', 0))?.key, field(1));
  await client.finalize(kept.number);
  assert.deepEqual((await client.chain()).finalized, kept);
  await assert.rejects(client.rewind(kept.number, kept.parent), { code: 'finalized' });
});

test('an abort ends a watcher that is waiting', async () => {
  const abort = new AbortController();
  const tips = client.watchTip(abort.signal);
  await tips.next();
  const waiting = tips.next();
  abort.abort();
  assert.equal((await waiting).done, true);
});

test('a batch that is not aligned has a subtree path only if it is unchecked', async () => {
  await using fork = await client.fork();
  const siblings = async (unchecked?: boolean) =>
    (await fork.insertBatch('nullifiers', [field(0)], 8, { unchecked })).subtreePath.length;
  await siblings();
  const { height } = client.genesis.tree('nullifiers');
  assert.deepEqual([await siblings(), await siblings(true)], [0, height - 8]);
});
