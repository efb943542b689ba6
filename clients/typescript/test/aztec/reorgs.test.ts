// Adapters on one cluster whose sources lag behind reorgs.

import assert from 'node:assert/strict';
import { after, describe, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { BlockNumber } from '@aztec/foundation/branded-types';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import { BlockHeader } from '@aztec/stdlib/tx';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import { blockLeaves } from '../../src/aztec/block.js';
import { ForkwoodWorldState } from '../../src/aztec/index.js';
import { type ExecutorView, ForkwoodError } from '../../src/index.js';
import { BlockMaker, type Built, execute, openNative, stopHasher } from '../support/aztec.js';
import { LocalCluster, until } from '../support/cluster.js';
import {
  type Block,
  CASES,
  type Node,
  poll,
  pollPastHolds,
  simulate,
} from '../support/lagging-nodes.js';
import { LATE_CASES } from '../support/late-changes.js';
import { LEAP_CASES } from '../support/lost-voters.js';
import { Network } from '../support/proxy.js';

after(stopHasher);

function nodeOf<State extends MerkleTreeAdminDatabase>(state: State) {
  const node: Node<Built> = {
    height: async () => (await state.getStatusSummary()).unfinalizedBlockNumber,
    hashAt: async (height) => {
      const leaf = await state.getCommitted().getLeafValue(MerkleTreeId.ARCHIVE, BigInt(height));
      return leaf?.toBuffer().toString('hex');
    },
    unwind: (height) => state.unwindBlocks(BlockNumber(height)),
    sync: ({ block, messages }) => state.handleL2BlockAndMessages(block, messages),
    stop: () => state.close(),
    retire: () => state.close(),
  };
  return { ...node, state };
}

async function rigFor(context: TestContext, ...more: string[]) {
  const voters = more.includes('--voters') ? [] : ['--voters', '1'];
  const cluster = await LocalCluster.start(...voters, '--profile', 'aztec', ...more);
  const [client, native] = [await cluster.connect(), nodeOf(await openNative())];
  const [maker, started] = [new BlockMaker('reorgs'), [native as Node<Built>]];
  context.after(async () => {
    await Promise.all([client.close(), ...started.map((node) => node.stop())]);
    await cluster[Symbol.asyncDispose]();
  });
  const start = async (name?: string, witnessOf?: number) => {
    const client = await cluster.connect();
    const node = nodeOf(await ForkwoodWorldState.open(client, { witnessOf, name }));
    started.push(node);
    return { ...node, client };
  };
  const startBehind = async ({ client }: Network) => {
    let changes = 0;
    const counted = <T, Args extends unknown[]>(change: (...args: Args) => Promise<T>) => {
      return (...args: Args) => {
        changes += 1;
        return change(...args).finally(() => changes--);
      };
    };
    client.rewindIf = counted(client.rewindIf.bind(client));
    const open = client.fork.bind(client);
    client.fork = async (options) => {
      const fork = await open(options);
      return Object.assign(fork, { commitIf: counted(fork.commitIf.bind(fork)) });
    };
    return {
      ...nodeOf(await ForkwoodWorldState.open(client, { name: 'behind' })),
      isChanging: () => changes > 0,
    };
  };
  const build = async (parents: Block<Built>[], txs = 2): Promise<Block<Built>> => {
    await poll(native, parents);
    const startsCheckpoint = parents.length % 4 === 2 && txs > 0;
    const content = maker.draft(parents.length + 1, { txs, effects: [1, 2, 2], startsCheckpoint });
    await using fork = await native.state.fork();
    await execute(fork, content);
    return { hash: (await content.block.hash()).toBuffer().toString('hex'), content };
  };
  const extend = async (parents: Block<Built>[], count: number, txs?: number) => {
    const chain = [...parents];
    while (chain.length < parents.length + count) chain.push(await build(chain, txs));
    return chain;
  };
  return { cluster, client, start, startBehind, build, extend };
}

const last = (chain: Block<Built>[]) => chain.at(-1)?.content ?? assert.fail();

describe('reorgs', { concurrency: 4 }, () => {
  for (const [name, run] of Object.entries({ ...CASES, ...LATE_CASES })) {
    test(name, async (context) => run(await rigFor(context)));
  }

  for (const [name, run] of Object.entries(LEAP_CASES)) {
    test(name, async (context) => run(await rigFor(context, '--voters', '3')));
  }

  for (const seed of [1, 2, 3, 4, 5, 6]) {
    const mayReturn = seed % 2 === 0;
    test(`random lags, restarts and reorgs${mayReturn ? ' that return' : ''}, seed ${seed}`, async (context) => {
      assert.ok((await simulate(await rigFor(context), `${seed}`, mayReturn)) > 0);
    });
  }

  test('a restarted node follows a reorg, and a return, by the slots', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 4);
    const b = await extend(a.slice(0, 2), 1);
    const longer = await extend(a, 1);
    for (const chain of [a, b, longer]) {
      const node = await start();
      await poll(node, chain);
      await node.stop();
      assert.equal((await client.tip()).metadata.toString('hex', 0, 32), chain.at(-1)?.hash);
    }
  });

  test('each dropped and replaced block is `stale_base`, and its replacement syncs', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 3);
    const b = await extend(a.slice(0, 1), 1);
    const [first, late] = [await start(), await start()];
    await poll(late, a.slice(0, 1));
    for (const chain of [a, b]) await poll(first, chain);
    const tip = await client.tip();
    for (const height of [2, 2, 3, 2]) {
      await assert.rejects(late.sync(last(a.slice(0, height))), { code: 'stale_base' });
    }
    await late.sync(last(b));
    assert.deepEqual([await late.height(), await late.hashAt(2)], [2, b[1]?.hash]);
    assert.deepEqual(await client.tip(), tip);
  });

  for (const archives of [0, 1]) {
    test(`a node that missed a reorg and its return reads its head, and builds on it${archives ? ', while the archive is down' : ''}`, async (context) => {
      const { cluster, client, start, extend } = await rigFor(context, '--archives', `${archives}`);
      await cluster.operate('admin', 'history', '4');
      const a = await extend([], 4);
      const [b, longer] = [await extend(a.slice(0, 1), 3), await extend(a, 1)];
      const [first, late] = [await start(), await start()];
      await late.height();
      for (const node of [first, late]) await poll(node, a);
      const snapshot = late.state.getSnapshot(4);
      await snapshot.getStateReference();
      await pollPastHolds(client, first, b);
      await poll(first, a);
      if (archives) await cluster.signal(2, 'SIGKILL');
      assert.equal(await late.hashAt(4), a[3]?.hash);
      assert.ok((await snapshot.getStateReference()).equals(last(a).block.header.state));
      assert.equal(await late.height(), 4);
      await using fork = await late.state.fork();
      await execute(fork, last(longer));
      assert.deepEqual(await fork.commit(), await client.tip());
    });
  }

  test("a late node's orphan at the tip lets no other bring pruned blocks back", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const [early, pruned] = [await extend([], 1), await extend([], 2)];
    const [first, late, later] = [await start(), await start(), await start()];
    for (const node of [first, late]) await poll(node, pruned.slice(0, 1));
    await pollPastHolds(client, first, []);
    await poll(later, early);
    const tip = await client.tip();
    await assert.rejects(poll(late, pruned), { code: 'stale_base' });
    assert.deepEqual(await client.tip(), tip);
  });

  test('blocks without a slot are built on, and dropped only by a witness', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 2);
    const [b, c] = [await extend([], 1), await extend(a.slice(0, 1), 1)];
    await using fork = await client.fork();
    const { block, messages } = last(a.slice(0, 1));
    const hash = (await block.hash()).toBuffer();
    await fork.write(blockLeaves(block, messages, hash));
    await fork.commit(hash);
    const node = await start();
    await assert.rejects(poll(node, b), { code: 'stale_base', message: /rewind --from 1 --to 0/ });
    for (const chain of [a, c, b]) await poll(node, chain);
    assert.equal((await client.tip()).height, 1);
  });

  test("a builder's own commit is no sign that its source has had the block", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const chain = await extend([], 3);
    const builder = await start();
    await poll(builder, chain.slice(0, 2));
    await using fork = await builder.state.fork();
    await execute(fork, last(chain));
    const tip = await fork.commit();
    await poll(builder, chain.slice(0, 2));
    assert.deepEqual([await builder.height(), await client.tip()], [2, tip]);
  });

  test("a builder's commit does not land after a rewind back to its base", async (context) => {
    const { cluster, client, startBehind, extend } = await rigFor(context);
    const [a, b] = [await extend([], 1), await extend([], 1)];
    await using network = await Network.before(cluster, { retryMs: 1000, resumeMs: 1000 });
    const node = await startBehind(network);
    const fork = await node.state.fork();
    await execute(fork, last(a));
    const held = network.holdRequest(node.isChanging);
    await assert.rejects(fork.commit(), { code: 'outcome_unknown' });
    network.down = false;
    await until(() => network.client.tip().then(Boolean, () => false));
    await poll(node, b);
    await client.rewind(1, 0);
    await (await held)();
    assert.equal((await client.tip()).height, 0);
  });

  test("a builder's commit wins though another node starts while it is on its way", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const builder = await start();
    await using fork = await builder.state.fork();
    await execute(fork, last(await extend([], 1)));
    const holdHead = builder.client.holdHead.bind(builder.client);
    builder.client.holdHead = (hold) => {
      builder.client.holdHead = holdHead;
      return holdHead(hold).finally(() => start());
    };
    assert.deepEqual(await fork.commit(), await client.tip());
  });

  test("a builder's commit loses if another block comes and goes while it is on its way", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const [a, b] = [await extend([], 1), await extend([], 1)];
    const [builder, other] = [await start(), await start()];
    await using fork = await builder.state.fork();
    await execute(fork, last(a));
    const holdHead = builder.client.holdHead.bind(builder.client);
    builder.client.holdHead = (hold) => {
      builder.client.holdHead = holdHead;
      return holdHead(hold).finally(() => poll(other, b).then(() => poll(other, [])));
    };
    await assert.rejects(fork.commit(), { code: 'stale_base' });
    assert.equal((await client.tip()).height, 0);
  });

  /** A node that has synced all but the last block, and has committed the fork that built that. */
  async function built(node: { state: ForkwoodWorldState } & Node<Built>, chain: Block<Built>[]) {
    await poll(node, chain.slice(0, -1));
    const fork = await node.state.fork();
    await execute(fork, last(chain));
    await fork.commit();
    return fork;
  }

  test('a builder whose block loses to one of an earlier slot drops it, unless it is held', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const common = await extend([], 1);
    const [b, a] = [await extend(common, 2), await extend(common, 1)];
    const [builder, other] = [await start(), await start()];
    await using _fork = await built(builder, a);
    await other.height();
    await assert.rejects(poll(builder, b), /holds block 2/);
    await poll(other, common);
    for (const node of [builder, other]) await poll(node, b);
    assert.equal((await client.tip()).height, 3);
  });

  for (const how of ['has restarted', 'never heard of its commit', 'was built upon']) {
    const isKnownIssue = how === 'has restarted';
    test(`${isKnownIssue ? 'expected to fail: ' : ''}a builder whose block loses drops it, though it ${how}`, async (context) => {
      const { client, start, extend } = await rigFor(context);
      const common = await extend([], 1);
      const [b, a] = [await extend(common, 3), await extend(common, 2)];
      let builder = await start('builder');
      await poll(builder, common);
      await using fork = await builder.state.fork();
      await execute(fork, last(a.slice(0, 2)));
      if (how === 'never heard of its commit') {
        const view: ExecutorView = Reflect.get(fork, 'view');
        const commitIf = view.commitIf.bind(view);
        const unknown = new ForkwoodError('outcome_unknown', 'the reply was lost');
        view.commitIf = (...args) => commitIf(...args).then(() => Promise.reject(unknown));
        await assert.rejects(fork.commit(), unknown);
      } else await fork.commit();
      if (how === 'has restarted') {
        await builder.stop();
        builder = await start('builder');
      }
      if (how === 'was built upon') {
        const second = await start();
        await built(second, a);
        await second.unwind(1);
        await assert.rejects(poll(builder, b), /source may lag/);
        await poll(second, b.slice(0, 2));
      }
      if (isKnownIssue)
        return assert.rejects(poll(builder, b), /follows the reorg, run `forkwood rewind/);
      await poll(builder, b);
      assert.equal((await client.tip()).height, 4);
    });
  }

  test("a builder's block that has won stays, though it restarts behind that", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const common = await extend([], 1);
    const [orphan, won] = [await extend(common, 1), await extend(common, 1)];
    const builder = await start('builder');
    await built(builder, won);
    await builder.stop();
    await poll(await start('builder'), common);
    await assert.rejects(poll(await start(), orphan), /source may lag/);
    assert.equal((await client.tip()).number, 2);
  });

  test('an adapter that only commits holds its block, which stays once it has gone', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const [earlier, a, later] = [await extend([], 1), await extend([], 1), await extend([], 1)];
    const [builder, other] = [await start('builder'), await start()];
    await using fork = await builder.state.fork();
    await execute(fork, last(a));
    const tip = await fork.commit();
    await assert.rejects(poll(other, later), /waits for "builder"/);
    await builder.stop();
    await assert.rejects(poll(other, earlier), /source may lag/);
    assert.deepEqual(await client.tip(), tip);
  });

  test('a block that is dropped just before it is held is not synced', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const [node, chain] = [await start(), await extend([], 2)];
    await poll(node, chain.slice(0, 1));
    const holdHead = node.client.holdHead.bind(node.client);
    let rewound: Promise<unknown> | undefined;
    node.client.holdHead = async (hold) => {
      if (hold.head === 2) rewound ??= client.rewind(2, 1);
      await rewound;
      return holdHead(hold);
    };
    await assert.rejects(poll(node, chain), /just dropped/);
    assert.equal(await node.height(), 1);
  });

  test('a builder whose source lags behind the commits of others drops nothing', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const [orphan, chain] = [await extend([], 1), await extend([], 2)];
    const first = await start();
    await poll(first, chain.slice(0, 1));
    await first.stop();
    const builder = await start();
    await using _fork = await built(builder, chain);
    await assert.rejects(poll(builder, orphan), /source may lag/);
    assert.equal((await client.tip()).height, 2);
  });

  test("a builder's commit, new or repeated, does not undo its unwind", async (context) => {
    const { start, extend } = await rigFor(context);
    const [builder, chain] = [await start(), await extend([], 3)];
    await using fork = await built(builder, chain.slice(0, 2));
    await using child = await builder.state.fork();
    await execute(child, last(chain));
    await builder.unwind(1);
    for (const each of [fork, child]) {
      await each.commit();
      assert.equal(await builder.height(), 1);
    }
  });

  test('a fork is committed only on the parent that its header names, and found only there', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 2, 0);
    const node = await start();
    await poll(node, await extend([], 1, 0));
    const { block, messages } = last(a);
    const misnumbered = BlockHeader.empty({ state: block.header.state });
    misnumbered.globalVariables.blockNumber = BlockNumber(3);
    for (const header of [block.header, misnumbered]) {
      await using fork = await node.state.fork();
      await fork.updateArchive(header);
      await assert.rejects(fork.commit(), { code: 'stale_base', message: /parent/ });
    }
    assert.equal((await client.tip()).height, 1);

    // As an adapter of 0.4.0 could leave it.
    await using misplaced = await client.fork();
    const hash = (await block.hash()).toBuffer();
    await misplaced.write(blockLeaves(block, messages, hash));
    await misplaced.commit(hash);
    for (const each of [node, await start()]) {
      await assert.rejects(each.sync(last(a)), { code: 'stale_base' });
    }
  });

  test('two nodes with one name each hold their own head', async (context) => {
    const { start, extend } = await rigFor(context);
    const [a, b] = [await extend([], 2), await extend([], 1)];
    const [first, second] = [await start('twin'), await start('twin')];
    for (const node of [first, second]) await poll(node, a.slice(0, 1));
    await poll(first, a);
    await assert.rejects(poll(second, b), /holds block 2/);
  });

  test('so do two that start together', async (context) => {
    const { client, start } = await rigFor(context);
    await (await client.fork()).commit();
    const twins = [await start('twin'), await start('twin')];
    let asked = 0;
    for (const { client } of twins) {
      const holdHead = client.holdHead.bind(client);
      client.holdHead = async (hold) => {
        const marks = await holdHead(hold);
        asked++;
        await until(() => asked >= 2);
        return marks;
      };
    }
    await Promise.all(twins.map((twin) => twin.height()));
    await until(async () => asked > 10 || (await client.heldHeads()).length === 2);
    assert.equal((await client.heldHeads()).length, 2);
  });

  /** Two rival chains, and runs of one node that die with their first hold on its way. */
  async function rigForLateHolds(context: TestContext) {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 2);
    const b = await extend(a.slice(0, 1), 2);
    const filler = await start();
    await poll(filler, a);
    await filler.stop();
    const holdOfDeadRun = async () => {
      const dead = await start('node');
      const stalled: Parameters<typeof client.holdHead>[0][] = [];
      dead.client.holdHead = async (hold) => {
        if (hold.seq === 0) return client.holdHead(hold);
        stalled.push(hold);
        throw new Error('killed');
      };
      await assert.rejects(dead.height(), /killed/);
      await dead.stop();
      return stalled[0] ?? assert.fail();
    };
    return { client, start, a, b, holdOfDeadRun };
  }

  test('the late hold of a dead run bars no reorg of the next', async (context) => {
    const { client, start, a, b, holdOfDeadRun } = await rigForLateHolds(context);
    // The first leaps are random, so the dead run's is the larger in half of the rounds.
    for (let round = 0; round < 20; round++) {
      const late = await holdOfDeadRun();
      const next = await start('node');
      await poll(next, a);
      assert.ok((await client.holdHead(late)).seq > late.seq);
      await poll(next, b);
      await next.stop();
    }
  });

  // A known issue. With its fix, the next run keeps the name's id.
  test('expected to fail: nor does one that arrives just before its first', async (context) => {
    const { client, start, a, b, holdOfDeadRun } = await rigForLateHolds(context);
    for (let round = 0; round < 40; round++) {
      const late = await holdOfDeadRun();
      const next = await start('node');
      next.client.holdHead = async (hold) => {
        if (hold.seq > 0) await client.holdHead(late);
        return client.holdHead(hold);
      };
      await poll(next, a);
      if ((await client.holdHead(late)).seq === late.seq)
        return assert.rejects(poll(next, b), { code: 'stale_base', message: /waits for "node"/ });
      await next.stop();
    }
    assert.fail('the known issue is gone');
  });

  test('a hold outlasts a long pause of the leader', async (context) => {
    const { cluster, client, start, extend } = await rigFor(context);
    const node = await start();
    await poll(node, await extend([], 2));
    await node.stop();
    // The test holds the head itself, so that no renewal overtakes the rewind.
    const { version } = await client.holdHead({
      id: Buffer.alloc(16, 1),
      seq: 1,
      head: 2,
      name: '',
    });
    await cluster.signal(1, 'SIGSTOP');
    await sleep(11_000);
    await cluster.signal(1, 'SIGCONT');
    await assert.rejects(client.rewindIf(version, 2, 1), { code: 'not_committed' });
  });

  test('a node whose certificate was refused for a while renews its hold again', async (context) => {
    const node = await (await rigFor(context)).start();
    await node.height();
    let renewals = 0;
    node.client.holdHead = async () => {
      renewals++;
      throw new ForkwoodError('permission_denied', 'the certificate has expired');
    };
    const deadline = Date.now() + 30_000;
    await until(() => renewals > 1 || Date.now() > deadline);
    assert.ok(renewals > 1);
  });

  test('a node that never syncs follows the tip, though its head has had to move', async (context) => {
    const { cluster, start, extend } = await rigFor(context);
    await cluster.operate('admin', 'history', '2');
    const chain = await extend([], 7);
    const [first, builder, reader] = [await start(), await start(), await start()];
    for (const node of [builder, reader]) await node.height();
    await using fork = await builder.state.fork();
    await execute(fork, last(chain.slice(0, 1)));
    await fork.commit();
    await poll(first, chain.slice(0, 2));
    assert.equal(await builder.hashAt(2), chain[1]?.hash);
    await poll(first, chain.slice(0, 6));
    assert.equal(await reader.height(), 6);
    await poll(first, chain);
    assert.equal(await reader.hashAt(7), chain[6]?.hash);
  });

  test("a block is not committed on another branch's parent with the same state", async (context) => {
    const { client, start, extend } = await rigFor(context);
    const a = await extend([], 2, 0);
    await poll(await start(), await extend([], 1, 0));
    await assert.rejects((await start()).sync(last(a)), { code: 'stale_base', message: /parent/ });
    assert.equal((await client.tip()).height, 1);
  });

  test("a fork is of the node's own branch, though a reorg lands during the call", async (context) => {
    const { start, extend } = await rigFor(context);
    const a = await extend([], 3);
    const b = await extend(a.slice(0, 1), 1);
    const [node, other] = [await start(), await start()];
    for (const each of [node, other]) await poll(each, a);
    const canonicalAt = node.client.canonicalAt.bind(node.client);
    node.client.canonicalAt = (height) => {
      node.client.canonicalAt = canonicalAt;
      return canonicalAt(height).finally(() => pollPastHolds(other.client, other, b));
    };
    await using fork = await node.state.fork(BlockNumber(2));
    const hash = await fork.getLeafValue(MerkleTreeId.ARCHIVE, 2n);
    assert.equal(hash?.toBuffer().toString('hex'), a[1]?.hash);
  });

  test('no node unwinds a finalized block, or finalizes or reads one that it lacks', async (context) => {
    const { client, start, extend } = await rigFor(context);
    const orphan = await extend([], 3);
    const chain = await extend(orphan.slice(0, 2), 4);
    const [first, behind, stale] = [await start(), await start(), await start()];
    for (const node of [stale, first]) await poll(node, orphan);
    await pollPastHolds(client, first, chain);
    await poll(behind, chain.slice(0, 3));
    await first.state.setFinalized(BlockNumber(4));

    const restarted = await start();
    await assert.rejects(restarted.unwind(3), { message: /block 4 is finalized/ });
    assert.equal(await restarted.height(), 6);
    const lacked = { code: 'block_not_found' };
    await assert.rejects(behind.state.setFinalized(BlockNumber(6)), lacked);
    await assert.rejects(behind.state.fork(BlockNumber(4)), lacked);
    await assert.rejects(behind.state.getSnapshot(4).getStateReference(), lacked);
    assert.equal((await client.chain()).finalized.height, 4);

    assert.equal((await stale.state.getStatusSummary()).finalizedBlockNumber, 2);
    await assert.rejects(stale.state.setFinalized(BlockNumber(3)), { code: 'stale_base' });
    await poll(stale, chain);
  });
});
