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
};

/** Each runs, and is expected to fail. */
export const OPEN_LATE_CASES: Record<string, Case> = {
  'the commit of a node that was stopped does not land after a rewind back to its base': async (
    rig,
  ) => {
    const { follows, clusterIs } = lettered(rig);
    await using network = await Network.before(rig.cluster, HASTY);
    const node = await rig.startBehind(network);
    await follows(node, 'c');
    const held = network.holdRequest(node.isChanging);
    follows(node, 'ca').catch(() => {});
    const deliver = await held;
    await node.stop();
    await follows(await rig.start('behind'), 'cb');
    await rig.client.rewind(2, 1);
    await deliver();
    await clusterIs('c');
  },
};
