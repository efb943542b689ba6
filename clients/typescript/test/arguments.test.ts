// A wrong argument is `invalid_argument` and that call's alone, on forks and views alike.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { inspect } from 'node:util';
import { ExecutorView, field, VerifyingView } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

const cluster = await LocalCluster.start('--voters', '1');
const client = await cluster.connect({ retryMs: 30_000 });
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const [KEY, OUTSIDE] = [field(1), Buffer.alloc(32, 0xff)];
const NEVER = [null, new Set([KEY]), new Map([[KEY, KEY]]), Symbol(), 1n];

/** For each kind of argument, a right one and then wrong ones. */
const KINDS = {
  set: ['nullifiers', undefined, 1, 'misspelt'],
  list: ['notes', undefined],
  field: [KEY, undefined, KEY.toString('hex'), KEY.subarray(1), OUTSIDE],
  fields: [[], undefined, '', KEY, [undefined], new Array(1), [OUTSIDE], [[KEY, KEY]]],
  index: [0, undefined, '0', -1, 0.5],
  indices: [[0], undefined, 0, [undefined], new Array(1)],
  metadata: [undefined, 'text'],
  roots: [
    undefined,
    [],
    ...[undefined, null, OUTSIDE, { root: OUTSIDE, size: 0 }].map((notes) => ({ notes })),
  ],
  options: [undefined, [], { misspelt: 1 }],
} satisfies Record<string, unknown[]>;

type Call = [name: string, ...kinds: (keyof typeof KINDS)[]];

const ON_TREES: Call[] = [
  ['lowLeaf', 'set', 'field'],
  ['leaf', 'set', 'index'],
  ['path', 'set', 'index'],
  ['find', 'set', 'fields'],
  ['leafBlocks', 'set', 'indices'],
  ['insertSequential', 'set', 'fields'],
  ['insertBatch', 'set', 'fields', 'index'],
];

/** Makes each call with each wrong argument. A right call comes first, and may be cached. */
async function refusesAll(on: object, calls: Call[], isRightHarmless = true): Promise<void> {
  const missed: string[] = [];
  for (const [name, ...kinds] of calls) {
    const call = async (given: unknown[]) => Reflect.get(on, name).apply(on, given);
    const right = kinds.map((kind): unknown => KINDS[kind][0]);
    if (isRightHarmless) await call(right);
    for (const [place, kind] of kinds.entries()) {
      for (const wrong of [...KINDS[kind].slice(1), ...NEVER]) {
        const given = right.with(place, wrong);
        const told = await call(given).then(
          () => 'ok',
          (error) => error.code ?? error.name,
        );
        if (told !== 'invalid_argument') missed.push(`${name}${inspect(given)}: ${told}`);
      }
    }
  }
  assert.deepEqual(missed, []);
}

const COMMIT: Call[] = [['commit', 'metadata', 'roots']];

test('a fork refuses each wrong argument, and goes on', async () => {
  await using fork = await client.fork();
  await refusesAll(fork, [
    ...ON_TREES,
    ['get', 'set', 'fields', 'options'],
    ['values', 'set', 'fields'],
  ]);
  await refusesAll(fork, COMMIT, false);
  assert.deepEqual((await fork.commit()).trees, fork.base.trees);
});

test('a view refuses each wrong argument, and goes on', async () => {
  await using view = await ExecutorView.open(client);
  await refusesAll(view.trees, [
    ...ON_TREES,
    ['state', 'set'],
    ['write', 'set', 'fields'],
    ['write', 'list', 'fields'],
  ]);
  await refusesAll(view, [['get', 'set', 'field']]);
  await refusesAll(
    view,
    [...COMMIT, ['append', 'list', 'field'], ['insert', 'set', 'field']],
    false,
  );
  await assert.rejects(
    view.dryRun(undefined as never, async () => {}),
    { code: 'invalid_argument' },
  );
  assert.deepEqual((await view.commit()).trees, view.base.trees);
});

test('a client refuses each wrong argument', async () => {
  await refusesAll(client, [
    ['at', 'index', 'options'],
    ['header', 'index'],
    ['fork', 'options'],
  ]);
  await refusesAll(
    client,
    [
      ['status', 'index'],
      ['rewind', 'index', 'index'],
    ],
    false,
  );
  const wrongOptions = [
    async () => client.atProposal('0'.repeat(32), { misspelt: 1 } as never),
    async () => client.at(0, { server: '1' as never }),
    () => client.fork({ server: '1' as never }),
    () => client.fork({ keepAliveMs: 'often' as never }),
  ];
  for (const call of wrongOptions) await assert.rejects(call, { code: 'invalid_argument' });
});

test('a view takes a field as a plain Uint8Array, as a fork does', async () => {
  await using view = await ExecutorView.open(client);
  await using fork = await client.fork();
  const plain = Uint8Array.from(KEY) as Buffer;
  assert.deepEqual(
    await view.trees.lowLeaf('nullifiers', plain),
    await fork.lowLeaf('nullifiers', plain),
  );
});

test('slips in settings, signals, trees and callbacks have a code too', async () => {
  const refused = { code: 'invalid_argument' };
  await assert.rejects(cluster.connect({ servers: 'localhost:1' as never }), refused);
  await assert.rejects(client.watchTip({ signal: AbortSignal.abort() } as never).next(), refused);
  await using view = await ExecutorView.open(client);
  await assert.rejects(view.dryRun([1], undefined as never), refused);
  const trees = client.genesis.trees.map((tree) => ({ ...tree, nodeSeparator: 5 as never }));
  await assert.rejects(
    VerifyingView.of(Buffer.alloc(0), { trees, parent: view.base.trees }),
    refused,
  );
});
