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
