// Proofs are checked without a server, and agree with the Rust code's hashes.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { field, MODULUS, toBigInt } from '../src/index.js';
import * as inBrowsers from '../src/proofs/index.js';
import * as inNode from '../src/proofs/node.js';
import { hash } from '../src/proofs/poseidon2.js';
import { LocalCluster, REPOSITORY } from './support/cluster.js';
import { Random } from './support/random.js';

const plain = await LocalCluster.start('--voters', '1');
const profile = await readFile(join(REPOSITORY, 'crates/trees/profiles/aztec-5.toml'), 'utf8');
const path = join(plain.dir, 'separators.toml');
await writeFile(
  path,
  profile.replaceAll(/kind = "indexed_.*/g, '$&\nleaf_separator = 9007199254740993'),
);
const separated = await LocalCluster.start('--voters', '1', '--genesis', path);
after(() => Promise.all([plain, separated].map((cluster) => cluster[Symbol.asyncDispose]())));

test("the sponge gives the Rust code's known hashes", async () => {
  const vectors = await readFile(join(REPOSITORY, 'crates/trees/tests/vectors.rs'), 'utf8');
  const known = vectors
    .match(/0x[0-9a-f]{64}/g)
    ?.slice(0, 3)
    .map(BigInt);
  assert.deepEqual(
    [
      [0n, 0n],
      [1n, 2n, 3n],
      [1n, 2n, 3n, 4n],
    ].map(hash),
    known,
  );
});

for (const [name, cluster, checks] of [
  ['plain', plain, inNode],
  ['separated', separated, inNode],
  ['plain, without the addon', plain, inBrowsers],
  ['separated, without the addon', separated, inBrowsers],
] as const) {
  test(`a multiproof proves what the single proofs do, and no altered one holds: ${name}`, async () => {
    await using client = await cluster.connect();
    await using fork = await client.fork();
    const all = new Random(name).fields(42);
    const held = all.slice(0, 40);
    await fork.write({
      notes: held,
      nullifiers: held,
      public_data: held.map((key) => [key, key] as [Buffer, Buffer]),
    });
    const keys = all.filter((_, at) => [2, 3, 9, 20, 39, 40, 41].includes(at));
    const roots = await fork.roots();
    for (const name of ['notes', 'nullifiers', 'public_data']) {
      const [tree, root] = [client.genesis.tree(name), roots[name]?.root ?? assert.fail()];
      const proof = await fork.multiproof(name, keys);
      const proved = checks.verifyMultiproof(tree, root, proof) ?? assert.fail();
      for (const [at, entry] of (await fork.get(name, keys, { paths: true })).entries()) {
        const key = keys[at] ?? assert.fail();
        assert.equal(entry.present, held.includes(key));
        assert.equal(checks.provesMembership(tree, root, key, entry), entry.present);
        assert.equal(proved.provesMembership(key), entry.present);
        assert.equal(proved.provesNonMembership(key), !entry.present && name !== 'notes');
        assert.deepEqual(proved.proof(key)?.path ?? [], entry.path.map(toBigInt));
      }
      assert.ok(!held.some(proved.provesNonMembership));
      const ofNothing = await fork.multiproof(name, []);
      assert.ok(checks.verifyMultiproof(tree, root, ofNothing));
      assert.equal(checks.verifyMultiproof(tree, 5n, ofNothing), undefined);
      const [first = assert.fail(), ...rest] = proof.leaves;
      for (const change of [
        { size: 0 },
        { siblings: proof.siblings.slice(1) },
        { siblings: [...proof.siblings, 0n] },
        { siblings: [5n, ...proof.siblings.slice(1)] },
        { leaves: [{ ...first, leaf: { ...first.leaf, key: 5n } }, first, ...rest] },
        { leaves: [{ ...first, leaf: { ...first.leaf, value: 5n } }, ...rest] },
        { leaves: [{ ...first, index: first.index + 0.5 }, ...rest] },
        { leaves: [null as never] },
        { leaves: [], siblings: [] },
      ]) {
        assert.equal(checks.verifyMultiproof(tree, root, { ...proof, ...change }), undefined);
      }
    }
  });

  test(`a server's proofs hold, and no altered one does: ${name}`, async () => {
    const { provesLeaf, provesMembership, provesNonMembership } = checks;
    await using client = await cluster.connect();
    await using fork = await client.fork();
    const [held, absent] = new Random(name).fields(2) as [Buffer, Buffer];
    await fork.write({
      notes: [held, field(0)],
      nullifiers: [held, field(0)],
      public_data: [[held, field(7)]],
    });
    const roots = await fork.roots();
    for (const name of ['notes', 'nullifiers', 'public_data']) {
      const [tree, root] = [client.genesis.tree(name), roots[name]?.root ?? assert.fail()];
      const at = async (index: number) => ({
        index,
        leaf: (await fork.leaf(name, index)) ?? assert.fail(),
        path: await fork.path(name, index),
      });
      const proof = await at(name === 'notes' ? 0 : 128);
      assert.ok(provesMembership(tree, root, held, proof));
      assert.ok(!provesMembership(tree, root, absent, proof));
      assert.ok(!provesNonMembership(tree, root, held, proof));
      if (name !== 'notes') {
        const [low = assert.fail()] = await fork.get(name, [absent], { paths: true });
        assert.ok(provesNonMembership(tree, root, absent, low));
        assert.ok(!provesNonMembership(tree, root, toBigInt(held) + MODULUS, low));
      }
      if (name !== 'public_data') {
        const padding = await at(proof.index + 1);
        assert.ok(provesLeaf(tree, root, padding));
        assert.ok(!provesMembership(tree, root, 0n, padding));
        assert.ok(!provesNonMembership(tree, root, held, padding));
      }
      const leaves = [
        { key: toBigInt(held) + MODULUS },
        { value: 8n },
        { nextKey: 1n },
        { nextIndex: 1 },
        { nextIndex: 0.5 },
      ];
      const altered: Partial<inNode.Proof>[] = [
        ...leaves.map((parts) => ({ leaf: { ...proof.leaf, ...parts } })),
        { index: proof.index + 1 },
        { index: proof.index + 2 ** tree.height },
        { path: proof.path.slice(1) },
        { path: proof.path.with(5, field(1)) },
        { leaf: undefined },
      ];
      for (const parts of altered) assert.ok(!provesLeaf(tree, root, { ...proof, ...parts }));
    }
  });
}

test('a header is found by its metadata or by a root', async () => {
  await using client = await plain.connect();
  await using fork = await client.fork();
  await fork.write({ notes: [field(1)] });
  const block = await fork.commit(Buffer.alloc(40, 7));
  const root = block.trees.notes?.root ?? assert.fail();
  for (const key of [
    { metadata: block.metadata },
    { metadata: Buffer.alloc(32, 7) },
    { tree: 'notes', root },
  ]) {
    assert.deepEqual(await client.findHeader(key), block);
  }
  assert.equal((await client.findHeader({ metadata: Buffer.alloc(0) })).number, 0);
  await assert.rejects(client.findHeader({ tree: 'nullifiers', root }), {
    code: 'block_not_found',
  });
  for (const key of [
    undefined,
    { root },
    { tree: 'nots', root },
    { tree: 'notes', root: Buffer.alloc(32, 255) },
    { tree: 'notes', root, metadata: root },
    { metadata: '0x07' },
    { metadata: Buffer.alloc(4097) },
  ]) {
    await assert.rejects(client.findHeader(key as never), { code: 'invalid_argument' });
  }
});
