// An Aztec node whose rewind or commit is held up on its way, while its source moves on. The adapter
// and the socket are held to the same cases.

import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { until } from './cluster.js';
import { type Case, lettered, type Rig } from './lagging-nodes.js';
import { Network } from './proxy.js';

const HASTY = { retryMs: 1000, resumeMs: 1000 };

/** A node has followed one chain, and its first change for the next is still on its way. */
async function inDoubt<T>(rig: Rig<T>, before: string, next: string) {
  const { follows, clusterIs } = lettered(rig);
  const network = await Network.before(rig.cluster, HASTY);
  const node = await rig.startBehind(network);
  await follows(node, before);
  const held = network.holdRequest(node.isChanging);
  await assert.rejects(follows(node, next));
  network.down = false;
  await until(() => node.height().then(Boolean, () => false));
  return {
    follows: (source: string) => follows(node, source),
    clusterIs,
    deliver: await held,
    [Symbol.asyncDispose]: () => network[Symbol.asyncDispose](),
  };
}

/** Likewise, but the node is stopped while its link is down. */
async function stopped<T>(rig: Rig<T>, before: string, next: string) {
  const { follows, clusterIs } = lettered(rig);
  const network = await Network.before(rig.cluster, HASTY);
  const node = await rig.startBehind(network);
  await follows(node, before);
  const held = network.holdRequest(node.isChanging);
  follows(node, next).catch(() => {});
  const deliver = await held;
  await node.stop();
  return {
    follows,
    clusterIs,
    deliver,
    [Symbol.asyncDispose]: () => network[Symbol.asyncDispose](),
  };
}

export const LATE_CASES: Record<string, Case> = {
  'a node that never heard of its rewind follows a return': async (rig) => {
    await using late = await inDoubt(rig, 'caa', 'cb');
    await late.deliver();
    await until(async () => (await rig.client.tip()).height === 1);
    await late.follows('caaa');
    await late.clusterIs('caaa');
  },

  "a node's rewind does not land once its source has returned": async (rig) => {
    await using late = await inDoubt(rig, 'caa', 'cb');
    await late.follows('caa');
    await late.deliver();
    await late.clusterIs('caa');
  },

  "a node's commit does not land after a rewind back to its base": async (rig) => {
    await using late = await inDoubt(rig, 'c', 'ca');
    await late.follows('cb');
    await rig.client.rewind(2, 1);
    await late.deliver();
    await late.clusterIs('c');
  },

  'the commit of a node that was stopped does not land after a rewind back to its base': async (
    rig,
  ) => {
    await using late = await stopped(rig, 'c', 'ca');
    await late.follows(await rig.start('behind'), 'cb');
    await rig.client.rewind(2, 1);
    await late.deliver();
    await late.clusterIs('c');
  },

  'nor does it if no node starts after that one has stopped': async (rig) => {
    const other = await rig.start('other');
    await using late = await stopped(rig, 'c', 'ca');
    await late.follows(other, 'cb');
    await rig.client.rewind(2, 1);
    await late.deliver();
    await late.clusterIs('c');
  },

  'a node that starts again bars the commit that it had sent': async (rig) => {
    await using late = await stopped(rig, 'c', 'ca');
    await (await rig.start('behind')).height();
    await late.deliver();
    await late.clusterIs('c');
  },

  'a node that starts again bars the rewind that it had sent': async (rig) => {
    await using late = await stopped(rig, 'caa', 'cb');
    await (await rig.start('behind')).height();
    await late.deliver();
    await late.clusterIs('caa');
  },

  'a node that is cut off holds up a reorg until an operator does as the refusal says': async (
    rig,
  ) => {
    const other = await rig.start('other');
    await using late = await stopped(rig, 'ca', 'caa');
    await late.follows(other, 'ca');
    // Longer than a hold lasted in 0.4.0.
    await sleep(11_000);
    await assert.rejects(
      late.follows(other, 'cb'),
      /behind" of .*`forkwood rewind --from 2 --to 1`/,
    );
    await late.clusterIs('ca');
    await rig.client.rewind(2, 1);
    await late.follows(other, 'cb');
    await late.clusterIs('cb');
  },

  'the hold of a node that is stopped outlasts a restore': async (rig) => {
    const other = await rig.start('other');
    await using late = await stopped(rig, 'ca', 'caa');
    await late.follows(other, 'ca');
    await rig.cluster.restore();
    await assert.rejects(late.follows(other, 'cb'), /holds block 2/);
    await late.clusterIs('ca');
  },

  'a node that was cut off takes its hold over when it starts again': async (rig) => {
    const other = await rig.start('other');
    await using late = await stopped(rig, 'ca', 'caa');
    await late.follows(other, 'ca');
    const restarted = await rig.start('behind');
    await assert.rejects(late.follows(other, 'cb'), /holds block 2/);
    await late.follows(restarted, 'c');
    await late.follows(other, 'cb');
    await late.clusterIs('cb');
  },

  'a node has not synced a block that it could not hold': async (rig) => {
    const { follows } = lettered(rig);
    const [first, node] = [await rig.start('first'), await rig.start('node')];
    await node.height();
    await follows(first, 'c');
    const hold = (id: number, head?: number) =>
      rig.client.holdHead({ id: Buffer.alloc(16, id), seq: 1, head, name: '' });
    // With the first node's, these are all that the identity may have.
    for (let id = 1; id < 256; id++) await hold(id, 1);
    await assert.rejects(follows(node, 'c'), /holds 256 heads/);
    assert.equal(await node.height(), 0);
    await hold(1);
    await follows(node, 'c');
  },
};
