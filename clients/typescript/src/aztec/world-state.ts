// Stands in for Aztec's NativeWorldStateService: syncs, unwinds and finalizes blocks, and hands
// out forks and snapshots.

import type { BlockNumber } from '@aztec/foundation/branded-types';
import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import type { MerkleTreeReadOperations } from '@aztec/stdlib/interfaces/server';
import type { BlockHeader } from '@aztec/stdlib/tx';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import type { Client } from '../client.js';
import { ExecutorView } from '../executor/executor-view.js';
import { invalid, options, wholeOrUnset } from '../input.js';
import { Chain } from './chain.js';
import { Follower } from './follower.js';
import { AztecFork } from './fork.js';
import { Hold } from './hold.js';
import { SharedChain } from './shared-chain.js';
import { BlockReader } from './snapshot.js';
import { type FullStatus, fullStatus, type StatusSummary } from './status.js';

/** Well within the servers' default lease of 60 s. */
const KEEP_ALIVE_MS = 10_000;

export class ForkwoodWorldState implements MerkleTreeAdminDatabase {
  readonly #follower: Follower;

  private constructor(
    private readonly chain: Chain,
    shared: SharedChain,
    hold: Hold,
  ) {
    this.#follower = new Follower(chain, shared, hold);
  }

  /**
   * Takes over the client, and closes it in `close`. Only an imported chain of a network with
   * prefilled public data needs its `initialHeader`. `witnessOf` is an operator's word that the
   * node's source is ahead of that commit, and counts only if it is the cluster's newest. With a
   * `name` that no other node has, a node that was not closed takes its hold over at its next start.
   */
  static async open(
    client: Client,
    given: { initialHeader?: BlockHeader; witnessOf?: number; name?: string } = {},
  ): Promise<ForkwoodWorldState> {
    const { initialHeader, witnessOf, name } = options(
      '`open`',
      given,
      'initialHeader',
      'witnessOf',
      'name',
    );
    if (name !== undefined && (typeof name !== 'string' || name === '')) {
      throw invalid('`name` must be a string that is not empty');
    }
    wholeOrUnset('witnessOf', witnessOf);
    const chain = await Chain.open(client, initialHeader);
    const hold = await Hold.open(client, name);
    return new ForkwoodWorldState(chain, await SharedChain.open(chain, hold, witnessOf), hold);
  }

  getInitialHeader(): BlockHeader {
    return this.chain.initialHeader;
  }

  getCommitted(): MerkleTreeReadOperations {
    return BlockReader.ofLatest(this.chain, this.#follower);
  }

  getSnapshot(blockNumber: number): MerkleTreeReadOperations {
    return BlockReader.ofNumber(this.chain, this.#follower, blockNumber);
  }

  /** The fork's lease is renewed until it is closed, as Aztec's forks have none. */
  async fork(blockNumber?: BlockNumber, options?: { closeDelayMs?: number }): Promise<AztecFork> {
    await this.#follower.idle();
    if (blockNumber !== undefined) this.chain.checkKept(blockNumber);
    const base = await (blockNumber === undefined
      ? this.#follower.latest()
      : this.#follower.at(blockNumber));
    // Without an answer, the fork commits only if no block at all has followed its base.
    const nextBlock = this.#follower.hold.nextBlock().catch(() => base.number + 1);
    const view = await ExecutorView.open(this.chain.client, {
      // After a return, only the newer copy of a block can be built on.
      block: ((await this.chain.twinOf(base)) ?? base).number,
      keepAliveMs: KEEP_ALIVE_MS,
    });
    return new AztecFork(this.chain, this.#follower, view, await nextBlock, options?.closeDelayMs);
  }

  /**
   * A block that the chain already has at its height counts as synced, so several nodes may
   * follow one chain into one cluster, and a call that failed may be made again.
   */
  handleL2BlockAndMessages(block: L2Block, l1ToL2Messages: Fr[]): Promise<FullStatus> {
    return this.#change(() => this.#follower.sync(block, l1ToL2Messages));
  }

  unwindBlocks(toBlockNumber: BlockNumber): Promise<FullStatus> {
    return this.#change(() => this.#follower.unwind(toBlockNumber));
  }

  async setFinalized(toBlockNumber: BlockNumber): Promise<StatusSummary> {
    return (await this.#change(() => this.#follower.finalize(toBlockNumber))).summary;
  }

  /** Refuses older blocks on this adapter. The cluster prunes by its own `history_blocks`. */
  removeHistoricalBlocks(toBlockNumber: BlockNumber): Promise<FullStatus> {
    return this.#change(async () => {
      const oldest = this.chain.oldestFor(await this.#follower.head());
      if (toBlockNumber <= oldest)
        throw invalid(`the oldest historical block is ${oldest} already`);
      const finalized = await this.#follower.finalized();
      if (toBlockNumber > finalized) {
        throw invalid(`block ${toBlockNumber} is above the finalized block, ${finalized}`);
      }
      this.chain.oldestNumber = toBlockNumber;
    });
  }

  async getStatusSummary(): Promise<StatusSummary> {
    return (await this.#change(async () => {})).summary;
  }

  backupTo(): Promise<never> {
    return refuse('the state is on the servers: use `forkwood backup`');
  }

  clear(): Promise<never> {
    return refuse('a client cannot erase a cluster: unwind it, or found a new one');
  }

  async close(): Promise<void> {
    await this.#follower.idle();
    await this.#follower.hold.release();
    await this.chain.client.close();
  }

  #change(change: () => Promise<void>): Promise<FullStatus> {
    return this.#follower.inTurn(async () => {
      await change();
      return fullStatus(this.chain, await this.#follower.head());
    });
  }
}

function refuse(why: string): Promise<never> {
  return Promise.reject(invalid(why));
}
