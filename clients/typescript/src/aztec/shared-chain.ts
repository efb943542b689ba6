// When one of several nodes may change the chain that they share. The socket has the same rule.
//
// A source that lags on an orphan and a source that has seen a reorg both give a block that the
// cluster lacks. So blocks are dropped only for a node that is known to be ahead of the cluster:
//
// - A witness, whose source gave it the cluster's newest commit and has withdrawn that since.
// - A node with a block that the cluster never held, of a later slot than the tip.
//
// Any other node reads a dropped block without committing it, or waits.

import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import { MerkleTreeId } from '@aztec/stdlib/trees';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Header } from '../types.js';
import { blockLeaves, leavesOfChanges } from './block.js';
import type { Chain } from './chain.js';
import { checkState, stateOf } from './convert.js';
import { hashOf, metadataOf, slotOf } from './metadata.js';

/** How to get from the tip to a new block's parent. */
interface Route {
  tip: Header;
  /** The last block that the node and the cluster share. */
  shared: Header;
  /** The node's blocks after that, oldest first. */
  dropped: Header[];
}

export class SharedChain {
  /**
   * How far the node's source has come through the cluster's commits. A block that was committed
   * several times counts as the first of those after this one, as the source may lag that far.
   */
  #seen: number | undefined;
  /**
   * While the newest commit is dropped, only a witness may bring blocks back. It may be gone, so a
   * node that starts then, or that made the rewind for a block of its own, stands in for it.
   */
  #mayReviveAt: number | undefined;

  private constructor(private readonly chain: Chain) {}

  static async open(chain: Chain): Promise<SharedChain> {
    const [shared, tip] = [new SharedChain(chain), await chain.tip()];
    shared.#mayReviveAt = (await chain.commitsAbove(tip)).at(-1)?.number;
    return shared;
  }

  /** The node has moved to a block that its source did not give it. */
  forgetSource(): void {
    this.#seen = undefined;
  }

  /** The source has given a block that the node already had. */
  confirm(block: Header): void {
    this.#seen ??= block.number;
  }

  /** The source has withdrawn all after `to`. Without the role, or as no witness, it does nothing. */
  async withdraw(to: Header): Promise<void> {
    // The tip is read first, so the rewind is refused if the chain moves in between.
    const tip = await this.chain.tip();
    const newest = (await this.chain.commitsAbove(tip)).at(-1) ?? tip;
    const twin = await this.chain.twinOf(to);
    if (this.#seen !== newest.number || !twin || twin.height >= tip.height) return;
    try {
      await this.chain.client.rewind(tip.number, twin.number);
    } catch (error) {
      if (hasCode(error, 'stale_base')) return this.withdraw(to);
      if (!hasCode(error, 'permission_denied')) throw error;
    }
  }

  /** The cluster's block for the one that the source has given after `base`. */
  async findOrCommit(base: Header, block: L2Block, messages: Fr[]): Promise<Header> {
    const { chain } = this;
    const tip = await chain.tip();
    const next = tip.height > base.height ? await chain.canonicalAt(base.height + 1) : undefined;
    const found = next && (await chain.holds(next, block.header)) ? next : undefined;
    const after = Math.min(base.number, this.#seen ?? base.number);
    const commits = await chain.commitsBetween(after, (found ?? tip).number);
    if (!found) commits.push(...(await chain.commitsAbove(tip)));
    const hash = (await block.hash()).toBuffer();
    const copies = commits.filter((it) => hashOf(it).equals(hash) || it.number === found?.number);
    if (found) return this.#take(found, copies);

    checkParent(base, block);
    const route = { tip, ...(await chain.branchOf(base)) };
    const newest = commits.at(-1)?.number ?? after;
    if (this.#seen !== newest || route.dropped.length > 0) {
      const copy = copies.at(-1);
      if (copy) {
        checkState(copy.trees, block.header.state, 'synch block');
        // Refuses a block that has left the window.
        await chain.view(copy).sizes();
        return this.#take(copy, copies);
      }
      const doubt = this.#doubt(route, newest, block);
      if (doubt && (await chain.tip()).number === tip.number) throw doubt;
      if (doubt) return this.findOrCommit(base, block, messages);
    }
    try {
      const committed = await this.#commit(route, newest, block, messages);
      if (committed) return this.#take(committed, [committed]);
    } catch (error) {
      // Another node has moved the tip meanwhile, most likely to this very block.
      if (!hasCode(error, 'stale_base')) throw error;
    }
    return this.findOrCommit(base, block, messages);
  }

  #take(block: Header, copies: Header[]): Header {
    this.#seen = copies.find(({ number }) => number > (this.#seen ?? 0))?.number ?? this.#seen;
    return block;
  }

  /** Why a node that is no witness may not commit a block that the cluster has never held. */
  #doubt({ tip, shared, dropped }: Route, newest: number, block: L2Block): Error | undefined {
    const tipSlot = slotOf(tip) ?? Infinity;
    // A tip that is older than the dropped blocks did not replace them, and is from a late node.
    const isLater =
      block.header.globalVariables.slotNumber > tipSlot &&
      dropped.every((it) => (slotOf(it) ?? 0) <= tipSlot);
    const mustRewind = shared.number !== tip.number && !isLater;
    const mayRevive = newest === tip.number || newest === this.#mayReviveAt;
    if (!mustRewind && (dropped.length === 0 || mayRevive)) return undefined;
    const steps = [
      ...(mustRewind ? [`run \`forkwood rewind --to ${shared.number}\``] : []),
      ...(dropped.length > 0 ? ['restart this node'] : []),
    ];
    const why =
      `block ${block.number} is not of the cluster's chain, and this node's source may lag. ` +
      `If it does not, and no other node follows the reorg, ${steps.join(' and then ')}`;
    return new ForkwoodError('stale_base', why);
  }

  /**
   * The block is checked against its header before anything is dropped for it. If its ancestors
   * were dropped, only those are committed.
   */
  async #commit(
    { tip, shared, dropped }: Route,
    newest: number,
    block: L2Block,
    messages: Fr[],
  ): Promise<Header | undefined> {
    const { client } = this.chain;
    const metadata = await metadataOf(block.header);
    const parent = dropped.at(-1) ?? shared;
    await using fork = await client.fork({ block: parent.number, replayable: true });
    const written = fork.write(blockLeaves(block, messages, hashOf({ metadata })));
    const [, roots] = await Promise.all([written, fork.roots()]);
    checkState(roots, block.header.state, 'synch block');
    if (shared.number !== tip.number) {
      this.#mayReviveAt = newest;
      await client.rewind(tip.number, shared.number);
    }
    if (dropped.length === 0) return await fork.commit(metadata);
    let revived = shared;
    for (const old of dropped) revived = await this.#commitAgain(old, revived);
    return undefined;
  }

  async #commitAgain(old: Header, parent: Header): Promise<Header> {
    const { client } = this.chain;
    const changes = await client.changes(old.number);
    await using fork = await client.fork({ block: parent.number, replayable: true });
    await fork.write(leavesOfChanges(changes, parent.trees, old.trees));
    return await fork.commit(old.metadata, old.trees);
  }
}

/** Two blocks of one height may have the same state, and then only the archive tells them apart. */
function checkParent(parent: Header, { number, header: { lastArchive } }: L2Block): void {
  const { root } = stateOf(parent.trees, MerkleTreeId.ARCHIVE);
  // Aztec 4 takes a header that names no archive.
  if (lastArchive.isEmpty() || lastArchive.root.toBuffer().equals(root)) return;
  throw new ForkwoodError('stale_base', `block ${number} has another parent than this node's`);
}
