// A local cluster of real server processes, with mutual TLS, for one test file.

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { cp, mkdtemp, readdir, readFile, rename, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { parse, stringify } from 'smol-toml';
import { Client, type ClientConfig, loadConfig } from '../../src/index.js';

export const REPOSITORY = fileURLToPath(new URL('../../../../../', import.meta.url));
export const FORKWOOD = process.env.FORKWOOD ?? join(REPOSITORY, 'target/debug/forkwood');

export async function forkwood(...args: string[]): Promise<string> {
  return (await promisify(execFile)(FORKWOOD, args)).stdout;
}

export class LocalCluster implements AsyncDisposable {
  private constructor(readonly dir: string) {}

  /** Takes more arguments for `forkwood cluster up`. */
  static async start(...args: string[]): Promise<LocalCluster> {
    const cluster = new LocalCluster(await mkdtemp(join(tmpdir(), 'forkwood-')));
    await forkwood('cluster', 'up', '--dir', cluster.dir, ...args);
    return cluster;
  }

  /** One voter, whose genesis is an exported state of the aztec profile. */
  static async imported(csv: string): Promise<LocalCluster> {
    const cluster = await LocalCluster.start('--voters', '1', '--profile', 'aztec');
    await cluster.down();
    const data = join(cluster.dir, 'node-1/data');
    await rm(data, { recursive: true });
    await cluster.#removeVotersFile();
    await forkwood('import', '--from', csv, '--data', data);
    await forkwood('found', '--config', join(cluster.dir, 'node-1/server.toml'));
    await cluster.up();
    return cluster;
  }

  async #removeVotersFile(): Promise<void> {
    for (const name of await readdir(join(this.dir, 'node-1'))) {
      if (name.endsWith('.voters')) await rm(join(this.dir, 'node-1', name));
    }
  }

  get configPath(): string {
    return join(this.dir, 'client.toml');
  }

  async connect(changes: Partial<ClientConfig> = {}): Promise<Client> {
    return Client.connect({ ...(await loadConfig(this.configPath)), ...changes });
  }

  /** Issues a client's certificate, and gives the path of its config. */
  async issue(name: string, role: string): Promise<string> {
    await forkwood('issue', 'client', name, '--role', role, '--dir', this.dir);
    return join(this.dir, 'clients', name, 'client.toml');
  }

  async pid(server: number): Promise<number> {
    return Number(await readFile(join(this.dir, `node-${server}/pid`), 'utf8'));
  }

  async signal(server: number, signal: NodeJS.Signals): Promise<void> {
    const pid = await this.pid(server);
    process.kill(pid, signal);
    // A process runs on until one of its threads has been scheduled to take this signal.
    const threads = () =>
      promisify(execFile)('ps', ['-L', '-o', 'state=', '-p', String(pid)]).then(
        ({ stdout }) => stdout.trim(),
        () => '',
      );
    if (signal === 'SIGSTOP') await until(async () => (await threads()).startsWith('T'));
    // Until its last thread has gone, `up` would take it for running.
    if (signal === 'SIGKILL') await until(async () => ['', 'Z'].includes(await threads()));
  }

  /** Starts the servers that are down, and waits until all serve. */
  async up(): Promise<void> {
    await forkwood('cluster', 'up', '--dir', this.dir);
  }

  async down(): Promise<void> {
    await forkwood('cluster', 'down', '--dir', this.dir);
  }

  /** Restarts the servers with these limits. */
  async limit(servers: number[], limits: Record<string, number>): Promise<void> {
    await this.configure(servers, { limits });
  }

  /** Restarts the servers with these settings. */
  async configure(servers: number[], settings: Record<string, unknown>): Promise<void> {
    await this.down();
    for (const server of servers) {
      const path = join(this.dir, `node-${server}/server.toml`);
      await writeFile(path, stringify({ ...parse(await readFile(path, 'utf8')), ...settings }));
    }
    await this.up();
  }

  /** Makes the one stopped server a new cluster, with the same address and certificates. */
  async refound(name: string): Promise<void> {
    const path = join(this.dir, 'node-1/server.toml');
    await this.#rename(name);
    await rm(join(this.dir, 'node-1/data'), { recursive: true });
    await forkwood('found', '--config', path);
    await this.up();
  }

  async #rename(cluster: unknown): Promise<void> {
    for (const file of ['server.toml', 'first-holders.toml']) {
      const path = join(this.dir, 'node-1', file);
      await writeFile(path, stringify({ ...parse(await readFile(path, 'utf8')), cluster }));
    }
    const options = ['--dir', this.dir, '--for-cluster', String(cluster), '--offline'];
    await forkwood('issue', 'renewal', ...options, join(this.dir, 'node-1/node-1.pem'));
  }

  /** Copies the one server's data, and gives where to. */
  async copyDisk(): Promise<string> {
    const copy = join(this.dir, 'old-disk');
    await this.down();
    await cp(join(this.dir, 'node-1/data'), copy, { recursive: true });
    await this.up();
    return copy;
  }

  /**
   * Restores the one server from its data, or from `oldDisk`, so that the numbers leap. A second
   * restore takes the first name again, and so the test's clients can go on.
   */
  async restore(oldDisk?: string): Promise<void> {
    await this.down();
    await this.#removeVotersFile();
    const [path, data] = [join(this.dir, 'node-1/server.toml'), join(this.dir, 'node-1/data')];
    const [config, survivor] = [parse(await readFile(path, 'utf8')), join(this.dir, 'survivor')];
    const refound = async (cluster: unknown, from: string) => {
      await rename(data, survivor);
      await this.#rename(cluster);
      await forkwood('restore', '--from', from, '--config', path);
      await forkwood('found', '--config', path);
      await rm(survivor, { recursive: true });
    };
    await refound('between', oldDisk ?? survivor);
    await refound(config.cluster, survivor);
    await this.up();
  }

  /** Copies the whole machines of voters 1 and 2. The function that it gives puts them back. */
  async copyMachines(): Promise<() => Promise<void>> {
    const machines = [1, 2].map((id) => join(this.dir, `node-${id}`));
    await this.down();
    for (const machine of machines)
      await promisify(execFile)('cp', ['-a', machine, `${machine}.old`]);
    await this.up();
    return async () => {
      for (const machine of machines) {
        await rm(machine, { recursive: true });
        await rename(`${machine}.old`, machine);
      }
    };
  }

  /** Three voters lose power, and go on by `admin lost` without the third's disk. */
  async loseThirdVoter(meanwhile?: () => Promise<void>): Promise<void> {
    for (const id of [1, 2, 3]) await this.signal(id, 'SIGKILL');
    await rm(join(this.dir, 'node-3/data'), { recursive: true });
    await meanwhile?.();
    const serve = (id: number) =>
      spawn(FORKWOOD, ['serve', '--config', join(this.dir, `node-${id}/server.toml`)], {
        stdio: 'ignore',
      });
    const servers = [1, 2].map(serve);
    const ended = servers.map((server) => once(server, 'exit'));
    const succeeds = (command: Promise<unknown>) =>
      command.then(
        () => true,
        () => false,
      );
    await until(() => succeeds(this.operate('admin', 'lost', '3')));
    await until(() => succeeds(forkwood('tip', '--cluster', this.configPath)));
    for (const server of servers) server.kill();
    await Promise.all(ended);
    await this.up();
  }

  /** Runs a command that would ask first. */
  async operate(...words: string[]): Promise<void> {
    await forkwood(...words, '--yes', '--cluster', this.configPath);
  }

  /** Part of what `forkwood status` gives, which has the holders too. */
  async status(): Promise<{ leader: number; servers: { role: string; monitor: string }[] }> {
    return JSON.parse(await forkwood('status', '--json', '--cluster', this.configPath));
  }

  /** The URL of a server's status page, without the last slash. */
  async monitor(server: number): Promise<string> {
    await using client = await this.connect();
    return `http://${(await client.status(server)).monitor}`;
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.down();
    await rm(this.dir, { recursive: true });
  }
}

/** Polls for a condition. The test runner's timeout is the deadline. */
export async function until(holds: () => Promise<boolean> | boolean): Promise<void> {
  while (!(await holds())) await sleep(20);
}
