// What a node tells the cluster that it shares: the head that it holds, and which of its changes
// are void. The socket does the same.
//
// Each rewind and commit names the chain's version, so it cannot land behind any other commit.
// The node raises the version when it starts or stops, and after it has missed a verdict.

import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Client } from '../client.js';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Header } from '../types.js';

/** A fifth of the leader's lease. */
const RENEW_MS = 2000;
const RELEASE_TIMEOUT_MS = 2000;

export class Hold {
  readonly #id = randomBytes(16);
  #seq = 0;
  #head: number | undefined;
  #renewals: NodeJS.Timeout | undefined;
  /** Whether a change of this run or an earlier one may still be on its way. */
  #isInDoubt = true;
  #isReleased = false;

  constructor(private readonly client: Client) {}

  /** If the leader cannot be told now, the next renewal tells it. */
  async moveTo({ number }: Header): Promise<void> {
    if (this.#head === number || this.#isReleased) return;
    this.#head = number;
    this.#renewals ??= setInterval(() => void this.#renew(), RENEW_MS).unref();
    await this.#renew();
  }

  async #renew(): Promise<void> {
    // Even a refused certificate may be replaced while the node runs.
    await this.version().catch(() => {});
  }

  /** Renews the hold, and gives the version that the node's next change must name. */
  async version(): Promise<number> {
    const version = await this.client.holdHead({
      id: this.#id,
      seq: ++this.#seq,
      head: this.#head,
    });
    if (this.#isReleased) throw new ForkwoodError('unavailable', 'the world state is closed');
    return version;
  }

  /** Gives a change's verdict, and remembers if there is none. */
  async track<T>(verdict: Promise<T>): Promise<T> {
    try {
      return await verdict;
    } catch (error) {
      this.#isInDoubt ||= hasCode(error, 'outcome_unknown');
      throw error;
    }
  }

  /** Once this has succeeded, each change that had ended has landed or never will. */
  async settle(): Promise<void> {
    if (!this.#isInDoubt) return;
    // Cleared first, since a builder's commit may end in doubt meanwhile.
    this.#isInDoubt = false;
    try {
      await this.client.raiseVersion();
    } catch (error) {
      // A reader makes no changes.
      if (hasCode(error, 'permission_denied')) return;
      this.#isInDoubt = true;
      throw error;
    }
  }

  /** If this fails, the hold ends with its lease, and the next start or commit bars the changes. */
  async release(): Promise<void> {
    if (this.#isReleased) return;
    [this.#isReleased, this.#head] = [true, undefined];
    clearInterval(this.#renewals);
    const told = Promise.allSettled([this.client.raiseVersion(), this.version()]);
    await Promise.race([told, sleep(RELEASE_TIMEOUT_MS, undefined, { ref: false })]);
  }
}
