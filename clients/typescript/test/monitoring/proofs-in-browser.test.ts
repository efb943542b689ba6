// The proofs' entry point runs in a real browser, as it is built.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { chromium } from 'playwright-core';
import { field, toHex } from '../../src/index.js';
import { LocalCluster } from '../support/cluster.js';

for (const hash of ['poseidon2', 'keccak256']) {
  test(`a page checks a proof of absence with no server: ${hash}`, async (context) => {
    await using cluster = await LocalCluster.start('--voters', '1', '--hash', hash);
    await using client = await cluster.connect();
    const [proof] = await client.at(0).get('nullifiers', [field(500)], { paths: true });
    const root = (await client.tip()).trees.nullifiers?.root;
    const sent = JSON.stringify([client.genesis.tree('nullifiers'), root, proof], (_, value) =>
      value?.type === 'Buffer' ? toHex(Buffer.from(value.data)) : value,
    );

    const executablePath =
      process.env.CHROMIUM ?? execFileSync('which', ['chromium']).toString().trim();
    const browser = await chromium.launch({ executablePath });
    context.after(() => browser.close());
    const page = await browser.newPage();
    await page.route('**/*', (route) => {
      const { pathname } = new URL(route.request().url());
      const path = fileURLToPath(new URL(`../../src/proofs${pathname}`, import.meta.url));
      return route.fulfill(pathname === '/' ? { contentType: 'text/html', body: '' } : { path });
    });
    await page.goto('http://wallet.invalid/');
    const verdicts = await page.evaluate(`import('/index.js').then(({ provesNonMembership }) => {
    const [tree, root, proof] = ${sent};
    return [500n, 127n].map((key) => provesNonMembership(tree, root, key, proof));
  })`);
    assert.deepEqual(verdicts, [true, false]);
  });
}
