// Forks, reads and views on blocks that are not yet committed.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Client, ExecutorView, field, type Proposal } from '../src/index.js';
import { forkwood, LocalCluster, until } from './support/cluster.js';
import { Network } from './support/proxy.js';
import { Ledger } from './support/transfers.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect({ retryMs: 30_000, resumeMs: 500 });
const ledger = new Ledger('proposals', 500);
await ledger.found(client);
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const GONE = { code: 'fork_not_found' };

async function connectAs(name: string, role: string): Promise<Client> {
  await forkwood('issue', 'client', name, '--role', role, '--dir', cluster.dir);
  return Client.connect(`${cluster.dir}/clients/${name}/client.toml`);
}

async function sealNote(note: number, on: Client = client, proposal?: string): Promise<Proposal> {
  await using fork = await on.fork({ proposal });
  const [, sealed] = await Promise.all([fork.write({ notes: [field(note)] }), fork.seal()]);
  return sealed;
}

test('a squash makes one block, and what it absorbs is stale and reads as before', async () => {
  const tip = await client.tip();
  const first = await sealNote(1);
  const last = await sealNote(2, client, first.id);
  const sibling = await sealNote(3, client, first.id);
  await assert.rejects(client.commitSquashed('0x1'), { code: 'invalid_argument' });
  await assert.rejects(client.commitSquashed(last.id, undefined, first.trees), {
    code: 'invalid_argument',
  });
  const block = await client.commitSquashed(last.id, Uint8Array.of(7), last.trees);
  assert.deepEqual([block.parent, block.height], [tip.number, tip.height + 1]);
  assert.deepEqual(block.trees, last.trees);
  assert.deepEqual(await client.commitProposal(last.id), block);
  for (const { id, trees } of [first, sibling]) {
    await assert.rejects(client.commitProposal(id), { code: 'stale_base' });
    await assert.rejects(client.commitSquashed(id), { code: 'stale_base' });
    assert.deepEqual(await client.atProposal(id).roots(), trees);
  }
});

test('a child commits after its parent, and never after a twin of it', async () => {
  const tip = await client.tip();
  const [parent, twin] = [await sealNote(1), await sealNote(1)];
  assert.deepEqual([parent.parent, parent.height], [{ block: tip.number }, tip.height + 1]);
  assert.deepEqual(twin.trees, parent.trees);
  const [child, nephew] = [
    await sealNote(2, client, parent.id),
    await sealNote(2, client, twin.id),
  ];
  assert.deepEqual(child.parent, { proposal: parent.id });
  await assert.rejects(client.commitProposal(child.id), { code: 'stale_base' });
  await assert.rejects(client.commitProposal(parent.id, undefined, child.trees), {
    code: 'invalid_argument',
  });

  const first = await client.commitProposal(parent.id, Buffer.from('first'), parent.trees);
  assert.deepEqual([first.trees, `${first.metadata}`], [parent.trees, 'first']);
  assert.deepEqual(await client.commitProposal(parent.id), first);
  assert.equal((await client.proposal(parent.id)).block, first.number);
  await assert.rejects(client.commitProposal(nephew.id), { code: 'stale_base' });
  assert.equal((await client.commitProposal(child.id)).parent, first.number);
});

test("a proposal is its maker's secret until it is published, and ends when it is released", async () => {
  await using reader = await connectAs('reader', 'reader');
  await using committer = await connectAs('committer', 'committer');
  const [{ id, trees }, unwanted] = [await sealNote(3), await sealNote(4)];
  assert.deepEqual(await client.atProposal(id).roots(), trees);
  await assert.rejects(reader.fork({ proposal: id }), GONE);
  await assert.rejects(reader.atProposal(id).roots(), GONE);
  await assert.rejects(committer.commitProposal(id), GONE);

  await client.publishProposal(id);
  for (const { id: server } of reader.servers) {
    await using fork = await reader.fork({ proposal: id, server });
    assert.deepEqual([fork.proposal?.id, await fork.roots()], [id, trees]);
  }
  assert.deepEqual(await reader.atProposal(id).roots(), trees);
  assert.deepEqual((await committer.commitProposal(id)).trees, trees);

  await client.releaseProposal(unwanted.id);
  await until(() =>
    client.proposal(unwanted.id).then(
      () => false,
      ({ code }) => code === GONE.code,
    ),
  );
  await assert.rejects(client.fork({ block: 0, proposal: id }), { code: 'invalid_argument' });
  await assert.rejects(client.proposal('0x12'), { code: 'invalid_argument' });
});

for (const replayable of [false, true]) {
  test(`a seal fails behind a refusal, and a commit behind that, replayable: ${replayable}`, async () => {
    await using fork = await client.fork({ replayable });
    const refused = { code: 'invalid_argument' };
    await Promise.all([
      assert.rejects(fork.write({ nullifiers: [field(1)] }), { code: 'duplicate_key' }),
      assert.rejects(fork.seal(), refused),
    ]);
    await fork.checkpoint();
    await Promise.all([
      assert.rejects(fork.seal(), refused),
      assert.rejects(fork.commit(), refused),
    ]);
    await fork.keep();
    assert.deepEqual((await fork.seal()).trees, fork.base.trees);
  });
}

test('each seal happens once, however often the connection is cut', async () => {
  await using network = await Network.before(cluster, { retryMs: 30_000 });
  await using fork = await network.client.fork();
  let parent: Proposal['parent'] = { block: fork.base.number };
  for (let seal = 0; seal < 20; seal++) {
    const sealed = Promise.all([fork.write({ notes: [field(100 + seal)] }), fork.seal()]);
    setTimeout(() => network.cut(), seal % 5);
    const [, proposal] = await sealed;
    assert.deepEqual(proposal.parent, parent);
    parent = { proposal: proposal.id };
  }
});

test('a replayable fork outlives its server on a published proposal, and ends with a secret one', async () => {
  await using fork = await client.fork({ replayable: true });
  const { server } = fork;
  await using secretive = await client.fork({ replayable: true, server });
  await Promise.all([fork.write({ notes: [field(5)] }), secretive.seal()]);
  const parent = await fork.seal();
  await client.publishProposal(parent.id);
  const block = await client.commitProposal(parent.id);
  await fork.write({ notes: [field(6)] });
  const size = parent.trees.notes?.size ?? 0;
  const before = [await fork.roots(), await fork.leafBlocks('notes', [size - 1])];

  await cluster.signal(server, 'SIGKILL');
  const child = await fork.seal();
  assert.notEqual(fork.server, server);
  assert.deepEqual([child.trees, await fork.leafBlocks('notes', [size - 1])], before);
  await assert.rejects(secretive.roots(), GONE);
  assert.equal((await client.commitProposal(child.id)).parent, block.number);
  await cluster.up();
});

test('a published proposal is not called lost while its holders are paused', async () => {
  await using fork = await client.fork({ server: 1 });
  const [, { id }] = await Promise.all([fork.write({ notes: [field(7)] }), fork.seal()]);
  await client.publishProposal(id);
  await cluster.signal(1, 'SIGKILL');
  await cluster.up();

  await using fresh = await cluster.connect({ retryMs: 60_000 });
  for (const server of [2, 3]) await cluster.signal(server, 'SIGSTOP');
  const answer = fresh.proposal(id).catch(({ code }) => ({ id: code }));
  await sleep(4000);
  for (const server of [2, 3]) await cluster.signal(server, 'SIGCONT');
  assert.equal((await answer).id, id);
  await client.commitProposal(id);
});

test('a view that seals each block gives the roots of one that commits each', async () => {
  const blocks = [ledger.draw(60), ledger.draw(60), ledger.draw(60)];
  await using builder = await ExecutorView.open(client);
  const proposals: Proposal[] = [];
  for (const transfers of blocks) {
    await builder.dryRun(transfers, ledger.execute);
    for (const transfer of transfers) await ledger.execute(builder, transfer);
    const keys = builder.keysRead();
    const proposal = await builder.seal();

    await using validator = await ExecutorView.open(client, { proposal: proposals.at(-1)?.id });
    await validator.load(keys);
    for (const transfer of transfers) await ledger.execute(validator, transfer);
    assert.deepEqual([await validator.roots(), validator.fetches.misses], [proposal.trees, 0]);
    proposals.push(proposal);
  }
  for (const [at, transfers] of blocks.entries()) {
    await using plain = await ExecutorView.open(client);
    for (const transfer of transfers) await ledger.execute(plain, transfer);
    const { id, trees } = proposals[at] as Proposal;
    assert.deepEqual(await plain.roots(), trees);
    await client.commitProposal(id);
  }
});

test('a view keeps the order of its calls across a seal, and its writes if that is refused', async () => {
  await using view = await ExecutorView.open(client);
  const [slot, other] = [field(777_001), field(777_002)];
  const before = view.get('public_data', slot);
  view.put('public_data', slot, field(1));
  const [old, , sealed] = await Promise.all([before, view.seal(), view.get('public_data', slot)]);
  assert.deepEqual([old, sealed], [undefined, field(1)]);

  await Promise.all([
    assert.rejects(view.trees.write('nullifiers', [field(1)]), { code: 'duplicate_key' }),
    view.trees.write('public_data', [[other, field(2)]]),
    assert.rejects(view.seal(), { code: 'invalid_argument' }),
  ]);
  await view.load({ public_data: [other] });
  assert.deepEqual(await view.get('public_data', other), field(2));
});
