// Applying the writes that a witness carries: to check a block's roots, and for a prover.

import { inAddon, type NativeReplay } from '../addon.js';
import { FIELD_BYTES, type Field, unpack } from '../field.js';
import type { Genesis } from '../genesis.js';
import { whole } from '../input.js';
import type { Roots, SequentialWitness, Witness } from '../types.js';
import { check, type Trusted } from './trusted.js';

const MAX_COUNT = 2 ** 32 - 1;
/** A packed witness's index and leaf. */
const HEAD_FIELDS = 5;

/** An item, whose `value` is zero unless its tree is a map, or so many positions of padding. */
export type WrittenStep = { key: Field; value: Field } | { padding: number };

/** A verified witness, part of the way through its own writes. Each tree goes at its own pace. */
export class Replay implements Disposable {
  readonly #genesis: Genesis;
  readonly #replay: NativeReplay;

  private constructor(genesis: Genesis, replay: NativeReplay) {
    [this.#genesis, this.#replay] = [genesis, replay];
  }

  /** Checks a witness that has its block's writes, with no server. */
  static async of(witness: Uint8Array, trusted: Trusted): Promise<Replay> {
    return new Replay(...(await check('replay', witness, trusted)));
  }

  /** The tree's next steps, in the order of writing. It applies none. */
  steps(tree: string, count = MAX_COUNT): WrittenStep[] {
    const id = this.#genesis.id(tree);
    return inAddon(() => this.#replay.steps(id, whole('count', count, MAX_COUNT)));
  }

  /**
   * Applies the next `count` items of an indexed tree, or all that are left, and gives the witnesses
   * that `insertSequential` would. A few hundred items a call hash fastest. The witnesses are proved
   * only once `finish` has given the roots that you trust.
   */
  insert(tree: string, count: number): SequentialWitness {
    const [id, { height }] = [this.#genesis.id(tree), this.#genesis.tree(tree)];
    const [low, inserted] = inAddon(() =>
      this.#replay.insert(id, whole('count', count, MAX_COUNT)),
    );
    return { lowLeaves: witnessesIn(low, height), insertions: witnessesIn(inserted, height) };
  }

  /** Applies the rest, and gives the roots that it leads to. **Compare them with the block's.** */
  finish(): Roots {
    return this.#genesis.roots(inAddon(() => this.#replay.finish()));
  }

  /** Frees the witness's memory, as `finish` does. */
  close(): void {
    this.#replay.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }
}

function witnessesIn(packed: Buffer, height: number): Witness[] {
  const bytes = (HEAD_FIELDS + height) * FIELD_BYTES;
  const numberIn = (field: Field) => Number(field.readBigUInt64BE(FIELD_BYTES - 8));
  return Array.from({ length: packed.length / bytes }, (_, at) => {
    const fields = unpack(packed.subarray(at * bytes, (at + 1) * bytes));
    const [index, key, value, nextKey, nextIndex] = fields as [Field, Field, Field, Field, Field];
    const leaf = { key, value, nextKey, nextIndex: numberIn(nextIndex) };
    return { index: numberIn(index), leaf, path: fields.slice(HEAD_FIELDS) };
  });
}
