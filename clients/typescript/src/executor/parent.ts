// What a view's writes are on top of: a block, a proposal, or a seal that is under way.
//
// A seal takes as long as its block's hashing. But a key that the block has not written has the same
// value beneath it, so only the reads of its own keys must wait.

import type { View } from '../view.js';
import type { Key } from './packed.js';

export class Parent {
  /** Pending while its seal is, and rejects as `fork_not_found` if that was refused. */
  readonly view: Promise<View>;
  #known: View | undefined;
  #sealing: { beneath: Parent; written: ReadonlySet<Key> } | undefined;

  private constructor(view: Promise<View>) {
    this.view = view;
    // Only the reads that need it hear of its failure.
    view.then(
      (known) => {
        [this.#known, this.#sealing] = [known, undefined];
      },
      () => {
        this.#sealing = undefined;
      },
    );
  }

  static of(view: View): Parent {
    const parent = new Parent(Promise.resolve(view));
    parent.#known = view;
    return parent;
  }

  /** The block that has these keys written on top of this one. */
  sealedAs(view: Promise<View>, written: Iterable<Key>): Parent {
    const parent = new Parent(view);
    parent.#sealing = { beneath: this, written: new Set(written) };
    return parent;
  }

  /** It waits for a seal that is under way only if nothing older can answer for these keys. */
  async read<T>(keys: readonly Key[], read: (from: View) => Promise<T>): Promise<T> {
    const older = this.#sealing && this.#readyFor(keys);
    if (older) {
      try {
        return await read(older);
      } catch {
        // It may have been pruned, which its child has not.
      }
    }
    return read(await this.view);
  }

  #readyFor(keys: readonly Key[]): View | undefined {
    if (!this.#sealing) return this.#known;
    const { beneath, written } = this.#sealing;
    return keys.some((key) => written.has(key)) ? undefined : beneath.#readyFor(keys);
  }
}
