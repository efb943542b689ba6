// What a view has written: by key for its reads, and in order for the server.

import { ForkwoodError } from '../errors.js';
import type { Item, Leaves, Tree } from '../types.js';
import { type Key, type Packed, toField } from './packed.js';

export interface Written {
  tree: Tree;
  key: Packed;
  value: Packed;
}

export class Overlay {
  #unsent: Written[] = [];
  /** The earlier value of each key that was written under an open checkpoint. */
  readonly #undo: [Key, Packed | undefined][] = [];
  /** The lengths of those two lists when each was taken. */
  readonly #checkpoints: { unsent: number; undo: number }[] = [];

  /** `values` has every key that was written and not reverted. All others are as in the base. */
  constructor(readonly values = new Map<Key, Packed>()) {}

  /** Without a `key`, no read can see the item. */
  write(item: Written, key: Key | undefined): void {
    this.#unsent.push(item);
    if (key === undefined) return;
    if (this.#checkpoints.length > 0) this.#undo.push([key, this.values.get(key)]);
    this.values.set(key, item.value);
  }

  checkpoint(): number {
    return this.#checkpoints.push({ unsent: this.#unsent.length, undo: this.#undo.length });
  }

  revert(): number {
    const { unsent, undo } = this.#closeCheckpoint();
    this.#unsent.length = unsent;
    for (const [key, earlier] of this.#undo.splice(undo).reverse()) {
      if (earlier === undefined) this.values.delete(key);
      else this.values.set(key, earlier);
    }
    return this.#checkpoints.length;
  }

  keep(): number {
    this.#closeCheckpoint();
    if (this.#checkpoints.length === 0) this.#undo.length = 0;
    return this.#checkpoints.length;
  }

  keepAll(): void {
    while (this.#checkpoints.length > 0) this.keep();
  }

  /** The unsent items that no checkpoint can revert. */
  get settledItems(): number {
    return this.#checkpoints[0]?.unsent ?? this.#unsent.length;
  }

  takeSettled(): Leaves | undefined {
    const count = this.settledItems;
    for (const checkpoint of this.#checkpoints) checkpoint.unsent -= count;
    return toLeaves(this.#unsent.splice(0, count));
  }

  /** The unsent items that a checkpoint can still revert. */
  revertible(): Leaves | undefined {
    return toLeaves(this.#unsent.slice(this.settledItems));
  }

  /** Reverts the open checkpoints and drops what is unsent, between a dry run's transactions. */
  forgetHistory(): void {
    while (this.#checkpoints.length > 0) this.revert();
    this.#unsent = [];
  }

  #closeCheckpoint(): { unsent: number; undo: number } {
    const checkpoint = this.#checkpoints.pop();
    if (!checkpoint) throw new ForkwoodError('no_checkpoint', 'the view has no open checkpoint');
    return checkpoint;
  }
}

/** A tree's state depends only on the order of its own items, so they are gathered by tree. */
function toLeaves(items: Written[]): Leaves | undefined {
  const trees = new Map<string, Item[]>();
  for (const { tree, key, value } of items) {
    const item: Item = tree.kind === 'indexed_map' ? [toField(key), toField(value)] : toField(key);
    if (!trees.get(tree.name)?.push(item)) trees.set(tree.name, [item]);
  }
  return trees.size > 0 ? Object.fromEntries(trees) : undefined;
}
