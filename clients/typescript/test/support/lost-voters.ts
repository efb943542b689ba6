// Aztec nodes across the leap of block numbers after `admin lost`. The adapter and the socket are
// held to the same cases, on three voters.

import assert from 'node:assert/strict';
import { type Case, lettered } from './lagging-nodes.js';

const acrossTheLeap =
  (losesBlocks: boolean): Case =>
  async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const [first, second] = [await rig.start('first'), await rig.start('second')];
    const stopped = await rig.start('stopped');
    await follows(first, 'cc');
    const putBack = losesBlocks ? await rig.cluster.copyMachines() : undefined;
    for (const node of [first, second, stopped]) await follows(node, 'ccaa');
    await stopped.stop();
    await rig.cluster.loseThirdVoter(putBack);
    await clusterIs(losesBlocks ? 'cc' : 'ccaa');
    const others = [second, await rig.start('stopped'), await rig.start('new')];
    for (const node of [first, ...others]) await follows(node, 'ccaaa');
    assert.ok((await rig.client.tip()).number > 2 ** 32);
    await waits(first, 'ccb', /a client holds block/);
    for (const node of others) await follows(node, 'cc');
    for (const node of [first, ...others]) await follows(node, 'ccbb');
    await first.stop();
    await follows(await rig.start('first'), 'ccbbb');
    await clusterIs('ccbbb');
  };

export const LEAP_CASES: Record<string, Case> = {
  'nodes sync, restart and follow a reorg across the leap of `admin lost`': acrossTheLeap(false),
  'so they do if that command has lost their blocks': acrossTheLeap(true),
};
