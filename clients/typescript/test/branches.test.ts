// A view's branches each give what a plain model gives, and share what they fetch.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { ExecutorView, type Field, field, type Item, type Roots } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';
import { Ledger } from './support/transfers.js';

const [SET, MAP] = ['nullifiers', 'public_data'];
const MOST_VIEWS = 6;

// Server 1 is the only voter, and never fails.
const cluster = await LocalCluster.start('--voters', '1', '--followers', '1');
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

/** A view as the list of all writes since a block. Its branch is its copy. */
class Model {
  constructor(
    readonly block: number,
    readonly writes: [tree: string, key: Field, value: Field][] = [],
    readonly checkpoints: number[] = [],
    /** The proposals under it, oldest first. */
    readonly sealed: string[] = [],
  ) {}

  copy(): Model {
    return new Model(this.block, [...this.writes], [...this.checkpoints], [...this.sealed]);
  }

  get(tree: string, key: Field): Field | undefined {
    return this.writes.findLast((write) => write[0] === tree && write[1].equals(key))?.[2];
  }

  async roots(): Promise<Roots> {
    const leaves: Record<string, Item[]> = { [SET]: [], [MAP]: [], notes: [] };
    for (const [tree, key, value] of this.writes)
      leaves[tree]?.push(tree === MAP ? [key, value] : key);
    await using fork = await client.fork({ block: this.block, server: 1 });
    await fork.write(leaves);
    return await fork.roots();
  }
}

/** A view and its branches, each with its model. */
class Family {
  /** Calls that have been made, and that check their answers. */
  readonly inFlight: Promise<unknown>[] = [];

  constructor(
    readonly views: Map<ExecutorView, Model>,
    private readonly random: Random,
    /** A proposal that is not published would be lost with its server. */
    private readonly maySeal: boolean,
  ) {}

  async step(): Promise<void> {
    const { random, views, inFlight } = this;
    const [view, model] = random.pick([...views]);
    const someKey = () => field(1000 + random.below(60));
    const [tree, key, value, zero] = [random.pick([SET, MAP]), someKey(), random.field(), field(0)];
    const expect = (ours: Promise<unknown>, theirs: unknown) =>
      inFlight.push(Promise.all([ours, theirs]).then((both) => assert.deepEqual(...both)));
    const get = () => expect(view.get(tree, key), model.get(tree, key));
    const put = () => [view.put(MAP, key, value), model.writes.push([MAP, key, value])];
    const checkpoint = () =>
      assert.equal(view.checkpoint(), model.checkpoints.push(model.writes.length));
    const branch = () => views.size < MOST_VIEWS && views.set(view.branch(), model.copy());
    const revertTo = () => {
      const depth = random.below(model.checkpoints.length + 2);
      if (depth > model.checkpoints.length) {
        return assert.throws(() => view.revertTo(depth), { code: 'no_checkpoint' });
      }
      view.revertTo(depth);
      model.writes.length = model.checkpoints.splice(depth)[0] ?? model.writes.length;
    };
    assert.equal(view.depth, model.checkpoints.length);
    await random.pick<() => unknown>([
      ...[
        get,
        get,
        get,
        get,
        put,
        put,
        put,
        checkpoint,
        checkpoint,
        branch,
        branch,
        revertTo,
        revertTo,
      ],
      () => [view.insert(SET, value), model.writes.push([SET, value, zero])],
      () => [view.append('notes', value), model.writes.push(['notes', value, zero])],
      () =>
        view.trees.write('notes', [value]).then(() => model.writes.push(['notes', value, zero])),
      async () => {
        const inserted = view.trees.insertSequential(SET, [key]);
        if (model.get(SET, key)) await assert.rejects(inserted, { code: 'duplicate_key' });
        else await inserted.then(() => model.writes.push([SET, key, zero]));
      },
      () => model.checkpoints.pop() !== undefined && view.keep(),
      () => {
        const mayPublish = view.depth + model.sealed.length === 0;
        expect(mayPublish ? view.publish() : view.trees.roots(), model.roots());
      },
      () => inFlight.push(view.load({ [tree]: Array.from({ length: 20 }, someKey) })),
      () =>
        inFlight.push(
          view.dryRun([key, someKey()], async (state, slot) =>
            state.put(MAP, slot, (await state.get(MAP, slot)) ? zero : slot),
          ),
        ),
      async () => {
        if (views.size === 1) return;
        // A view's own calls may fail once it is closed.
        await Promise.all(inFlight.splice(0));
        if (random.below(2)) views.set(view.branch(), model);
        views.delete(view);
        inFlight.push(view.close());
      },
      async () => {
        if (!this.maySeal || view.depth > 0) return;
        // The branch is made while the seal is under way.
        const [sealing, onSeal] = [view.seal(), view.branch()];
        const { id, trees } = await sealing;
        assert.deepEqual(trees, await model.roots());
        model.sealed.push(id);
        views.set(onSeal, model.copy());
      },
    ])();
  }
}

test('any calls on any branches give what a model gives, also if a server is lost', async () => {
  const follower = client.servers[1] ?? assert.fail();
  await using builder = await cluster.connect({
    prefer: follower.address,
    retryMs: 30_000,
    resumeMs: 300,
  });
  let [tip, seals] = [new Model((await client.tip()).number), 0];
  for (let seed = 0; seed < 8; seed++) {
    const [random, kills] = [new Random(`branches ${seed}`), seed % 4 === 3];
    const view = await ExecutorView.open(builder, {
      server: follower.id,
      cachedKeys: random.pick([1, 8, 1000]),
      itemsPerWrite: random.pick([1, 7, 1000]),
    });
    const family = new Family(new Map([[view, tip]]), random, !kills);
    for (let step = 0; step < 400; step++) {
      await family.step();
      if (kills && step === 200) await cluster.signal(follower.id, 'SIGKILL');
    }
    await Promise.all(family.inFlight);
    for (const [view, model] of family.views)
      assert.deepEqual(await view.roots(), await model.roots());
    const [chosen, model] = [...family.views].at(-1) ?? assert.fail();
    for (const id of model.sealed) await builder.commitProposal(id);
    assert.deepEqual((await chosen.commit()).trees, await model.roots());
    await Promise.all([...family.views.keys()].map((view) => view.close()));
    [tip, seals] = [new Model(model.block, model.writes), seals + model.sealed.length];
    if (kills) await cluster.up();
  }
  assert.ok(seals >= 3, `only ${seals} seals`);
});

test('eight orderings move under 1.2 times the bytes of one, until one is chosen', async () => {
  const ledger = new Ledger('orderings', 20_000);
  await ledger.found(client);
  await using network = await Network.before(cluster, { livenessMs: 10_000 });
  const [first, second] = [ledger.draw(1000), ledger.draw(1000)];
  const movedBy = async (orderings: number) => {
    await using view = await ExecutorView.open(network.client);
    await ledger.run(view, first);
    await view.roots();
    const before = network.uploadedBytes + network.downloadedBytes;
    const branches = Array.from({ length: orderings }, () => view.branch());
    await Promise.all(
      branches.map((it, at) => ledger.run(it, new Random(`${at}`).shuffled(second))),
    );
    return network.uploadedBytes + network.downloadedBytes - before;
  };
  const [one, eight] = [await movedBy(1), await movedBy(8)];
  assert.ok(eight < 1.2 * one, `${eight} bytes against ${one}`);
});

test('a key list has the reads from before the branch, and none of a sibling', async () => {
  await using view = await ExecutorView.open(client);
  await view.get(MAP, field(1000));
  const [first, second] = [view.branch(), view.branch()];
  await Promise.all([1001, 1002].map((key) => first.get(MAP, field(key))));
  await Promise.all([second.get(MAP, field(1002)), view.get(MAP, field(1003))]);
  const lists = [
    [1000, 1001, 1002],
    [1000, 1002],
    [1000, 1003],
  ].map((keys) => ({ [MAP]: keys.map((key) => field(key)) }));
  assert.deepEqual(
    [first, second, view].map((it) => it.keysRead()),
    lists,
  );
  assert.equal(second.fetches.roundTrips, 0);
});

test('a refused write ends only the views that have it', async () => {
  for (const itemsPerWrite of [1, 1000]) {
    await using view = ExecutorView.at(client, await client.tip(), { itemsPerWrite });
    const before = view.branch();
    view.insert(SET, field(5));
    await assert.rejects(view.branch().branch().commit(), { code: 'duplicate_key' });
    await assert.rejects(view.roots(), { code: 'duplicate_key' });
    assert.throws(() => view.branch(), { code: 'duplicate_key' });
    assert.deepEqual((await before.commit()).trees, view.base.trees);
  }
});

test('a view whose fork is lost gives no branch that lacks its later writes', async () => {
  const impatient = { livenessMs: 10_000, retryMs: 100, resumeMs: 100 };
  await using network = await Network.before(cluster, impatient);
  await using view = await ExecutorView.open(network.client, { itemsPerWrite: 1 });
  network.down = true;
  network.cut();
  await assert.rejects(view.trees.insertSequential(SET, [field(5000)]), { code: 'fork_not_found' });
  network.down = false;
  assert.throws(() => view.put(MAP, field(4000), field(8)), { code: 'fork_not_found' });
  assert.throws(() => view.branch(), { code: 'fork_not_found' });
});

test('bad depths, a false header and a closed view are refused', async () => {
  const tip = await client.tip();
  const view = ExecutorView.at(client, tip).branch();
  view.checkpoint();
  for (const depth of [-1, 0.5, Number.NaN, undefined, null, '0']) {
    assert.throws(() => view.revertTo(depth as number), { code: 'invalid_argument' });
  }
  assert.equal(view.depth, 1);
  await view.close();
  assert.throws(() => view.branch(), { code: 'fork_not_found' });
  const onFalse = ExecutorView.at(client, { ...tip, metadata: Buffer.of(7) });
  await assert.rejects(onFalse.branch().roots(), { code: 'invalid_argument' });
});
