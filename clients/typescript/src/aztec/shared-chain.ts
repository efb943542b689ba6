// When one of several nodes may change the chain that they share. The socket has the same rule.
//
// A source that lags on an orphan and a source that has seen a reorg both give a block that the
// cluster lacks. So blocks are dropped, and dropped ones committed again, only for a node that is
// known to be ahead of the cluster:
//
// - A witness, whose source gave it the cluster's newest commit and has withdrawn that since.
// - A node with a block that the cluster never held, of a later slot than the tip.
// - A node whose source gives a rival of commits that forks made, once their builders concede.
//
// Any other node reads a dropped block without committing it, or waits.
//
// Both can still lag behind a chain that has returned. So neither drops a block that another
// node holds.

import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Header } from '../types.js';
import { blockLeaves, checkParent } from './block.js';
import type { Chain } from './chain.js';
import { areConceded, builtUpTo, concede, type Rival } from './concessions.js';
import { checkState } from './convert.js';
import type { Hold } from './hold.js';
import { hashOf, metadataOf, slotOf } from './metadata.js';

/** How to get from the tip to a new block's parent. */
interface Route {
  tip: Header;
  /** The newest commit, which is not the tip if nothing has followed a rewind. */
  newest: number;
  /** The last block that the node and the cluster share. */
  shared: Header;
  /** The node's blocks after that, oldest first. */
  dropped: Header[];
  /** The commits since the last one on the branch that starts with those. */
  rivals: Header[];
}

/** Where a sync leaves the node. A refusal moves it too, or its source would give no other block. */
export interface Synced {
  head: Header;
  refusal?: ForkwoodError;
  /** Whether the block was of the cluster's chain, and so must still be once it is held. */
  wasCanonical?: boolean;
}

export class SharedChain {
  /**
   * How far the node's source has come through the cluster's commits. A block that was committed
   * several times counts as the first of those after this one, as the source may lag that far.
   */
  #seen: number | undefined;
  #seenBeforeBuilding = 0;

  private constructor(
    private readonly chain: Chain,
    private readonly hold: Hold,
  ) {}

  static async open(chain: Chain, hold: Hold, witnessOf: number | undefined): Promise<SharedChain> {
    const shared = new SharedChain(chain, hold);
    if (witnessOf === (await chain.newestCommit(await chain.tip())).number)
      shared.#seen = witnessOf;
    return shared;
  }

  /** The node has moved to a block that its source did not give it. */
  forgetSource(): void {
    this.#seen = undefined;
  }

  /** A fork of this node has made a commit, which its source will therefore never give it. */
  noteBuilt(): void {
    this.#seenBeforeBuilding = this.#seen ?? this.#seenBeforeBuilding;
  }

  /** Whether a block with these earlier commits shows that the source is past the newest commit. */
  async #isWitness({ newest, shared }: Route, copies: Header[], rival: Rival): Promise<boolean> {
    const seen = this.#seen ?? this.#seenBeforeBuilding;
    if (copies.some(({ number }) => number > seen)) return this.#seen === newest;
    const built = await builtUpTo(this.chain.client, newest, shared.number);
    await concede(this.hold, built, rival);
    if (this.#seen === newest) return true;
    const passed = Math.max(shared.number, seen);
    const unseen = built.filter(({ number }) => number > passed);
    // The source may still lag behind what other nodes have synced.
    if ((unseen.at(-1)?.parent ?? Infinity) > passed) return false;
    return areConceded(this.chain.client, this.hold, unseen, rival);
  }

  async #checkNotReplaced(block: Header): Promise<void> {
    const { shared, dropped } = await this.chain.branchOf(block);
    const refusal = dropped.length > 0 && replaced(block, shared, await this.chain.tip());
    if (refusal) throw refusal;
  }

  /** The source has given a block that the node already had. */
  async confirm(block: Header): Promise<void> {
    await this.#checkNotReplaced(block);
    if (this.#seen !== undefined) return;
    const commits = await this.chain.commits(await this.#searchFrom(block), block.number);
    this.#seen = (commits.find((it) => hashOf(it).equals(hashOf(block))) ?? block).number;
  }

  /**
   * The source has withdrawn all after `to`. It does nothing without the role, as no witness, or
   * while another node holds one of those blocks.
   */
  async withdraw(to: Header): Promise<void> {
    // These are read first, so the rewind is refused if the chain moves in between.
    const [tip, version] = await Promise.all([this.chain.tip(), this.#readVersion()]);
    const newest = await this.chain.newestCommit(tip);
    const twin = await this.chain.twinOf(to);
    if (this.#seen !== newest.number || !twin || twin.height >= tip.height) return;
    try {
      await this.#rewind(version(), tip, twin);
    } catch (error) {
      if (hasCode(error, 'stale_base')) return this.withdraw(to);
      if (!hasCode(error, 'permission_denied', 'not_committed')) throw error;
    }
  }

  /** Finds or commits the block that the source has given after `base`. */
  async findOrCommit(base: Header, block: L2Block, messages: Fr[]): Promise<Synced> {
    const { chain } = this;
    const tip = await chain.tip();
    const next = tip.height > base.height ? await chain.canonicalAt(base.height + 1) : undefined;
    const found = next && (await chain.holds(next, block.header)) ? next : undefined;
    const [after, version] = await Promise.all([this.#searchFrom(base), this.#readVersion()]);
    const commits = await chain.commits(after, (found ?? tip).number);
    if (!found) commits.push(...(await chain.commits(tip.number)));
    const hash = (await block.hash()).toBuffer();
    const copies = commits.filter((it) => hashOf(it).equals(hash) || it.number === found?.number);
    if (found) return { ...this.#take(found, copies), wasCanonical: true };

    checkParent(base, block.header);
    const newest = commits.at(-1)?.number ?? after;
    const { shared, dropped } = await chain.branchOf(base);
    const route = { tip, newest, shared, dropped, rivals: rivalsOf(dropped, commits) };
    if (dropped.length > 0 || !(await this.#isWitness(route, copies, { hash, version }))) {
      const copy = copies.at(-1);
      if (copy) {
        checkState(copy.trees, block.header.state, 'synch block');
        checkParent(await chain.client.header(copy.parent), block.header);
      }
      if (copy && (await chain.readableCopyOf(copy))) {
        return { ...this.#take(copy, copies), refusal: replaced(copy, shared, tip) };
      }
      const step = operatorsStep(route, block, copy !== undefined);
      if (step && (await chain.tip()).number === tip.number) throw doubt(block, step);
      if (step) return this.findOrCommit(base, block, messages);
    }
    if (dropped.length > 0) {
      // Only the source has the dropped blocks for sure. The node commits them as a witness.
      this.#seen = newest;
      const why = `the chain has returned to blocks that the cluster dropped, so this node goes on from block ${chain.numberOf(shared)}`;
      return { head: shared, refusal: new ForkwoodError('stale_base', why) };
    }
    try {
      const committed = await this.#commit(version(), route, block, messages);
      return { ...this.#take(committed, [committed]), wasCanonical: true };
    } catch (error) {
      if (hasCode(error, 'not_committed') && shared.number !== tip.number) throw held(block, error);
      // Another node has moved the tip meanwhile, most likely to this very block.
      if (!hasCode(error, 'stale_base')) throw error;
    }
    return this.findOrCommit(base, block, messages);
  }

  /** A source of which nothing is known may lag behind any commit that can still be undone. */
  async #searchFrom({ number }: Header): Promise<number> {
    return Math.min(number, this.#seen ?? (await this.chain.client.chain()).finalized.number);
  }

  #take(head: Header, copies: Header[]): Synced {
    this.#seen = copies.find(({ number }) => number > (this.#seen ?? 0))?.number ?? this.#seen;
    return { head };
  }

  /** The block is checked against its header before anything is dropped for it. */
  async #commit(
    version: number,
    { tip, shared }: Route,
    block: L2Block,
    messages: Fr[],
  ): Promise<Header> {
    const { client } = this.chain;
    const metadata = await metadataOf(block.header);
    await using fork = await client.fork({ block: shared.number, replayable: true });
    const written = fork.write(blockLeaves(block, messages, hashOf({ metadata })));
    const [, roots] = await Promise.all([written, fork.roots()]);
    checkState(roots, block.header.state, 'synch block');
    if (shared.number !== tip.number) await this.#rewind(version, tip, shared);
    return await this.hold.track(fork.commitIf(version, metadata));
  }

  async #rewind(version: number, from: Header, to: Header): Promise<void> {
    await this.hold.moveTo(to);
    await this.hold.track(this.chain.client.rewindIf(version, from.number, to.number));
  }

  /** Only a node that goes on to make a change needs the version, so only that one is refused. */
  async #readVersion(): Promise<() => number> {
    const [read] = await Promise.allSettled([this.hold.marks()]);
    return () => {
      if (read.status === 'rejected') throw read.reason;
      return read.value.version;
    };
  }
}

/** Takes at least the commits since the last of `dropped`. */
function rivalsOf(dropped: Header[], commits: Header[]): Header[] {
  const [first, last] = [dropped[0], dropped.at(-1)];
  if (!first || !last) return [];
  const branch = new Set(dropped.map(({ number }) => number));
  let rivals: Header[] = [];
  for (const commit of commits.filter(({ number }) => number > last.number)) {
    if (branch.has(commit.parent) || hashOf(commit).equals(hashOf(first))) {
      branch.add(commit.number);
      rivals = [];
    } else rivals.push(commit);
  }
  return rivals;
}

/** What a node that is no witness waits for, unless its block extends the tip or is proof itself. */
function operatorsStep(route: Route, block: L2Block, wasDropped: boolean): string | undefined {
  const { tip, newest, shared, dropped, rivals } = route;
  const isLaterThan = (it: Header) =>
    block.header.globalVariables.slotNumber > (slotOf(it) ?? Infinity);
  const outranksTip = shared.number === tip.number || isLaterThan(tip);
  if (!wasDropped && dropped.length === 0) {
    return outranksTip
      ? undefined
      : `run \`forkwood rewind --from ${tip.number} --to ${shared.number}\``;
  }
  // A rival that is no later than the dropped blocks did not replace them, and is from a late node.
  const replacedThem = (rival: Header) =>
    dropped.every((it) => (slotOf(it) ?? 0) < (slotOf(rival) ?? 0));
  const provesReturn = rivals.some(replacedThem) && rivals.every(isLaterThan);
  if (!wasDropped && outranksTip && provesReturn) return undefined;
  return `restart this node with \`witnessOf: ${newest}\``;
}

function doubt({ number }: L2Block, step: string): ForkwoodError {
  const why =
    `block ${number} is not of the cluster's chain, and this node's source may lag. ` +
    `If it does not, and no other node follows the reorg, ${step}`;
  return new ForkwoodError('stale_base', why);
}

function held({ number }: L2Block, { code, message }: ForkwoodError): ForkwoodError {
  const hold = message.replace(`${code}: `, '');
  const why = `block ${number} is not of the cluster's chain: this node's source may lag, and ${hold}`;
  return new ForkwoodError('stale_base', why);
}

/** The refusal of a block, if its branch leaves the chain at `shared` and another has its place. */
function replaced(block: Header, shared: Header, tip: Header): ForkwoodError | undefined {
  if (shared.height === block.height || shared.number === tip.number) return undefined;
  const why = 'the cluster has dropped and replaced this block, and only this node goes on from it';
  return new ForkwoodError('stale_base', why);
}
