// The dashboard and the alert rules work on what the servers really export.

import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFile, writeFile } from 'node:fs/promises';
import { type AddressInfo, createServer } from 'node:net';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { field } from '../../src/index.js';
import { LocalCluster, REPOSITORY, until } from '../support/cluster.js';

const DEPLOY = join(REPOSITORY, 'deploy/monitoring');
const cluster = await LocalCluster.start('--holders', '3');
const client = await cluster.connect();
after(async () => {
  await client.close();
  await cluster[Symbol.asyncDispose]();
});

const scrape = async (server: number) => scrapeAt(await cluster.monitor(server));

async function scrapeAt(monitor: string): Promise<Map<string, number>> {
  const text = await (await fetch(`${monitor}/metrics`)).text();
  const samples = text.matchAll(/^(\w+)(?:\{.*\})? (\S+)$/gm);
  return new Map([...samples].map(([, name = '', value]) => [name, Number(value)]));
}

async function runSlot(server: number): Promise<void> {
  const fork = await client.fork({ server });
  await fork.write({ notes: [field(1)] });
  await Promise.all([fork.path('notes', 0), fork.leaf('notes', 0)]);
  await fork.roots();
  await fork.commit();
}

test('the metrics count what a client did', async () => {
  await runSlot(2);
  await until(async () => (await scrape(2)).get('forkwood_slot_seconds_count') === 1);
  const expected = {
    tip_block: 1,
    forks_opened_total: 1,
    reads_total: 3,
    writes_total: 1,
    read_seconds_count: 1,
    write_seconds_count: 1,
    roots_seconds_count: 1,
    open_seconds_count: 1,
    commit_seconds_count: 1,
    blocks_adopted_total: 1,
    blocks_rehashed_total: 0,
  };
  const metrics = await scrape(2);
  const got = Object.keys(expected).map((name) => [name, metrics.get(`forkwood_${name}`)]);
  assert.deepEqual(Object.fromEntries(got), expected);
});

test('every metric that is named exists', async () => {
  const { leader, servers } = await cluster.status();
  const holder = servers.find(({ role }) => role === 'holder');
  const exported = new Map([
    ...(await scrape(leader)),
    ...(await scrapeAt(`http://${holder?.monitor}`)),
  ]);
  // It is there only while a backup follows, which `cli::followed_backup` checks.
  const sometimes = ['forkwood_backup_lag_seconds'];
  // A forecast is there only while something is running out, which the server's `forecasts` check.
  for (const name of ['blocks_left_for_keys', 'blocks_left_for_disk', 'holders_room_days']) {
    sometimes.push(`forkwood_${name}`);
  }
  const exists = (name: string) => exported.has(name) || sometimes.includes(name);
  for (const file of ['dashboard.json', 'alerts.yml', 'alerts.test.yml']) {
    const named = (await readFile(join(DEPLOY, file), 'utf8')).match(/forkwood_\w+/g) ?? [];
    assert.ok(named.length > 10, file);
    assert.deepEqual(
      named.filter((name) => !exists(name)),
      [],
      file,
    );
  }
});

test('each alert fires on its symptom', () => {
  const output = execFileSync('promtool', ['test', 'rules', 'alerts.test.yml'], { cwd: DEPLOY });
  assert.match(output.toString(), /SUCCESS/);
});

test('a real Prometheus scrapes over mutual TLS, and has data for every panel', async (context) => {
  const file = (name: string) => join(cluster.dir, name);
  const hosts = await Promise.all(
    [1, 2, 3].map(async (k) => new URL(await cluster.monitor(k)).host),
  );
  const job = {
    job_name: 'forkwood',
    scrape_interval: '200ms',
    scheme: 'https',
    tls_config: {
      ca_file: file('ca.pem'),
      cert_file: file('admin.pem'),
      key_file: file('admin.key'),
    },
    static_configs: [{ targets: hosts }],
  };
  await writeFile(file('prometheus.yml'), JSON.stringify({ scrape_configs: [job] }));
  const address = `127.0.0.1:${await freePort()}`;
  const flags = [
    `--config.file=${file('prometheus.yml')}`,
    `--storage.tsdb.path=${file('tsdb')}`,
    `--web.listen-address=${address}`,
  ];
  const prometheus = spawn('prometheus', flags, { stdio: 'ignore' });
  context.after(() => Promise.all([once(prometheus, 'exit'), prometheus.kill()]));
  const ask = async (query: string): Promise<string[]> => {
    const response = await fetch(
      `http://${address}/api/v1/query?${new URLSearchParams({ query })}`,
    );
    assert.ok(response.ok, query);
    return (await response.json()).data.result.map(({ value }: { value: string[] }) => value[1]);
  };

  // Rates need samples from before and after a slot.
  const slotsSeen = () =>
    ask('count(changes(forkwood_slot_seconds_count[1m]) > 1)').catch(() => []);
  for (let slot = 0; (await slotsSeen())[0] !== '3'; slot++) await runSlot((slot % 3) + 1);

  const dashboard = JSON.parse(await readFile(join(DEPLOY, 'dashboard.json'), 'utf8'));
  for (const { title, targets } of dashboard.panels) {
    for (const { expr } of targets) {
      const values = await ask(
        expr.replaceAll('$job', 'forkwood').replaceAll('$__rate_interval', '1m'),
      );
      assert.ok(values.length > 0 && !values.includes('NaN'), `${title}: ${expr} gives ${values}`);
    }
  }
});

async function freePort(): Promise<number> {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  await once(server.close(), 'close');
  return port;
}
