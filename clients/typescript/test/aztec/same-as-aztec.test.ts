// Through one interface, the adapter and Aztec's own world state give the same answers.

import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { BlockNumber } from '@aztec/foundation/branded-types';
import { Fr } from '@aztec/foundation/curves/bn254';
import type {
  MerkleTreeReadOperations,
  MerkleTreeWriteOperations,
} from '@aztec/stdlib/interfaces/server';
import { MerkleTreeId, PublicDataTreeLeaf } from '@aztec/stdlib/trees';
import { BlockHeader } from '@aztec/stdlib/tx';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import { ForkCheckpoint } from '@aztec/world-state/native';
import { parse, stringify } from 'smol-toml';
import { ForkwoodWorldState } from '../../src/aztec/index.js';
import {
  BlockMaker,
  type Built,
  execute,
  openNative,
  type Shape,
  stopHasher,
} from '../support/aztec.js';
import { type Caller, privateTransaction, publicTransfer } from '../support/aztec-calls.js';
import { LocalCluster, REPOSITORY } from '../support/cluster.js';
import { Random } from '../support/random.js';

const { NULLIFIER_TREE, NOTE_HASH_TREE, PUBLIC_DATA_TREE, L1_TO_L2_MESSAGE_TREE, ARCHIVE } =
  MerkleTreeId;

const cluster = await LocalCluster.start('--profile', 'aztec');
const ours = await ForkwoodWorldState.open(await cluster.connect());
const theirs = await openNative();
const maker = new BlockMaker('same as aztec');
after(async () => {
  await Promise.all([ours.close(), theirs.close(), stopHasher()]);
  await cluster[Symbol.asyncDispose]();
});

/** One line for each value inside, so that a failure names the first that differs. */
function* lines(value: unknown, at: string): Generator<string> {
  if (value instanceof Fr) yield `${at} = Fr ${value}`;
  else if (Buffer.isBuffer(value)) yield `${at} = ${value.toString('hex')}`;
  else if (typeof value !== 'object' || value === null) yield `${at} = ${typeof value} ${value}`;
  else {
    yield `${at} is a ${value.constructor.name}`;
    for (const [name, inner] of Object.entries(value).sort(([a], [b]) => a.localeCompare(b))) {
      yield* lines(name === 'sortedNewLeaves' ? withoutSlip(inner) : inner, `${at}.${name}`);
    }
  }
}

/**
 * Aztec 4.1.2 follows each sorted leaf with its position (4 bytes) and the whole list, by a slip
 * in `.map(serializeToBuffer)`. The adapter gives just the leaves, as the interface says.
 */
function withoutSlip(leaves: Buffer[]): Buffer[] {
  const bytes = ({ length }: Buffer) =>
    length <= 64 ? length : (length - 4) / (leaves.length + 1);
  return leaves.map((leaf) => leaf.subarray(0, bytes(leaf)));
}

async function same(run: (state: MerkleTreeAdminDatabase) => Promise<unknown>): Promise<void> {
  const got = lines(await run(ours), 'answer');
  for (const expected of lines(await run(theirs), 'answer'))
    assert.equal(got.next().value, expected);
  assert.equal(got.next().value, undefined);
}

function sameOnFork(run: (fork: MerkleTreeWriteOperations) => Promise<unknown>, block?: number) {
  return same(async (state) => {
    await using fork = await state.fork(block === undefined ? block : BlockNumber(block));
    return await run(fork);
  });
}

const refused = (call: Promise<unknown>) =>
  call.then(
    () => 'accepted',
    () => 'refused',
  );

/** Every read of the interface, aimed at the leaves of these blocks and at absent ones. */
async function survey(view: MerkleTreeReadOperations, blocks: Built[]): Promise<unknown[]> {
  const txs = blocks.flatMap(({ block }) => block.body.txEffects);
  const sample = <T>(all: T[]) => all.filter((_, at) => at % Math.ceil(all.length / 25) === 0);
  const absent = new BlockMaker('absent').frs(3);
  const nullifiers = sample(txs.flatMap((tx) => tx.nullifiers)).concat(absent);
  const slots = sample(
    txs.flatMap((tx) => tx.publicDataWrites.map((write) => write.leafSlot)),
  ).concat(absent);
  const targets = [
    [NOTE_HASH_TREE, sample(txs.flatMap((tx) => tx.noteHashes)).concat(absent, Fr.ZERO)],
    [L1_TO_L2_MESSAGE_TREE, sample(blocks.flatMap(({ messages }) => messages))],
    [ARCHIVE, await Promise.all(blocks.map(async ({ block }) => (await block.hash()).toFr()))],
    [NULLIFIER_TREE, nullifiers.map((nullifier) => nullifier.toBuffer())],
    [PUBLIC_DATA_TREE, slots.map((slot) => new PublicDataTreeLeaf(slot, Fr.ZERO).toBuffer())],
  ] as const;

  const answers: unknown[] = [await view.getStateReference(), view.getInitialHeader().toBuffer()];
  for (const treeId of [NOTE_HASH_TREE, L1_TO_L2_MESSAGE_TREE, ARCHIVE]) {
    answers.push(await view.getLeafValue(treeId, 1n << 20n));
  }
  for (const [treeId, values] of targets) {
    const info = await view.getTreeInfo(treeId);
    const found = await view.findLeafIndices(treeId, [...values]);
    const indices = found.filter((index) => index !== undefined);
    // Aztec says that genesis leaves came with block 1.
    const added = indices.filter((index) => treeId !== PUBLIC_DATA_TREE || index >= 128n);
    answers.push(
      info,
      found,
      await view.findLeafIndicesAfter(treeId, [...values], info.size / 2n),
      await view.findSiblingPaths(treeId, [...values]),
      await view.getSiblingPath(treeId, info.size + 3n),
      await view.getBlockNumbersForLeafIndices(treeId, [...added, info.size + 3n]),
      await Promise.all(indices.map((index) => view.getLeafValue(treeId, index))),
    );
  }
  for (const [treeId, keys] of [
    [NULLIFIER_TREE, nullifiers],
    [PUBLIC_DATA_TREE, slots],
  ] as const) {
    for (const key of keys) {
      const low = await view.getPreviousValueIndex(treeId, key.toBigInt());
      answers.push(low, low && (await view.getLeafPreimage(treeId, low.index)));
    }
  }
  return answers;
}

/** The blocks of the chain that both hold, and those that were ever in it. */
const chain: Built[] = [];
const everSynced: Built[] = [];

async function buildAndSync(shape: Shape): Promise<void> {
  const built = maker.draft(chain.length + 1, shape);
  await sameOnFork(async (fork) => [await execute(fork, built), await survey(fork, [built])]);
  await same(
    async (state) =>
      (await state.handleL2BlockAndMessages(built.block, built.messages)).summary
        .unfinalizedBlockNumber,
  );
  chain.push(built);
  everSynced.push(built);
  await same((state) => survey(state.getCommitted(), everSynced));
}

test('genesis', async () => {
  await same((state) => survey(state.getCommitted(), []));
  await same(async (state) => ({ ...(await state.getStatusSummary()) }));
});

test('an unwind to genesis keeps the oldest block, and block 0 is not finalized', async () => {
  const built = maker.draft(1, { txs: 1 });
  await sameOnFork((fork) => execute(fork, built));
  await same(async (state) => {
    await state.handleL2BlockAndMessages(built.block, built.messages);
    return [
      await refused(state.setFinalized(BlockNumber(0))),
      await refused(state.unwindBlocks(BlockNumber(1))),
      { ...(await state.unwindBlocks(BlockNumber(0))).summary },
    ];
  });
});

test('padded blocks give the same witnesses, roots and reads', async () => {
  await buildAndSync({ txs: 12 });
  await buildAndSync({ txs: 7, startsCheckpoint: false });
  await buildAndSync({ txs: 0 });
  await buildAndSync({ txs: 2, effects: [64, 64, 64] });
  await buildAndSync({ txs: 20, effects: [2, 2, 1] });
});

test('snapshots and forks of past blocks', async () => {
  for (const height of [1, 2, 4]) {
    await same((state) => survey(state.getSnapshot(height), everSynced));
    await sameOnFork((fork) => survey(fork, everSynced), height);
  }
  await sameOnFork((fork) => fork.getStateReference(), 0);
  await same((state) => refused(state.getSnapshot(99).getStateReference()));
  await same((state) => refused(state.fork(BlockNumber(99))));
});

test('an unwind frees its heights for other blocks', async () => {
  await same(
    async (state) => (await state.unwindBlocks(BlockNumber(2))).summary.unfinalizedBlockNumber,
  );
  chain.length = 2;
  await same((state) => survey(state.getCommitted(), everSynced));
  await buildAndSync({ txs: 5 });
  await buildAndSync({ txs: 3 });
  await same((state) => survey(state.getSnapshot(3), everSynced));
});

test('no unwind passes the finalized block', async () => {
  await same(async (state) => (await state.setFinalized(BlockNumber(3))).finalizedBlockNumber);
  await same((state) => refused(state.unwindBlocks(BlockNumber(2))));
  // Aztec unwinds as far as it may before it refuses. Here a refusal changes nothing.
  assert.equal((await ours.getStatusSummary()).unfinalizedBlockNumber, 4);
  await ours.unwindBlocks(BlockNumber(3));
  chain.length = 3;
  await same((state) => refused(state.unwindBlocks(BlockNumber(99))));
  await same((state) => refused(state.setFinalized(BlockNumber(99))));
  await same((state) => state.getCommitted().getStateReference());
});

test('historical blocks that are removed are refused', async () => {
  await same(async (state) => {
    const madeBefore = state.getSnapshot(1);
    await madeBefore.getStateReference();
    const { summary } = await state.removeHistoricalBlocks(BlockNumber(2));
    return [
      summary.oldestHistoricalBlock,
      await refused(madeBefore.getStateReference()),
      await refused(state.fork(BlockNumber(1))),
      await state.getSnapshot(2).getStateReference(),
    ];
  });
  for (const to of [1, 2, 4]) {
    await same((state) => refused(state.removeHistoricalBlocks(BlockNumber(to))));
  }
});

test('a block with the wrong number or state is refused, and changes nothing', async () => {
  const skipping = maker.draft(chain.length + 2, { txs: 1 });
  const lying = maker.draft(chain.length + 1, { txs: 1, effects: [1, 1, 1] });
  await sameOnFork((fork) => execute(fork, skipping));
  await assert.rejects(ours.handleL2BlockAndMessages(skipping.block, skipping.messages), {
    code: 'stale_base',
  });
  await same((state) => refused(state.handleL2BlockAndMessages(lying.block, lying.messages)));
  await sameOnFork((fork) => refused(fork.updateArchive(BlockHeader.empty())));
  await same((state) => survey(state.getCommitted(), [skipping, lying]));
});

test('an indexed tree is not appended to', async () => {
  const slot = new PublicDataTreeLeaf(new Fr(999), new Fr(1));
  await sameOnFork(async (fork) => [
    await refused(fork.appendLeaves(NULLIFIER_TREE, [slot.slot.toBuffer()])),
    await refused(fork.appendLeaves(PUBLIC_DATA_TREE, [slot.toBuffer()])),
    await fork.getStateReference(),
  ]);
});

test('a spent nullifier is refused', async () => {
  const spent = [new Fr(5).toBuffer()];
  await sameOnFork((fork) => refused(fork.batchInsert(NULLIFIER_TREE, spent, 0)));
  await sameOnFork((fork) => refused(fork.sequentialInsert(NULLIFIER_TREE, spent)));
});

test('batches of public data, and sequences of nullifiers', async () => {
  const leaves = [...maker.frs(3), new Fr(9)].map((slot) =>
    new PublicDataTreeLeaf(slot, new Fr(1)).toBuffer(),
  );
  const nullifiers = maker.random.fields(4);
  await sameOnFork(async (fork) => [
    await fork.batchInsert(PUBLIC_DATA_TREE, [...leaves, PublicDataTreeLeaf.empty().toBuffer()], 0),
    await fork.sequentialInsert(NULLIFIER_TREE, nullifiers),
    await fork.getStateReference(),
  ]);
});

test('padding while slot 0 holds a value', () =>
  sameOnFork(async (fork) => {
    const [five, empty] = [new PublicDataTreeLeaf(Fr.ZERO, new Fr(5)), PublicDataTreeLeaf.empty()];
    return [
      await fork.sequentialInsert(PUBLIC_DATA_TREE, [five.toBuffer(), empty.toBuffer()]),
      await fork.batchInsert(PUBLIC_DATA_TREE, [empty.toBuffer()], 0),
      await fork.getStateReference(),
    ];
  }));

test('nested checkpoints', () =>
  sameOnFork(async (fork) => {
    const own = new BlockMaker('checkpoints');
    const seen: unknown[] = [];
    const steps = [
      () => fork.createCheckpoint(),
      () => fork.createCheckpoint(),
      () => fork.createCheckpoint(),
      () => fork.createCheckpoint(),
      () => refused(fork.commitCheckpoint()),
      () => refused(fork.revertCheckpoint()),
      () => refused(fork.commitAllCheckpointsTo(own.random.below(4))),
      () => refused(fork.revertAllCheckpointsTo(own.random.below(4))),
      async () => (await ForkCheckpoint.new(fork)).revertToCheckpoint(),
    ];
    for (let at = 0; at < 120; at++) {
      await fork.appendLeaves(NOTE_HASH_TREE, own.frs(1));
      await fork.sequentialInsert(NULLIFIER_TREE, own.random.fields(1));
      seen.push(await own.random.pick(steps)(), await fork.getStateReference());
    }
    return seen;
  }));

for (const [transaction, calls, roundTrips] of [
  [publicTransfer, 84, 16],
  [privateTransaction, 9, 3],
] as const) {
  test(`a transaction of ${calls} calls gives the same answers in ${roundTrips} round trips`, () =>
    same(async (state) => {
      await using fork = await state.fork();
      const [random, answers] = [new Random('calls'), [] as unknown[]];
      let waits = 0;
      const call: Caller = async (run) => {
        // A request leaves only in the event loop's next turn.
        const turn = setImmediate(() => waits++);
        const answer = await run();
        clearImmediate(turn);
        answers.push(answer);
        return answer;
      };
      for (let done = 0; done < 5; done++) await transaction(fork, random, call);
      assert.equal(answers.length, 5 * calls);
      if (state === ours) assert.ok(waits <= 5 * roundTrips, `${waits} waits`);
      return answers;
    }));
}

test('remembered answers follow writes and reverts', () =>
  sameOnFork(async (fork) => {
    const random = new Random('remembered');
    const key = () => new Fr(500 + random.below(12));
    const steps = [
      () => fork.createCheckpoint(),
      () => refused(fork.revertCheckpoint()),
      () => refused(fork.commitCheckpoint()),
      () => fork.appendLeaves(NOTE_HASH_TREE, [key()]),
      () =>
        fork.sequentialInsert(PUBLIC_DATA_TREE, [new PublicDataTreeLeaf(key(), key()).toBuffer()]),
      () => fork.sequentialInsert(PUBLIC_DATA_TREE, []),
      () => fork.getTreeInfo(random.pick([NOTE_HASH_TREE, PUBLIC_DATA_TREE])),
      () => fork.getSiblingPath(random.pick([NOTE_HASH_TREE, PUBLIC_DATA_TREE]), 0n),
      async () => {
        const low = await fork.getPreviousValueIndex(PUBLIC_DATA_TREE, key().toBigInt());
        const index = low?.index ?? 0n;
        return [
          low,
          await fork.getLeafPreimage(PUBLIC_DATA_TREE, index),
          await fork.getSiblingPath(PUBLIC_DATA_TREE, index),
        ];
      },
    ];
    const seen: unknown[] = [];
    for (let at = 0; at < 600; at++) seen.push(await random.pick(steps)());
    return seen;
  }));

test('a genesis with prefilled public data', async (context) => {
  const prefilled = [1000, 2000].map((slot) => new PublicDataTreeLeaf(new Fr(slot), new Fr(7)));
  const native = await openNative(prefilled);
  context.after(() => native.close());
  const profile = await readFile(join(REPOSITORY, 'crates/trees/profiles/aztec.toml'), 'utf8');
  const genesis = parse(profile) as { trees: { name: string; leaves?: object[] }[] };
  const leaves: Record<string, object[]> = {
    public_data: prefilled.map(({ slot, value }) => ({ key: `${slot}`, value: `${value}` })),
    archive: [{ key: `${await native.getInitialHeader().hash()}` }],
  };
  for (const tree of genesis.trees) tree.leaves = leaves[tree.name];
  const path = join(cluster.dir, 'prefilled.toml');
  await writeFile(path, stringify(genesis));

  await using other = await LocalCluster.start('--voters', '1', '--genesis', path);
  await using client = await other.connect();
  const adapter = await ForkwoodWorldState.open(client);
  const answers = async (state: MerkleTreeAdminDatabase) => [
    ...lines(await survey(state.getCommitted(), []), ''),
  ];
  assert.deepEqual(await answers(adapter), await answers(native));
});
