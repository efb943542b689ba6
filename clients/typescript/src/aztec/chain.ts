// What all of an adapter's views share. Aztec's block number is Forkwood's height: it is used
// again after an unwind, while a Forkwood block number never is.

import { getTreeHeight, MerkleTreeId, merkleTreeIds } from '@aztec/stdlib/trees';
import { BlockHeader } from '@aztec/stdlib/tx';
import { Batcher, Deferred } from '../batcher.js';
import type { Client } from '../client.js';
import { ForkwoodError } from '../errors.js';
import type { Snapshot } from '../snapshot.js';
import type { Header } from '../types.js';
import { TREES, toStateReference } from './convert.js';

export class Chain {
  readonly initialHeader: BlockHeader;
  readonly #tips: Batcher<Deferred<Header>>;
  #lastRead: Snapshot | undefined;

  private constructor(
    readonly client: Client,
    readonly genesis: Header,
  ) {
    this.initialHeader = BlockHeader.empty({ state: toStateReference(genesis.trees) });
    this.#tips = new Batcher((callers) => {
      const tip = client.tip();
      for (const caller of callers) tip.then(caller.resolve, caller.reject);
    });
  }

  /** Refuses a cluster whose genesis is not one that Aztec could have made. */
  static async open(client: Client): Promise<Chain> {
    const misfit = (why: string) =>
      new ForkwoodError('invalid_argument', `${why}: use the aztec profile, unseeded`);
    for (const treeId of merkleTreeIds()) {
      const { name, height } = client.genesis.tree(TREES[treeId]);
      if (height !== getTreeHeight(treeId)) throw misfit(`"${name}" has height ${height}`);
    }
    const chain = new Chain(client, await client.header(0));
    if (!(await chain.holds(chain.genesis, (await chain.initialHeader.hash()).toBuffer()))) {
      throw misfit("the archive does not start with the hash of Aztec's initial header");
    }
    return chain;
  }

  /** Linearizable. Callers in one turn of the event loop share a request. */
  tip(): Promise<Header> {
    const caller = new Deferred<Header>();
    this.#tips.add(caller);
    return caller.promise;
  }

  at(height: number): Promise<Header> {
    return this.client.canonicalAt(height);
  }

  /** Readers of one block get one view, so that their reads share requests. */
  view({ number }: Header): Snapshot {
    if (this.#lastRead?.block !== number) this.#lastRead = this.client.at(number);
    return this.#lastRead;
  }

  /** Whether this block is the Aztec block with this hash. */
  async holds(header: Header, blockHash: Buffer): Promise<boolean> {
    const archive = TREES[MerkleTreeId.ARCHIVE];
    const leaf = await this.view(header).leaf(archive, header.height);
    return leaf?.key.equals(blockHash) ?? false;
  }
}
