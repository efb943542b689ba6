// A validator's view names a published block by its digests, which changes no answer.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { ExecutorView, field, loadConfig } from '../src/index.js';
import { ForkHasher } from '../src/replay/digests.js';
import { LocalCluster } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Random } from './support/random.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

/** Each key makes 160 bytes of writes. */
function execute(view: ExecutorView, keys: Buffer[]): void {
  for (const key of keys) {
    view.insert('nullifiers', key);
    view.append('notes', key);
    view.append('notes', field(0));
    view.put('public_data', field(200 + (key[31] as number)), key);
  }
}

test("the digests are those of the protocol's manual", async () => {
  const base = Array(3).fill({ root: field(7), size: 128 });
  const hasher = await ForkHasher.on(['append_only', 'indexed_set', 'indexed_map'], base);
  const packed = (numbers: number[]) => Buffer.concat(numbers.map((it) => field(it)));
  const items = (tree: number, keys: number[], values: number[] = []) => {
    return { tree, keys: packed(keys), values: packed(values), zeroValues: false };
  };
  const many = Array.from({ length: 3000 }, (_, at) => at + 1);
  const trees = [items(0, [1, 0, 2]), items(1, many), items(2, [1, 0, 1], [2, 0, 3])];
  const digests = hasher.digestsAfter([{ $case: 'write', value: { trees } }]);
  assert.deepEqual(
    digests.map(({ steps, hash }) => [steps, hash.toString('hex')]),
    [
      [3, 'acab6da9d36f707b5075bbbcfcff0d4a6b6dafa19683aa24982bb99f6a70a411'],
      [3000, 'baef1121c80b1f079a9c9d7afdb3e520874be3635bbba272c3a7b386fe818b22'],
      [2, 'a05fd5b7ef8b87d7ee0e1e08ffa35398c7d6a5ae1096ae249263a2dc0ac4efef'],
    ],
  );
});

test('a validator uploads only a block that is not published, however either cuts it', async () => {
  await using network = await Network.before(cluster, { retryMs: 30_000 });
  const keys = new Random('cuts').fields(8000);
  await using builder = await ExecutorView.open(client, { server: 1 });
  execute(builder, keys.slice(0, 100));
  await builder.roots();
  execute(builder, keys.slice(100));
  const roots = await builder.roots();
  const validate = async (server: number) => {
    await using view = await ExecutorView.open(network.client, { server });
    const before = network.uploadedBytes;
    await view.load({});
    execute(view, keys.slice(0, 10));
    view.checkpoint();
    execute(view, keys.slice(7800));
    assert.notDeepEqual(await view.roots(), roots);
    view.revert();
    execute(view, keys.slice(10));
    assert.deepEqual(await view.roots(), roots);
    return network.uploadedBytes - before;
  };
  assert.ok((await validate(1)) > 1_000_000);
  await builder.publish();
  for (const server of [1, 2]) assert.ok((await validate(server)) < 50_000);
});

test('with `digests = false` a validator uploads a published block too', async () => {
  const path = join(cluster.dir, 'no-digests.toml');
  const config = await readFile(cluster.configPath, 'utf8');
  await writeFile(path, config.replace('digests = true', 'digests = false'));
  const { digests } = await loadConfig(path);
  await using network = await Network.before(cluster, { retryMs: 30_000, digests });
  const keys = new Random('no digests').fields(1000);
  await using builder = await ExecutorView.open(client, { server: 1 });
  execute(builder, keys);
  const roots = await builder.publish();
  await using view = await ExecutorView.open(network.client, { server: 1 });
  await view.load({});
  execute(view, keys);
  assert.deepEqual(await view.roots(), roots);
  assert.ok(network.uploadedBytes > 150_000);
});

test('a view that has matched is rebuilt from its writes, and commits them', async () => {
  const keys = new Random('rebuilt').fields(1000);
  await using builder = await ExecutorView.open(client, { server: 1 });
  execute(builder, keys);
  const roots = await builder.publish();
  await using view = await ExecutorView.open(client, { server: 1 });
  await view.load({});
  execute(view, keys.slice(0, 500));
  await view.roots();
  await cluster.signal(1, 'SIGKILL');
  await cluster.up();
  execute(view, keys.slice(500));
  assert.deepEqual((await view.commit()).trees, roots);
});

test('a write that is refused after a miss fails the view', async () => {
  await using view = await ExecutorView.open(client);
  await view.load({});
  execute(view, [...new Random('refused').fields(500), field(1)]);
  await assert.rejects(view.commit(), { code: 'duplicate_key' });
  assert.deepEqual(await client.tip(), view.base);
});

for (const [pads, held] of [
  [false, 0],
  [false, 5],
  [true, 5],
] as const) {
  test(`a match does not hide an empty item that is refused, with aztec_padding ${pads} and ${held} in slot 0`, async () => {
    const genesis = join(cluster.dir, 'own.toml');
    const tree = 'name = "map"\nkind = "indexed_map"\nheight = 32\nprefill = 2';
    await writeFile(genesis, `name = "own"\naztec_padding = ${pads}\n[[trees]]\n${tree}\n`);
    await using own = await LocalCluster.start('--voters', '1', '--genesis', genesis);
    await using user = await own.connect();
    const slot = (key: number, value: number): [Buffer, Buffer] => [field(key), field(value)];
    const slots = Array.from({ length: 1000 }, (_, at) => slot(100 + at, 1 + at));
    await using first = await user.fork();
    if (held) await first.write({ map: [slot(0, held)] });
    await first.commit();
    await using builder = await user.fork();
    await builder.write({ map: slots });
    await builder.publish();
    await using view = await ExecutorView.open(user);
    await view.load({});
    await assert.rejects(view.trees.write('map', [...slots, slot(0, 0)]), {
      code: 'invalid_argument',
    });
  });
}
