// One Aztec node's place on a chain that other nodes also extend and unwind.
//
// Aztec's synchronizer assumes a state of its own: it unwinds whatever its block source lacks, and
// waits at its start to be handed a block. So each node has a head, which only its own calls move.
// The shared tip moves back only on evidence of a reorg, which a source that merely lags never gives.

import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Header } from '../types.js';
import { blockLeaves } from './block.js';
import type { Chain } from './chain.js';
import { checkState } from './convert.js';

export class Follower {
  /** Unset until the first call that needs it, and then the tip. */
  #head: Header | undefined;
  /** Whether this node has synced or unwound. One that never does reads the tip, whoever moves it. */
  #isSynced = false;
  /** Whether the head came from this node's own source, and was not just found in the cluster. */
  #sourceHadHead = false;
  /** Whether the node has unwound to its head, so that its next block may replace the cluster's. */
  #hasUnwound = false;

  constructor(private readonly chain: Chain) {}

  /** The block that the node reads as its latest. */
  async latest(): Promise<Header> {
    return (this.#isSynced && this.#head) || this.chain.tip();
  }

  /** The block that the node is synced to. If that has left the window, it starts anew at the tip. */
  async head(): Promise<Header> {
    try {
      if (this.#head) await this.chain.view(this.#head).sizes();
    } catch (error) {
      if (!hasCode(error, 'block_pruned')) throw error;
      this.#moveTo(await this.chain.tip(), false);
    }
    const head = this.#head ?? (await this.chain.tip());
    this.#head ??= head;
    return this.#head;
  }

  /** The block with Aztec's number, on the node's own branch as far as that goes. */
  async at(number: number): Promise<Header> {
    const head = this.#isSynced && this.#head;
    if (head && this.chain.numberOf(head) === number) return head;
    if (!head || this.chain.numberOf(head) < number || (await this.#isCanonical(head))) {
      return this.chain.at(number);
    }
    return this.#ancestor(head, number);
  }

  /** Takes note of a block that one of the node's forks has become. */
  committed(block: Header): void {
    if (this.#head && this.#head.number < block.number) this.#moveTo(block, true);
  }

  async sync(block: L2Block, messages: Fr[]): Promise<void> {
    const head = this.#isSynced && this.#head;
    const hasPassed = head && this.chain.numberOf(head) >= block.number;
    if (!hasPassed) return this.#moveTo(await this.#findOrCommit(block, messages), true);
    if (!(await this.chain.holds(await this.at(block.number), block.header))) throw rival(block);
  }

  async unwind(number: number): Promise<void> {
    const head = await this.latest();
    if (number > this.chain.numberOf(head)) {
      throw new ForkwoodError('block_not_found', `this node has yet to sync block ${number}`);
    }
    const to = await this.at(number);
    if (to.number === head.number) return;
    // A source that had the head and now lacks it has seen a reorg.
    const sourceHadHead = this.#sourceHadHead;
    if (sourceHadHead) await this.#dropFromCluster(head, to);
    // Refuses a block that has left the window, to which no node can go back.
    await this.chain.view(to).sizes();
    this.#moveTo(to, sourceHadHead);
    this.#hasUnwound = true;
  }

  #moveTo(head: Header, sourceHadHead: boolean): void {
    this.#head = head;
    this.#isSynced = true;
    this.#sourceHadHead = sourceHadHead;
    this.#hasUnwound = false;
  }

  /** Leaves it to another node if that has done it already, or if this one may not. */
  async #dropFromCluster(head: Header, to: Header): Promise<void> {
    // The tip is read first, so the rewind is refused if the chain moves in between.
    const tip = await this.chain.tip();
    if (!(await this.#isCanonical(head))) return;
    try {
      await this.chain.client.rewind(tip.number, to.number);
    } catch (error) {
      if (hasCode(error, 'stale_base')) return this.#dropFromCluster(head, to);
      if (!hasCode(error, 'permission_denied')) throw error;
    }
  }

  async #findOrCommit(block: L2Block, messages: Fr[]): Promise<Header> {
    const tip = await this.chain.tip();
    const tipNumber = this.chain.numberOf(tip);
    if (block.number > tipNumber + 1) {
      await this.#leaveDroppedBranch(tip);
      const why = `block ${block.number} does not follow the tip, block ${tipNumber}`;
      throw new ForkwoodError('stale_base', why);
    }
    const found = block.number <= tipNumber ? await this.chain.at(block.number) : undefined;
    if (found && (await this.chain.holds(found, block.header))) return found;
    if (await this.#leaveDroppedBranch(tip)) throw rival(block);
    const parent = found ? await this.chain.client.header(found.parent) : tip;
    if (found && !(await this.#mayReplace(parent, tip, block))) {
      // The node then finds a block that its source lacks, and unwinds if it must.
      if (this.#head) this.#moveTo(found, false);
      throw rival(block);
    }
    try {
      return await this.#commit(parent, tip, block, messages);
    } catch (error) {
      // Another node has moved the tip meanwhile, most likely to this very block.
      if (!hasCode(error, 'stale_base')) throw error;
      return this.#findOrCommit(block, messages);
    }
  }

  /** The block is checked against its header before anything is dropped for it. */
  async #commit(parent: Header, tip: Header, block: L2Block, messages: Fr[]): Promise<Header> {
    const hash = (await block.hash()).toBuffer();
    await using fork = await this.chain.client.fork({ block: parent.number, replayable: true });
    const written = fork.write(blockLeaves(block, messages, hash));
    const [, roots] = await Promise.all([written, fork.roots()]);
    checkState(roots, block.header.state, 'synch block');
    if (parent.number !== tip.number) await this.chain.client.rewind(tip.number, parent.number);
    return await fork.commit(hash);
  }

  /** A block that the cluster has dropped before comes from a source that lags behind the reorg. */
  async #mayReplace(parent: Header, tip: Header, block: L2Block): Promise<boolean> {
    if (!this.#hasUnwound || this.#head?.number !== parent.number) return false;
    const hash = (await block.hash()).toBuffer();
    const since = Array.from({ length: tip.number - parent.number }, (_, at) => tip.number - at);
    const headers = await Promise.all(since.map((number) => this.chain.client.header(number)));
    return !headers.some(({ metadata }) => metadata.equals(hash));
  }

  /** Nothing can follow a head that a reorg has dropped, so the node starts anew at the tip. */
  async #leaveDroppedBranch(tip: Header): Promise<boolean> {
    if (!this.#isSynced || !this.#head || (await this.#isCanonical(this.#head))) return false;
    this.#moveTo(tip, false);
    return true;
  }

  async #isCanonical(block: Header): Promise<boolean> {
    try {
      return (await this.chain.client.canonicalAt(block.height)).number === block.number;
    } catch (error) {
      if (hasCode(error, 'block_not_found')) return false;
      throw error;
    }
  }

  async #ancestor(block: Header, number: number): Promise<Header> {
    if (this.chain.numberOf(block) === number) return block;
    if (await this.#isCanonical(block)) return this.chain.at(number);
    return this.#ancestor(await this.chain.client.header(block.parent), number);
  }
}

function rival({ number }: L2Block): ForkwoodError {
  return new ForkwoodError('stale_base', `block ${number} is not of the cluster's chain`);
}
