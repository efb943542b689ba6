// The status page, in a real browser.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { after, test } from 'node:test';
import { chromium } from 'playwright-core';
import { field } from '../../src/index.js';
import { LocalCluster } from '../support/cluster.js';

const cluster = await LocalCluster.start();
const client = await cluster.connect();
const monitor = await cluster.monitor(1);
const executablePath =
  process.env.CHROMIUM ?? execFileSync('which', ['chromium']).toString().trim();
const browser = await chromium.launch({ executablePath, args: ['--disable-quic'] });
const page = await browser.newPage();
const complaints: string[] = [];
page.on('pageerror', (error) => complaints.push(error.message));
page.on('console', (message) => complaints.push(message.text()));
await page.goto(monitor);
after(async () => {
  await browser.close();
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const shows = (selector: string, hasText: string | RegExp) =>
  page.locator(selector, { hasText }).first().waitFor();

async function commit() {
  const fork = await client.fork({ server: 1 });
  await fork.write({ notes: [field(1)] });
  await fork.leaf('notes', 0);
  return fork.commit();
}

test('it lists the servers of a new cluster', async () => {
  await shows('#health', '3 of 3 servers ready');
  const roles = await page.locator('#servers td:nth-child(3)').allTextContents();
  assert.deepEqual(roles.sort(), ['leader', 'voter', 'voter']);
  assert.deepEqual(await page.locator('#chain .block text').allTextContents(), ['0']);
  assert.ok(await page.locator('#zones').isHidden());
});

test('it follows a reorg, and shows the forks that pin the dropped branch but not their ids', async () => {
  for (let block = 1; block <= 4; block++) await commit();
  await client.finalize(1);
  const forks = [await client.fork({ server: 1 }), await client.fork({ server: 1 })];
  await client.rewind(4, 2);
  await commit();

  await shows('#chain .tip text', '5');
  const blocks = (standing: string) => page.locator(`#chain .${standing} text`).allTextContents();
  assert.deepEqual(await blocks('final'), ['0', '1']);
  assert.deepEqual(await blocks('pending'), ['2']);
  assert.deepEqual(await blocks('dropped'), ['3', '4']);
  await shows('#pins tbody', /^4dropped20[\d.]+ m?s$/);
  assert.equal(await page.locator('#forks tbody tr').count(), 2);
  await shows('#slots .figure', /last [\d.]+ m?s/);
  await shows('#latency .figure', /p99 [\d.]+ m?s/);

  const served = ['status.json', 'metrics'].map(async (path) =>
    (await fetch(`${monitor}/${path}`)).text(),
  );
  const everything = [await page.content(), ...(await Promise.all(served))].join();
  for (const { id } of forks) {
    for (const secret of [id, BigInt(`0x${id}`).toString()])
      assert.ok(!everything.includes(secret));
  }
  assert.ok(!everything.includes('admin'), "the forks' owner is named");
  assert.deepEqual(complaints, []);
});

test('it shows a dead peer, and admits when its own server is gone', async () => {
  await cluster.signal(3, 'SIGKILL');
  await shows('#servers .bad', 'unreachable');
  await shows('#health', '2 of 3 servers ready');
  await cluster.signal(1, 'SIGKILL');
  await shows('#health', 'out of date');
});

test('it sums up the holders by zone, and draws the extents that a dead one leaves short', async () => {
  await using spread = await LocalCluster.start(
    '--voters',
    '1',
    '--holders',
    '3',
    '--leaves',
    '20000',
  );
  await page.goto(await spread.monitor(1));
  await shows('#extents-note', 'of which 0 short');
  const total = await page.locator('#extents .sound').count();
  assert.ok(total >= 3);
  assert.equal(await page.locator('#holders .good').count(), 3);

  await spread.signal(4, 'SIGKILL');
  await shows('#health', `${total} extent(s) short`);
  assert.equal(await page.locator('#extents .short').count(), total);
  await shows('#holders .bad', 'no heartbeat');
  assert.deepEqual(await page.locator('#zones .bad').allTextContents(), ['1']);
});
