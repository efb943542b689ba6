// Calls on views and replayable forks take their places when they are made, and tell the truth.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { ExecutorView, field } from '../src/index.js';
import { Call } from '../src/transport/call.js';
import { LocalCluster } from './support/cluster.js';
import { Network } from './support/proxy.js';

const cluster = await LocalCluster.start('--voters', '1', '--history-blocks', '1');
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const REFUSED = { code: 'invalid_argument' };
const SPENT = field(1);

test('a replayable fork commits no block without a write that failed while it was in doubt', async () => {
  await using network = await Network.before(cluster, { retryMs: 200, resumeMs: 200 });
  await using fork = await network.client.fork({ replayable: true });
  const first = fork.commit();
  network.down = true;
  network.cut();
  await assert.rejects(first, { code: 'outcome_unknown' });
  network.down = false;
  await Promise.all([
    assert.rejects(fork.write({ notes: [field(1)] }), { code: 'unavailable' }),
    assert.rejects(fork.commit(), REFUSED),
  ]);
  assert.deepEqual(await client.tip(), fork.base);
});

test('a question about a commit that was never sent does not bar the next', async () => {
  await using fork = await client.fork();
  const { attempt } = fork;
  await Promise.allSettled([fork.write({ nullifiers: [SPENT] }), fork.commit()]);
  await assert.rejects(client.outcome(attempt), { code: 'not_committed' });
  await fork.commit();
});

test("a view's seal and commit fail behind every refusal that is unheard", async () => {
  const changes: ((view: ExecutorView) => Promise<unknown>)[] = [
    (view) => view.trees.write('nullifiers', [SPENT]),
    (view) => view.trees.write('misspelt', [SPENT]),
    (view) => view.trees.insertSequential('misspelt', [SPENT]),
    (view) => {
      view.checkpoint();
      const sealed = view.seal();
      view.keep();
      return sealed;
    },
  ];
  for (const change of changes) {
    for (const end of ['seal', 'commit'] as const) {
      await using view = await ExecutorView.open(client);
      await Promise.all([assert.rejects(change(view)), assert.rejects(view[end](), REFUSED)]);
    }
  }
  // At each moment between the fork's hearing of a refusal and the caller's.
  for (let turns = 0; turns < 12; turns++) {
    await using view = await ExecutorView.open(client);
    let isHeard = false;
    const read = view.trees.find('notes', [field(1)]);
    view.trees.write('nullifiers', [SPENT]).catch(() => {
      isHeard = true;
    });
    await read;
    for (let turn = 0; turn < turns; turn++) await Promise.resolve();
    // A promise that has rejected runs its handler before anything that is queued later.
    const [sealed] = [view.seal(), await Promise.resolve()];
    if (isHeard) await sealed.catch(() => {});
    else await assert.rejects(sealed, REFUSED);
  }
});

test("a view's commit takes its arguments and its place when it is called", async () => {
  const own = await cluster.connect();
  const view = await ExecutorView.open(own);
  const metadata = Buffer.from('kept');
  const committed = view.commit(metadata);
  metadata.fill(0);
  await own.close();
  assert.equal((await committed).metadata.toString(), 'kept');
});

test('a view hands out nothing that its caller can alter', async () => {
  await using view = await ExecutorView.open(client);
  await using plain = await client.fork();
  const ask = (on: typeof view.trees | typeof plain) =>
    Promise.all([on.roots(), on.leaf('nullifiers', 5), on.path('nullifiers', 5)]);
  const [roots, leaf, path] = await ask(view.trees);
  for (const bytes of [roots.notes?.root, leaf?.key, path[3], view.base.trees.messages?.root]) {
    bytes?.reverse();
  }
  assert.deepEqual(await ask(view.trees), await ask(plain));
});

test('a read on a pruned base sees no later write, and no earlier one that was reverted', async () => {
  await using view = await ExecutorView.open(client);
  for (let blocks = 0; blocks < 3; blocks++) await (await client.fork()).commit();
  const [first, second, third] = [field(900), field(901), field(902)];
  const reads = [view.get('public_data', first)];
  view.put('public_data', first, field(8));

  view.checkpoint();
  view.put('public_data', second, field(8));
  await view.roots();
  view.revert();
  reads.push(view.get('public_data', second), view.get('public_data', third));
  view.put('public_data', third, field(8));
  await view.seal();
  assert.deepEqual(await Promise.all(reads), [undefined, undefined, undefined]);
});

test('a read behind a refused write and a seal gives no value from before an earlier put', async () => {
  await using view = await ExecutorView.open(client, { cachedKeys: 10 });
  for (let key = 1000; key < 1100; key++) view.put('public_data', field(key), field(1));
  view.insert('nullifiers', SPENT);
  await Promise.all([
    assert.rejects(view.seal()),
    assert.rejects(async () => view.get('public_data', field(1000)), { code: 'duplicate_key' }),
  ]);
});

test('a refused commit does not open a view whose other commit may win, or has', async () => {
  await using view = await ExecutorView.open(client);
  const committed = view.commit();
  for (const before of [undefined, committed]) {
    await before;
    await assert.rejects(view.commit('no buffer' as never), REFUSED);
    assert.throws(() => view.put('public_data', field(904), field(8)), REFUSED);
  }
});

test('a closed view still tells the outcome of its commit', async () => {
  await using network = await Network.before(cluster, { retryMs: 200, resumeMs: 200 });
  const view = await ExecutorView.open(network.client);
  const block = await view.commit();
  await view.close();
  assert.deepEqual(await view.commit(), block);
});

test('a view keeps the roots that it has handed out', async () => {
  await using view = await ExecutorView.open(client);
  view.put('public_data', field(905), field(8));
  const root = (await view.seal()).trees.public_data?.root as Buffer;
  const before = Buffer.from(root);
  root.reverse();
  assert.deepEqual(view.proposal?.trees.public_data?.root, before);
});

test('a read of the roots does not send the misses again', async () => {
  await using view = await ExecutorView.open(client);
  const misses = [906, 907, 908].map((key) => view.get('public_data', field(key)));
  await Promise.all([view.roots(), ...misses]);
  assert.equal(view.fetches.roundTrips, 1);
});

test('a view reads on after a refused seal', async () => {
  await using view = await ExecutorView.open(client);
  await Promise.allSettled([view.trees.write('nullifiers', [SPENT]), view.seal()]);
  const old = view.get('public_data', field(903));
  view.put('public_data', field(903), field(8));
  assert.equal(await old, undefined);
});

test('a view tells a tree whose name is a number from the others', async () => {
  const genesis = `${cluster.dir}/numbered.toml`;
  const tree = (name: string, kind: string) =>
    `[[trees]]\nname = "${name}"\nkind = "${kind}"\nheight = 20\n`;
  await writeFile(
    genesis,
    `name = "numbered"\n${tree('notes', 'append_only')}${tree('1', 'indexed_set')}prefill = 2\n`,
  );
  await using small = await LocalCluster.start('--voters', '1', '--genesis', genesis);
  await using own = await small.connect();
  await using view = await ExecutorView.open(own);
  assert.deepEqual(await view.trees.roots(), (await own.tip()).trees);
});

test("a view's writes under one checkpoint are cut to fit a small server", async () => {
  await using small = await LocalCluster.start('--voters', '1');
  await small.limit([1], { memory_bytes: 2 ** 31 });
  await using own = await small.connect({ livenessMs: 30_000 });
  await using view = await ExecutorView.open(own);
  const key = field(1000);
  view.checkpoint();
  for (let puts = 0; puts < 800_000; puts++) view.put('public_data', key, key);
  view.put('public_data', key, SPENT);
  const { index } = await view.trees.lowLeaf('public_data', key);
  assert.deepEqual((await view.trees.leaf('public_data', index))?.value, SPENT);
});

test('a view that is only read keeps its fork', async () => {
  await using small = await LocalCluster.start('--voters', '1');
  await small.limit([1], { lease_ms: 4000 });
  await using own = await small.connect();
  await using view = await ExecutorView.open(own);
  for (const ends = performance.now() + 6000; performance.now() < ends; ) {
    await view.get('nullifiers', field(1));
  }
  assert.doesNotMatch(await readFile(`${small.dir}/node-1/log`, 'utf8'), /lease ran out/);
});

test("a view's last use is followed by a renewal", async (context) => {
  await using view = await ExecutorView.open(client);
  const renewals = context.mock.method(Call.prototype, 'send').mock;
  context.mock.timers.enable({ apis: ['setTimeout'] });
  view.append('notes', SPENT);
  const quarters = (count: number) =>
    context.mock.timers.tick((count * Number(client.leaseMs)) / 4);
  quarters(1);
  const afterUse = renewals.callCount();
  quarters(8);
  context.mock.timers.reset();
  assert.deepEqual([afterUse, renewals.callCount()], [1, 1]);
});

test('an outage costs a view nothing while it is not used', async (context) => {
  await using network = await Network.before(cluster, { retryMs: 200, resumeMs: 200 });
  await using view = await ExecutorView.open(network.client);
  context.mock.timers.enable({ apis: ['setTimeout'] });
  view.append('notes', SPENT);
  network.down = true;
  network.cut();
  context.mock.timers.tick(Number(client.leaseMs) / 4);
  context.mock.timers.reset();
  await sleep(3000);
  network.down = false;
  assert.equal((await view.roots()).notes?.size, 1);
});
