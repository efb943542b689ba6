// Asking a server for a block's witness.

import { blake3 } from 'hash-wasm';
import { ForkwoodError } from '../errors.js';
import { KEYS_PER_READ, type KeyList } from '../executor/base.js';
import { FIELD_BYTES, pack } from '../field.js';
import * as proto from '../generated/forkwood.js';
import type { Genesis } from '../genesis.js';
import { entries, idBytes, invalid, list, options, whole } from '../input.js';
import type { CallOn } from '../transport/cluster.js';
import { decode, encode } from '../transport/codec.js';
import type { Link } from '../transport/link.js';
import type { Roots } from '../types.js';
import { verifierMemoryBytes } from './trusted.js';

/** The verifier refuses a longer one. */
const MAX_WITNESS_BYTES = 2 ** 30;
/** Verifying takes over this many times a witness's length in memory. */
const MEMORY_PER_BYTE = 8;
/** A shorter list is sent at once, since its digest could cost a round trip. */
const LEAST_NAMED_KEYS = 256;

/** Has a `block` or a `proposal`. */
export interface WitnessRequest {
  block?: number;
  proposal?: string;
  /** Asks for the published fork with these roots, whose base is `block` or `proposal`. */
  published?: Roots;
  /** The keys to prove besides those that were written, such as a proposal's list. */
  keys?: KeyList;
  /** Default: any. */
  server?: number;
}

export function toWire(genesis: Genesis, given: WitnessRequest, withoutWrites: boolean) {
  const known = ['block', 'proposal', 'published', 'keys', 'server'] as const;
  const { block, proposal, published, keys = {} } = options('a witness', given, ...known);
  if ((block === undefined) === (proposal === undefined)) {
    throw invalid('a witness is of a `block` or of a `proposal`');
  }
  // Cut as `publishKeys` cuts them, so that the server knows each part by its digest.
  const reads: { tree: number; form: proto.Get_Form; keys: Buffer }[] = [];
  for (const [name, all] of entries('`keys`', keys)) {
    for (let at = 0; at < list('keys', all).length; at += KEYS_PER_READ) {
      const part = pack(all.slice(at, at + KEYS_PER_READ), genesis.hash);
      reads.push({ tree: genesis.id(name), form: proto.Get_Form.SHARED_VALUES, keys: part });
    }
  }
  return {
    block: block === undefined ? undefined : whole('block', block),
    proposal: proposal === undefined ? undefined : idBytes("a proposal's id", proposal),
    published: published ? genesis.inOrder(published) : [],
    reads: reads.sort((a, b) => a.tree - b.tree),
    withoutWrites,
  };
}

/** What `check` throws counts as its server's refusal, so after `corrupt` another is asked. */
export async function witnessCall<T>(
  request: ReturnType<typeof toWire>,
  check: (witness: Buffer) => Promise<T>,
): Promise<CallOn<T>> {
  const named = request.reads.map(async ({ keys, ...read }) => {
    const count = keys.length / FIELD_BYTES;
    if (count < LEAST_NAMED_KEYS) return { ...read, keys };
    return { ...read, knownKeys: { digest: Buffer.from(await blake3(keys), 'hex'), count } };
  });
  const byDigest = encode(proto.WitnessRequest, { ...request, reads: await Promise.all(named) });
  return async (link, maxLagMs) => {
    const witness =
      (await download(link, byDigest, maxLagMs)) ??
      (await download(link, encode(proto.WitnessRequest, request), maxLagMs));
    if (!witness) throw new ForkwoodError('corrupt', 'the server asks for keys that it was sent');
    return check(witness);
  };
}

/** `undefined` if the server does not know the keys that the request names. */
async function download(
  link: Link,
  request: Uint8Array,
  maxLagMs?: number,
): Promise<Buffer | undefined> {
  const call = await link.call('GetWitness', maxLagMs);
  call.send([request], true);
  try {
    const pieces: Buffer[] = [];
    const most = Math.min(MAX_WITNESS_BYTES, Math.floor(verifierMemoryBytes() / MEMORY_PER_BYTE));
    for (let received = 0; ; ) {
      const { bytes, totalBytes, keysUnknown } = decode(proto.WitnessPiece, await call.expect());
      call.unansweredBytes = 0;
      if (keysUnknown) return undefined;
      received += bytes.length;
      if (bytes.length === 0) throw new ForkwoodError('corrupt', 'the witness has an empty piece');
      const length = Math.max(received, totalBytes);
      if (length > most) {
        const why = `the witness has ${length} bytes, and this machine can verify ${most}`;
        throw new ForkwoodError('overloaded', why);
      }
      pieces.push(bytes);
      if (received >= totalBytes) return Buffer.concat(pieces);
    }
  } finally {
    call.cancel();
  }
}
