// What a transaction sees and does, in a real run and in a dry one.

import type { Field } from '../field.js';
import type { Genesis } from '../genesis.js';
import { invalid, whole } from '../input.js';
import type { Tree } from '../types.js';
import type { Value } from './cache.js';
import type { Overlay } from './overlay.js';
import { type Key, keyOf, PACKED_ZERO, type Packed, toField, toPacked } from './packed.js';

/** Writes and checkpoints take effect at once, and cost no round trip. */
export abstract class ExecutorState {
  /** @internal */
  constructor(
    /** @internal */
    protected readonly genesis: Genesis,
    /** @internal */
    protected readonly overlay: Overlay,
  ) {}

  /** @internal */
  protected abstract read(key: Key): Value | Promise<Value>;

  /** @internal */
  protected abstract change<T>(change: () => T): T;

  /** The checkpoints that are open. */
  get depth(): number {
    return this.overlay.depth;
  }

  /**
   * A slot's value, or `undefined` if the tree lacks the key. A key of a set has the value zero.
   * Misses of one turn of the event loop share a request.
   */
  async get(tree: string, key: Field): Promise<Field | undefined> {
    if (this.genesis.tree(tree).kind === 'append_only') throw invalid(`"${tree}" has no keys`);
    const read = this.read(keyOf(this.genesis.id(tree), toPacked(key, this.genesis.hash)));
    const value = read instanceof Promise ? await read : read;
    return value === null ? undefined : toField(value);
  }

  /** Sets a slot of an indexed map. Setting slot 0 to 0 is refused, and the view goes on. */
  put(tree: string, key: Field, value: Field): void {
    this.#write(
      tree,
      'indexed_map',
      toPacked(key, this.genesis.hash),
      toPacked(value, this.genesis.hash),
    );
  }

  /**
   * Adds a key to an indexed set. Only the server checks that it is new, and its refusal ends the
   * view, so `get` the key first.
   */
  insert(tree: string, key: Field): void {
    this.#write(tree, 'indexed_set', toPacked(key, this.genesis.hash), PACKED_ZERO);
  }

  /** Adds a leaf to an append-only tree. */
  append(tree: string, leaf: Field): void {
    this.#write(tree, 'append_only', toPacked(leaf, this.genesis.hash), PACKED_ZERO);
  }

  /**
   * This and the next two give the checkpoints that are open afterwards. Writes that a checkpoint
   * could revert stay in the client until a call needs them on the server.
   */
  checkpoint(): number {
    return this.change(() => this.overlay.checkpoint());
  }

  revert(): number {
    return this.change(() => this.overlay.revert());
  }

  keep(): number {
    return this.change(() => this.overlay.keep());
  }

  /**
   * Reverts checkpoints until `depth` are open. To undo the one for which `checkpoint` gave `n`, and
   * all later ones, pass `n - 1`. If fewer than `depth` are open, it is refused as `no_checkpoint`.
   */
  revertTo(depth: number): void {
    this.change(() => this.overlay.revertTo(whole('depth', depth)));
  }

  #write(name: string, kind: Tree['kind'], key: Packed, value: Packed): void {
    const tree = this.genesis.tree(name);
    if (tree.kind !== kind) throw invalid(`"${name}" is ${tree.kind}, and this call needs ${kind}`);
    const isPadding = key === PACKED_ZERO && value === PACKED_ZERO;
    // A map skips padding, so whoever sets one slot cannot mean that.
    if (isPadding && kind === 'indexed_map')
      throw invalid(`${name}: slot 0 cannot be set to 0, as that is padding`);
    if (isPadding && tree.refusesPadding)
      throw invalid(`${name}: key 0 is always there, and this genesis takes no padding`);
    const isReadable = kind !== 'append_only' && !isPadding;
    const id = this.genesis.id(name);
    const readAs = isReadable ? keyOf(id, key) : undefined;
    this.change(() => this.overlay.write(id, { tree, key, value }, readAs));
  }
}
