// What the adapter does beyond Aztec's own world state, because many nodes share one cluster.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { BlockNumber } from '@aztec/foundation/branded-types';
import { Fr } from '@aztec/foundation/curves/bn254';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import { BlockHeader } from '@aztec/stdlib/tx';
import { ServerWorldStateSynchronizer } from '@aztec/world-state';
import { ForkwoodWorldState } from '../../src/aztec/index.js';
import { BlockMaker, type Built, execute, stopHasher } from '../support/aztec.js';
import { forkwood, LocalCluster } from '../support/cluster.js';

const cluster = await LocalCluster.start('--profile', 'aztec');
const client = await cluster.connect();
const node = await ForkwoodWorldState.open(client);
const maker = new BlockMaker('shared cluster');
after(async () => {
  await Promise.all([node.close(), stopHasher()]);
  await cluster[Symbol.asyncDispose]();
});

const draft = async () => maker.draft((await client.tip()).height + 1, { txs: 3 });
const sync = (on: ForkwoodWorldState, { block, messages }: Built) =>
  on.handleL2BlockAndMessages(block, messages);

async function build(): Promise<Built> {
  const built = await draft();
  await using fork = await node.fork();
  await execute(fork, built);
  return built;
}

test('nodes that sync the same block at once make one block, and a rival is refused', async () => {
  const other = await ForkwoodWorldState.open(await cluster.connect());
  const [built, rival] = [await build(), await build()];
  await Promise.all([sync(node, built), sync(other, built), sync(other, built)]);
  await assert.rejects(sync(other, rival), { code: 'stale_base' });
  assert.equal((await client.tip()).height, built.block.number);
  await other.close();
});

test('the fork that built a block becomes that block', async () => {
  const built = await draft();
  await using fork = await node.fork();
  await assert.rejects(fork.commit(), { code: 'invalid_argument', message: /holds 0 blocks/ });
  await execute(fork, built);
  const header = await fork.commit();
  await sync(node, built);
  assert.deepEqual(await client.tip(), header);
  assert.ok((await node.getCommitted().getStateReference()).equals(built.block.header.state));
});

test('a commit takes nothing that follows the block, and can be asked for again', async () => {
  await using fork = await node.fork();
  await execute(fork, await draft());
  await fork.createCheckpoint();
  await fork.appendLeaves(MerkleTreeId.NOTE_HASH_TREE, maker.frs(1));
  await assert.rejects(fork.commit(), { code: 'invalid_argument', message: /root of tree/ });
  await fork.revertCheckpoint();
  await fork.createCheckpoint();
  await fork.appendLeaves(MerkleTreeId.L1_TO_L2_MESSAGE_TREE, [Fr.ZERO]);
  await assert.rejects(fork.commit(), { code: 'invalid_argument', message: /size of tree/ });
  await fork.revertCheckpoint();
  const [block, again] = await Promise.all([fork.commit(), fork.commit()]);
  assert.deepEqual([again, await client.tip()], [block, block]);
});

test('a node whose source lags drops no block, and one that is overtaken syncs each', async () => {
  const built = await build();
  await sync(node, built);
  const tip = await client.tip();
  const lagging = await ForkwoodWorldState.open(await cluster.connect());
  const latest = async () => (await lagging.getStatusSummary()).unfinalizedBlockNumber;
  await lagging.unwindBlocks(BlockNumber(tip.height - 1));
  assert.deepEqual([await latest(), await client.tip()], [tip.height - 1, tip]);
  assert.ok(!(await lagging.getCommitted().getStateReference()).equals(built.block.header.state));
  await sync(node, await build());
  await sync(lagging, built);
  assert.equal(await latest(), tip.height);
  await lagging.close();
});

test('a reorg unwinds the cluster once, whichever node sees it first', async () => {
  const [dropped, replacement] = [await build(), await build()];
  const parent = BlockNumber(dropped.block.number - 1);
  const open = async () => ForkwoodWorldState.open(await cluster.connect());
  await sync(node, dropped);
  const before = await client.tip();
  const [restarted, stale] = [await open(), await open()];
  await Promise.all([restarted.unwindBlocks(parent), stale.unwindBlocks(parent)]);
  await assert.rejects(sync(restarted, replacement), { code: 'stale_base', message: /holds/ });
  await node.unwindBlocks(parent);
  await sync(restarted, replacement);
  // This node's source has yet to see the reorg.
  const replaced = await client.tip();
  await assert.rejects(sync(stale, dropped), { code: 'stale_base' });
  assert.deepEqual(await client.tip(), replaced);
  await sync(node, replacement);
  const tip = await client.tip();
  assert.deepEqual([tip.number, tip.parent], [before.number + 1, before.parent]);
  assert.ok((await node.getCommitted().getStateReference()).equals(replacement.block.header.state));
  await Promise.all([restarted.close(), stale.close()]);
});

test('calls that wait for the same call do not overtake each other', async () => {
  await using fork = await node.fork();
  const { size } = await fork.getTreeInfo(MerkleTreeId.NOTE_HASH_TREE);
  const archived = fork.updateArchive(BlockHeader.empty({ state: await fork.getStateReference() }));
  const notes = maker.frs(8);
  const next = notes.values();
  const append = async (hops: number) => {
    await archived;
    for (let hop = 0; hop < hops; hop++) await undefined;
    await fork.appendLeaves(MerkleTreeId.NOTE_HASH_TREE, [next.next().value ?? assert.fail()]);
  };
  await Promise.all(notes.map((_, hops) => append(hops)));
  const places = await fork.findLeafIndices(MerkleTreeId.NOTE_HASH_TREE, notes);
  assert.deepEqual(
    places,
    notes.map((_, at) => size + BigInt(at)),
  );
});

test('an imported chain goes on with its next block', async () => {
  const { height } = await client.tip();
  const csv = join(cluster.dir, 'csv');
  await forkwood('export', '--cluster', cluster.configPath, '--to', csv);
  await using imported = await LocalCluster.imported(csv);
  const state = await ForkwoodWorldState.open(await imported.connect());
  const built = await build();
  const { summary } = await sync(state, built);
  assert.deepEqual(
    [summary.unfinalizedBlockNumber, summary.oldestHistoricalBlock],
    [height + 1, height],
  );
  assert.ok(
    (await state.getSnapshot(height + 1).getStateReference()).equals(built.block.header.state),
  );
  await assert.rejects(state.getSnapshot(height - 1).getStateReference(), { code: 'block_pruned' });
  await state.close();
});

test('a snapshot and a fork stay with their block through a reorg', async () => {
  const dropped = await build();
  const snapshot = node.getSnapshot(dropped.block.number);
  await assert.rejects(snapshot.getStateReference(), { code: 'block_not_found' });
  await sync(node, dropped);
  await snapshot.getStateReference();
  await using fork = await node.fork();
  await node.unwindBlocks(BlockNumber(dropped.block.number - 1));
  await sync(node, await build());
  for (const view of [snapshot, fork]) {
    assert.ok((await view.getStateReference()).equals(dropped.block.header.state));
  }
});

test('calls that take several round trips keep their place in the order', async () => {
  await using fork = await node.fork();
  const notes = maker.frs(1);
  await fork.appendLeaves(MerkleTreeId.NOTE_HASH_TREE, notes);
  const before = await fork.findSiblingPaths(MerkleTreeId.NOTE_HASH_TREE, notes);
  const { size } = await fork.getTreeInfo(MerkleTreeId.ARCHIVE);
  const state = await fork.getStateReference();
  const [paths, , , archive] = await Promise.all([
    fork.findSiblingPaths(MerkleTreeId.NOTE_HASH_TREE, notes),
    fork.updateArchive(BlockHeader.empty({ state })),
    fork.appendLeaves(MerkleTreeId.NOTE_HASH_TREE, maker.frs(1)),
    fork.getTreeInfo(MerkleTreeId.ARCHIVE),
  ]);
  assert.deepEqual(paths, before);
  assert.equal(archive.size, size + 1n);
});

test("Aztec's own synchronizer drives it", async () => {
  const built = await build();
  type Needs = ConstructorParameters<typeof ServerWorldStateSynchronizer>;
  const source = { getL1ToL2Messages: async () => built.messages } as unknown as Needs[1];
  const synchronizer = new ServerWorldStateSynchronizer(node, source, {
    worldStateCheckpointHistory: 0,
  } as Needs[2]);
  const { number } = built.block;
  const parent = { number: BlockNumber(number - 1), hash: '' };
  type Event = Parameters<typeof synchronizer.handleBlockStreamEvent>[0];
  await synchronizer.handleBlockStreamEvent({ type: 'blocks-added', blocks: [built.block] });
  assert.equal((await client.tip()).height, number);
  await synchronizer.handleBlockStreamEvent({ type: 'chain-pruned', block: parent } as Event);
  await synchronizer.handleBlockStreamEvent({ type: 'chain-finalized', block: parent });
  const { tip, finalized } = await client.chain();
  assert.deepEqual([tip.height, finalized.height], [parent.number, parent.number]);
});

test("a fork that is asked for the C++ simulator's handle says why it has none, and stops", async () => {
  await using fork = await node.fork();
  await fork.createCheckpoint();
  const why = { message: /C\+\+ simulator.*use its TypeScript simulator/ };
  assert.throws(() => Reflect.get(fork.getRevision(), 'handle'), why);
  await assert.rejects(fork.revertCheckpoint(), why);
});

test("a renamed copy of Aztec's genesis is refused without its padding", async () => {
  const text = await readFile(join(cluster.dir, 'node-1/genesis.toml'), 'utf8');
  const genesis = join(cluster.dir, 'renamed.toml');
  const renamed = text.replace('name = "aztec"', 'name = "own"');
  await writeFile(genesis, renamed.replace(/^aztec_padding.*/m, ''));
  await using other = await LocalCluster.start('--voters', '1', '--genesis', genesis);
  await using stranger = await other.connect();
  await assert.rejects(ForkwoodWorldState.open(stranger), { message: /aztec_padding/ });
});

for (const profile of ['ledgerline', 'aztec-5']) {
  test(`a cluster of the profile ${profile} is refused`, async () => {
    await using other = await LocalCluster.start('--voters', '1', '--profile', profile);
    await using stranger = await other.connect();
    await assert.rejects(ForkwoodWorldState.open(stranger), {
      code: 'invalid_argument',
      message: /aztec profile/,
    });
  });
}

test('a cluster with another hash is refused', async () => {
  await using other = await LocalCluster.start(
    '--voters',
    '1',
    '--profile',
    'aztec',
    '--hash',
    'blake3',
  );
  await using stranger = await other.connect();
  await assert.rejects(ForkwoodWorldState.open(stranger), {
    code: 'invalid_argument',
    message: /the hash blake3.*only poseidon2/,
  });
});

test('a fork outlives the crash of its server', async () => {
  await using lone = await LocalCluster.start('--voters', '1', '--profile', 'aztec');
  const node = await ForkwoodWorldState.open(await lone.connect());
  const [fork, built] = [await node.fork(), await maker.draft(1, { txs: 3 })];
  await execute(fork, built);
  await lone.signal(1, 'SIGKILL');
  await lone.up();
  assert.equal((await fork.commit()).height, built.block.number);
  assert.ok((await node.getCommitted().getStateReference()).equals(built.block.header.state));
  await node.close();
});
