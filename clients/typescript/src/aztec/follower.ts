// One Aztec node's place on a chain that other nodes also extend and unwind.
//
// Aztec's synchronizer assumes a state of its own: it unwinds whatever its block source lacks, and
// waits at its start to be handed a block. So each node has a head, which only its own calls move.

import { isDeepStrictEqual } from 'node:util';
import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import { ForkwoodError, hasCode } from '../errors.js';
import { invalid } from '../input.js';
import type { Header } from '../types.js';
import type { Chain } from './chain.js';
import type { Hold } from './hold.js';
import type { SharedChain } from './shared-chain.js';

export class Follower {
  /** Unset until the first call that needs it, and then the tip. */
  #head: Header | undefined;
  /** Whether this node has synced or unwound. One that never does reads the tip, whoever moves it. */
  #isSynced = false;
  #lastChange: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly chain: Chain,
    private readonly shared: SharedChain,
    readonly hold: Hold,
  ) {}

  /** Whatever may move the head runs one at a time, in the order of the calls. */
  inTurn<T>(change: () => Promise<T>): Promise<T> {
    // Until a repeat gets through, the node only holds more than it needs.
    const letGo = () => this.#head && this.hold.moveTo(this.#head).catch(() => {});
    const result = this.#lastChange.then(change).finally(letGo);
    this.#lastChange = result.catch(() => {});
    return result;
  }

  /** Waits for the changes that have been asked for. */
  async idle(): Promise<void> {
    await this.#lastChange;
  }

  /** The block that the node reads as its latest. */
  async latest(): Promise<Header> {
    return (this.#isSynced && this.#head) || this.chain.tip();
  }

  /**
   * The block that the node is synced to. If that has left the window, its twin takes its place.
   * A node that has never synced, or whose block is then not of the chain, starts anew at the tip.
   */
  async head(): Promise<Header> {
    const head = this.#head ?? (await this.#take(await this.chain.tip()));
    const copy = await this.chain.readableCopyOf(head);
    if (copy?.number === head.number) return head;
    const kept = !copy && this.#isSynced && (await this.chain.twinOf(head));
    if (kept) return this.#take(kept);
    await this.#take(copy ?? (await this.chain.tip()));
    this.shared.forgetSource();
    return this.head();
  }

  /** The block with Aztec's number, on the node's own branch. */
  async at(number: number): Promise<Header> {
    const head = this.#isSynced && this.#head;
    if (!head) return this.chain.at(number);
    if (number > this.chain.numberOf(head)) throw notSynced(number);
    if (number === this.chain.numberOf(head)) return head;
    return this.chain.ancestor(head, number);
  }

  /** Aztec's number of the last block of the node's own branch that the cluster has finalized. */
  async finalized(): Promise<number> {
    const head = await this.head();
    return this.chain.finalizedOf(head, await this.chain.client.chain());
  }

  /** One of the node's forks has become this block. The head follows, unless it has left that branch. */
  noteCommit(base: Header, block: Header): Promise<void> {
    return this.inTurn(async () => {
      const head = this.#head;
      this.shared.noteBuilt();
      if (head && head.number >= block.number) return;
      if (head && this.#isSynced && head.number !== base.number) {
        if (base.height > head.height) return;
        const own = await this.at(this.chain.numberOf(base));
        if (!isDeepStrictEqual(own.trees, base.trees)) return;
      }
      await this.hold.moveTo(block);
      if (!(await this.chain.twinOf(block))) return;
      this.#head = block;
      this.shared.forgetSource();
    });
  }

  async sync(block: L2Block, messages: Fr[]): Promise<void> {
    await this.hold.settle();
    const head = await this.head();
    // Until it has synced, a node reads the tip, which a rewind may have taken below its head.
    const reads = await this.latest();
    const ahead = block.number - this.chain.numberOf(reads.height < head.height ? reads : head);
    if (ahead > 0) {
      const base = this.#isSynced && ahead === 1 ? head : await this.#parentInCluster(block);
      return this.#syncAfter(base, block, messages);
    }
    const had = await this.at(block.number);
    if (await this.chain.holds(had, block.header)) {
      if (!this.#isSynced) this.#moveTo(await this.#take(had));
      return this.shared.confirm(had);
    }
    // The node may have been left on a block that it was refused, and now gets its replacement.
    const canonical = await this.chain.canonicalAt(had.height);
    if (!canonical || !(await this.chain.holds(canonical, block.header))) {
      throw new ForkwoodError('stale_base', `this node has another block ${block.number}`);
    }
    return this.#syncAfter(await this.chain.client.header(canonical.parent), block, messages);
  }

  async #syncAfter(base: Header, block: L2Block, messages: Fr[]): Promise<void> {
    const { head, refusal, wasCanonical } = await this.shared.findOrCommit(base, block, messages);
    await this.hold.moveTo(head);
    if (wasCanonical && !(await this.chain.twinOf(head))) {
      const why = `this node's source may lag, since another node has just dropped block ${block.number}`;
      throw new ForkwoodError('stale_base', why);
    }
    this.#moveTo(head);
    if (refusal) throw refusal;
  }

  async unwind(number: number): Promise<void> {
    await this.hold.settle();
    // A node that has yet to sync may be reading past the head that its status gave.
    const blocks = [await this.head(), await this.latest()];
    const top = Math.max(...blocks.map((block) => this.chain.numberOf(block)));
    if (number > top) throw notSynced(number);
    if (number === top) throw invalid(`block ${number} is this node's latest`);
    const finalized = await this.finalized();
    if (number < finalized) throw invalid(`block ${finalized} is finalized`);
    const to = await this.at(number);
    // Refuses a block that has left the window, to which no node can go back.
    await this.chain.atCopyOf(to, (view) => view.sizes());
    await this.shared.withdraw(to).catch((error) => {
      // Only a node that its source gives the dropped blocks again can bring them back.
      if (hasCode(error, 'outcome_unknown')) this.#moveTo(to);
      throw error;
    });
    this.#moveTo(to);
  }

  async finalize(number: number): Promise<void> {
    if (number === 0) throw invalid('block 0 cannot be finalized');
    if (number > this.chain.numberOf(await this.head())) throw notSynced(number);
    if (number <= (await this.finalized())) return;
    const twin = await this.chain.twinOf(await this.at(number));
    if (!twin) throw new ForkwoodError('stale_base', `the cluster has dropped block ${number}`);
    if (twin.height > (await this.chain.client.chain()).finalized.height) {
      await this.chain.client.finalize(twin.number);
    }
  }

  /** The head moves to a block that the node lacks only once the log has its hold. */
  async #take(head: Header): Promise<Header> {
    await this.hold.moveTo(head);
    this.#head = head;
    return head;
  }

  /** For a sync or an unwind. Any other move leaves a node that only reads with the tip. */
  #moveTo(head: Header): void {
    this.#head = head;
    this.#isSynced = true;
  }

  async #parentInCluster({ number }: L2Block): Promise<Header> {
    const parent = await this.chain.canonicalAt(number - 1 - this.chain.firstNumber);
    if (parent) return parent;
    throw new ForkwoodError('stale_base', `block ${number} does not follow the tip`);
  }
}

function notSynced(number: number): ForkwoodError {
  return new ForkwoodError('block_not_found', `this node has yet to sync block ${number}`);
}
