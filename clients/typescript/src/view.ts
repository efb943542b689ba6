// The reads that forks and blocks both answer.

import { blake3 } from 'hash-wasm';
import { ForkwoodError } from './errors.js';
import { FIELD_BYTES, type Field, orZero, pack, unpack } from './field.js';
import * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import { list, options, whole } from './input.js';
import { type Answer, type Op, PendingOp } from './request.js';
import type { Entry, Leaf, LowLeaf, Multiproof, Roots } from './types.js';

export type AnswerOf<Kind> = Extract<Answer, { $case: Kind }>['value'];

/** Calls made in one turn of the event loop share a request. */
export abstract class View {
  /** @internal */
  protected readonly genesis: Genesis;

  /** @internal */
  constructor(genesis: Genesis) {
    this.genesis = genesis;
  }

  /** @internal */
  protected abstract submit(op: PendingOp): void;

  /**
   * Submits before it returns, which is what orders a fork's operations by their calls.
   * @internal
   */
  protected async run<Kind extends Answer['$case']>(
    op: Op,
    ...kinds: Kind[]
  ): Promise<AnswerOf<Kind>> {
    const pending = new PendingOp(op);
    this.submit(pending);
    return ofKind(await pending.promise, ...kinds);
  }

  async roots(): Promise<Roots> {
    return this.genesis.roots((await this.run({ $case: 'roots', value: {} }, 'roots')).trees);
  }

  /** The trees' sizes, which unlike their roots need no hashing. */
  async sizes(): Promise<Record<string, number>> {
    return this.genesis.byName((await this.run({ $case: 'sizes', value: {} }, 'sizes')).sizes);
  }

  /** `undefined` past the size. */
  async leaf(tree: string, index: number): Promise<Leaf | undefined> {
    const value = { tree: this.genesis.id(tree), index: whole('index', index) };
    const leaf = await this.run({ $case: 'leaf', value }, 'leaf', 'noLeaf');
    return 'key' in leaf ? leafFromWire(leaf) : undefined;
  }

  /** The siblings from the leaf level up, also past the size. */
  async path(tree: string, index: number): Promise<Field[]> {
    const value = { tree: this.genesis.id(tree), index: whole('index', index) };
    return unpack(await this.run({ $case: 'path', value }, 'path'));
  }

  /** The leaf with the largest key that is at most `key`. Indexed trees only. */
  async lowLeaf(tree: string, key: Field): Promise<LowLeaf> {
    const value = { tree: this.genesis.id(tree), key: pack([key], this.genesis.hash) };
    return this.run({ $case: 'lowLeaf', value }, 'lowLeaf');
  }

  /**
   * Each key's leaf or low leaf, in one operation. Without `paths`, each `path` is empty. An
   * append-only tree gives the first leaf with each value, or else zeros and no path.
   */
  async get(
    tree: string,
    keys: readonly Field[],
    given: { paths?: boolean } = {},
  ): Promise<Entry[]> {
    const form = options('`get`', given, 'paths').paths
      ? proto.Get_Form.PATHS
      : proto.Get_Form.LEAVES;
    const value = { tree: this.genesis.id(tree), keys: pack(keys, this.genesis.hash), form };
    const { entries } = await this.run({ $case: 'get', value }, 'entries');
    return entries.map(({ index, present, leaf, path }) => ({
      index,
      present,
      leaf: leafFromWire(leaf),
      path: unpack(path),
    }));
  }

  /** The proofs of `get` as one, in far fewer bytes. */
  async multiproof(tree: string, keys: readonly Field[]): Promise<Multiproof> {
    const form = proto.Get_Form.MULTIPROOF;
    const value = { tree: this.genesis.id(tree), keys: pack(keys, this.genesis.hash), form };
    const { size, leaves, siblings } = await this.run({ $case: 'get', value }, 'multiproof');
    return {
      size,
      leaves: leaves.map(({ index, leaf }) => ({ index, leaf: leafFromWire(leaf) })),
      siblings: unpack(siblings),
    };
  }

  /** Each key's value, or `undefined` if the tree lacks it. A key of a set has the value zero. */
  values(tree: string, keys: readonly Field[]): Promise<(Field | undefined)[]> {
    return this.#values(tree, keys, proto.Get_Form.VALUES);
  }

  /**
   * Like `values`, for keys that are no secret: the server shares its work with whoever asks for
   * the same. A fork answers for its base.
   */
  sharedValues(tree: string, keys: readonly Field[]): Promise<(Field | undefined)[]> {
    return this.#values(tree, keys, proto.Get_Form.SHARED_VALUES);
  }

  /**
   * `sharedValues` that names the keys by their digest, or `undefined` if the server lacks that list.
   * Unlike every other call, it takes its place in a fork's order only once the digest is made.
   * @internal
   */
  async knownValues(
    tree: string,
    keys: readonly Field[],
  ): Promise<(Field | undefined)[] | undefined> {
    const knownKeys = {
      digest: Buffer.from(await blake3(pack(keys, this.genesis.hash)), 'hex'),
      count: keys.length,
    };
    return this.namedValues(this.genesis.id(tree), knownKeys);
  }

  /** @internal `knownValues` for a list of which only the digest is at hand. */
  async namedValues(
    tree: number,
    knownKeys: proto.KnownKeys,
  ): Promise<(Field | undefined)[] | undefined> {
    const value = { tree, form: proto.Get_Form.SHARED_VALUES, knownKeys };
    const answer = await this.run({ $case: 'get', value }, 'values');
    return answer.keysUnknown ? undefined : valuesFromWire(answer, knownKeys.count);
  }

  async #values(
    tree: string,
    keys: readonly Field[],
    form: proto.Get_Form,
  ): Promise<(Field | undefined)[]> {
    const value = { tree: this.genesis.id(tree), keys: pack(keys, this.genesis.hash), form };
    const answer = await this.run({ $case: 'get', value }, 'values');
    return valuesFromWire(answer, value.keys.length / FIELD_BYTES);
  }

  /** For each value (in an indexed tree, key) the lowest index at or after `from` that holds it. */
  async find(tree: string, values: readonly Field[], from = 0): Promise<(number | undefined)[]> {
    const value = {
      tree: this.genesis.id(tree),
      values: pack(values, this.genesis.hash),
      from: whole('from', from),
    };
    return found(await this.run({ $case: 'find', value }, 'find'));
  }

  /** The block that added each leaf. A fork answers for its base. */
  async leafBlocks(tree: string, indices: readonly number[]): Promise<(number | undefined)[]> {
    const value = {
      tree: this.genesis.id(tree),
      indices: Array.from(list('indices', indices), (n) => whole('index', n)),
    };
    return found(await this.run({ $case: 'leafBlock', value }, 'leafBlock'));
  }
}

export function ofKind<Kind extends Answer['$case']>(
  answer: Answer,
  ...kinds: Kind[]
): AnswerOf<Kind> {
  if (!kinds.includes(answer.$case as Kind)) {
    throw new ForkwoodError('unavailable', 'the server gave the wrong kind of answer');
  }
  return answer.value as AnswerOf<Kind>;
}

export function valuesFromWire(
  { present, values }: proto.Values,
  keys: number,
): (Field | undefined)[] {
  if (present.length !== keys) {
    throw new ForkwoodError('unavailable', "the server's answer does not fit the keys");
  }
  const found = unpack(values).values();
  return Array.from(present, (isPresent) => (isPresent ? orZero(found.next().value) : undefined));
}

function found({ numbers }: proto.Found): (number | undefined)[] {
  return numbers.map((number) => (number < 0 ? undefined : number));
}

export function leafFromWire(leaf: proto.Leaf | undefined): Leaf {
  return {
    key: orZero(leaf?.key),
    value: orZero(leaf?.value),
    nextKey: orZero(leaf?.nextKey),
    nextIndex: leaf?.nextIndex ?? 0,
  };
}
