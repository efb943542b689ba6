// An executor's view gives the answers and roots of a plain fork, in few round trips.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import {
  ExecutorView,
  type Fork,
  field,
  type Item,
  type KeyList,
  type ViewOptions,
  type ViewTrees,
} from '../src/index.js';
import { LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';
import { Ledger } from './support/transfers.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect({ retryMs: 30_000 });
const ledger = new Ledger('view', 2000);
await ledger.found(client);
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

async function plainGet(fork: Fork, tree: string, key: Buffer) {
  const { index, present } = await fork.lowLeaf(tree, key);
  return present ? (await fork.leaf(tree, index))?.value : undefined;
}

/** Takes the same random steps on both, with `disturb` now and then, and commits the view. */
async function compare(
  seed: string,
  view: ExecutorView,
  plain: Fork,
  disturb: (plainsParent?: string) => unknown,
) {
  let plainsParent: string | undefined;
  const random = new Random(seed);
  // Few enough to repeat, with zero, the genesis's own and those of earlier blocks among them.
  const key = () => field(random.pick([0, 100, 5000]) + random.below(40));
  const same = async (ours: unknown, theirs: Promise<unknown>) =>
    assert.deepEqual(await ours, await theirs, seed);
  const pop = (how: 'keep' | 'revert') => () =>
    same(
      (async () => view[how]())().catch(({ code }) => code),
      plain[how]().catch(({ code }) => code),
    );
  const get = () => {
    const [tree, wanted] = [random.pick(['nullifiers', 'public_data']), key()];
    return same(view.get(tree, wanted), plainGet(plain, tree, wanted));
  };
  const steps = [
    get,
    () => Promise.all([get(), get(), get()]),
    async () => {
      const [slot, value] = [key(), field(random.below(3))];
      const put = () => view.put('public_data', slot, value);
      const write = () => plain.write({ public_data: [[slot, value]] });
      if ([slot, value].every((it) => it.equals(field(0)))) {
        assert.throws(put, { code: 'invalid_argument' });
        const isClear = (await plainGet(plain, 'public_data', slot))?.equals(field(0));
        if (!isClear) return assert.rejects(write, { code: 'invalid_argument' });
      } else put();
      return write();
    },
    async () => {
      const nullifier = random.below(2) ? key() : random.field();
      if (!nullifier.equals(field(0)) && (await view.get('nullifiers', nullifier))) return;
      view.insert('nullifiers', nullifier);
      await plain.write({ nullifiers: [nullifier] });
    },
    () => {
      const note = key();
      view.append('notes', note);
      return plain.write({ notes: [note] });
    },
    () => same(view.checkpoint(), plain.checkpoint()),
    pop('keep'),
    pop('revert'),
    () => (random.below(4) === 0 ? same(view.roots(), plain.roots()) : undefined),
    async () => {
      const tree = random.pick(['nullifiers', 'public_data', 'notes']);
      await same(
        view.trees.state(tree),
        plain.roots().then((roots) => roots[tree]),
      );
    },
    async () => {
      const [tree, wanted] = [random.pick(['nullifiers', 'public_data']), key()];
      const low = await plain.lowLeaf(tree, wanted);
      assert.deepEqual(await view.trees.lowLeaf(tree, wanted), low, seed);
      await same(view.trees.leaf(tree, low.index), plain.leaf(tree, low.index));
      await same(view.trees.path(tree, low.index), plain.path(tree, low.index));
    },
    () => {
      const tree = random.pick(['nullifiers', 'public_data']);
      const items: Item[] = [tree === 'nullifiers' ? key() : [key(), field(random.below(3))]];
      const change = random.pick<(on: Fork | ViewTrees) => Promise<unknown>>([
        (on) => on.insertSequential(tree, items),
        (on) => on.insertBatch(tree, items, 0),
      ]);
      const [ours, theirs] = [view.trees, plain].map((on) => change(on).catch(({ code }) => code));
      return same(ours, theirs as Promise<unknown>);
    },
    async () => {
      if (view.depth > 0 || random.below(4) > 0) return;
      const [ours, theirs] = await Promise.all([view.seal(), plain.seal()]);
      assert.deepEqual(ours.trees, theirs.trees, seed);
      await client.commitProposal(ours.id);
      plainsParent = theirs.id;
    },
    () =>
      view.dryRun([key()], async (state, slot) =>
        state.put('public_data', slot, (await state.get('public_data', key())) ?? slot),
      ),
  ];
  for (let step = 1; step <= 400; step++) {
    await random.pick(steps)();
    if (step % 150 === 0) await disturb(plainsParent);
  }
  const roots = await plain.roots();
  assert.deepEqual((await view.commit(undefined, roots)).trees, roots, seed);
}

test('a view at a header takes calls in order before its fork is open', async () => {
  const [tip, key] = [await client.tip(), new Random('at').fields(1)[0] as Buffer];
  await using view = ExecutorView.at(client, tip);
  const [loaded, before] = [view.load({ nullifiers: [key] }), view.roots()];
  view.insert('nullifiers', key);
  const [roots, block] = await Promise.all([view.roots(), view.commit(), loaded]);
  assert.deepEqual([await before, roots, view.fetches.keys], [tip.trees, block.trees, 1]);
  assert.notDeepEqual(roots, tip.trees);
});

test('a list that is loaded behind a seal, before the fork is open, undoes no write', async () => {
  const [slot, spent] = new Random('early seal').fields(2) as [Buffer, Buffer];
  await using view = ExecutorView.at(client, await client.tip());
  view.put('public_data', slot, field(7));
  view.insert('nullifiers', spent);
  await Promise.all([view.seal(), view.load({ public_data: [slot], nullifiers: [spent] })]);
  const values = await Promise.all([view.get('public_data', slot), view.get('nullifiers', spent)]);
  assert.deepEqual([values, view.fetches.keys], [[field(7), field(0)], 2]);
});

test('an append-only tree has no low leaf', async () => {
  await using view = ExecutorView.at(client, await client.tip());
  await assert.rejects(view.trees.lowLeaf('notes', field(1)), { code: 'invalid_argument' });
});

test('a view at a false header gives no roots and makes no block', async () => {
  const tip = await client.tip();
  assert.throws(() => ExecutorView.at(client, { ...tip, trees: {} }), { code: 'invalid_argument' });
  for (const [change, code] of [
    [{ metadata: Buffer.of(1) }, 'invalid_argument'],
    [{ number: tip.number + 9 }, 'block_not_found'],
  ] as const) {
    await using view = ExecutorView.at(client, { ...tip, ...change });
    const calls = [view.roots(), view.seal(), view.commit()];
    await Promise.all(calls.map((call) => assert.rejects(call, { code })));
    assert.throws(() => view.checkpoint(), { code });
  }
  assert.deepEqual(await client.tip(), tip);
});

test("a proposer's keys reach every server without a validator sending them", async () => {
  await using view = await ExecutorView.open(client);
  for (const transfer of ledger.draw(20)) await ledger.execute(view, transfer);
  const keys = view.publishKeys().public_data ?? [];
  const expected = await client.at(view.base.number).values('public_data', keys);
  for (const { id: server } of client.servers) {
    const known = () => client.at(view.base.number, { server }).knownValues('public_data', keys);
    await until(async () => (await known()) !== undefined);
    assert.deepEqual(await known(), expected);
  }
});

test('any steps give the answers and roots of a plain fork, through evictions and cuts', async () => {
  await using network = await Network.before(cluster, { retryMs: 30_000 });
  for (let seed = 0; seed < 12; seed++) {
    const sizes: ViewOptions = {
      cachedKeys: [1, 5, 1000][seed % 3],
      itemsPerWrite: [1, 7, 50, 5000][seed % 4],
    };
    await using view = await ExecutorView.open(network.client, sizes);
    await using plain = await client.fork();
    await compare(`steps ${seed}`, view, plain, () => network.cut());
  }
});

test('and through the death of its servers', async () => {
  await using view = await ExecutorView.open(client, { cachedKeys: 5, itemsPerWrite: 3 });
  await using plain = await client.fork({ replayable: true });
  await compare('deaths', view, plain, async (plainsParent) => {
    // Its proposals are never committed, and an unpublished one is lost with its server.
    if (plainsParent && plain.server === view.server) await client.publishProposal(plainsParent);
    await cluster.signal(view.server, 'SIGKILL');
    await view.roots();
    await cluster.up();
  });
});

test('a write that the server refuses fails every later call and the commit', async () => {
  await using view = await ExecutorView.open(client);
  view.insert('nullifiers', field(1));
  view.append('notes', field(1));
  const refused = { code: 'duplicate_key' };
  await assert.rejects(view.commit(), refused);
  await assert.rejects(view.get('nullifiers', field(1)), refused);
  await assert.rejects(view.roots(), refused);
  assert.throws(() => view.checkpoint(), refused);
  assert.deepEqual(await client.tip(), view.base);
});

test('a commit fails behind a refusal that its caller has not heard, and the view goes on', async () => {
  await using view = await ExecutorView.open(client);
  await Promise.all([
    assert.rejects(view.trees.write('nullifiers', [field(1)]), { code: 'duplicate_key' }),
    assert.rejects(view.commit(), { code: 'invalid_argument' }),
  ]);
  view.append('notes', field(1));
  const block = await view.commit();
  assert.equal(block.trees.notes?.size, (view.base.trees.notes?.size ?? 0) + 1);
});

test('a miss costs one round trip, a dry run spares most, and a key list all but one', async () => {
  const transfers = ledger.draw(300);
  const run = async (prepare: (view: ExecutorView) => unknown, by = client) => {
    await using view = await ExecutorView.open(by, { server: 1 });
    await prepare(view);
    for (const transfer of transfers) await ledger.execute(view, transfer);
    return { roots: await view.roots(), list: view.keysRead(), ...view.fetches };
  };
  const plain = await run(() => {});
  assert.equal(plain.misses, Object.values(plain.list).flat().length);
  assert.equal(plain.roundTrips, plain.misses);

  const dry = await run((view) => view.dryRun(transfers, ledger.execute));
  assert.deepEqual([dry.roots, dry.list], [plain.roots, plain.list]);
  assert.ok(dry.roundTrips <= 8 + dry.misses && dry.misses < 10, JSON.stringify(dry.misses));

  // The builder's reads left nothing on the server, so the first validator has to send the keys.
  await using validator = await cluster.connect();
  validator.expectNoBuilding();
  for (const roundTrips of [2, 1]) {
    const listed = await run((view) => view.load(plain.list), validator);
    assert.deepEqual(
      [listed.roots, listed.roundTrips, listed.misses],
      [plain.roots, roundTrips, 0],
    );
  }

  const random = new Random('lists');
  const badLists = [
    { public_data: plain.list.nullifiers, nullifiers: plain.list.public_data?.slice(9) },
    { notes: random.fields(3), other: random.fields(3), nullifiers: [Buffer.alloc(32, 0xff)] },
    { nullifiers: Array(400_000).fill(random.field()) },
    undefined,
  ];
  for (const list of badLists) {
    assert.deepEqual(
      (await run((view) => view.load(list as unknown as KeyList))).roots,
      plain.roots,
    );
  }
});

test("`get` gives each key's low leaf, leaf and path", async () => {
  const tip = client.at((await client.tip()).number);
  const keys = [field(3), ...new Random('get').fields(3)];
  const expected = keys.map(async (key) => {
    const low = await tip.lowLeaf('public_data', key);
    return {
      ...low,
      leaf: await tip.leaf('public_data', low.index),
      path: await tip.path('public_data', low.index),
    };
  });
  assert.deepEqual(
    await tip.get('public_data', keys, { paths: true }),
    await Promise.all(expected),
  );
});

test('a view reads on once its base has left the window', async () => {
  await using small = await LocalCluster.start('--voters', '1', '--history-blocks', '1');
  await using own = await small.connect();
  await using view = await ExecutorView.open(own);
  for (let blocks = 0; blocks < 3; blocks++) await (await own.fork()).commit();
  await assert.rejects(own.at(0).sizes(), { code: 'block_pruned' });
  const keys = [field(5), field(500)];
  assert.deepEqual(await Promise.all(keys.map((key) => view.get('nullifiers', key))), [
    field(0),
    undefined,
  ]);
});

test("a builder's load makes no list public, and a validator's does", async () => {
  await using validator = await cluster.connect();
  validator.expectNoBuilding();
  await using builder = await cluster.connect();
  await using rival = await builder.fork({ server: 1 });
  for (const loader of [builder, validator]) {
    await using view = await ExecutorView.open(loader, { server: 1, block: rival.base.number });
    await view.load({ nullifiers: [field(5), field(987_654)] });
    assert.deepEqual(await view.get('nullifiers', field(5)), field(0));
    assert.equal(view.fetches.misses, 0);
    const known = await rival.knownValues('nullifiers', [field(5), field(987_654)]);
    assert.equal(known !== undefined, loader === validator);
  }
});
