// A call does what its caller meant, or is refused.

import assert from 'node:assert/strict';
import { copyFile, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { Client, ExecutorView, type Field, type Fork, field, loadConfig } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

const cluster = await LocalCluster.start('--voters', '1');
const client = await cluster.connect();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const INVALID = { code: 'invalid_argument' };

test('arguments that JavaScript would read as nothing are refused', async () => {
  await using fork = await client.fork();
  const mistakes: (() => Promise<unknown>)[] = [
    () => fork.write(new Map([['notes', [field(1)]]]) as never),
    () => fork.write(Promise.resolve({ notes: [field(1)] }) as never),
    () => fork.write({ notes: new Set([field(1)]) as never }),
    () => fork.find('notes', new Set([field(1)]) as never),
    () => fork.commit({ roots: {} } as never),
    () => fork.commit(undefined, new Map([['notes', field(1)]]) as never),
    () => client.fork(0 as never),
    () => client.fork({ base: 0 } as never),
    () => cluster.connect({ liveness: 1 } as never),
  ];
  for (const mistake of mistakes) await assert.rejects(mistake, INVALID, String(mistake));
});

test('a commit that is called before a refusal is heard fails too', async () => {
  const refusedChanges = [
    (fork: Fork) => fork.write({ nullifiers: [field(1)] }),
    (fork: Fork) => fork.write({ notes: [Buffer.alloc(3) as Field] }),
    (fork: Fork) => fork.revert(),
  ];
  for (const refusedChange of refusedChanges) {
    await using fork = await client.fork();
    const calls = [refusedChange(fork), fork.write({ notes: [field(1)] }), fork.commit()];
    const ends = (await Promise.allSettled(calls)).map(({ status }) => status);
    assert.deepEqual(ends, ['rejected', 'fulfilled', 'rejected']);
    assert.deepEqual(await client.tip(), fork.base);
    assert.equal((await fork.commit()).parent, fork.base.number);
  }
});

test('a commit is refused unless the fork has the roots that it names', async () => {
  await using fork = await client.fork();
  await fork.write({ notes: [field(1)] });
  await assert.rejects(fork.commit(undefined, fork.base.trees), INVALID);
  await assert.rejects(fork.commit(undefined, { notes: field(1) }), INVALID);
  const [roots] = await Promise.all([fork.roots(), fork.publish()]);
  assert.deepEqual((await fork.commit(undefined, roots)).trees, roots);
});

test('whatever has won gives its block only to a commit that names its roots', async () => {
  const opens = [
    () => client.fork(),
    () => client.fork({ replayable: true }),
    () => ExecutorView.open(client),
  ];
  for (const open of opens) {
    await using fork = await open();
    if (fork instanceof ExecutorView) fork.append('notes', field(1));
    else await fork.write({ notes: [field(1)] });
    const block = await fork.commit();
    const refusal = { ...INVALID, message: new RegExp(`made block ${block.number}`) };
    await assert.rejects(fork.commit(undefined, fork.base.trees), refusal);
    assert.deepEqual(await fork.commit(undefined, block.trees), block);
  }
});

test('a commit is refused if padding has changed a size that it names', async () => {
  await using fork = await client.fork();
  const roots = await fork.roots();
  await fork.write({ notes: [field(0), field(0)] });
  await assert.rejects(fork.commit(undefined, roots), { ...INVALID, message: /size of tree/ });
  await fork.commit(undefined, { notes: roots.notes?.root ?? assert.fail() });
});

test('a client does not move to another cluster at the same address', async () => {
  await using changing = await LocalCluster.start('--voters', '1');
  await using before = await changing.connect({ retryMs: 0 });
  const config = await loadConfig(changing.configPath);
  await changing.down();
  // Earlier releases wrote no name.
  const text = await readFile(changing.configPath, 'utf8');
  await writeFile(changing.configPath, text.replace(/^cluster = .*\n/m, ''));
  await changing.refound('another');
  const refusal = { code: 'unavailable', message: /of cluster another/ };
  await assert.rejects(before.tip(), refusal);
  await assert.rejects(Client.connect({ ...config, retryMs: 0 }), refusal);
  for (const cluster of ['another', undefined]) {
    await using after = await changing.connect({ cluster });
    assert.equal((await after.tip()).number, 0);
  }
});

test('a config that names no cluster is refused if its servers are of two', async () => {
  await using other = await LocalCluster.start('--voters', '1');
  const authorities = [cluster, other].map(({ dir }) => readFile(join(dir, 'ca.pem'), 'utf8'));
  const both = (await Promise.all(authorities)).join('');
  for (const file of ['ca.pem', 'node-1/ca.pem']) await writeFile(join(other.dir, file), both);
  await other.down();
  await other.up();
  for (const file of ['admin.pem', 'admin.key']) {
    await copyFile(join(cluster.dir, file), join(other.dir, file));
  }
  const configs = await Promise.all([cluster, other].map((it) => loadConfig(it.configPath)));
  const listed = { servers: configs.flatMap((it) => it.servers), livenessMs: 30_000 };
  await using _named = await other.connect(listed);
  const nameless = other.connect({ ...listed, cluster: undefined }).then((it) => it.close());
  await assert.rejects(nameless, { ...INVALID, message: /two clusters/ });
  await other.down();
  const oneIsDown = cluster.connect({ ...listed, cluster: undefined }).then((it) => it.close());
  await assert.rejects(oneIsDown, { ...INVALID, message: /no member.*set `cluster`/ });
});

test('a config that names no cluster never means a restored one', async () => {
  await using restored = await LocalCluster.start('--voters', '1');
  await restored.restore();
  await using _named = await restored.connect();
  const nameless = restored.connect({ cluster: undefined }).then((it) => it.close());
  await assert.rejects(nameless, { ...INVALID, message: /restored.*set `cluster`/ });
});
