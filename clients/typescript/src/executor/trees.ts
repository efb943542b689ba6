// The calls of a view for callers that also need roots, indices, paths and witnesses.
//
// Such a caller, as Aztec's are, never has two calls in flight. It asks for the same roots again and
// again, and follows each low leaf with its content and its path. Only this client writes to the
// fork, so an answer about a tree stays true until it writes there.

import { type Field, isField } from '../field.js';
import type { Fork } from '../fork.js';
import type { Genesis } from '../genesis.js';
import { list, whole } from '../input.js';
import type * as types from '../types.js';
import { copyOf, type KnownTree } from './known.js';
import { type Overlay, UNCERTAIN } from './overlay.js';
import { type Key, keyOf, toPacked } from './packed.js';
import type { Writer } from './writer.js';

/** For each tree. Such callers need only the last few. */
const MAX_ANSWERS = 1024;
/** Beyond this many changes that nobody waits for, a caller is held back. */
const MAX_UNANSWERED = 256;

/**
 * Answers as a `Fork` would, with all of the view's changes, and in the order of the calls. Each
 * call takes one round trip or none, and a round trip also brings the roots that are not known.
 */
export class ViewTrees {
  /** @internal */
  constructor(
    private readonly genesis: Genesis,
    private readonly overlay: Overlay,
    private readonly writer: Writer,
    private readonly noteRead: (key: Key) => void,
  ) {}

  /** One tree's root and size. It waits only if the tree has changed since the last round trip. */
  async state(tree: string): Promise<types.TreeState> {
    this.writer.checkSound();
    const known = this.#known(tree);
    if (!known.state) this.#askForRoots();
    const state = await (known.state as Promise<types.TreeState>);
    this.writer.checkSound();
    return copyOf(state);
  }

  /** `state` of every tree. */
  async roots(): Promise<types.Roots> {
    const named = async ({ name }: types.Tree) => [name, await this.state(name)] as const;
    return Object.fromEntries(await Promise.all(this.genesis.trees.map(named)));
  }

  /** It also fetches that leaf and its path. */
  async lowLeaf(tree: string, key: Field): Promise<types.LowLeaf> {
    this.#noteNeeded(tree, [key]);
    return this.#remembered(
      tree,
      `low ${toPacked(key, this.genesis.hash)}`,
      async (fork, { answers }) => {
        // The fork refuses it for such a tree, which would answer a `get`.
        if (this.genesis.tree(tree).kind === 'append_only') return fork.lowLeaf(tree, key);
        const [entry] = await fork.get(tree, [key], { paths: true });
        const { index, present, leaf, path } = entry as types.Entry;
        answers
          .set(`leaf ${index}`, Promise.resolve(leaf))
          .set(`path ${index}`, Promise.resolve(path));
        return { index, present };
      },
    );
  }

  async leaf(tree: string, index: number): Promise<types.Leaf | undefined> {
    return this.#remembered(tree, `leaf ${whole('index', index)}`, (fork) =>
      fork.leaf(tree, index),
    );
  }

  async path(tree: string, index: number): Promise<Field[]> {
    return this.#remembered(tree, `path ${whole('index', index)}`, (fork) =>
      fork.path(tree, index),
    );
  }

  find(tree: string, values: readonly Field[], from?: number): Promise<(number | undefined)[]> {
    return this.#ask((fork) => fork.find(tree, values, from));
  }

  leafBlocks(tree: string, indices: readonly number[]): Promise<(number | undefined)[]> {
    return this.#ask((fork) => fork.leafBlocks(tree, indices));
  }

  /**
   * Writes to one tree, and waits for the server only if that is indexed. Its refusal there is only
   * this call's, as is that of the two inserts.
   */
  write(tree: string, items: readonly types.Item[]): Promise<void> {
    const write = (fork: Fork) => fork.write({ [tree]: items });
    return this.writer.change(() => {
      if (this.genesis.tree(tree).kind !== 'append_only') return this.#change(tree, items, write);
      this.noteRevertibleKeys();
      this.writer.flush();
      const written = write(this.writer.fork);
      // The fork checks the arguments as it is called.
      if (this.writer.fork.lastChange?.refusal) return written;
      this.writer.tell(written);
      this.overlay.known[this.genesis.id(tree)] = undefined;
      return this.writer.unanswered > MAX_UNANSWERED ? this.writer.drain() : Promise.resolve();
    });
  }

  insertSequential(tree: string, items: readonly types.Item[]): Promise<types.SequentialWitness> {
    return this.writer.change(() =>
      list('items', items).length > 0 || this.genesis.tree(tree).kind === 'append_only'
        ? this.#change(tree, items, (fork) => fork.insertSequential(tree, items))
        : Promise.resolve({ lowLeaves: [], insertions: [] }),
    );
  }

  insertBatch(
    tree: string,
    items: readonly types.Item[],
    subtreeHeight: number,
    options?: { unchecked?: boolean },
  ): Promise<types.BatchWitness> {
    const insert = (fork: Fork) => fork.insertBatch(tree, items, subtreeHeight, options);
    return this.writer.change(() => this.#change(tree, items, insert));
  }

  /** Lists keys on which an answer of the fork depends, since a witness must have them too. */
  #noteNeeded(tree: string, keys: unknown[]): void {
    if (this.genesis.tree(tree).kind === 'append_only') return;
    for (const key of keys.filter((key) => isField(key, this.genesis.hash)))
      this.noteRead(keyOf(this.genesis.id(tree), toPacked(key, this.genesis.hash)));
  }

  /** @internal A verifying view can answer these calls only once it has applied every write. */
  noteRevertibleKeys(): void {
    for (const key of this.overlay.takeRevertibleKeys()) this.noteRead(key);
  }

  #known(tree: string): KnownTree {
    this.noteRevertibleKeys();
    const id = this.genesis.id(tree);
    this.overlay.known[id] ??= { answers: new Map() };
    return this.overlay.known[id];
  }

  /** A change that the server may refuse for what the tree holds. */
  #change<T>(
    tree: string,
    items: readonly types.Item[],
    change: (fork: Fork) => Promise<T>,
  ): Promise<T> {
    const id = this.genesis.id(tree);
    const keys = list('items', items).map((item): unknown =>
      Array.isArray(item) ? item[0] : item,
    );
    const changed = this.writer.ask((fork) => {
      this.overlay.known[id] = undefined;
      for (const key of keys.filter((key) => isField(key, this.genesis.hash))) {
        this.overlay.setValue(keyOf(id, toPacked(key, this.genesis.hash)), UNCERTAIN);
      }
      return change(fork);
    });
    // A witness has the keys of the writes that stay.
    const note = () => this.#noteNeeded(tree, keys);
    if (this.overlay.depth > 0) note();
    else changed.catch(note);
    this.#askForRoots();
    return changed;
  }

  async #remembered<T>(
    tree: string,
    question: string,
    read: (fork: Fork, known: KnownTree) => Promise<T>,
  ): Promise<T> {
    this.writer.checkSound();
    const known = this.#known(tree);
    const remembered = known.answers.get(question);
    if (remembered) return copyOf((await remembered) as T);
    if (known.answers.size >= MAX_ANSWERS) known.answers.clear();
    const answer = this.#ask((fork) => read(fork, known));
    known.answers.set(question, answer);
    answer.catch(() => known.answers.delete(question));
    return copyOf(await answer);
  }

  #ask<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    const asked = this.writer.ask(call);
    this.#askForRoots();
    return asked;
  }

  #askForRoots(): void {
    const lacking = this.genesis.trees.filter(({ name }) => !this.#known(name).state);
    if (lacking.length === 0) return;
    const roots = this.writer.ask((fork) => fork.roots());
    for (const { name } of lacking) {
      const known = this.#known(name);
      known.state = roots.then((all) => all[name] as types.TreeState);
      known.state.then(
        () => {
          known.hasState = true;
        },
        () => {
          known.state = undefined;
        },
      );
    }
  }
}
