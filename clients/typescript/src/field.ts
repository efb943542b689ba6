// The words that trees are made of: keys, values and hashes.

import { invalid, list } from './input.js';
import type { HashName } from './proofs/hashing.js';
import { MODULUS } from './proofs/poseidon2.js';

export { MODULUS };

/** 32 big-endian bytes. A tree with Poseidon2 takes only those below `MODULUS`. */
export type Field = Buffer;

export const FIELD_BYTES = 32;
export const ZERO: Field = Buffer.alloc(FIELD_BYTES);
const MODULUS_BYTES = Buffer.from(MODULUS.toString(16), 'hex');

export function isField(value: unknown, hash: HashName): value is Field {
  if (!(value instanceof Uint8Array) || value.length !== FIELD_BYTES) return false;
  if (hash !== 'poseidon2') return true;
  // The first byte nearly always decides.
  return (value[0] as number) < (MODULUS_BYTES[0] as number) || MODULUS_BYTES.compare(value) > 0;
}

/** What `isField` asks for, as the end of a sentence. */
export function fieldForm(hash: HashName): string {
  return `a buffer of 32 bytes${hash === 'poseidon2' ? ', below the modulus' : ''}`;
}

/** `word` for Poseidon2 alone: it refuses what is not below `MODULUS`. */
export function field(value: bigint | number | string): Field {
  const bytes = word(value);
  if (isField(bytes, 'poseidon2')) return bytes;
  throw invalid(`${String(value)} is not a field of Poseidon2; for another hash, use \`word\``);
}

/** Takes an integer of up to 256 bits, or `0x` and up to 64 hex digits. */
export function word(value: bigint | number | string): Field {
  const exact =
    typeof value === 'string'
      ? /^0x[0-9a-f]{1,64}$/i.test(value)
      : typeof value === 'bigint' || Number.isSafeInteger(value);
  const integer = exact ? BigInt(value) : -1n;
  if (integer < 0n || integer >> 256n > 0n) throw invalid(`${String(value)} is not a field`);
  return Buffer.from(integer.toString(16).padStart(2 * FIELD_BYTES, '0'), 'hex');
}

export function toHex(value: Field): string {
  return `0x${value.toString('hex')}`;
}

export function toBigInt(value: Field): bigint {
  return BigInt(toHex(value));
}

/** Checks fields, and lays them end to end. */
export function pack(fields: readonly Field[], hash: HashName): Buffer {
  const packed = Buffer.allocUnsafe(list('fields', fields).length * FIELD_BYTES);
  for (const [at, one] of fields.entries()) {
    if (!isField(one, hash)) throw invalid(`value ${at} is not ${fieldForm(hash)}`);
    packed.set(one, at * FIELD_BYTES);
  }
  return packed;
}

export function unpack(packed: Buffer): Field[] {
  const fields: Field[] = [];
  for (let at = 0; at < packed.length; at += FIELD_BYTES) {
    fields.push(packed.subarray(at, at + FIELD_BYTES));
  }
  return fields;
}

/** The protocol leaves out a field that is zero. */
export function orZero(bytes: Buffer | undefined): Field {
  return bytes?.length ? bytes : Buffer.alloc(FIELD_BYTES);
}
