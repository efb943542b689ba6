// A client whose round trips take a millisecond longer, through proxies on a thread of their own.

import { once } from 'node:events';
import { type AddressInfo, connect, createServer } from 'node:net';
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads';
import type { Client } from '../src/index.js';
import type { LocalCluster } from '../test/support/cluster.js';

const DELAY_MS = 1;

export async function connectFromAfar(cluster: LocalCluster): Promise<Client> {
  await using near = await cluster.connect();
  const addresses = near.servers.map(({ address }) => address);
  const proxies = new Worker(new URL(import.meta.url), { workerData: addresses });
  const [via] = await once(proxies, 'message');
  proxies.unref();
  return cluster.connect({ via });
}

/** Spins, since timers are no finer than a millisecond. */
function sendLater(send: () => void, dueMs: number, queue: (() => boolean)[]): void {
  const drain = () => {
    while (queue[0]?.()) queue.shift();
    if (queue.length > 0) setImmediate(drain);
  };
  const sendIfDue = () => {
    const isDue = performance.now() >= dueMs;
    if (isDue) send();
    return isDue;
  };
  if (queue.push(sendIfDue) === 1) drain();
}

async function listen(address: string): Promise<[string, string]> {
  const { hostname, port } = new URL(`tcp://${address}`);
  const proxy = createServer({ noDelay: true }, (client) => {
    const server = connect({ host: hostname, port: Number(port), noDelay: true });
    const queue: (() => boolean)[] = [];
    client.on('data', (data) =>
      sendLater(() => server.write(data), performance.now() + DELAY_MS, queue),
    );
    server.pipe(client);
    client.on('error', () => {}).on('close', () => server.destroy());
    server.on('error', () => client.destroy());
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  return [address, `127.0.0.1:${(proxy.address() as AddressInfo).port}`];
}

if (!isMainThread) {
  parentPort?.postMessage(
    Object.fromEntries(await Promise.all((workerData as string[]).map(listen))),
  );
}
