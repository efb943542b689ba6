// Aztec's own server, Forkwood's, a cluster for it, and a socket that holds one to the other.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import { tmpdir } from 'node:os';
import { fileURLToPath } from 'node:url';
import { isDeepStrictEqual, promisify } from 'node:util';
import { pack, serve, start, unpack } from './wire.mjs';

const here = (name) => fileURLToPath(new URL(name, import.meta.url));
export const FORKWOOD = process.env.FORKWOOD ?? here('../../target/debug/forkwood');
export const REAL = here('node_modules/@aztec/wsdb-linux-x64/aztec-wsdb');
export const VM = here('node_modules/@aztec/bb-avm-sim-linux-x64/bb-avm-sim');
export const TOKEN = here('node_modules/token_contract-Token.json');
export const SHAPE =
  `--threads 4 --tree-heights {0:42,1:42,2:40,3:36,4:30} --tree-prefill {0:128,2:128}
  --map-sizes {0:4194304,1:4194304,2:4194304,3:262144,4:262144} --initial-header-generator-point 4195546849`.split(
    /\s+/,
  );

export const forkwood = async (...words) =>
  (await promisify(execFile)(FORKWOOD, words.map(String))).stdout;

/** Owns a scratch directory and all that is started in it. */
export class Bed {
  dir = fs.mkdtempSync(`${tmpdir()}/wsdb-`);
  #stops = [];

  static for(context) {
    const bed = new Bed();
    context.after(() => bed.close());
    return bed;
  }

  /** The same name gives the same data directory. */
  async start(binary, name, { more = [], cluster, ids, header, witnessOf } = {}) {
    fs.mkdirSync(`${this.dir}/${name}`, { recursive: true });
    const args = ['--data-dir', `${this.dir}/${name}`, ...SHAPE, ...more];
    const server = await start(binary, `${this.dir}/${name}.sock`, args, {
      ids,
      env: {
        FORKWOOD_CLUSTER: cluster,
        FORKWOOD_WITNESS_OF: witnessOf,
        FORKWOOD_AZTEC_HEADER: header,
        FORKWOOD_MIN_HISTORY_BLOCKS: 1,
      },
    });
    this.#stops.push(server.stop);
    return server;
  }

  /** Gives the path of its client config. */
  async cluster(...options) {
    this.#stops.push(() => this.on('cluster', 'down'));
    const trees = options.includes('--genesis') ? [] : ['--profile', 'aztec-5'];
    const printed = await this.on('cluster', 'up', ...trees, ...options);
    this.statusPage = printed.match(/http\S+/)[0];
    return `${this.dir}/c/client.toml`;
  }

  /** How many requests with operations the cluster's first server has run on forks. */
  async requestsServed() {
    const metrics = await (await fetch(`${this.statusPage}metrics`)).text();
    return Number(metrics.match(/^forkwood_requests_total (\S+)/m)[1]);
  }

  on(...words) {
    return forkwood(...words, '--dir', `${this.dir}/c`);
  }

  signal(server, signal) {
    process.kill(Number(fs.readFileSync(`${this.dir}/c/node-${server}/pid`, 'utf8')), signal);
  }

  /** Sends each request to both servers. `before` is told their count, and `tamper` alters our replies. */
  async compare(drive, { before, tamper = (reply) => reply, ...options } = {}) {
    const sides = [
      await this.start(REAL, 'real', { more: options.more }),
      await this.start(FORKWOOD, 'ours', { header: options.ids ? 5 : undefined, ...options }),
    ];
    const differences = [];
    let requests = 0;
    const raw = async (bytes) => {
      await before?.(++requests);
      const replies = await Promise.all([sides[0].raw(bytes), sides[1].raw(bytes).then(tamper)]);
      const [real, ours] = replies.map((reply) => comparable(unpack(reply)));
      if (!isDeepStrictEqual(real, ours))
        differences.push({
          request: comparable(unpack(bytes)),
          real,
          ours,
          words: unpack(replies[1])[1].message,
        });
      return replies[1];
    };
    const call = async (name, fields = {}) => {
      const [kind, body] = unpack(await raw(pack([[`Wsdb${name}`, fields]])));
      if (kind === 'WsdbErrorResponse') throw new Error(body.message);
      return body;
    };
    const path = `${this.dir}/both.sock`;
    const socket = serve(path, raw);
    try {
      return await drive({ raw, call, path }, this.dir);
    } finally {
      socket.close();
      assert.equal(differences.length, 0, JSON.stringify(differences.slice(0, 2)).slice(0, 3000));
    }
  }

  async close() {
    for (const stop of this.#stops.reverse()) await stop();
    fs.rmSync(this.dir, { recursive: true, force: true });
  }
}

/** Without LMDB's figures, the words of errors, and the order of a state's trees. */
function comparable(value) {
  const plain = function (key, inner) {
    if (key === 'dbStats' || key === 'message') return undefined;
    if (key === 'state') return inner.toSorted((a, b) => a.treeId - b.treeId);
    return Buffer.isBuffer(this[key]) ? this[key].toString('hex') : inner;
  };
  return JSON.parse(JSON.stringify(value, plain));
}
