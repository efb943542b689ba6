// A builder that works two blocks ahead of the commit, on one executor's view.
// It needs only the role `proposer`, since a second identity commits what it has published.
// Usage: node pipeline.js proposer.toml committer.toml

import { Client, type ExecutorState, ExecutorView, field, type Proposal, toBigInt } from 'forkwood';

const PENDING_BLOCKS = 2;
const COUNTER = field(1000);

async function count(state: ExecutorState): Promise<void> {
  const value = await state.get('public_data', COUNTER);
  state.put('public_data', COUNTER, field(value ? toBigInt(value) + 1n : 1n));
}

await using client = await Client.connect(process.argv[2] ?? 'client.toml');
await using committer = await Client.connect(process.argv[3] ?? process.argv[2] ?? 'client.toml');
await using view = await ExecutorView.open(client);

async function commit({ id, trees }: Proposal): Promise<void> {
  // The roots are those that consensus has agreed on. With any others the commit is refused.
  const { number } = await committer.commitProposal(id, undefined, trees);
  const [value] = await client.at(number).values('public_data', [COUNTER]);
  console.log(`block ${number} counts ${value && toBigInt(value)}`);
}

const pending: Proposal[] = [];
for (let block = 0; block < 5; block++) {
  await count(view);
  const proposal = await view.seal();
  // Validators can now open it, and any committer can commit it.
  await client.publishProposal(proposal.id);
  pending.push(proposal);
  for (const decided of pending.splice(0, pending.length - PENDING_BLOCKS)) await commit(decided);
}
for (const decided of pending) await commit(decided);
