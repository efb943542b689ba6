// What a node and its VM send: recorded transfers, seeded random requests, and blocks.
import fs from 'node:fs';
import { gunzipSync } from 'node:zlib';
import { TOKEN, VM } from './servers.mjs';
import { serve, start, unpack } from './wire.mjs';

export const LATEST = 0xffffffff;
export const recordings = JSON.parse(
  gunzipSync(fs.readFileSync(new URL('token-transfers.json.gz', import.meta.url))),
);
export const field = (n) => Buffer.from(BigInt(n).toString(16).padStart(64, '0'), 'hex');
export const on = (forkId) => ({ forkId, blockNumber: LATEST, includeUncommitted: true });
export const at = (blockNumber) => ({ forkId: 0, blockNumber, includeUncommitted: false });

/** Executes a block on a fork of the tip, and gives it with the state that it reaches. */
export async function build(call, block) {
  const { forkId } = await call('CreateFork', { latest: true, blockNumber: 0 });
  await Promise.all([
    call('AppendLeaves', { treeId: 1, leaves: block.paddedNoteHashes, forkId }),
    call('AppendLeaves', { treeId: 3, leaves: block.paddedL1ToL2Messages, forkId }),
    call('AppendNullifierLeaves', { leaves: block.paddedNullifiers, forkId }),
    call('SequentialInsertPublicData', { leaves: block.publicDataWrites, forkId }),
  ]);
  const { state: blockStateRef } = await call('GetStateReference', { revision: on(forkId) });
  await call('UpdateArchive', { blockStateRef, blockHeaderHash: block.blockHeaderHash, forkId });
  await call('DeleteFork', { forkId });
  return { ...block, blockStateRef };
}

/** Plays what the node sent to its server and its VM, and answers the VM's questions about contracts. */
export const replay =
  ({ requests, contracts }) =>
  async (server, dir) => {
    const bytes = (text) => Buffer.from(text, 'base64');
    const code = bytes(
      JSON.parse(fs.readFileSync(TOKEN)).functions.find(({ name }) => name === 'public_dispatch')
        .bytecode,
    );
    const source = serve(`${dir}/c.sock`, async (question) => {
      const [before, after] = contracts[question.toString('base64')].map(bytes);
      return after ? Buffer.concat([before, code, after]) : before;
    });
    const vm = await start(VM, `${dir}/v.sock`, ['--wsdb', server.path, '--cdb', `${dir}/c.sock`]);
    let [ran, reverted] = [0, 0];
    const startedMs = performance.now();
    try {
      for (const request of requests.map(bytes)) {
        const [kind, reply] = unpack(
          await (unpack(request)[0][0].startsWith('Avm') ? vm : server).raw(request),
        );
        if (kind.endsWith('ErrorResponse')) throw new Error(reply.message);
        if (kind === 'AvmSimulateResponse') {
          ran++;
          reverted += unpack(reply.result).revertCode !== 0;
        }
      }
      return { ran, reverted, ms: performance.now() - startedMs };
    } finally {
      await vm.stop();
      source.close();
    }
  };

/** Keeps clear of Aztec's own quirks: repeated values, refused inserts and preimages past the size. */
export const random =
  (seed) =>
  async ({ call }) => {
    let state = seed;
    const below = (n) => {
      state = (state * 48271) % 2147483647;
      return state % n;
    };
    const pick = (list) => list[below(list.length)];
    const used = [field(0)];
    const fresh = () => {
      used.push(field((BigInt(below(2 ** 30) + 1) << 220n) + BigInt(used.length)));
      return used.at(-1);
    };
    const some = (make) => Array.from({ length: 1 + below(6) }, make),
      padded = () => (below(4) ? fresh() : field(0));
    const slots = () =>
      [...new Set(some(() => 100 + below(80)))].map((slot) => ({
        slot: field(slot),
        value: fresh(),
      }));
    const nullifiers = (make) => some(() => ({ nullifier: make() })),
      attempt = (...args) => call(...args).catch(() => {});
    const forks = [];
    let tip = 0,
      finalized = 0;
    await call('GetInitialStateReference');
    for (let step = 0; step < 1500; step++) {
      if (forks.length < 3)
        forks.push({
          ...(await call('CreateFork', {
            latest: false,
            blockNumber: finalized + below(tip - finalized + 1),
          })),
          depth: 0,
        });
      const fork = pick(forks),
        { forkId } = fork,
        dice = below(100);
      if (dice < 4) {
        const block = {
          paddedNoteHashes: some(padded),
          paddedL1ToL2Messages: some(fresh),
          paddedNullifiers: nullifiers(padded),
          publicDataWrites: slots(),
          blockHeaderHash: fresh(),
        };
        await call('SyncBlock', await build(call, { ...block, blockNumber: ++tip }));
      } else if (dice < 5 && tip > finalized) {
        tip = Math.max(finalized, tip - 1 - below(3));
        await call('UnwindBlocks', { toBlockNumber: tip });
        for (const { forkId } of forks.splice(0)) await attempt('DeleteFork', { forkId });
      } else if (dice < 6 && tip > finalized + 3) {
        finalized = tip - 3;
        await call('FinalizeBlocks', { toBlockNumber: finalized });
        await attempt('RemoveHistoricalBlocks', { toBlockNumber: finalized });
        for (const { forkId } of forks.splice(0)) await attempt('DeleteFork', { forkId });
      } else if (dice < 20) {
        const name = fork.depth
          ? pick([
              'CreateCheckpoint',
              'CreateCheckpoint',
              'CommitCheckpoint',
              'RevertCheckpoint',
              'CommitAllCheckpoints',
              'RevertAllCheckpoints',
            ])
          : 'CreateCheckpoint';
        fork.depth = name.includes('All') ? 0 : fork.depth + (name.startsWith('Create') ? 1 : -1);
        await call(name, { forkId });
      } else if (dice < 45) {
        const [name, fields] = pick([
          ['AppendLeaves', { treeId: pick([1, 3]), leaves: some(padded) }],
          ['BatchInsertNullifier', { leaves: nullifiers(padded), subtreeDepth: below(4) }],
          ['SequentialInsertNullifier', { leaves: nullifiers(fresh) }],
          ['BatchInsertPublicData', { leaves: slots(), subtreeDepth: 0 }],
          ['SequentialInsertPublicData', { leaves: slots() }],
          ['AppendPublicDataLeaves', { leaves: slots() }],
        ]);
        await call(name, { ...fields, forkId });
      } else {
        const revision = pick([
          on(forkId),
          on(forkId),
          {
            forkId: 0,
            blockNumber: pick([LATEST, finalized + below(tip - finalized + 1)]),
            includeUncommitted: false,
          },
        ]);
        const treeId = below(5),
          label = { 0: 'Nullifier', 2: 'PublicData' }[treeId];
        const { size } = await call('GetTreeInfo', { treeId, revision }),
          leaves =
            { 0: nullifiers(() => pick(used)), 2: slots() }[treeId] ?? some(() => pick(used));
        const position = { treeId, revision, leafIndex: below(size + 2) };
        const reads = [
          ['GetSiblingPath', position],
          ['GetStatus', {}],
          [`Find${label ?? ''}LeafIndices`, { treeId, revision, leaves, startIndex: 0 }],
          [`Find${label ?? ''}SiblingPaths`, { treeId, revision, leaves }],
          [
            'GetBlockNumbersForLeafIndices',
            {
              treeId,
              revision: { ...revision, forkId: 0 },
              leafIndices: some(() => below(size + 2)),
            },
          ],
        ];
        if (label) {
          const { index: leafIndex } = await call('FindLowLeaf', {
            treeId,
            revision,
            key: treeId ? field(below(300)) : pick(used),
          });
          reads.push(
            [`Get${label}LeafValue`, { revision, leafIndex }],
            [`Get${label}LeafPreimage`, { revision, leafIndex }],
          );
        } else reads.push(['GetLeafValue', position]);
        await attempt(...pick(reads));
      }
    }
  };
