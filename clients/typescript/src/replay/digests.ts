// The digests of a fork's trees since its base, as docs/reference/protocol.md specifies them.

import { createBLAKE3, type IHasher } from 'hash-wasm';
import { FIELD_BYTES, orZero } from '../field.js';
import type * as proto from '../generated/forkwood.js';
import type { Tree } from '../types.js';

const STEP_BYTES = 2 * FIELD_BYTES;
const EMPTY_STEP = Buffer.alloc(STEP_BYTES);

type Op = proto.Op['op'];

interface Hashed {
  readonly steps: number;
  /** The hasher's saved state. */
  readonly state: Uint8Array;
}

/** Follows a fork's changes, to give the digests that its next writes would lead to. */
export class ForkHasher {
  #trees: Hashed[];
  readonly #checkpoints: Hashed[][] = [];

  private constructor(
    private readonly blake3: IHasher,
    private readonly kinds: readonly Tree['kind'][],
    base: readonly proto.TreeState[],
  ) {
    this.#trees = base.map(({ root, size }, tree) => {
      const numbers = Buffer.alloc(16);
      numbers.writeBigUInt64BE(BigInt(tree));
      numbers.writeBigUInt64BE(BigInt(size), 8);
      blake3.init().update('forkwood steps 1').update(numbers).update(orZero(root));
      return { steps: 0, state: blake3.save() };
    });
  }

  static async on(
    kinds: readonly Tree['kind'][],
    base: readonly proto.TreeState[],
  ): Promise<ForkHasher> {
    return new ForkHasher(await createBLAKE3(), kinds, base);
  }

  /**
   * Takes an op that has succeeded. It cannot see the padding that a batch insert leaves for an
   * update. That tree's digests then have less padding than the fork, and so match nothing.
   */
  note(op: Op): void {
    if (op?.$case === 'checkpoint') this.#checkpoints.push(this.#trees);
    else if (op?.$case === 'keep') this.#checkpoints.pop();
    else if (op?.$case === 'revert') this.#trees = this.#checkpoints.pop() as Hashed[];
    else this.#trees = this.#after(this.#trees, op);
  }

  /** One for each tree that `writes` would change. */
  digestsAfter(writes: Op[]): proto.TreeDigest[] {
    const after = writes.reduce((trees, write) => this.#after(trees, write), this.#trees);
    return after.flatMap(({ steps, state }, tree) => {
      if (steps === this.#trees[tree]?.steps) return [];
      return { tree, steps, hash: Buffer.from(this.blake3.load(state).digest('binary')) };
    });
  }

  #after(before: Hashed[], op: Op): Hashed[] {
    const trees = before.slice();
    const take = (items: proto.Items, emptyItemsPad: boolean) => {
      const { steps, state } = trees[items.tree] as Hashed;
      const bytes = stepsOf(items, emptyItemsPad);
      trees[items.tree] = {
        steps: steps + bytes.length / STEP_BYTES,
        state: this.blake3.load(state).update(bytes).save(),
      };
    };
    if (op?.$case === 'write') {
      for (const items of op.value.trees) take(items, this.kinds[items.tree] !== 'indexed_map');
    } else if (op?.$case === 'insert' && op.value.items) {
      take(op.value.items, op.value.subtreeHeight !== undefined);
    }
    return trees;
  }
}

/** Whether it has an empty item that may be refused. In a map, that depends on slot 0. */
export function hasRefusedPadding(trees: readonly Tree[], op: Op): boolean {
  const mayRefuse = (tree?: Tree) => tree?.refusesPadding || tree?.kind === 'indexed_map';
  const isRefused = (items: proto.Items) =>
    mayRefuse(trees[items.tree]) && stepsOf(items, false).length < 2 * items.keys.length;
  return op?.$case === 'write' && op.value.trees.some(isRefused);
}

function stepsOf({ keys, values }: proto.Items, emptyItemsPad: boolean): Buffer {
  const steps = Buffer.alloc(2 * keys.length);
  let end = 0;
  for (let at = 0; at < keys.length; at += FIELD_BYTES) {
    keys.copy(steps, end, at, at + FIELD_BYTES);
    if (values.length > 0) values.copy(steps, end + FIELD_BYTES, at, at + FIELD_BYTES);
    if (emptyItemsPad || EMPTY_STEP.compare(steps, end, end + STEP_BYTES) !== 0) end += STEP_BYTES;
  }
  return steps.subarray(0, end);
}
