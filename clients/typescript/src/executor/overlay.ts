// What a view has changed, and the steps that make its fork follow.
//
// An item or a checkpoint starts *fresh*: only the view has it, and a revert removes it without a
// trace. It is *queued* once the server must see it, and is then undone by a step.

import { ForkwoodError } from '../errors.js';
import type { Item, Leaves, Tree } from '../types.js';
import { type KnownTree, type KnownTrees, knownToBranch } from './known.js';
import { type Key, type Packed, toField } from './packed.js';

/** About a megabyte, which any server takes and a slow link carries. */
const MAX_ITEMS_PER_WRITE = 1 << 14;

export interface Written {
  tree: Tree;
  key: Packed;
  value: Packed;
}

/** The value of a key in a call that the server may have refused. Only the fork can tell it. */
export const UNCERTAIN: Packed = '?';

export type Step = Leaves | 'checkpoint' | 'keep' | 'revert';

interface Checkpoint {
  /** The lengths of the two lists when it was taken. */
  fresh: number;
  undo: number;
  known: KnownTrees;
}

export class Overlay {
  #fresh: Written[] = [];
  /** The earlier value of each key that was written under an open checkpoint. */
  #undo: [Key, Packed | undefined][] = [];
  /** `takeRevertibleKeys` has given so many of those. */
  #givenUndo = 0;
  #checkpoints: Checkpoint[] = [];
  /** So many of the outermost checkpoints are queued. Every fresh item comes after them. */
  #queuedDepth = 0;
  #queue: Step[] = [];

  /** `values` has every key that was written and not reverted. All others are as in the base. */
  constructor(
    readonly values = new Map<Key, Packed>(),
    public known: KnownTrees = [],
  ) {}

  get depth(): number {
    return this.#checkpoints.length;
  }

  /** For a branch, whose fork will have all the steps that were taken from this overlay. */
  copy(): Overlay {
    // Most checkpoints know the same of most trees.
    const copies = new Map<KnownTree, KnownTree | undefined>();
    const copyOf = (tree: KnownTree | undefined) =>
      tree && (copies.has(tree) ? copies : copies.set(tree, knownToBranch(tree))).get(tree);
    const copy = new Overlay(new Map(this.values), this.known.map(copyOf));
    copy.#fresh = this.#fresh.slice();
    copy.#undo = this.#undo.slice();
    copy.#checkpoints = this.#checkpoints.map((it) => ({ ...it, known: it.known.map(copyOf) }));
    copy.#queuedDepth = this.#queuedDepth;
    copy.#queue = this.#queue.slice();
    return copy;
  }

  /** Without a `key`, no read can see the item. */
  write(tree: number, item: Written, key: Key | undefined): void {
    this.#fresh.push(item);
    this.known[tree] = undefined;
    if (key !== undefined) this.setValue(key, item.value);
  }

  setValue(key: Key, value: Packed): void {
    if (this.depth > 0) this.#undo.push([key, this.values.get(key)]);
    this.values.set(key, value);
  }

  checkpoint(): number {
    const known = this.known.slice();
    return this.#checkpoints.push({ fresh: this.#fresh.length, undo: this.#undo.length, known });
  }

  revert(): number {
    const { fresh, undo, known } = this.#closeCheckpoint('revert');
    this.#fresh.length = fresh;
    this.known = known;
    this.#givenUndo = Math.min(this.#givenUndo, undo);
    for (const [key, earlier] of this.#undo.splice(undo).reverse()) {
      if (earlier === undefined) this.values.delete(key);
      else this.values.set(key, earlier);
    }
    return this.depth;
  }

  revertTo(depth: number): void {
    if (depth > this.depth) {
      const why = `the view cannot revert to depth ${depth}, since its depth is ${this.depth}`;
      throw new ForkwoodError('no_checkpoint', why);
    }
    while (this.depth > depth) this.revert();
  }

  keep(): number {
    this.#closeCheckpoint('keep');
    if (this.depth === 0) this.#undo.length = this.#givenUndo = 0;
    return this.depth;
  }

  /** The keys that were written under the open checkpoints, since the last call. */
  takeRevertibleKeys(): Key[] {
    const keys = this.#undo.slice(this.#givenUndo).map(([key]) => key);
    this.#givenUndo = this.#undo.length;
    return keys;
  }

  /** Whether at least so many items are fresh, and no checkpoint can revert any of them. */
  hasSettled(items: number): boolean {
    return this.#fresh.length >= items && this.depth === 0;
  }

  get hasClosings(): boolean {
    return this.#queue.length > 0;
  }

  /** The keeps and reverts of checkpoints that the fork has. They may overtake what is fresh. */
  takeClosings(): Step[] {
    return this.#queue.splice(0);
  }

  /** The steps that bring the fork to the view's state. */
  takeSteps(): Step[] {
    const steps = this.#queue;
    let queuedItems = 0;
    const queueItems = (end: number) => {
      for (let at = queuedItems; at < end; at += MAX_ITEMS_PER_WRITE) {
        steps.push(toLeaves(this.#fresh.slice(at, Math.min(end, at + MAX_ITEMS_PER_WRITE))));
      }
      queuedItems = end;
    };
    for (const checkpoint of this.#checkpoints.slice(this.#queuedDepth)) {
      queueItems(checkpoint.fresh);
      steps.push('checkpoint');
      checkpoint.fresh = 0;
    }
    queueItems(this.#fresh.length);
    this.#queuedDepth = this.depth;
    this.#fresh = [];
    this.#queue = [];
    return steps;
  }

  /** Reverts the open checkpoints and drops what is fresh, between a dry run's transactions. */
  forgetHistory(): void {
    this.revertTo(0);
    this.#fresh = [];
  }

  #closeCheckpoint(how: 'keep' | 'revert'): Checkpoint {
    const checkpoint = this.#checkpoints.pop();
    if (!checkpoint) throw new ForkwoodError('no_checkpoint', 'the view has no open checkpoint');
    if (this.#queuedDepth > this.depth) {
      this.#queuedDepth -= 1;
      // It may overtake the fresh items: a keep changes no tree, and a revert drops them.
      this.#queue.push(how);
    }
    return checkpoint;
  }
}

/** A tree's state depends only on the order of its own items, so they are gathered by tree. */
function toLeaves(items: Written[]): Leaves {
  const trees = new Map<string, Item[]>();
  for (const { tree, key, value } of items) {
    const item: Item = tree.kind === 'indexed_map' ? [toField(key), toField(value)] : toField(key);
    if (!trees.get(tree.name)?.push(item)) trees.set(tree.name, [item]);
  }
  return Object.fromEntries(trees);
}
