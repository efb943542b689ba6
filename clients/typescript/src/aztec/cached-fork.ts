// A fork that spares Aztec's callers their round trips. They never have two calls in flight, ask
// for the same roots again and again, and follow each low leaf with its preimage and its path.
//
// Only this client writes to the fork, so an answer about a tree stays true until it writes there.

import { ForkwoodError } from '../errors.js';
import type { Field } from '../field.js';
import type { Fork } from '../fork.js';
import type * as types from '../types.js';
import type { TreeReads } from './reader.js';

/** For each tree. Aztec's callers need only the last few. */
const MAX_ANSWERS = 1024;
/** Beyond this many changes that nobody waits for, a caller is held back. */
const MAX_UNANSWERED = 256;

/** What is known of one tree while it does not change. */
interface Known {
  state?: Promise<types.TreeState>;
  answers: Map<string, Promise<unknown>>;
}

export class CachedFork implements TreeReads {
  #trees: Map<string, Known>;
  readonly #checkpoints: Map<string, Known>[] = [];
  #unanswered = 0;
  /** Why every call fails: the fork has ended, or lacks a change that was reported as done. */
  #failure: unknown;

  constructor(
    private readonly fork: Fork,
    private readonly trees: readonly types.Tree[],
  ) {
    const known = (state: types.TreeState): Known => ({
      state: Promise.resolve(state),
      answers: new Map(),
    });
    this.#trees = new Map(
      Object.entries(fork.base.trees).map(([name, state]) => [name, known(state)]),
    );
  }

  get base(): types.Header {
    return this.fork.base;
  }

  get depth(): number {
    return this.#checkpoints.length;
  }

  async state(tree: string): Promise<types.TreeState> {
    this.#checkSound();
    const known = this.#known(tree);
    if (!known.state) this.#askForRoots();
    const state = await (known.state as Promise<types.TreeState>);
    this.#checkSound();
    return state;
  }

  async roots(): Promise<types.Roots> {
    const named = async ({ name }: types.Tree) => [name, await this.state(name)] as const;
    return Object.fromEntries(await Promise.all(this.trees.map(named)));
  }

  lowLeaf(tree: string, key: Field): Promise<types.LowLeaf> {
    return this.#remembered(tree, `low ${key.toString('hex')}`, async ({ answers }) => {
      const [entry] = await this.fork.get(tree, [key], { paths: true });
      const { index, present, leaf, path } = entry as types.Entry;
      answers
        .set(`leaf ${index}`, Promise.resolve(leaf))
        .set(`path ${index}`, Promise.resolve(path));
      return { index, present };
    });
  }

  leaf(tree: string, index: number): Promise<types.Leaf | undefined> {
    return this.#remembered(tree, `leaf ${index}`, () => this.fork.leaf(tree, index));
  }

  async path(tree: string, index: number): Promise<Field[]> {
    return [...(await this.#remembered(tree, `path ${index}`, () => this.fork.path(tree, index)))];
  }

  find(tree: string, values: readonly Field[], from?: number): Promise<(number | undefined)[]> {
    return this.#ask(() => this.fork.find(tree, values, from));
  }

  leafBlocks(tree: string, indices: readonly number[]): Promise<(number | undefined)[]> {
    return this.#ask(() => this.fork.leafBlocks(tree, indices));
  }

  /** Waits for the server only if that may refuse the items for what the tree holds. */
  async write(tree: string, items: readonly types.Item[]): Promise<void> {
    const write = () => this.#changing(tree, this.fork.write({ [tree]: items }));
    const isAppendOnly = this.trees.some(
      ({ name, kind }) => name === tree && kind === 'append_only',
    );
    await (isAppendOnly ? this.#tell(write) : this.#ask(write));
  }

  insertSequential(tree: string, items: readonly types.Item[]): Promise<types.SequentialWitness> {
    const isIndexed = this.trees.some(({ name, kind }) => name === tree && kind !== 'append_only');
    if (isIndexed && items.length === 0 && !this.#failure) {
      return Promise.resolve({ lowLeaves: [], insertions: [] });
    }
    return this.#ask(() => this.#changing(tree, this.fork.insertSequential(tree, items)));
  }

  insertBatch(
    tree: string,
    items: readonly types.Item[],
    subtreeHeight: number,
  ): Promise<types.BatchWitness> {
    return this.#ask(() => this.#changing(tree, this.fork.insertBatch(tree, items, subtreeHeight)));
  }

  async checkpoint(): Promise<number> {
    const depth = this.#checkpoints.push(new Map(this.#trees));
    await this.#tell(() => this.fork.checkpoint());
    return depth;
  }

  async pop(how: 'keep' | 'revert'): Promise<void> {
    const saved = this.#checkpoints.pop();
    if (!saved) throw new ForkwoodError('no_checkpoint', 'the fork has no open checkpoint');
    if (how === 'revert') this.#trees = saved;
    await this.#tell(() => this.fork[how]());
  }

  publish(): Promise<void> {
    return this.#ask(() => this.fork.publish());
  }

  /** The roots vouch for every change that nobody waited for. */
  async commit(metadata: Buffer, roots: types.Roots): Promise<types.Header> {
    const block = await this.fork.commit(metadata, roots);
    this.#failure ??= new ForkwoodError('fork_not_found', `it became block ${block.number}`);
    return block;
  }

  /** Fails every later call. */
  fail(why: ForkwoodError): void {
    this.#failure ??= why;
  }

  async close(): Promise<void> {
    await this.fork.close();
    this.#failure ??= new ForkwoodError('fork_not_found', 'it was closed');
  }

  #known(tree: string): Known {
    const known = this.#trees.get(tree);
    if (!known) throw new ForkwoodError('invalid_argument', `there is no tree named "${tree}"`);
    return known;
  }

  #changing<T>(tree: string, change: Promise<T>): Promise<T> {
    if (this.#trees.has(tree)) this.#trees.set(tree, { answers: new Map() });
    return change;
  }

  async #remembered<T>(
    tree: string,
    question: string,
    read: (known: Known) => Promise<T>,
  ): Promise<T> {
    this.#checkSound();
    const known = this.#known(tree);
    const remembered = known.answers.get(question);
    if (remembered) return remembered as Promise<T>;
    if (known.answers.size >= MAX_ANSWERS) known.answers.clear();
    const answer = this.#ask(() => read(known));
    known.answers.set(question, answer);
    answer.catch(() => known.answers.delete(question));
    return answer;
  }

  /** A round trip, which also brings the roots that are not known. */
  async #ask<T>(call: () => Promise<T>): Promise<T> {
    this.#checkSound();
    const asked = call();
    this.#askForRoots();
    const answer = await asked;
    this.#checkSound();
    return answer;
  }

  /** A change whose answer is known. Should it fail all the same, so does every later call. */
  async #tell(change: () => Promise<unknown>): Promise<void> {
    this.#checkSound();
    this.#unanswered += 1;
    const answered = change()
      .catch((error) => {
        this.#failure ??= error;
      })
      .finally(() => {
        this.#unanswered -= 1;
      });
    if (this.#unanswered > MAX_UNANSWERED) await answered;
  }

  #askForRoots(): void {
    const lacking = [...this.#trees].filter(([, known]) => !known.state);
    if (lacking.length === 0) return;
    const roots = this.fork.roots();
    for (const [name, known] of lacking) {
      known.state = roots.then((all) => all[name] as types.TreeState);
      known.state.catch(() => {
        known.state = undefined;
      });
    }
  }

  #checkSound(): void {
    if (this.#failure) throw this.#failure;
  }
}
