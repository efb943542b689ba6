// The client's settings, and the `client.toml` that holds them.

import { readFile } from 'node:fs/promises';
import { dirname, resolve } from 'node:path';
import { parse } from 'smol-toml';
import { ForkwoodError } from './errors.js';
import { entries, options } from './input.js';
import { followed } from './tls-files.js';

export interface ClientConfig {
  /**
   * The cluster's name. A server of any other takes no call, though it has the same address and
   * authority. Without it, the client starts only if all of `servers` are of one cluster, which was
   * never restored.
   */
  cluster?: string;
  /** `host:port` of one or more servers. The client learns the others from them. */
  servers: string[];
  /** The address of a server that takes everything while it answers, such as one on this host. */
  prefer?: string;
  /**
   * PEM contents, which are looked at for each new connection. Without them, only loopback servers
   * can be reached.
   */
  tls?: { ca: Buffer | string; cert: Buffer | string; key: Buffer | string };
  /** A server that is silent for this long, pings included, is passed over. Default 900. */
  livenessMs?: number;
  /** For how long a call tries the servers again when none can take it. Default 5,000. */
  retryMs?: number;
  /** For how long a fork waits for a server that is silent, out of reach or cut off. Default 6,000. */
  resumeMs?: number;
  /** Whether a view that has called `load` names its writes by their digests. Default true. */
  digests?: boolean;
  /** The address to dial in place of a server's own, for proxies and tunnels. */
  via?: Record<string, string>;
}

/** Node.js fires a longer timer at once. */
export const LONGEST_TIMER_MS = 2 ** 31 - 1;

export type Settings = ClientConfig & Required<Omit<ClientConfig, 'cluster' | 'tls' | 'prefer'>>;

export function withDefaults(config: ClientConfig): Settings {
  options(
    'the settings',
    config,
    'cluster',
    'servers',
    'prefer',
    'tls',
    'livenessMs',
    'retryMs',
    'resumeMs',
    'digests',
    'via',
  );
  const {
    cluster,
    servers,
    prefer,
    tls,
    livenessMs = 900,
    retryMs = 5000,
    resumeMs = 6000,
    digests = true,
    via = {},
  } = config;
  entries('`via`', via);
  const hasServers = Array.isArray(servers) && servers.length > 0;
  if (!hasServers || !(livenessMs > 0) || !(retryMs >= 0 && resumeMs >= 0)) {
    const needs = 'a list of `servers`, a liveness above 0 and other times of at least 0';
    throw new ForkwoodError('invalid_argument', `the client's settings need ${needs}`);
  }
  if (cluster !== undefined && !(isString(cluster) && cluster)) {
    throw new ForkwoodError('invalid_argument', "`cluster` must be the cluster's name");
  }
  if (typeof digests !== 'boolean') {
    throw new ForkwoodError('invalid_argument', '`digests` must be true or false');
  }
  return { cluster, servers, prefer, tls, livenessMs, retryMs, resumeMs, digests, via };
}

const isString = (value: unknown) => typeof value === 'string';
const isTableOfStrings = (value: unknown) =>
  typeof value === 'object' && !Array.isArray(value) && Object.values(value ?? {}).every(isString);

const KEYS = new Map<string, (value: unknown) => boolean>([
  ['cluster', isString],
  ['servers', (value) => Array.isArray(value) && value.every(isString)],
  ['prefer', isString],
  ['liveness_ms', Number.isSafeInteger],
  ['retry_ms', Number.isSafeInteger],
  ['resume_ms', Number.isSafeInteger],
  ['digests', (value) => typeof value === 'boolean'],
  ['via', isTableOfStrings],
  ['tls', (value) => isTableOfStrings(value) && keysOf(value) === 'ca,cert,key'],
]);

function keysOf(table: unknown): string {
  return Object.keys(table ?? {})
    .sort()
    .join();
}

interface File {
  cluster?: string;
  servers: string[];
  prefer?: string;
  liveness_ms?: number;
  retry_ms?: number;
  resume_ms?: number;
  digests?: boolean;
  via?: Record<string, string>;
  tls?: { ca: string; cert: string; key: string };
}

/** Reads the same file as the Rust client. Paths in it are relative to it, and `tls` follows its files. */
export async function loadConfig(path: string): Promise<ClientConfig> {
  try {
    const table = parse((await readFile(path, 'utf8')).replace(/^\ufeff/, ''));
    for (const [key, value] of Object.entries(table)) {
      const fits = KEYS.get(key);
      if (!fits) throw new Error(`unknown key \`${key}\``);
      if (!fits(value)) throw new Error(`\`${key}\` has the wrong form`);
    }
    const { cluster, servers, prefer, liveness_ms, retry_ms, resume_ms, digests, via, tls } =
      table as unknown as File;
    const beside = (file: string) => resolve(dirname(path), file);
    const pem =
      tls && followed({ ca: beside(tls.ca), cert: beside(tls.cert), key: beside(tls.key) });
    return {
      cluster,
      servers,
      prefer,
      livenessMs: liveness_ms,
      retryMs: retry_ms,
      resumeMs: resume_ms,
      digests,
      via,
      tls: pem,
    };
  } catch (error) {
    throw new ForkwoodError('invalid_argument', `${path}: ${(error as Error).message}`);
  }
}
