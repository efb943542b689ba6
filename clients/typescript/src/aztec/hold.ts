// What a node tells the cluster that it shares: the head that it holds, and which of its changes
// are void. The socket does the same.
//
// Each rewind and commit names the chain's version, so it cannot land behind any other commit.
// The node raises the version when it starts or stops, and after it has missed a verdict.

import { createHash, randomBytes, randomInt } from 'node:crypto';
import { hostname } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Client } from '../client.js';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Header } from '../types.js';

/** A repeat makes up for a move that failed, and for a hold that was lost or overruled. */
const REPEAT_MS = 2000;
/** Outlasts an election. */
const RELEASE_TIMEOUT_MS = 10_000;
/** More requests than an earlier run can have had on their way. */
const SEQ_LEAP = 2 ** 20;
/**
 * A run leaps again once its first request is logged, further than any first leap. An earlier run's
 * first request may still be on its way, and has leapt from the same `seq`.
 */
const SECOND_SEQ_LEAP = 1024 * SEQ_LEAP;
const ID_BYTES = 16;
/** A server keeps no more. */
const NAME_LENGTH = 128;

/** What a change was decided on. */
export interface Marks {
  version: number;
  /** Unlike the version, it changes only with a commit. */
  nextBlock: number;
}

interface Request {
  id: Buffer;
  seq: number;
  head?: number;
  name: string;
}

export class Hold {
  /** Marks the commits of this run's forks. Those of an earlier run may have won since. */
  readonly run = randomBytes(ID_BYTES);
  /** Replaced whenever it changes. */
  #wanted: Request;
  /** The last that the cluster has acknowledged. */
  #logged: Request | undefined;
  #repeats: NodeJS.Timeout | undefined;
  /** Whether a change of this run or an earlier one may still be on its way. */
  #isInDoubt = true;
  #isReleased = false;

  private constructor(
    private readonly client: Client,
    id: Buffer,
    private readonly name: string,
  ) {
    this.#wanted = { id, seq: 0, name };
  }

  /** A node with a name takes over the hold of its last run, which stays until it is moved. */
  static async open(client: Client, name: string | undefined): Promise<Hold> {
    const id = name ? createHash('sha256').update(name).digest() : randomBytes(ID_BYTES);
    const shown = name ?? `process ${process.pid} on ${hostname()}`;
    const hold = new Hold(client, id.subarray(0, ID_BYTES), shown);
    await hold.settle();
    return hold;
  }

  /** The number that the cluster's next commit gets. */
  async nextBlock(): Promise<number> {
    const asking = { id: randomBytes(ID_BYTES), seq: 0, name: '' };
    return (await this.client.holdHead(asking)).nextBlock;
  }

  /** Succeeds once the log has the hold. After a failure, the repeats go on asking for it. */
  async moveTo({ number }: Header): Promise<void> {
    if (this.#isReleased) return;
    // Even a refused certificate may be replaced while the node runs.
    this.#repeats ??= setInterval(() => this.marks().catch(() => {}), REPEAT_MS).unref();
    try {
      await this.#set(number);
    } catch (error) {
      // A reader holds nothing.
      if (this.#logged || !hasCode(error, 'permission_denied')) throw error;
    }
  }

  /** Shows the other nodes a remark in the hold's name, until the hold moves. */
  async show(remark: string): Promise<void> {
    const name = `${this.name.slice(0, NAME_LENGTH - remark.length - 2)}, ${remark}`;
    if (this.#wanted.head === undefined || this.#wanted.name === name) return;
    this.#wanted = { ...this.#wanted, seq: this.#wanted.seq + 1, name };
    await this.#send();
  }

  async #set(head: number | undefined): Promise<void> {
    if (this.#wanted.seq === 0) {
      // Such a request only asks.
      const { seq } = await this.client.holdHead(this.#wanted);
      // Two runs that start together must not tie, or neither would notice the other.
      const leap = randomInt(SEQ_LEAP, SECOND_SEQ_LEAP);
      this.#wanted = { ...this.#wanted, seq: Math.max(seq, this.#wanted.seq) + leap, head };
    } else if (this.#wanted.head !== head) {
      this.#wanted = { ...this.#wanted, seq: this.#wanted.seq + 1, head, name: this.name };
    }
    if (this.#logged !== this.#wanted) await this.#send();
  }

  async #send(): Promise<Marks> {
    const sent = this.#wanted;
    const marks = await this.client.holdHead(sent).catch((error) => {
      // The repeats settle the hold, and the change that waited for it was never sent.
      throw hasCode(error, 'outcome_unknown')
        ? new ForkwoodError('unavailable', error.reason)
        : error;
    });
    if (sent.id !== this.#wanted.id) return this.#send();
    if (sent !== this.#wanted || sent.seq === 0) return marks;
    if (marks.seq > sent.seq) {
      // Another process has this node's name, and keeps that hold.
      this.#wanted = { ...sent, id: randomBytes(ID_BYTES) };
      return this.#send();
    }
    const isFirst = !this.#logged;
    this.#logged = sent;
    if (!isFirst) return marks;
    this.#wanted = { ...sent, seq: sent.seq + SECOND_SEQ_LEAP };
    return this.#send();
  }

  /** Repeats the hold, and gives the version that the node's next change must name. */
  async marks(): Promise<Marks> {
    const marks = await this.#send();
    if (this.#isReleased) throw new ForkwoodError('unavailable', 'the world state is closed');
    return marks;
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

  /** If this fails, the hold stays, and the next start or commit bars the changes. */
  async release(): Promise<void> {
    if (this.#isReleased) return;
    this.#isReleased = true;
    clearInterval(this.#repeats);
    const told = Promise.allSettled([this.client.raiseVersion(), this.#set(undefined)]);
    await Promise.race([told, sleep(RELEASE_TIMEOUT_MS, undefined, { ref: false })]);
  }
}
