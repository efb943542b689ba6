// Loopback proxies in front of a cluster's servers, which break connections on demand.

import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Server, type Socket } from 'node:net';
import { Duplex } from 'node:stream';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Client, ClientConfig } from '../../src/index.js';
import type { LocalCluster } from './cluster.js';

interface Pair {
  client: Socket;
  server: Socket;
  address: string;
}

export class Network implements AsyncDisposable {
  client!: Client;
  /** While set, new connections are hung up on. */
  down = false;
  /** Like `down`, for the server with this address. */
  unreachable: string | undefined;
  /** New connections to this address lose their replies. */
  muted: string | undefined;
  /** New connections to this address lose their requests. */
  isolated: string | undefined;
  /** While set, new connections go to this address. */
  divertedTo: string | undefined;
  /** Caps what the client sends on new connections. */
  uplinkBytesPerMs: number | undefined;
  /** Likewise for what the servers send. */
  downlinkBytesPerMs: number | undefined;
  /** Delays what the servers send on new connections. */
  roundTripMs = 0;
  connections = 0;
  /** What reached the servers on connections that have since been closed. */
  bytesOfClosed = 0;
  /** Each server's address, and its proxy's. */
  readonly via: Record<string, string> = {};
  readonly #listeners: Server[] = [];
  readonly #pairs = new Set<Pair>();
  #intercept: ((pair: Pair) => void) | undefined;

  static async before(cluster: LocalCluster, changes?: Partial<ClientConfig>): Promise<Network> {
    const network = new Network();
    await using direct = await cluster.connect();
    const { via } = network;
    for (const { address } of direct.servers) via[address] = await network.#listen(address);
    network.client = await cluster.connect({ via, ...changes });
    return network;
  }

  /** What the client has sent on the connections that are open. */
  get uploadedBytes(): number {
    return [...this.#pairs].reduce((sum, { client }) => sum + client.bytesRead, 0);
  }

  /** What it has been sent on those. */
  get downloadedBytes(): number {
    return [...this.#pairs].reduce((sum, { server }) => sum + server.bytesRead, 0);
  }

  /** The function that it gives says whether all that are open now still are. */
  watchOpen(): () => boolean {
    const open = [...this.#pairs];
    return () => open.length > 0 && open.every((pair) => this.#pairs.has(pair));
  }

  async #listen(address: string): Promise<string> {
    const listener = createServer({ noDelay: true }, (client) => {
      if (this.down || address === this.unreachable) return void client.destroy();
      const { hostname, port } = new URL(`tcp://${this.divertedTo ?? address}`);
      const pair = {
        address,
        client,
        server: connect({ host: hostname, port: +port, noDelay: true }),
      };
      this.#pairs.add(pair);
      this.connections += 1;
      for (const socket of [pair.client, pair.server]) {
        socket.on('error', () => {}).on('close', () => this.#cut(pair));
      }
      const { uplinkBytesPerMs: up, downlinkBytesPerMs: down } = this;
      (up ? client.pipe(slowed(up, 4096)) : client).pipe(pair.server);
      const replies = down ? pair.server.pipe(slowed(down, 256)) : pair.server;
      (this.roundTripMs ? replies.pipe(delayed(this.roundTripMs)) : replies).pipe(client);
      if (address === this.muted) this.loseReplies(address);
      if (address === this.isolated) this.loseRequests(address);
      this.#intercept?.(pair);
    });
    this.#listeners.push(listener);
    await once(listener.listen(0, '127.0.0.1'), 'listening');
    return `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  }

  #pairsTo(address: string | undefined): Pair[] {
    return [...this.#pairs].filter((pair) => pair.address === (address ?? pair.address));
  }

  #cut(pair: Pair): void {
    if (this.#pairs.delete(pair)) this.bytesOfClosed += pair.server.bytesWritten;
    pair.client.destroy();
    pair.server.destroy();
  }

  /** Closes the open connections. */
  cut(address?: string): void {
    for (const pair of this.#pairsTo(address)) this.#cut(pair);
  }

  /** Closes each as the client next sends on it, which is lost. */
  cutAtNextRequest(address?: string): void {
    this.loseRequests(address);
    for (const pair of this.#pairsTo(address)) pair.client.once('data', () => this.#cut(pair));
  }

  /** The open connections stay open, but what the servers send on them is lost. */
  loseReplies(address?: string): void {
    for (const { client, server } of this.#pairsTo(address)) server.unpipe(client).resume();
  }

  /** Likewise for what the client sends. */
  loseRequests(address?: string): void {
    for (const { client, server } of this.#pairsTo(address)) client.unpipe(server).resume();
  }

  /**
   * Goes down at the first request for which `isDue` holds, and keeps that request on its way. The
   * function that it gives delivers it, and leaves the server time to act on it.
   */
  holdRequest(isDue: () => boolean): Promise<() => Promise<void>> {
    const held = new Map<Pair, Buffer[]>();
    const deliver = async () => {
      for (const [{ server }, chunks] of held) server.write(Buffer.concat(chunks));
      await sleep(1000);
    };
    return new Promise((resolve) => {
      const hold = () => {
        [this.down, this.#intercept] = [true, undefined];
        for (const pair of this.#pairs) {
          held.set(pair, []);
          pair.client.removeAllListeners('close');
          pair.server.unpipe(pair.client).resume();
        }
        resolve(deliver);
      };
      this.#intercept = (pair) => {
        pair.client.unpipe(pair.server).resume();
        pair.client.on('data', (chunk: Buffer) => {
          if (held.size === 0 && isDue()) hold();
          held.get(pair)?.push(chunk) ?? pair.server.write(chunk);
        });
      };
      this.#pairs.forEach(this.#intercept);
    });
  }

  /**
   * Lets each new connection send only its first `bytes`, and resolves once one has more on its way.
   * The function that it gives delivers the rest.
   */
  stallUploadAfter(bytes: number): Promise<() => void> {
    return new Promise((resolve) => {
      this.#intercept = ({ client, server }) => {
        const held: Buffer[] = [];
        let roomBytes = bytes;
        const deliver = () => {
          roomBytes = Number.POSITIVE_INFINITY;
          server.write(Buffer.concat(held));
        };
        client.unpipe(server).resume();
        client.on('data', (chunk: Buffer) => {
          const passing = Math.min(chunk.length, roomBytes);
          roomBytes -= passing;
          server.write(chunk.subarray(0, passing));
          if (passing === chunk.length) return;
          held.push(chunk.subarray(passing));
          resolve(deliver);
        });
      };
    });
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.client.close();
    this.cut();
    for (const listener of this.#listeners) listener.close();
  }
}

function slowed(bytesPerMs: number, packetBytes: number): Duplex {
  return Duplex.from(async function* (chunks: AsyncIterable<Buffer>) {
    for await (const chunk of chunks) {
      for (let at = 0; at < chunk.length; at += packetBytes) {
        const piece = chunk.subarray(at, at + packetBytes);
        await sleep(piece.length / bytesPerMs);
        yield piece;
      }
    }
  });
}

function delayed(ms: number): Duplex {
  return new Duplex({
    read() {},
    write(chunk, _, done) {
      setTimeout(() => this.push(chunk), ms);
      done();
    },
  });
}
