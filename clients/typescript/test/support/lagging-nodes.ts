// Aztec nodes whose sources lag behind a chain that grows and reorgs. The adapter and the socket
// are held to the same cases.

import assert from 'node:assert/strict';
import type { Client } from '../../src/index.js';
import { type LocalCluster, until } from './cluster.js';
import type { Network } from './proxy.js';
import { Random } from './random.js';

export interface Block<Content> {
  /** In hex. */
  hash: string;
  content: Content;
}

/** A world state, as Aztec's synchronizer uses it. */
export interface Node<Content> {
  height(): Promise<number>;
  hashAt(height: number): Promise<string | undefined>;
  unwind(height: number): Promise<unknown>;
  sync(content: Content): Promise<unknown>;
  stop(): Promise<unknown>;
  /** Stops it for good, which ends its hold. */
  retire(): Promise<unknown>;
}

export interface Rig<Content> {
  /** Of one voter. */
  cluster: LocalCluster;
  /** An admin of the cluster. */
  client: Client;
  /** A name that was used before is a restart. `witnessOf` is the operator's word for its source. */
  start(name: string, witnessOf?: number): Promise<Node<Content>>;
  /** A node named `behind`. It gives up soon, and says whether its next request is a rewind or a commit. */
  startBehind(network: Network): Promise<Node<Content> & { isChanging(): boolean }>;
  /** A new block, of a later slot than all before it. */
  build(parents: Block<Content>[]): Promise<Block<Content>>;
}

/** The node has refused a block and moved its head, so the synchronizer's next round differs. */
const MOVED = /this node goes on from/;

/** The synchronizer's rounds with a source that has this chain, until one ends or is stuck. */
export async function poll<T>(node: Node<T>, chain: Block<T>[]): Promise<void> {
  const height = await node.height();
  let common = Math.min(height, chain.length);
  while (common > 0 && (await node.hashAt(common)) !== chain[common - 1]?.hash) common--;
  if (common < height) await node.unwind(common);
  try {
    for (const { content } of chain.slice(common)) await node.sync(content);
  } catch (error) {
    if (!MOVED.test((error as Error).message)) throw error;
    await poll(node, chain);
  }
}

const WAITS = /this node's source may lag/;

const held = (block: number) => new RegExp(`a client holds block ${block},`);

const vouchFor = (commit: number) =>
  new RegExp(`restart this node with (FORKWOOD_WITNESS_OF=|.witnessOf: )${commit}\\b`);

/** Gives the error of a node that waits. */
const pollOrWait = <T>(node: Node<T>, chain: Block<T>[]): Promise<string | undefined> =>
  poll(node, chain).then(
    () => undefined,
    ({ message }) => (WAITS.test(message) ? message : assert.fail(message)),
  );

const hashes = <T>(chain: Block<T>[]) => chain.map(({ hash }) => hash);

async function canonical(client: Client): Promise<string[]> {
  const { height } = await client.tip();
  const chain = Array.from({ length: height }, (_, at) => client.canonicalAt(at + 1));
  return (await Promise.all(chain)).map(({ metadata }) => metadata.toString('hex', 0, 32));
}

/**
 * Like `poll`, but an operator makes the rewind. That leaves the other nodes on dropped blocks.
 */
export async function pollPastHolds<T>(client: Client, node: Node<T>, chain: Block<T>[]) {
  const kept = (await canonical(client)).findIndex((hash, at) => hash !== chain[at]?.hash);
  assert.notEqual(kept, -1, 'the chain drops no block');
  await client.rewind((await client.tip()).number, (await client.canonicalAt(kept)).number);
  await poll(node, chain);
}

/** How often the cluster has been rewound, and how many blocks it has committed. */
async function history(client: Client): Promise<{ rewinds: number; commits: number }> {
  await using fork = await client.fork();
  // The events end with this block.
  const last = await fork.commit();
  let rewinds = 0;
  for await (const { kind, block } of client.events({ afterBlock: 0 })) {
    if (kind === 'rewound') rewinds++;
    if (block.number === last.number) break;
  }
  return { rewinds, commits: last.number - 1 };
}

/** A chain has one block for each letter. Chains that start with the same letters share blocks. */
export function lettered<T>(rig: Rig<T>) {
  const made = new Map<string, Block<T>>();
  const chain = async (letters: string): Promise<Block<T>[]> => {
    if (letters === '') return [];
    const parents = await chain(letters.slice(0, -1));
    const block = made.get(letters) ?? (await rig.build(parents));
    made.set(letters, block);
    return [...parents, block];
  };
  return {
    chain,
    async follows(node: Node<T>, ...sources: string[]) {
      for (const source of sources) await poll(node, await chain(source));
    },
    async overrules(node: Node<T>, source: string) {
      await pollPastHolds(rig.client, node, await chain(source));
    },
    async waits(node: Node<T>, source: string, advice: RegExp) {
      for (const _ of [1, 2])
        assert.match(`${await pollOrWait(node, await chain(source))}`, advice);
    },
    async clusterIs(letters: string) {
      assert.deepEqual(await canonical(rig.client), hashes(await chain(letters)));
    },
  };
}

export type Case = <T>(rig: Rig<T>) => Promise<void>;

export const CASES: Record<string, Case> = {
  'a node that lags on an orphan which the cluster never held drops nothing': async (rig) => {
    const { chain, follows, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await chain('cca');
    await follows(lagging, 'cc');
    await follows(first, 'ccbb');
    await waits(lagging, 'cca', /run `forkwood rewind --from 4 --to 2`$/);
    await lagging.stop();
    const restarted = await rig.start('lagging');
    await waits(restarted, 'cca', WAITS);
    await clusterIs('ccbb');
    await follows(restarted, 'ccbbb');
    await follows(first, 'ccbbb');
    assert.deepEqual(await history(rig.client), { rewinds: 0, commits: 5 });
  },

  'a node that lags reads dropped blocks, and commits none after a rewind': async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await follows(lagging, 'cc');
    await follows(first, 'ccaa');
    // As if the first node had come as far as its rewind.
    await rig.client.rewind(4, 2);
    await follows(lagging, 'ccaa');
    await waits(lagging, 'ccaaa', vouchFor(4));
    await clusterIs('cc');
    await follows(first, 'ccb');
    await waits(lagging, 'ccaaa', vouchFor(5));
    await follows(lagging, 'ccb');
    assert.deepEqual(await history(rig.client), { rewinds: 1, commits: 5 });
  },

  'a chain returns to a branch, and a node that sees all of it late changes nothing': async (
    rig,
  ) => {
    const { follows, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await follows(lagging, 'cc');
    await follows(first, 'ccaa', 'ccb', 'ccaa');
    await follows(lagging, 'ccaa', 'ccb');
    await clusterIs('ccaa');
    await follows(lagging, 'ccaaa');
    await clusterIs('ccaaa');
    assert.deepEqual(await history(rig.client), { rewinds: 2, commits: 8 });
  },

  'a node that has withdrawn only a part of the branch leaves the rewind to another': async (
    rig,
  ) => {
    const { chain, follows, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await follows(lagging, 'cca');
    // The chain went to this block and came back, between two polls of the first node.
    await chain('ccb');
    await follows(first, 'ccaa');
    await waits(lagging, 'ccb', WAITS);
    await clusterIs('ccaa');
  },

  "an operator who does as the error says brings a node's dropped blocks back": async (rig) => {
    const { chain, follows, overrules, waits, clusterIs } = lettered(rig);
    const [gone, left] = [await rig.start('gone'), await rig.start('left')];
    await follows(left, 'ccaa');
    await chain('ccaaa');
    await follows(gone, 'ccaa');
    await overrules(gone, 'ccb');
    await gone.retire();
    await waits(left, 'ccaaa', vouchFor(5));
    await left.stop();
    await follows(await rig.start('left', 5), 'ccaaa');
    await clusterIs('ccaaa');
  },

  "the operator's step also brings back blocks that have left the window": async (rig) => {
    const { chain, follows, waits, clusterIs } = lettered(rig);
    await rig.cluster.operate('admin', 'history', '8');
    const gone = await rig.start('gone');
    await chain('caaaaaa');
    await follows(gone, 'caaaaa', 'cbbbbb');
    await gone.retire();
    const left = await rig.start('left');
    await waits(left, 'caaaaaa', vouchFor(11));
    await left.stop();
    await follows(await rig.start('left', 11), 'caaaaaa');
    await clusterIs('caaaaaa');
  },

  'a node that lags and restarts after a rewind commits no dropped block': async (rig) => {
    const { chain, follows, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await chain('ccaaa');
    for (const node of [first, lagging]) await follows(node, 'ccaa');
    await rig.client.rewind(4, 2);
    await lagging.stop();
    // An operator's word about an earlier commit has lapsed.
    await waits(await rig.start('lagging', 3), 'ccaaa', vouchFor(4));
    await clusterIs('cc');
    await follows(first, 'ccb');
    assert.deepEqual(await history(rig.client), { rewinds: 1, commits: 5 });
  },

  'a node that lags commits no dropped block after a return to a part of its branch': async (
    rig,
  ) => {
    const { chain, follows, overrules, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await chain('caaa');
    await follows(lagging, 'caa');
    await follows(first, 'caa');
    await overrules(first, 'cb');
    await follows(first, 'ca');
    await waits(lagging, 'caaa', vouchFor(5));
    await clusterIs('ca');
    for (const node of [lagging, first]) await follows(node, 'cad');
    assert.deepEqual(await history(rig.client), { rewinds: 2, commits: 6 });
  },

  'a node that restarts halfway through a return goes on': async (rig) => {
    const { follows, overrules, clusterIs } = lettered(rig);
    const [first, other] = [await rig.start('first'), await rig.start('other')];
    await follows(other, 'caaa');
    await follows(first, 'caaa');
    await overrules(first, 'cbb');
    await follows(first, 'ca');
    await first.stop();
    for (const node of [await rig.start('first'), other]) await follows(node, 'caaaaa');
    await clusterIs('caaaaa');
  },

  'a node that restarts after the rewind of a return goes on': async (rig) => {
    const { follows, clusterIs } = lettered(rig);
    const first = await rig.start('first');
    await follows(first, 'aa', 'b', '');
    await first.stop();
    await follows(await rig.start('first'), 'aaa');
    await clusterIs('aaa');
  },

  'a node that lags on a return which the cluster has made and undone commits nothing': async (
    rig,
  ) => {
    const { follows, overrules, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    await follows(lagging, 'caa');
    await follows(first, 'caa');
    await overrules(first, 'cb');
    await follows(first, 'ca');
    await rig.client.rewind(5, 1);
    await waits(lagging, 'caaa', vouchFor(5));
    await clusterIs('c');
  },

  'a node that starts late and lags behind a return which the cluster has made drops nothing':
    async (rig) => {
      const { follows, clusterIs } = lettered(rig);
      const first = await rig.start('first');
      await follows(first, 'ccaa', 'ccb', 'cca');
      const late = await rig.start('late');
      await late.height();
      await follows(first, 'ccaa');
      await follows(late, 'ccaa', 'ccb');
      await clusterIs('ccaa');
    },

  'nodes sync, start and follow a reorg across the numbers that a restore skips': async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const [first, lagging] = [await rig.start('first'), await rig.start('lagging')];
    for (const node of [first, lagging]) await follows(node, 'cca');
    await rig.cluster.restore();
    await follows(first, 'ccaa');
    const { number } = await rig.client.tip();
    // The newest commit is now above the tip, and beyond the leap.
    await rig.client.rewind(number, 3);
    await first.stop();
    await follows(lagging, 'cc');
    await clusterIs('cca');
    await waits(lagging, 'ccaaa', vouchFor(number));
    await follows(lagging, 'cc');
    await follows(await rig.start('first', number), 'ccb');
    for (const node of [lagging, await rig.start('new')]) await follows(node, 'ccbb');
    await clusterIs('ccbb');
  },

  'nodes whose blocks a restore has lost go on, whether they restart or not': async (rig) => {
    const { follows, clusterIs } = lettered(rig);
    const [first, second] = [await rig.start('first'), await rig.start('second')];
    const stopped = await rig.start('stopped');
    await follows(first, 'cc');
    const oldDisk = await rig.cluster.copyDisk();
    for (const node of [first, second, stopped]) await follows(node, 'ccaa');
    await stopped.stop();
    await rig.cluster.restore(oldDisk);
    await clusterIs('cc');
    const restarted = await rig.start('stopped');
    for (const node of [first, second, restarted]) await follows(node, 'ccaaa');
    await clusterIs('ccaaa');
    for (const node of [first, restarted]) await node.retire();
    await follows(second, 'ccb');
    await clusterIs('ccb');
  },

  'a node whose tip a restore has lost holds the blocks that are left': async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const lagging = await rig.start('lagging');
    await follows(lagging, 'ca');
    const oldDisk = await rig.cluster.copyDisk();
    await follows(await rig.start('ahead'), 'caa');
    await rig.cluster.restore(oldDisk);
    const isRepeated = async () =>
      (await rig.client.status(1)).heldHeads.some(({ name }) => name.endsWith('ahead'));
    const deadline = Date.now() + 60_000;
    await until(async () => Date.now() > deadline || isRepeated());
    await waits(lagging, 'cb', held(3));
    await clusterIs('ca');
  },

  'a node that lags behind a return which no node has seen drops nothing': async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const [current, lagging] = [await rig.start('current'), await rig.start('lagging')];
    for (const node of [current, lagging]) await follows(node, 'ccaa');
    // The chain has gone to `ccb` and come back, between two polls of the current node.
    await follows(current, 'ccaa');
    await waits(lagging, 'ccb', held(4));
    await clusterIs('ccaa');
    for (const node of [current, lagging]) await follows(node, 'ccaaa');
    assert.deepEqual(await history(rig.client), { rewinds: 0, commits: 5 });
  },

  'a reorg waits until each other node has left the branch or retired': async (rig) => {
    const { follows, waits, clusterIs } = lettered(rig);
    const [first, slow] = [await rig.start('first'), await rig.start('slow')];
    const frozen = await rig.start('frozen');
    await follows(frozen, 'cca');
    for (const node of [first, slow]) await follows(node, 'ccaa');
    await waits(first, 'ccb', WAITS);
    await follows(slow, 'cc');
    await waits(first, 'ccb', held(3));
    await clusterIs('ccaa');
    await frozen.retire();
    for (const node of [first, slow]) await follows(node, 'ccb');
    assert.deepEqual(await history(rig.client), { rewinds: 1, commits: 5 });
  },

  "an idle node holds its head through its own restart and the leader's": async (rig) => {
    const { chain, follows, clusterIs } = lettered(rig);
    const [current, lagging] = [await rig.start('current'), await rig.start('lagging')];
    for (const node of [current, lagging]) await follows(node, 'ca');
    await current.stop();
    await follows(await rig.start('current'), 'ca');
    await rig.cluster.signal(1, 'SIGKILL');
    await rig.cluster.up();
    const rival = await chain('cb');
    const isHeld = ({ message }: Error) => held(2).test(message);
    await until(() => poll(lagging, rival).then(() => true, isHeld));
    await clusterIs('ca');
  },
};

/**
 * Three nodes poll, lag and restart at random. A block is dropped only once the chain has withdrawn
 * it and no node has it, and all nodes reach the tip. Gives how many reorgs the cluster followed.
 */
export async function simulate<T>(rig: Rig<T>, seed: string, mayReturn: boolean): Promise<number> {
  const random = new Random(seed);
  /** Each chain that has been the true one, in order. */
  const truths: Block<T>[][] = [[]];
  const truth = (at = -1) => truths.at(at) as Block<T>[];
  const grow = async () => truths.push([...truth(), await rig.build(truth())]);
  const wasWithdrawn = (hash: string, upTo: number) => {
    const had = truths.slice(0, upTo + 1).map((chain) => hashes(chain).includes(hash));
    return had.includes(true) && had.includes(false, had.indexOf(true));
  };
  const nodes = await Promise.all(
    ['x', 'y', 'z'].map(async (name) => ({
      name,
      node: await rig.start(name),
      sees: 0,
      hasPolled: false,
    })),
  );
  const checkedPoll = async (one: (typeof nodes)[number]) => {
    const { name, node, sees } = one;
    one.hasPolled = true;
    const before = await canonical(rig.client);
    const waiting = await pollOrWait(node, truth(sees));
    const after = await canonical(rig.client);
    for (const hash of before.filter((hash) => !after.includes(hash))) {
      assert.ok(wasWithdrawn(hash, sees), `node ${name} dropped a block of the true chain`);
      const height = before.indexOf(hash) + 1;
      for (const other of nodes.filter((it) => it.node !== node && it.hasPolled)) {
        const has = (await other.node.height()) >= height && (await other.node.hashAt(height));
        assert.notEqual(has, hash, `node ${name} dropped a block that node ${other.name} has`);
      }
    }
    return waiting;
  };

  let reorgs = 0;
  for (let step = 0; step < 120; step++) {
    const [dice, one] = [random.below(100), random.pick(nodes)];
    if (dice < 25) await grow();
    else if (dice < 35) {
      const isReturn = mayReturn && dice < 30;
      const pruned = truth().slice(0, -1 - random.below(3));
      truths.push(isReturn ? random.pick(truths.slice(-8)) : pruned);
      reorgs++;
    } else if (dice < 42) {
      await one.node.stop();
      [one.node, one.hasPolled] = [await rig.start(one.name), false];
    } else {
      one.sees += random.below(truths.length - one.sees);
      await checkedPoll(one);
    }
  }

  await grow();
  for (const one of nodes) one.sees = truths.length - 1;
  // In the first round each node leaves its orphans, and in the second a witness drops them.
  for (const one of [...nodes, ...nodes]) await checkedPoll(one);
  for (const one of nodes) assert.equal(await checkedPoll(one), undefined);
  assert.deepEqual(await canonical(rig.client), hashes(truth()));
  for (const { node } of nodes) {
    assert.equal(await node.height(), truth().length);
    assert.equal(await node.hashAt(truth().length), truth().at(-1)?.hash);
  }
  const { rewinds } = await history(rig.client);
  if (!mayReturn) assert.ok(rewinds <= reorgs, `${rewinds} rewinds for ${reorgs} reorgs`);
  return rewinds;
}
