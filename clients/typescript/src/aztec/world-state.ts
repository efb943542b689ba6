// Stands in for Aztec's NativeWorldStateService: syncs, unwinds and finalizes blocks, and hands
// out forks and snapshots.

import type { BlockNumber } from '@aztec/foundation/branded-types';
import type { Fr } from '@aztec/foundation/curves/bn254';
import type { L2Block } from '@aztec/stdlib/block';
import type { MerkleTreeReadOperations } from '@aztec/stdlib/interfaces/server';
import type { BlockHeader } from '@aztec/stdlib/tx';
import type { MerkleTreeAdminDatabase } from '@aztec/world-state';
import type { Client } from '../client.js';
import { ForkwoodError, hasCode } from '../errors.js';
import { blockLeaves } from './block.js';
import { Chain } from './chain.js';
import { checkState } from './convert.js';
import { AztecFork } from './fork.js';
import { BlockReader } from './snapshot.js';
import { type FullStatus, fullStatus, type StatusSummary } from './status.js';

/** Well within the servers' default lease of 60 s. */
const KEEP_ALIVE_MS = 10_000;

export class ForkwoodWorldState implements MerkleTreeAdminDatabase {
  /** Changes to the chain run one at a time, in the order of the calls. */
  #lastChange: Promise<unknown> = Promise.resolve();

  private constructor(private readonly chain: Chain) {}

  /** Takes over the client, and closes it in `close`. */
  static async open(client: Client): Promise<ForkwoodWorldState> {
    return new ForkwoodWorldState(await Chain.open(client));
  }

  getInitialHeader(): BlockHeader {
    return this.chain.initialHeader;
  }

  getCommitted(): MerkleTreeReadOperations {
    return BlockReader.ofTip(this.chain);
  }

  getSnapshot(blockNumber: number): MerkleTreeReadOperations {
    return BlockReader.ofHeight(this.chain, blockNumber);
  }

  /** The fork's lease is renewed until it is closed, as Aztec's forks have none. */
  async fork(blockNumber?: BlockNumber, options?: { closeDelayMs?: number }): Promise<AztecFork> {
    await this.#lastChange;
    const base = blockNumber === undefined ? undefined : await this.chain.at(blockNumber);
    const fork = await this.chain.client.fork({ block: base?.number, keepAliveMs: KEEP_ALIVE_MS });
    return new AztecFork(this.chain, fork, options?.closeDelayMs);
  }

  /**
   * A block that the chain already has at its height counts as synced, so several nodes may
   * follow one chain into one cluster, and a call that failed may be made again.
   */
  handleL2BlockAndMessages(block: L2Block, l1ToL2Messages: Fr[]): Promise<FullStatus> {
    return this.#change(async () => {
      const hash = (await block.hash()).toBuffer();
      try {
        await this.#commit(block, l1ToL2Messages, hash);
      } catch (error) {
        const passed =
          hasCode(error, 'stale_base') && (await this.chain.tip()).height >= block.number;
        if (!passed || !(await this.chain.holds(await this.chain.at(block.number), hash)))
          throw error;
      }
    });
  }

  async #commit(block: L2Block, messages: Fr[], hash: Buffer): Promise<void> {
    const leaves = blockLeaves(block, messages, hash);
    await using fork = await this.chain.client.fork();
    if (fork.base.height + 1 !== block.number) {
      const message = `block ${block.number} does not follow the tip, block ${fork.base.height}`;
      throw new ForkwoodError('stale_base', message);
    }
    const [, roots] = await Promise.all([fork.write(leaves), fork.roots()]);
    checkState(roots, block.header.state, 'synch block');
    await fork.commit(hash);
  }

  unwindBlocks(toBlockNumber: BlockNumber): Promise<FullStatus> {
    return this.#change(async () => {
      // The tip is read first, so the rewind is refused if the chain moves in between.
      const tip = await this.chain.tip();
      const to = await this.chain.at(toBlockNumber);
      await this.chain.client.rewind(tip.number, to.number);
    });
  }

  async setFinalized(toBlockNumber: BlockNumber): Promise<StatusSummary> {
    const status = await this.#change(async () => {
      await this.chain.client.finalize((await this.chain.at(toBlockNumber)).number);
    });
    return status.summary;
  }

  /** The cluster prunes by its own `history_blocks`, so this only reports what is kept. */
  removeHistoricalBlocks(_toBlockNumber: BlockNumber): Promise<FullStatus> {
    return this.#change(async () => {});
  }

  async getStatusSummary(): Promise<StatusSummary> {
    await this.#lastChange;
    return (await fullStatus(this.chain)).summary;
  }

  backupTo(): Promise<never> {
    return refuse('the state is on the servers: use `forkwood backup`');
  }

  clear(): Promise<never> {
    return refuse('a client cannot erase a cluster: unwind it, or found a new one');
  }

  async close(): Promise<void> {
    await this.#lastChange;
    await this.chain.client.close();
  }

  #change(change: () => Promise<void>): Promise<FullStatus> {
    const status = this.#lastChange.then(change).then(() => fullStatus(this.chain));
    this.#lastChange = status.catch(() => {});
    return status;
  }
}

function refuse(why: string): Promise<never> {
  return Promise.reject(new ForkwoodError('invalid_argument', why));
}
