// Runs the lines of a script, as `forkwood run` does, through the TypeScript client.

import {
  type Client,
  type Field,
  type Fork,
  ForkwoodError,
  field,
  type Header,
  type Item,
  type Leaf,
  toHex,
  type View,
  type Witness,
} from '../../src/index.js';

type JsonItem = string | [string, string];

/** Each op has only some of these, and a line that should be refused may lack those too. */
export interface Line {
  op: string;
  name: string;
  fork?: string;
  block?: number;
  tree: string;
  index: number;
  indices: number[];
  key: string;
  values: string[];
  from: number;
  to: number;
  leaves: JsonItem[] & Record<string, JsonItem[]>;
  witness: string;
  subtree_height: number;
}

const invalid = (why: string) => new ForkwoodError('invalid_argument', why);
const toField = (text: unknown): Field => field(typeof text === 'string' ? text : Number.NaN);
/** A script's empty items are always padding, so it leaves out those that a map would skip. */
const isNoPadding = (item: Item) =>
  !(
    Array.isArray(item) &&
    item.length === 2 &&
    item.every((word) => word?.equals?.(Buffer.alloc(32)))
  );

const toItem = (item: JsonItem) =>
  (Array.isArray(item) ? item.map(toField) : toField(item)) as Item;
const fromItem = (item: Item) => (Buffer.isBuffer(item) ? toHex(item) : item.map(toHex));
const place = ({ number, height }: Header) => ({ block: number, height });
const orNull = (found: (number | undefined)[]) => found.map((number) => number ?? null);

function mapValues<T, U>(record: Record<string, T>, map: (value: T) => U): Record<string, U> {
  return Object.fromEntries(Object.entries(record).map(([key, value]) => [key, map(value)]));
}

export class Script {
  readonly #forks = new Map<string | undefined, Fork>();

  constructor(
    private readonly client: Client,
    private readonly replayable: boolean,
  ) {}

  /** The line's answer, or its refusal without the message. */
  async answer(line: Line): Promise<object> {
    try {
      return await this.#run(line);
    } catch (error) {
      if (error instanceof ForkwoodError) return { error: error.code };
      throw error;
    }
  }

  async #run(line: Line): Promise<object> {
    const { client, replayable } = this;
    const { op, tree, index } = line;
    switch (op) {
      case 'fork': {
        if (!line.name || this.#forks.has(line.name)) throw invalid('the name is not free');
        const fork = await client.fork({ block: line.block, replayable });
        this.#forks.set(line.name, fork);
        return { base: fork.base.number };
      }
      case 'write':
        if (!line.leaves || Array.isArray(line.leaves)) throw invalid('`leaves` is not an object');
        await this.#fork(line).write(
          mapValues<JsonItem[], Item[]>(line.leaves, (items) =>
            items.map(toItem).filter(isNoPadding),
          ),
        );
        return {};
      case 'insert':
        return this.#insert(line);
      case 'roots': {
        const roots = await this.#view(line).roots();
        return { trees: mapValues(roots, ({ root, size }) => ({ root: toHex(root), size })) };
      }
      case 'leaf': {
        const leaf = await this.#view(line).leaf(tree, index);
        return { leaf: leaf ? this.#leaf(tree, leaf) : null };
      }
      case 'path':
        return { path: (await this.#view(line).path(tree, index)).map(toHex) };
      case 'low_leaf':
        return this.#view(line).lowLeaf(tree, toField(line.key));
      case 'find':
        return {
          indices: orNull(await this.#view(line).find(tree, line.values.map(toField), line.from)),
        };
      case 'leaf_block':
        if (line.block === undefined) throw invalid('it names no block');
        return { blocks: orNull(await this.#view(line).leafBlocks(tree, line.indices)) };
      case 'checkpoint':
      case 'revert':
      case 'keep':
        return { depth: await this.#fork(line)[op]() };
      case 'commit': {
        const block = await this.#fork(line).commit();
        this.#forks.delete(line.fork);
        return place(block);
      }
      case 'close':
        await this.#fork(line).close();
        this.#forks.delete(line.fork);
        return {};
      case 'tip':
        return place(await client.tip());
      case 'rewind':
        return place(await client.rewind(line.from, line.to));
      case 'finalize':
        await client.finalize(line.block as number);
        return {};
      default:
        throw invalid(`there is no op "${op}"`);
    }
  }

  async #insert(line: Line): Promise<object> {
    const { tree } = line;
    const items = line.leaves.map(toItem);
    const witnesses = (all: Witness[]) =>
      all.map(({ index, leaf, path }) => ({
        index,
        leaf: this.#leaf(tree, leaf),
        path: path.map(toHex),
      }));
    if (line.witness === 'sequential') {
      const made = await this.#fork(line).insertSequential(tree, items.filter(isNoPadding));
      return { low_leaves: witnesses(made.lowLeaves), insertions: witnesses(made.insertions) };
    }
    if (line.witness !== 'batch') throw invalid(`there is no witness "${line.witness}"`);
    const made = await this.#fork(line).insertBatch(tree, items, line.subtree_height, {
      unchecked: true,
    });
    return {
      low_leaves: witnesses(made.lowLeaves),
      sorted_leaves: made.sortedLeaves.map(fromItem),
      sorted_indices: made.sortedIndices,
      subtree_path: made.subtreePath.map(toHex),
    };
  }

  #leaf(tree: string, { key, value, nextKey, nextIndex }: Leaf): object {
    const { kind } = this.client.genesis.tree(tree);
    if (kind === 'append_only') return { value: toHex(key) };
    const linked = { key: toHex(key), next_key: toHex(nextKey), next_index: nextIndex };
    return kind === 'indexed_map' ? { ...linked, value: toHex(value) } : linked;
  }

  #fork(line: Line): Fork {
    if (line.fork === undefined) throw invalid('it names no fork');
    const fork = this.#forks.get(line.fork);
    if (!fork) throw new ForkwoodError('fork_not_found', 'no live fork has that name');
    return fork;
  }

  #view(line: Line): View {
    if (line.block === undefined) return this.#fork(line);
    if (line.fork !== undefined) throw invalid('it names a fork and a block');
    return this.client.at(line.block);
  }
}
