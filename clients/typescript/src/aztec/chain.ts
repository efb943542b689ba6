// What all of an adapter's views share: the cluster's blocks under Aztec's numbers.
//
// Aztec's block number is Forkwood's height, plus the blocks that an imported genesis holds. It is
// used again after an unwind, while a Forkwood block number never is.

import { isDeepStrictEqual } from 'node:util';
import { getTreeHeight, MerkleTreeId, merkleTreeIds } from '@aztec/stdlib/trees';
import { BlockHeader } from '@aztec/stdlib/tx';
import { Batcher, Deferred } from '../batcher.js';
import type { Client } from '../client.js';
import { ForkwoodError, hasCode } from '../errors.js';
import { field } from '../field.js';
import { invalid } from '../input.js';
import type { Snapshot } from '../snapshot.js';
import type { ChainSummary, Header, Leaf, Roots } from '../types.js';
import { isParent } from './block.js';
import { stateOf, TREES, toStateReference } from './convert.js';

const HEADERS_IN_FLIGHT = 64;

/** The trees of the `aztec` profile before its first block, which an imported genesis has lost. */
const EMPTY_STATE: Roots = {
  notes: {
    root: field('0x2ac5dda169f6bb3b9ca09bbac34e14c94d1654597db740153a1288d859a8a30a'),
    size: 0,
  },
  nullifiers: {
    root: field('0x1ec3788cd1c32e54d889d67fe29e481114f9d4afe9b44b229aa29d8ad528dd31'),
    size: 128,
  },
  public_data: {
    root: field('0x23c08a6b1297210c5e24c76b9a936250a1ce2721576c26ea797c7ec35f9e46a9'),
    size: 128,
  },
  messages: {
    root: field('0x0d582c10ff8115413aa5b70564fdd2f3cefe1f33a1e43a47bc495081e91e73e5'),
    size: 0,
  },
};

export class Chain {
  readonly initialHeader: BlockHeader;
  /** Aztec's number of the genesis: above 0 if it was imported from a chain with blocks. */
  readonly firstNumber: number;
  /** Raised by `removeHistoricalBlocks`, for this adapter alone. */
  oldestNumber = 0;
  #hasHadBlock = false;
  /** The window's first height when an archive last failed. To wait for each block would be too slow. */
  #forgoneBelow = 0;
  readonly #tips: Batcher<Deferred<Header>>;
  #lastRead: Snapshot | undefined;
  /** By the number of a block that could not be read, the copy that could. */
  readonly #copies = new Map<number, Header>();

  private constructor(
    readonly client: Client,
    readonly genesis: Header,
    initialHeader: BlockHeader | undefined,
  ) {
    this.firstNumber = stateOf(genesis.trees, MerkleTreeId.ARCHIVE).size - 1;
    const state = toStateReference(this.firstNumber > 0 ? EMPTY_STATE : genesis.trees);
    this.initialHeader = initialHeader ?? BlockHeader.empty({ state });
    this.#tips = new Batcher((callers) => {
      const tip = client.tip();
      for (const caller of callers) tip.then(caller.resolve, caller.reject);
    });
  }

  /** Refuses a cluster whose genesis is not one that Aztec could have made. */
  static async open(client: Client, initialHeader?: BlockHeader): Promise<Chain> {
    const misfit = (why: string) => invalid(`${why}: use the aztec profile, unseeded`);
    const { hash } = client.genesis;
    if (hash !== 'poseidon2') {
      throw misfit(`the state has the hash ${hash}, and Aztec's circuits prove only poseidon2`);
    }
    for (const treeId of merkleTreeIds()) {
      const { name, height, nodeSeparator, refusesPadding } = client.genesis.tree(TREES[treeId]);
      if (nodeSeparator !== undefined) throw misfit(`"${name}" is hashed as Aztec 4 does not`);
      if (refusesPadding) throw misfit(`"${name}" lacks \`aztec_padding\``);
      if (height !== getTreeHeight(treeId)) throw misfit(`"${name}" has height ${height}`);
    }
    const [genesis, tip] = await Promise.all([client.header(0), client.tip()]);
    const chain = new Chain(client, genesis, initialHeader);
    // At the tip, since the genesis leaves the window like any other block.
    const first = await chain.view(tip).leaf(TREES[MerkleTreeId.ARCHIVE], 0);
    if (!first?.key.equals((await chain.initialHeader.hash()).toBuffer())) {
      throw misfit("the archive does not start with the hash of Aztec's initial header");
    }
    return chain;
  }

  numberOf({ height }: Header): number {
    return this.firstNumber + height;
  }

  /** Linearizable. Callers in one turn of the event loop share a request. */
  tip(): Promise<Header> {
    const caller = new Deferred<Header>();
    this.#tips.add(caller);
    return caller.promise;
  }

  /** The canonical block with Aztec's number. */
  async at(number: number): Promise<Header> {
    if (number < this.firstNumber) {
      const why = `this cluster was imported at block ${this.firstNumber}, after block ${number}`;
      throw new ForkwoodError('block_pruned', why);
    }
    return this.client.canonicalAt(number - this.firstNumber);
  }

  canonicalAt(height: number): Promise<Header | undefined> {
    return ifFound(this.client.canonicalAt(height));
  }

  /** The canonical block with the same content. The archive's root covers all ancestors. */
  async twinOf(block: Header): Promise<Header | undefined> {
    const canonical = await this.canonicalAt(block.height);
    return isDeepStrictEqual(canonical?.trees, block.trees) ? canonical : undefined;
  }

  /** Where a block's branch leaves the canonical chain, and its blocks from there on. */
  async branchOf(block: Header): Promise<{ shared: Header; dropped: Header[] }> {
    const dropped: Header[] = [];
    for (let at = block; ; at = await this.client.header(at.parent)) {
      const shared = await this.twinOf(at);
      if (shared) return { shared, dropped: dropped.reverse() };
      dropped.push(at);
    }
  }

  /** The block with Aztec's number on this block's branch. */
  async ancestor(block: Header, number: number): Promise<Header> {
    if (this.numberOf(block) === number) return (await this.twinOf(block)) ?? block;
    const tip = await this.tip();
    if (await this.twinOf(block)) {
      const found = await ifFound(this.at(number));
      // A rewind in between may have replaced it.
      if (found && found.number <= tip.number) return found;
    }
    return this.ancestor(await this.client.header(block.parent), number);
  }

  /** Aztec's number of the last finalized block on this block's branch. */
  async finalizedOf(block: Header, { tip, finalized }: ChainSummary): Promise<number> {
    const shared = block.number === tip.number ? tip : (await this.branchOf(block)).shared;
    return Math.min(this.numberOf(finalized), this.numberOf(shared));
  }

  /**
   * The blocks with Forkwood's numbers above `after`, dropped ones too. They end at `last`, or
   * without one at the newest commit.
   */
  async commits(after: number, last?: number): Promise<Header[]> {
    const commits: Header[] = [];
    for (let next = after + 1; next <= (last ?? next); ) {
      const length = Math.min(HEADERS_IN_FLIGHT, (last ?? next) - next + 1);
      const asked = Array.from({ length }, (_, at) => this.client.header(next + at));
      for (const header of await Promise.allSettled(asked)) {
        if (header.status === 'fulfilled') {
          commits.push(header.value);
          next += 1;
          continue;
        }
        if (last === undefined && hasCode(header.reason, 'block_not_found')) return commits;
        if (!hasCode(header.reason, 'block_pruned')) throw header.reason;
        // This refuses an `after` that was itself lost.
        await this.client.header(after);
        const resumed = await this.client.headerFrom(next);
        if (!resumed) return commits;
        next = resumed.number;
        break;
      }
    }
    return commits;
  }

  async newestCommit(tip: Header): Promise<Header> {
    return (await this.commits(tip.number)).at(-1) ?? tip;
  }

  /**
   * Reads a block. The cluster may have dropped that and committed it again, unseen by this node,
   * and then keeps the newer copy for longer. An archive may have the older, and be down.
   */
  async atCopyOf<T>(block: Header, request: (view: Snapshot) => Promise<T>): Promise<T> {
    const copy = this.#copies.get(block.number) ?? block;
    try {
      return await request(this.view(copy));
    } catch (error) {
      const twin = hasCode(error, 'block_pruned', 'unavailable') && (await this.twinOf(block));
      if (!twin || twin.number === copy.number) throw error;
      this.#copies.set(block.number, twin);
      return request(this.view(twin));
    }
  }

  /** The block or a newer copy of it, unless all have left the window. */
  async readableCopyOf(block: Header): Promise<Header | undefined> {
    try {
      await this.#atKeptCopyOf(block, (view) => view.sizes());
      return this.#copies.get(block.number) ?? block;
    } catch (error) {
      if (hasCode(error, 'block_pruned')) return undefined;
      throw error;
    }
  }

  /** Like `atCopyOf`, but a block that needs an archive counts as pruned once that has been down. */
  async #atKeptCopyOf<T>(block: Header, request: (view: Snapshot) => Promise<T>): Promise<T> {
    try {
      if (block.height >= this.#forgoneBelow) return await this.atCopyOf(block, request);
    } catch (error) {
      if (!hasCode(error, 'unavailable')) throw error;
      const { height } = (await this.client.chain()).oldestReadable;
      if (block.height >= height) throw error;
      this.#forgoneBelow = height;
    }
    throw new ForkwoodError('block_pruned', `block ${block.number} has left the window`);
  }

  /** Aztec's history starts at block 1 once there has been one, even if that is unwound. */
  oldestFor(head: Header): number {
    this.#hasHadBlock ||= this.numberOf(head) > 0;
    return Math.max(Number(this.#hasHadBlock), this.oldestNumber);
  }

  /** Refuses a block that `removeHistoricalBlocks` has given up. */
  checkKept(number: number): void {
    if (number < this.oldestNumber) {
      const why = `block ${number} is older than the oldest historical block, ${this.oldestNumber}`;
      throw new ForkwoodError('block_pruned', why);
    }
  }

  /** Readers of one block get one view, so that their reads share requests. */
  view({ number }: Header): Snapshot {
    if (this.#lastRead?.block !== number) this.#lastRead = this.client.at(number);
    return this.#lastRead;
  }

  /** It also answers for a block of the chain that has left the window, so that a node can catch up. */
  async archiveLeaf(block: Header, index: number): Promise<Leaf | undefined> {
    const read = (view: Snapshot) => view.leaf(TREES[MerkleTreeId.ARCHIVE], index);
    try {
      return await this.#atKeptCopyOf(block, read);
    } catch (error) {
      if (!hasCode(error, 'block_pruned') || !(await this.twinOf(block))) throw error;
      // Such a block is final.
      return index > this.numberOf(block) ? undefined : read(this.view(await this.tip()));
    }
  }

  /** Whether this block is the Aztec block with this header, by its state, its parent and its hash. */
  async holds(block: Header, header: BlockHeader): Promise<boolean> {
    if (!toStateReference(block.trees).equals(header.state)) return false;
    const [leaf, parent] = await Promise.all([
      this.archiveLeaf(block, this.numberOf(block)),
      block.height > 0 && this.client.header(block.parent),
    ]);
    if (parent && !isParent(parent, header)) return false;
    return leaf?.key.equals((await header.hash()).toBuffer()) ?? false;
  }
}

async function ifFound(block: Promise<Header>): Promise<Header | undefined> {
  try {
    return await block;
  } catch (error) {
    if (hasCode(error, 'block_not_found')) return undefined;
    throw error;
  }
}
