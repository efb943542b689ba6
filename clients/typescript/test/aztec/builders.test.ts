// Two adapters, of which one builds or stalls while the other syncs.

import assert from 'node:assert/strict';
import { after, type TestContext, test } from 'node:test';
import { BlockNumber } from '@aztec/foundation/branded-types';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import { ForkwoodWorldState } from '../../src/aztec/index.js';
import { Client } from '../../src/index.js';
import { BlockMaker, type Built, execute, stopHasher } from '../support/aztec.js';
import { LocalCluster } from '../support/cluster.js';

const maker = new BlockMaker('known issues');
after(stopHasher);

const WAITS = /run `forkwood rewind --from 2 --to 1`/;

const sync = (on: ForkwoodWorldState, { block, messages }: Built) =>
  on.handleL2BlockAndMessages(block, messages);

/** An admin's node and one of `role`, which have both synced block 1. */
async function twoNodes(context: TestContext, role: string, ...args: string[]) {
  const cluster = await LocalCluster.start('--voters', '1', '--profile', 'aztec', ...args);
  const client = await cluster.connect();
  const admin = await ForkwoodWorldState.open(client);
  const other = await ForkwoodWorldState.open(
    await Client.connect(await cluster.issue('other', role)),
  );
  context.after(async () => {
    await Promise.allSettled([admin.close(), other.close()]);
    await cluster[Symbol.asyncDispose]();
  });
  const { built } = await build(admin, 1);
  for (const node of [admin, other]) await sync(node, built);
  return { admin, other, client, cluster };
}

async function build(on: ForkwoodWorldState, height: number) {
  const [built, fork] = [await maker.draft(height, { txs: 1 }), await on.fork()];
  await execute(fork, built);
  return { built, fork };
}

/** A committer has built block 2, and its source has then given it a rival of an earlier slot. */
async function losingCommitter(context: TestContext) {
  const { admin, other: builder, client } = await twoNodes(context, 'committer');
  const [orphan, rival] = [(await build(admin, 2)).built, (await build(admin, 2)).built];
  const own = await build(builder, 2);
  await own.fork.commit();
  await builder.unwindBlocks(BlockNumber(1));
  await assert.rejects(sync(admin, rival), WAITS);
  await assert.rejects(sync(builder, rival), { code: 'permission_denied' });
  return { admin, builder, client, orphan, rival, own: own.built };
}

test("a committer's block that loses halts no node", async (context) => {
  const { admin, builder, client, orphan, rival } = await losingCommitter(context);
  await assert.rejects(sync(admin, orphan), WAITS);
  for (const node of [admin, builder]) await sync(node, rival);
  assert.equal((await client.tip()).number, 3);
});

// A known issue. Its fix makes the sync succeed.
test('expected to fail: nor does it if its parent is final', async (context) => {
  const { admin, client, rival } = await losingCommitter(context);
  await client.finalize(1);
  await assert.rejects(sync(admin, rival), WAITS);
});

test("a committer's block that wins after all stays, whatever a stale server lists", async (context) => {
  const { admin, builder, client, rival, own } = await losingCommitter(context);
  const stale = await client.heldHeads();
  client.heldHeads = async () => stale;
  await sync(builder, own);
  await assert.rejects(sync(admin, rival), /holds block 2/);
  await builder.close();
  await assert.rejects(sync(admin, rival), WAITS);
});

test('a fork does not commit after a later block has come and gone', async (context) => {
  const { admin, other: builder } = await twoNodes(context, 'admin');
  const [own, rival] = [await build(builder, 2), await build(admin, 2)];
  await sync(admin, rival.built);
  await admin.unwindBlocks(BlockNumber(1));
  await assert.rejects(own.fork.commit(), { code: 'stale_base' });
});

for (const archives of [0, 1]) {
  test(`a node that falls a window behind keeps its tip, and catches up${archives ? ', while the archive is down' : ''}`, async (context) => {
    const options = ['--history-blocks', '2', '--archives', `${archives}`];
    const { admin, other: stalled, cluster } = await twoNodes(context, 'admin', ...options);
    if (archives) await cluster.signal(2, 'SIGKILL');
    const missed: Built[] = [];
    for (let height = 2; height <= 6; height++) {
      const { built } = await build(admin, height);
      await sync(admin, built);
      missed.push(built);
    }
    assert.equal((await stalled.getStatusSummary()).unfinalizedBlockNumber, 1);
    const hashAt = (on: ForkwoodWorldState, height: bigint) =>
      on.getCommitted().getLeafValue(MerkleTreeId.ARCHIVE, height);
    assert.deepEqual(await hashAt(stalled, 1n), await hashAt(admin, 1n));
    assert.ok((await hashAt(stalled, 2n))?.isZero());
    for (const built of missed) {
      assert.equal((await sync(stalled, built)).summary.unfinalizedBlockNumber, built.block.number);
    }
  });
}
