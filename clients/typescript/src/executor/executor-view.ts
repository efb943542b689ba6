// An executor's view of a fork: state that lives beside the code that reads and writes it.
//
// A fork's base never changes, and only this client writes to the fork. So whatever the view has
// read or written stays true, and nothing is ever invalidated. The server still checks every write.

import { setImmediate as nextTurn } from 'node:timers/promises';
import type { Client, ForkOptions } from '../client.js';
import { ForkwoodError } from '../errors.js';
import type { Fork } from '../fork.js';
import { invalid, list, options, whole } from '../input.js';
import type { Dormant } from '../replay/dormant.js';
import type { Routing } from '../transport/cluster.js';
import type { ExpectedRoots, Header, Proposal, Roots } from '../types.js';
import type { View } from '../view.js';
import { Base, type Fetches, KEYS_PER_READ, type KeyList } from './base.js';
import { Cache, type Value } from './cache.js';
import { DryRun, type Execute } from './dry-run.js';
import { knownOfBase } from './known.js';
import { nameOf, Search } from './named-keys.js';
import { Overlay, UNCERTAIN } from './overlay.js';
import { fieldOf, type Key } from './packed.js';
import { Parent } from './parent.js';
import { inParts } from './parts.js';
import { ExecutorState } from './state.js';
import { ViewTrees } from './trees.js';
import { Writer } from './writer.js';

/** A digest of more items matches nothing. */
const MAX_HELD_ITEMS = 1 << 25;
/** With a longer round trip, one more of them costs more than it can save the fork's server. */
const NEAR_MS = 10;

export interface ViewOptions extends Omit<ForkOptions, 'replayable'>, ViewSizes {}

export interface ViewSizes {
  /**
   * The view keeps at least this many of the keys that it has read from the base, and at most twice
   * as many. A dry run or a list adds room for its own keys. Default 262,144.
   */
  cachedKeys?: number;
  /** How many items the view gathers before it sends them, unless it has called `load`. Default 2,048. */
  itemsPerWrite?: number;
}

/**
 * Reads cost a round trip only for keys that the view has not seen. Writes reach the server behind
 * the execution. If the server refuses one, every later call fails with that refusal, and so does
 * the commit. If the server fails, the view goes on with another.
 */
export class ExecutorView extends ExecutorState implements AsyncDisposable {
  /** Roots, indices, paths and witnesses, in few round trips. */
  readonly trees: ViewTrees;
  /** Each seal replaces it, and reads that were called before go on with the old one. */
  #base: Base;
  readonly #writer: Writer;
  /** Where key lists are loaded from while the fork is opening, unless a seal has left that block. */
  #untilOpen: View | undefined;
  /** Settles once its fork has opened, if it was made without waiting for that. */
  #opening: Promise<unknown> | undefined;
  /** Until the next seal, a digest is likely to do for the items, so none is sent ahead. */
  #holdsItemsBack = false;

  private constructor(
    private readonly client: Client,
    private readonly fork: Fork,
    private readonly itemsPerWrite: number,
    overlay: Overlay,
    base: Base,
    branch?: Dormant,
  ) {
    super(client.genesis, overlay);
    const renewalPeriodMs = (client.leaseMs || Number.POSITIVE_INFINITY) / 4;
    this.#writer = new Writer(fork, overlay, renewalPeriodMs, branch);
    this.trees = new ViewTrees(client.genesis, overlay, this.#writer, (key) =>
      this.#base.cache.noteRead(key),
    );
    this.#base = base;
  }

  static #on(
    client: Client,
    fork: Fork,
    cachedKeys: number,
    itemsPerWrite: number,
    opened?: Promise<unknown>,
  ): ExecutorView {
    const known = knownOfBase(client.genesis, (fork.proposal ?? fork.base).trees);
    const parent = Parent.of(client.atParentOf(fork, beside(fork)));
    const base = new Base(client.genesis, parent, new Cache(cachedKeys), undefined, opened);
    return new ExecutorView(client, fork, itemsPerWrite, new Overlay(new Map(), known), base);
  }

  /** Forks a block, a proposal, or the tip. */
  static async open(client: Client, given: ViewOptions = {}): Promise<ExecutorView> {
    options(
      '`open`',
      given,
      'block',
      'proposal',
      'server',
      'keepAliveMs',
      'cachedKeys',
      'itemsPerWrite',
    );
    const { cachedKeys, itemsPerWrite, ...forFork } = given;
    const sizes = sizesIn({ cachedKeys, itemsPerWrite });
    return ExecutorView.#on(client, await client.fork({ ...forFork, replayable: true }), ...sizes);
  }

  /**
   * Forks a block whose header is at hand, as from a commit or `watchTip`, and takes no round trip:
   * the fork opens beside the view's first reads.
   *
   * If it cannot be opened, or `base` is not that block's header, every call fails from then on. Any
   * call that needs a server waits to learn that.
   */
  static at(client: Client, base: Header, given: ViewSizes = {}): ExecutorView {
    const sizes = sizesIn(options('`at`', given, 'cachedKeys', 'itemsPerWrite'));
    const [fork, opened] = client.forkAt(base);
    const view = ExecutorView.#on(client, fork, ...sizes, opened);
    view.#untilOpen = client.atParentOf(fork, { toValidators: true });
    view.#opening = opened.then(
      () => {
        view.#untilOpen = undefined;
      },
      (why) => view.fail(why),
    );
    return view;
  }

  get base(): Header {
    return this.fork.base;
  }

  /** The proposal that the view builds on, as it was when the view was opened or last sealed. */
  get proposal(): Proposal | undefined {
    return this.fork.proposal;
  }

  /** The id of the server that holds its fork at present. It throws until that is open. */
  get server(): number {
    return this.fork.server;
  }

  /** What the reads have cost so far. */
  get fetches(): Fetches {
    return { ...this.#base.fetches };
  }

  /**
   * A second view with this one's state as of this call, open checkpoints included. It costs no round
   * trip. From then on neither sees the other's changes, and each outlives the other.
   *
   * The two share their cache until either seals, so a key is fetched once for all branches. A
   * branch's `keysRead` has what was read before this call, and its own.
   *
   * A branch sends no write, and holds nothing on a server, until a call needs its fork, as `roots`,
   * `publish` and `commit` do. That call takes one more round trip, and the servers must still have
   * the base.
   *
   * Like a commit, a branch fails if it is made before the refusal of an earlier change has reached
   * you. Its later calls then say so. A view whose commit has been called cannot be branched.
   */
  branch(): ExecutorView {
    this.#writer.checkMayChange();
    const { client, itemsPerWrite, overlay } = this;
    const [[fork, dormant], base] = [this.fork.branch(), this.#base.branch()];
    const branch = new ExecutorView(client, fork, itemsPerWrite, overlay.copy(), base, dormant);
    if (this.#holdsItemsBack) branch.#expectPublished();
    return branch;
  }

  /** The roots with every write so far, those under open checkpoints too. */
  roots(): Promise<Roots> {
    this.trees.noteRevertibleKeys();
    return this.#writer.ask((fork) => fork.roots());
  }

  /** Publishes the fork as `Fork.publish` does, and gives its roots. */
  publish(): Promise<Roots> {
    return this.#writer.publish(async (fork) => {
      const [published, roots] = await Promise.allSettled([fork.publish(), fork.roots()]);
      if (published.status === 'rejected') throw published.reason;
      if (roots.status === 'fulfilled') return roots.value;
      const why = `it is published, but its roots gave ${roots.reason.message}`;
      throw new ForkwoodError('outcome_unknown', why);
    });
  }

  /**
   * Like `Fork.seal`. The view goes on with the next block at once: its writes move into its bounded
   * cache, and `keysRead` starts again.
   */
  seal(): Promise<Proposal> {
    return this.#writer.change(() => this.#seal());
  }

  #seal(): Promise<Proposal> {
    if (this.depth > 0) throw invalid('the view has an open checkpoint');
    const sealed = this.#writer.act((fork) => fork.seal());
    const earlier = this.#base.cache;
    const cache = earlier.moveOnto(this.overlay.values);
    const state = sealed.then(
      (proposal) => this.client.atParentOf({ proposal, base: this.base }, beside(this.fork)),
      ({ reason }) => {
        cache.noteReadBefore(earlier);
        throw new ForkwoodError('fork_not_found', `a seal failed: ${reason}`);
      },
    );
    const parent = this.#base.parent.sealedAs(state, this.overlay.values.keys());
    this.#base = new Base(this.genesis, parent, cache, this.#base.fetches);
    this.#untilOpen = undefined;
    this.overlay.values.clear();
    this.#holdsItemsBack = false;
    return sealed;
  }

  /** Like `Fork.commit`. From this call on the view takes no changes, unless it is refused. */
  commit(metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    return this.#writer.commit(metadata, roots);
  }

  /** @internal */
  commitIf(version: number, metadata: Uint8Array, roots: ExpectedRoots): Promise<Header> {
    return this.#writer.commit(metadata, roots, version);
  }

  /**
   * Fetches what these transactions will read, in one round trip for each level of dependence,
   * however many they are. The view keeps those keys until its next seal.
   *
   * It executes them in order on a scratch copy of this view, where a key that is not at hand reads
   * as absent. It fetches those keys together, and repeats until none is missing. So `execute` must
   * have no effect outside the state that it is given. What it returns or throws is ignored, and
   * the checkpoints that it leaves open are reverted.
   *
   * It gives `false` if it has left keys to the real run, since its passes found so few that single
   * reads are quicker, or since only the fork can still read the base. It is `invalid_argument` if
   * the transactions need more than 2,097,152 keys, or `cachedKeys` if that is more.
   */
  async dryRun<T>(transactions: readonly T[], execute: Execute<T>): Promise<boolean> {
    return this.#dryRunOf(execute).passes([...list('transactions', transactions)]);
  }

  /**
   * `dryRun` that gives the transactions in order, a part at a time, as soon as their keys are here.
   * Execute each part before you take the next. The server then hashes the first parts while it
   * fetches the keys of the last.
   */
  dryRunInParts<T>(transactions: readonly T[], execute: Execute<T>): AsyncGenerator<T[], void> {
    // The caller may take each part off its own array. What is no array is refused at the first part.
    return this.#inParts(Array.isArray(transactions) ? [...transactions] : transactions, execute);
  }

  async *#inParts<T>(transactions: readonly T[], execute: Execute<T>): AsyncGenerator<T[], void> {
    const [run, all] = [this.#dryRunOf(execute), list('transactions', transactions)];
    yield* inParts(run, all, this.client.hasServerWithin(NEAR_MS));
  }

  #dryRunOf<T>(execute: Execute<T>): DryRun<T> {
    this.#writer.checkSound();
    if (typeof execute !== 'function') throw invalid('`execute` must be a function');
    // Its keys go to the fork's server, if waiting to learn which that is costs little.
    const placed = this.client.hasServerWithin(NEAR_MS) ? this.#opening : undefined;
    return new DryRun(this.genesis, this.overlay, () => this.#base, execute, placed);
  }

  /**
   * The keys that real reads have needed from the base, for a proposal to carry. It throws
   * `invalid_argument` if they are more than a dry run may fetch, and the view goes on.
   */
  keysRead(): KeyList {
    return this.#base.keysRead();
  }

  /**
   * `keysRead` for a proposer, whose keys are no secret any more. It also sends them, in the
   * background, to the servers that take validators, so that no validator has to. Call it before
   * you wait for `publish`, so that they arrive in time.
   */
  publishKeys(): KeyList {
    const list = this.keysRead();
    const parts = Object.entries(list).flatMap(([tree, keys]) =>
      Array.from({ length: Math.ceil(keys.length / KEYS_PER_READ) }, (_, nth) => ({
        tree,
        keys: keys.slice(nth * KEYS_PER_READ, (nth + 1) * KEYS_PER_READ),
      })),
    );
    const send = () => {
      const parent = this.client.atParentOf(this.fork, { toValidators: true });
      return Promise.all(parts.map(({ tree, keys }) => parent.publishKeys(tree, keys)));
    };
    // A list is kept for its parent, which has no name while its seal is under way. A server that
    // misses it is sent the list by a validator.
    this.#base.parent.view.then(send).catch(() => {});
    return list;
  }

  /**
   * Fetches the keys of a **public** list, such as a proposal's, in one round trip. It names the list
   * by its digest, and takes a second to send it only if the server lacks it. A list that is
   * wrong, partial or longer than a builder can make, or that cannot be fetched, costs only time. A
   * client that may build makes no list public by this.
   *
   * The view then expects its writes to be the proposer's: it holds them back, and sends digests.
   */
  load(keys: KeyList): Promise<void> {
    if (this.client.usesDigests) this.#expectPublished();
    return this.#base.load(this.#sourceOfLists(), keys, this.client.mayBuild);
  }

  #sourceOfLists() {
    return this.#writer.isDormant ? undefined : (this.#untilOpen ?? this.fork);
  }

  /** `publishKeys` that gives only the list's name, for `loadNamed` in any client. */
  async publishNamedKeys(): Promise<Buffer> {
    return nameOf(this.genesis, this.publishKeys());
  }

  /**
   * `load` for a list that was published by name. If no server has it within about a second, or
   * longer for a large one, it loads nothing.
   *
   * The view knows the list's keys by fingerprints with a secret salt of its own. A listed key always
   * reads right. Whoever chooses the keys, the chance that any other is taken for a listed one is
   * below 2^-63 for each 65,536 of those.
   */
  async loadNamed(name: Uint8Array): Promise<void> {
    if (!(name instanceof Uint8Array)) throw invalid("a key list's name is bytes");
    const base = this.#base;
    await base.parent.view.catch(() => {});
    const search = new Search(this.client, this.fork, Buffer.from(name), base);
    await search.loadFingerprinted(this.#sourceOfLists());
    await this.load(await search.findRest());
  }

  #expectPublished(): void {
    this.#holdsItemsBack = true;
    this.fork.expectPublished();
  }

  close(): Promise<void> {
    this.#base.cache.release();
    return this.#writer.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /**
   * Fails every later call.
   * @internal
   */
  fail(why: ForkwoodError): void {
    this.#writer.fail(why);
  }

  /** @internal */
  protected read(key: Key): Value | Promise<Value> {
    this.#writer.checkSound();
    const value = this.overlay.values.get(key) ?? this.#base.read(key);
    if (value === UNCERTAIN) return this.#writer.ask(() => this.#readOnFork(key));
    if (value instanceof Promise) return this.#writer.orElse(value, () => this.#readOnFork(key));
    if (!this.#writer.mustYield) return value;
    this.#writer.mustYield = false;
    return nextTurn(value);
  }

  /** @internal */
  protected change<T>(change: () => T): T {
    this.#writer.checkMayChange();
    const changed = change();
    // Most branches are dropped, so their items are not even encoded.
    if (this.#writer.isDormant) return changed;
    if (this.overlay.hasSettled(this.#holdsItemsBack ? MAX_HELD_ITEMS : this.itemsPerWrite)) {
      this.#writer.flush();
      this.#writer.mustYield = true;
    }
    return changed;
  }

  async #readOnFork(key: Key): Promise<Value> {
    this.#base.fetches.roundTrips += 1;
    const tree = this.genesis.trees[key.charCodeAt(0)]?.name ?? '';
    const [value] = await this.fork.values(tree, [fieldOf(key)]);
    return value?.toString('latin1') ?? null;
  }
}

/** On a spread state, a fork's server keeps what its writes will need of the keys that are read there. */
function beside(fork: Fork): Routing {
  return { beside: () => fork.serverIfOpen };
}

function sizesIn({ cachedKeys = 1 << 18, itemsPerWrite = 2048 }): [number, number] {
  if (whole('cachedKeys', cachedKeys) * whole('itemsPerWrite', itemsPerWrite) === 0) {
    throw invalid('`cachedKeys` and `itemsPerWrite` must be above 0');
  }
  return [cachedKeys, itemsPerWrite];
}
