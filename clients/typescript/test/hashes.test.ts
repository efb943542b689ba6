// With the hashes that take any bytes, every word works. With Poseidon2, no verifier takes x + p.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { blake3 } from 'hash-wasm';
import {
  ExecutorView,
  field,
  MODULUS,
  Replay,
  toBigInt,
  VerifyingView,
  word,
} from '../src/index.js';
import * as inBrowsers from '../src/proofs/index.js';
import * as inNode from '../src/proofs/node.js';
import { LocalCluster } from './support/cluster.js';

const ONES = 2n ** 256n - 1n;
const HELD = [ONES, ONES - 2n, (ONES << 224n) & ONES, 2n ** 255n, MODULUS, MODULUS + 5n].map(word);
const ABSENT = [ONES - 1n, ONES - 3n, MODULUS + 1n, MODULUS - 1n].map(word);

for (const hash of ['blake3', 'sha256', 'keccak256'] as const) {
  test(`${hash}: views, proofs and witnesses take all 32 bytes`, async () => {
    await using cluster = await LocalCluster.start('--voters', '1', '--hash', hash);
    await using client = await cluster.connect();
    assert.equal(client.genesis.hash, hash);
    const execute = async (view: ExecutorView | VerifyingView) => {
      for (const key of HELD) {
        assert.equal(await view.get('nullifiers', key), undefined);
        view.insert('nullifiers', key);
        view.put('public_data', key, word(ONES));
        view.append('notes', key);
        assert.deepEqual(await view.get('public_data', key), word(ONES));
      }
    };
    await using builder = await ExecutorView.open(client);
    await execute(builder);
    const trusted = { trees: client.genesis.trees, parent: builder.base.trees };
    const [keys, { number, trees }] = [builder.keysRead(), await builder.commit()];

    const witness = await client.witness({ block: number, keys });
    using stateless = await VerifyingView.of(witness, trusted);
    await execute(stateless);
    assert.deepEqual(await stateless.roots(), trees);
    assert.deepEqual((await Replay.of(witness, trusted)).finish(), trees);
    const others = trusted.trees.map((tree) => ({ ...tree, hash: 'poseidon2' as const }));
    await assert.rejects(VerifyingView.of(witness, { ...trusted, trees: others }));

    for (const name of ['nullifiers', 'public_data']) {
      const [tree, root] = [client.genesis.tree(name), trees[name]?.root ?? assert.fail()];
      const asked = [...HELD, ...ABSENT];
      const entries = await client.at(number).get(name, asked, { paths: true });
      const multiproof = await client.at(number).multiproof(name, asked);
      for (const checks of [inNode, inBrowsers]) {
        const proved = checks.verifyMultiproof(tree, root, multiproof) ?? assert.fail();
        for (const [at, entry] of entries.entries()) {
          const [key = assert.fail(), isHeld] = [asked[at], at < HELD.length];
          assert.equal(checks.provesMembership(tree, root, key, entry), isHeld);
          assert.equal(checks.provesNonMembership(tree, root, key, entry), !isHeld);
          assert.equal(proved.provesNonMembership(key), !isHeld);
          // A word has 256 bits, and one of more must not be cut down to them.
          const leaf = { ...entry.leaf, nextKey: toBigInt(entry.leaf.nextKey) + 2n ** 256n };
          assert.ok(!checks.provesLeaf(tree, root, { ...entry, leaf }));
          for (const other of [hash === 'sha256' ? 'blake3' : 'sha256', undefined, 'md5']) {
            assert.ok(!checks.provesLeaf({ ...tree, hash: other as never }, root, entry));
          }
        }
      }
    }
  });
}

test('with Poseidon2, a next key plus p proves no spent nullifier absent', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  await using client = await cluster.connect();
  const [spent, before, alias] = [field(1000), field(999), word(1000n + MODULUS)];
  await using fork = await client.fork();
  await fork.write({ nullifiers: [spent] });
  const { number, trees: parent } = await fork.commit();
  const [tree, root] = [
    client.genesis.tree('nullifiers'),
    parent.nullifiers?.root ?? assert.fail(),
  ];
  const [low = assert.fail()] = await client.at(number).get(tree.name, [before], { paths: true });
  const multiproof = await client.at(number).multiproof(tree.name, [before]);
  const forged = { ...low, leaf: { ...low.leaf, nextKey: alias } };
  for (const checks of [inNode, inBrowsers]) {
    assert.ok(checks.provesNonMembership(tree, root, before, low));
    assert.ok(!checks.provesNonMembership(tree, root, spent, forged));
    assert.ok(checks.verifyMultiproof(tree, root, { ...multiproof, leaves: [low] }));
    assert.ok(!checks.verifyMultiproof(tree, root, { ...multiproof, leaves: [forged] }));
  }

  await using next = await client.fork();
  const block = (await next.commit()).number;
  const witness = Buffer.from(await client.witness({ block, keys: { nullifiers: [before] } }));
  const trusted = { trees: client.genesis.trees, parent };
  using honest = await VerifyingView.of(witness, trusted);
  assert.equal(await honest.get(tree.name, before), undefined);
  await assert.rejects(honest.get(tree.name, alias), { code: 'invalid_argument' });
  witness.set(alias, witness.indexOf(spent));
  witness.write(await blake3(witness.subarray(0, -32)), witness.length - 32, 'hex');
  await assert.rejects(VerifyingView.of(witness, trusted), /does not hash to the root/);
});
