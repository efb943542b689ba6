// A planted server in front of a real one. It passes every call on, and alters the witnesses.

import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { connect, createSecureServer, type ServerHttp2Stream } from 'node:http2';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { buffer } from 'node:stream/consumers';
import { blake3 } from 'hash-wasm';
import * as proto from '../../src/generated/forkwood.js';
import { decode, encode } from '../../src/transport/codec.js';
import type { LocalCluster } from './cluster.js';

const PREFIX_BYTES = 5;

export interface Liar extends Disposable {
  address: string;
  /** What it does to each witness. */
  lie: (witness: Buffer) => Promise<Buffer>;
  lies: number;
}

/** Replaces the `nth` occurrence of some bytes, and makes the checksum right again. */
export async function forged(witness: Buffer, old: Buffer, by: Buffer, nth = 0): Promise<Buffer> {
  const body = Buffer.from(witness.subarray(0, -32));
  let at = body.indexOf(old);
  for (let skipped = 0; skipped < nth; skipped++) at = body.indexOf(old, at + 1);
  if (at < 0) throw new Error('the witness lacks those bytes');
  body.set(by, at);
  return Buffer.concat([body, Buffer.from(await blake3(body), 'hex')]);
}

export async function plantLiar(cluster: LocalCluster, id: number, real: string): Promise<Liar> {
  const names = ['ca.pem', `node-${id}.pem`, `node-${id}.key`];
  const [ca, cert, key] = await Promise.all(
    names.map((name) => readFile(join(cluster.dir, `node-${id}`, name))),
  );
  const upstream = connect(`https://${real}`, { ca, cert, key });
  const server = createSecureServer({ ca, cert, key });
  server.on('stream', (stream: ServerHttp2Stream, headers) => {
    const asked = upstream.request({ ...headers, ':authority': real });
    stream.on('error', () => {}).pipe(asked);
    asked.once('response', async (head) => {
      const body = await buffer(asked);
      if (head['grpc-status']) return stream.respond({ ...head }, { endStream: true });
      const isWitness = headers[':path']?.endsWith('/GetWitness');
      const sent = isWitness ? await altered(body) : body;
      stream.respond({ ...head }, { waitForTrailers: true });
      stream.once('wantTrailers', () => stream.sendTrailers({ 'grpc-status': '0' })).end(sent);
    });
  });
  /** The witness must be short enough to come in one piece. */
  const altered = async (body: Buffer) => {
    const piece = decode(proto.WitnessPiece, body.subarray(PREFIX_BYTES));
    if (piece.keysUnknown) return body;
    const bytes = await liar.lie(piece.bytes);
    liar.lies += 1;
    const message = encode(proto.WitnessPiece, { bytes, totalBytes: bytes.length });
    const prefix = Buffer.alloc(PREFIX_BYTES);
    prefix.writeUInt32BE(message.length, 1);
    return Buffer.concat([prefix, message]);
  };
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const liar: Liar = {
    address: `127.0.0.1:${(server.address() as AddressInfo).port}`,
    lie: async (witness) => witness,
    lies: 0,
    [Symbol.dispose]() {
      server.close();
      upstream.destroy();
    },
  };
  return liar;
}
