// Who may use the monitoring port, and what its readiness means.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import * as http from 'node:http';
import * as https from 'node:https';
import { after, test } from 'node:test';
import { loadConfig } from '../../src/index.js';
import { LocalCluster, until } from '../support/cluster.js';

const cluster = await LocalCluster.start();
const monitor = await cluster.monitor(1);
after(() => cluster[Symbol.asyncDispose]());

async function statusOf(url: string, options: https.RequestOptions = {}): Promise<number> {
  const request = (url.startsWith('https') ? https : http).request(url, options).end();
  const [response] = await once(request, 'response');
  return response.resume().statusCode;
}

test('it is on loopback, read-only, and not for web sites', async () => {
  assert.equal(new URL(monitor).hostname, '127.0.0.1');
  assert.equal(await statusOf(monitor), 200);
  assert.equal(await statusOf(monitor, { method: 'POST' }), 405);
  assert.equal(await statusOf(`${monitor}/server.toml`), 404);
  assert.equal(await statusOf(monitor, { headers: { host: 'rebound.invalid' } }), 403);
});

test('HTTPS needs a certificate of the cluster', async () => {
  const { tls } = await loadConfig(cluster.configPath);
  const url = `${monitor.replace('http', 'https')}/metrics`;
  assert.equal(await statusOf(url, tls), 200);
  await assert.rejects(statusOf(url, { ca: tls?.ca }));
});

test('a server is ready only while it can show that it is caught up', async () => {
  const isReady = async () => (await statusOf(`${monitor}/ready`)) === 200;
  await until(isReady);
  for (const server of [2, 3]) await cluster.signal(server, 'SIGKILL');
  await until(async () => !(await isReady()));
  assert.equal(await statusOf(`${monitor}/live`), 200);
  // It is taken for a stranger, as a caller from another machine is.
  const stranger = { headers: { host: 'rebound.invalid' } };
  assert.equal(await statusOf(`${monitor}/live`, stranger), 200);
  assert.equal(await statusOf(`${monitor}/ready`, stranger), 503);
  assert.equal(await statusOf(`${monitor}/metrics`, stranger), 403);

  await cluster.up();
  await until(async () => (await statusOf(`${monitor}/ready`, stranger)) === 200);
});
