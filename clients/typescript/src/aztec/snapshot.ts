// Aztec's views of committed blocks.

import { MerkleTreeId } from '@aztec/stdlib/trees';
import { WorldStateRevision } from '@aztec/stdlib/world-state';
import type { Header, Leaf } from '../types.js';
import type { View } from '../view.js';
import type { Chain } from './chain.js';
import type { Follower } from './follower.js';
import { Reader } from './reader.js';

export class BlockReader extends Reader {
  private constructor(
    chain: Chain,
    revision: WorldStateRevision,
    private readonly block: () => Promise<Header>,
  ) {
    super(chain, revision);
  }

  /** Each call reads whichever block is the node's latest by then. */
  static ofLatest(chain: Chain, follower: Follower): BlockReader {
    return new BlockReader(chain, WorldStateRevision.empty(), () => follower.latest());
  }

  /**
   * Stays with the first block that it finds with this number, so that its answers never mix two
   * branches of a reorg. Until there is such a block, every call looks again.
   */
  static ofNumber(chain: Chain, follower: Follower, number: number): BlockReader {
    let found: Promise<Header> | undefined;
    const block = () => {
      if (!found) {
        found = follower.at(number);
        found.catch(() => {
          found = undefined;
        });
      }
      return found;
    };
    void block();
    return new BlockReader(chain, new WorldStateRevision(0, number, false), async () => {
      chain.checkKept(number);
      return block();
    });
  }

  protected async once<T>(request: (view: View) => Promise<T>): Promise<T> {
    return this.chain.atCopyOf(await this.block(), request);
  }

  protected override async leaf(treeId: MerkleTreeId, index: number): Promise<Leaf | undefined> {
    if (treeId !== MerkleTreeId.ARCHIVE) return super.leaf(treeId, index);
    return this.chain.archiveLeaf(await this.block(), index);
  }

  protected atomically<T>(requests: (view: View) => Promise<T>): Promise<T> {
    return this.once(requests);
  }
}
