// The values of published lists whose keys the view has only as fingerprints.
//
// The hash is multiply-shift, which is universal: any two keys that were chosen without knowing the
// salt have the same fingerprint with a chance of at most 2^-79.

import { randomBytes } from 'node:crypto';
import type { Field } from '../field.js';
import type { Key, Packed } from './packed.js';

export const FINGERPRINT_BYTES = 10;
const WORDS = 8;

export class Fingerprinted {
  /** It is told to nobody but a server. */
  readonly salt = randomBytes(16 * WORDS);
  readonly #factors = Array.from({ length: WORDS }, (_, word) =>
    BigInt(`0x${this.salt.toString('hex', 16 * word, 16 * word + 16)}`),
  );
  /** By tree and fingerprint. */
  readonly #trees: Map<bigint, Packed | null>[] = [];

  #isSpoiled = false;

  /** Whether two listed keys with different values have shared a fingerprint. It is empty then. */
  get isSpoiled(): boolean {
    return this.#isSpoiled;
  }

  get size(): number {
    return this.#trees.reduce((sum, values) => sum + values.size, 0);
  }

  add(tree: number, fingerprints: Buffer, values: readonly (Field | undefined)[]): void {
    if (this.#isSpoiled) return;
    this.#trees[tree] ??= new Map();
    const known = this.#trees[tree];
    for (const [place, value] of values.entries()) {
      const at = place * FINGERPRINT_BYTES;
      const [high, low] = [fingerprints.readBigUInt64BE(at), fingerprints.readUInt16BE(at + 8)];
      const [fingerprint, packed] = [
        (high << 16n) | BigInt(low),
        value?.toString('latin1') ?? null,
      ];
      const earlier = known.get(fingerprint);
      if (earlier !== undefined && earlier !== packed) {
        [this.#isSpoiled, this.#trees.length] = [true, 0];
        return;
      }
      known.set(fingerprint, packed);
    }
  }

  /** `undefined` is a miss. */
  get(key: Key): Packed | null | undefined {
    const values = this.#trees[key.charCodeAt(0)];
    if (!values) return undefined;
    let [sum, at] = [0n, 1];
    for (const factor of this.#factors) {
      let word = 0;
      for (const end = at + 4; at < end; at++) word = 256 * word + key.charCodeAt(at);
      sum += factor * BigInt(word);
    }
    return values.get(BigInt.asUintN(128, sum) >> 48n);
  }
}
