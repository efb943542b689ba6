// A verifying view and a replay give a server's answers from a witness, and catch a server's lies.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { ExecutorView, field, Replay, toBigInt, VerifyingView } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';
import { forged, plantLiar } from './support/liar.js';
import { Random } from './support/random.js';
import { Ledger } from './support/transfers.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});
const { trees } = client.genesis;
const ledger = new Ledger('witness', 2000);
await ledger.found(client);

const CORRUPT = { code: 'corrupt' };

test("the same function gives the builder's roots for a fork, a proposal and a block", async () => {
  const transfers = ledger.draw(400);
  await using builder = await ExecutorView.open(client);
  await builder.dryRun(transfers, ledger.execute);
  for (const transfer of transfers) await ledger.execute(builder, transfer);
  const trusted = { trees, parent: builder.base.trees };
  const [keys, roots] = [builder.keysRead(), await builder.publish()];
  const validate = async (of: object) => {
    using view = await VerifyingView.fetch(client, { ...of, keys }, trusted);
    for (const transfer of transfers) await ledger.execute(view, transfer);
    assert.deepEqual(await view.roots(), roots);
  };
  await validate({ block: builder.base.number, published: roots });
  const { id } = await builder.seal();
  await client.publishProposal(id);
  await validate({ proposal: id });
  await validate({ block: (await client.commitProposal(id)).number });
});

test('roots may be asked for behind a blind put that is reverted', async () => {
  const execute = async (view: ExecutorView | VerifyingView) => {
    const roots = [];
    for (const key of new Random('blind').fields(3)) {
      view.checkpoint();
      view.put('public_data', key, field(1));
      roots.push(await view.roots());
      view.revert();
    }
    return roots;
  };
  await using builder = await ExecutorView.open(client);
  const roots = await execute(builder);
  const [keys, block] = [builder.keysRead(), (await builder.commit()).number];
  const trusted = { trees, parent: builder.base.trees };
  using view = await VerifyingView.fetch(client, { block, keys }, trusted);
  assert.deepEqual(await execute(view), roots);
});

test('a reverted write needs no witness, and a key that the witness lacks ends the view', async () => {
  const [held, unproved] = [field(2n ** 200n), field(50)];
  await using fork = await client.fork();
  await fork.write({ public_data: [[held, field(7)]] });
  const block = await fork.commit();
  const witness = await client.witness({ block: block.number });
  using view = await VerifyingView.of(witness, { trees, parent: fork.base.trees });

  view.checkpoint();
  view.put('public_data', unproved, field(1));
  assert.deepEqual(await view.get('public_data', unproved), field(1));
  view.revert();
  view.checkpoint();
  view.put('public_data', held, field(8));
  assert.notDeepEqual(await view.roots(), fork.base.trees);
  using branch = view.branch();
  view.revert();
  assert.equal(await view.get('public_data', held), undefined);
  assert.notDeepEqual(await branch.roots(), fork.base.trees);
  branch.revertTo(0);
  assert.deepEqual(await branch.roots(), fork.base.trees);
  view.put('public_data', held, field(7));
  assert.deepEqual(await view.roots(), block.trees);

  await assert.rejects(view.get('public_data', unproved), { code: 'unavailable' });
  await assert.rejects(view.roots(), { code: 'unavailable' });
});

test("a replay gives the writes and each one's witnesses as the fork did", async () => {
  const keys = new Random('replay').fields(30);
  const slots = [...keys, ...keys.slice(0, 5)].map((key, at) => [key, field(at + 1)] as const);
  await using fork = await client.fork();
  await fork.write({ notes: [field(5), field(0), field(0), field(6)] });
  const ofSet = await fork.insertSequential('nullifiers', keys);
  const ofMap = [
    await fork.insertSequential('public_data', slots.slice(0, 20)),
    await fork.insertSequential('public_data', slots.slice(20)),
  ];
  const block = await fork.commit();

  const witness = await client.witness({ block: block.number });
  using replay = await Replay.of(witness, { trees, parent: fork.base.trees });
  const note = (key: number) => ({ key: field(key), value: field(0) });
  assert.deepEqual(replay.steps('notes'), [note(5), { padding: 2 }, note(6)]);
  assert.deepEqual(replay.insert('nullifiers', 100), ofSet);
  assert.deepEqual([replay.insert('public_data', 20), replay.insert('public_data', 15)], ofMap);
  assert.deepEqual(replay.finish(), block.trees);
  assert.throws(() => replay.finish(), { code: 'invalid_argument' });
});

test('a server that lies about one value, one absence or one root is caught', async () => {
  const [slot, value, spent, other] = new Random('lies').fields(4) as [Buffer, ...Buffer[]] &
    Record<1 | 2 | 3, Buffer>;
  await using first = await client.fork();
  await first.write({ public_data: [[slot, value]], nullifiers: [spent] });
  const parent = await first.commit();
  await using second = await client.fork();
  await second.write({ notes: [other] });
  const block = await second.commit();
  const request = { block: block.number, keys: { public_data: [slot], nullifiers: [spent] } };
  const trusted = { trees, parent: parent.trees };

  const real = client.servers[0]?.address ?? assert.fail();
  using liar = await plantLiar(cluster, 1, real);
  const settings = { via: { [real]: liar.address }, prefer: real, livenessMs: 30_000 };
  const oldRoot = parent.trees.nullifiers?.root ?? assert.fail();
  const lies: Record<string, typeof liar.lie> = {
    value: (witness) => forged(witness, value, other),
    // Its leaf becomes one just below it, whose link passes over it.
    absence: (witness) => forged(witness, spent, field(toBigInt(spent) - 1n)),
    root: (witness) => forged(witness, oldRoot, other),
    omission: () => client.witness({ block: block.number }),
    garbage: async (witness) => witness.subarray(0, 100),
  };
  for (const [name, lie] of Object.entries(lies)) {
    await using victim = await cluster.connect(settings);
    [liar.lie, liar.lies] = [lie, 0];
    using view = await VerifyingView.fetch(victim, request, trusted);
    assert.equal(liar.lies, 1, name);
    assert.deepEqual(await view.get('public_data', slot), value);
    assert.deepEqual(await view.get('nullifiers', spent), field(0));
    await assert.rejects(VerifyingView.fetch(victim, { ...request, server: 1 }, trusted), CORRUPT);
  }

  const newRoot = block.trees.notes?.root ?? assert.fail();
  const boast = await forged(await client.witness(request), newRoot, other);
  using replay = await Replay.of(boast, trusted);
  assert.throws(() => replay.finish(), CORRUPT);
});

test('a mistake in the arguments is refused', async () => {
  const { number, trees: parent } = await client.header(1);
  const witness = await client.witness({ block: number });
  const INVALID = { code: 'invalid_argument' };
  await assert.rejects(client.witness({}), INVALID);
  await assert.rejects(client.witness({ block: number, keys: { none: [field(1)] } }), INVALID);
  await assert.rejects(VerifyingView.of(witness, { trees, parent: {} }), INVALID);
  await assert.rejects(VerifyingView.of(witness, { trees, parent }), CORRUPT);
  await assert.rejects(VerifyingView.of(Buffer.alloc(0), { trees, parent }), CORRUPT);
});
