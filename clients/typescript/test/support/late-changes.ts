// An Aztec node whose rewind or commit is held up on its way, while its source moves on. The adapter
// and the socket are held to the same cases.

import assert from 'node:assert/strict';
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

  'a node that is cut off holds up a reorg only until its hold has run out': async (rig) => {
    const other = await rig.start('other');
    await using late = await stopped(rig, 'ca', 'caa');
    await late.follows(other, 'ca');
    await until(() =>
      late.follows(other, 'cb').then(
        () => true,
        () => false,
      ),
    );
    await late.clusterIs('cb');
  },
};
