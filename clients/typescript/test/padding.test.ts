// The empty item is padding only where its writer can have meant that. Elsewhere it is refused.

import assert from 'node:assert/strict';
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { ExecutorView, field } from '../src/index.js';
import { LocalCluster } from './support/cluster.js';

const tree = (kind: string) =>
  `[[trees]]\nname = "${kind}"\nkind = "indexed_${kind}"\nheight = 32\nprefill = 2\n`;

for (const pads of [false, true]) {
  test(`a view refuses what would pass for padding, with aztec_padding ${pads}`, async (t) => {
    const dir = await mkdtemp(join(tmpdir(), 'forkwood-'));
    t.after(() => rm(dir, { recursive: true }));
    const genesis = join(dir, 'genesis.toml');
    await writeFile(genesis, `name = "own"\naztec_padding = ${pads}\n${tree('set')}${tree('map')}`);
    await using cluster = await LocalCluster.start('--voters', '1', '--genesis', genesis);
    await using client = await cluster.connect({ retryMs: 30_000 });
    await using view = await ExecutorView.open(client);
    const refusal = { code: 'invalid_argument' };
    view.put('map', field(0), field(5));
    assert.throws(() => view.put('map', field(0), field(0)), refusal);
    if (pads) view.insert('set', field(0));
    else assert.throws(() => view.insert('set', field(0)), refusal);
    assert.deepEqual(await view.get('map', field(0)), field(5));
    assert.equal((await view.roots()).set?.size, pads ? 3 : 2);
  });
}
