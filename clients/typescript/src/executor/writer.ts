// Sends a view's changes to its fork, and remembers whether one of them has failed.

import type { Change } from '../channel.js';
import { LONGEST_TIMER_MS } from '../config.js';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Fork } from '../fork.js';
import { invalid } from '../input.js';
import { Publishes } from '../publishes.js';
import type { Dormant } from '../replay/dormant.js';
import type { ExpectedRoots, Header } from '../types.js';
import { isOutOfReach } from './base.js';
import type { Overlay, Step } from './overlay.js';

export class Writer {
  /** The changes that nobody waits for, and that the server has yet to answer. */
  unanswered = 0;
  /** A run of hits never leaves the event loop's turn, and would keep a request from being sent. */
  mustYield = false;
  /** Why the view takes no more calls. */
  #failure: ForkwoodError | undefined;
  /** Settles once every change so far is answered. It never rejects. */
  #written: Promise<unknown> = Promise.resolve();
  /** Reads that may yet be needed, and must be sent before the fork changes. */
  readonly #standingBy = new Set<() => unknown>();
  #renewedMs = performance.now();
  /** Set if the view has been used since then. */
  #nextRenewal: NodeJS.Timeout | undefined;
  /** The commits that have won, or have yet to be answered. */
  #commits = 0;
  readonly #publishes = new Publishes();

  constructor(
    readonly fork: Fork,
    private readonly overlay: Overlay,
    private readonly renewalPeriodMs: number,
    /** The channel of `fork`, if that is a branch's. */
    private readonly branch?: Dormant,
  ) {
    if (branch) this.tell(branch.inherited.promise, branch.inherited, 'the branch has failed');
  }

  /** Whether it is a branch's, and no call has needed the fork yet. */
  get isDormant(): boolean {
    return this.branch?.isDormant ?? false;
  }

  /** Each use of the view comes by here, and most need no fork, so this also renews its lease. */
  checkSound(): void {
    if (this.#failure) throw this.#failure;
    if (this.isDormant) return;
    const dueInMs = this.#renewedMs + this.renewalPeriodMs - performance.now();
    if (dueInMs < 0) {
      this.#renew();
      this.mustYield = true;
    } else if (dueInMs <= LONGEST_TIMER_MS) {
      // This use may be the last, and the lease counts from that.
      this.#nextRenewal ??= setTimeout(() => this.fork.renew(), dueInMs).unref();
    }
  }

  #renew(): void {
    clearTimeout(this.#nextRenewal);
    this.#nextRenewal = undefined;
    this.#renewedMs = performance.now();
    void this.fork.renew();
  }

  checkMayChange(): void {
    this.checkSound();
    if (this.#mayHaveWon) throw invalid("the view's commit has been called");
  }

  get #mayHaveWon(): boolean {
    return this.#commits > 0 || this.fork.inDoubt;
  }

  /** Fails every later call. */
  fail(why: ForkwoodError): void {
    this.#failure ??= why;
    clearTimeout(this.#nextRenewal);
  }

  /** A view that has said that it is lost answers nothing by itself. */
  #failIfLost(told: unknown): void {
    if (hasCode(told, 'fork_not_found') && !this.#mayHaveWon) this.fail(told);
  }

  /** Brings the fork to the view's state, without waiting. */
  flush(): void {
    this.#send(this.overlay.takeClosings());
    const steps = this.overlay.takeSteps();
    if (steps.length > 0) this.#sendStandingReads();
    this.#send(steps);
  }

  #sendStandingReads(): void {
    for (const send of this.#standingBy) send();
  }

  #send(steps: Step[]): void {
    for (const step of steps) {
      this.tell(typeof step === 'string' ? this.fork[step]() : this.fork.write(step));
    }
  }

  /**
   * Gives `answer`, or if that fails, what `read` finds on the fork before any later change. The
   * view must not have written what is read.
   */
  async orElse<T>(answer: Promise<T>, read: (fork: Fork) => Promise<T>): Promise<T> {
    const written = this.#written;
    let sent: Promise<T> | undefined;
    const send = () => {
      this.#standingBy.delete(send);
      // The fork may still have a write that the view has reverted.
      if (!sent) this.#send(this.overlay.takeClosings());
      sent ??= read(this.fork);
      sent.catch(() => {});
      return sent;
    };
    this.#standingBy.add(send);
    try {
      return await answer;
    } catch (error) {
      // In an outage only this read fails. A fork that did not open would end the branch.
      if (this.isDormant && !isOutOfReach(error)) throw error;
      // Nor must a closing meet the outage, since a change that fails ends the view.
      if (!sent && this.overlay.hasClosings) {
        await this.#behind(written, (fork) => fork.sizes()).catch(
          (outage) => sent ?? Promise.reject(outage),
        );
      }
      return this.#behind(written, send);
    } finally {
      this.#standingBy.delete(send);
    }
  }

  /** Takes a change that the view reports as done. Should it fail, so does every later call. */
  tell(
    change: Promise<unknown>,
    made = this.fork.lastChange as Change,
    ifRefused = 'a write failed',
  ): void {
    this.unanswered += 1;
    // Its own entry, since `change` may have one for the same.
    const told = {
      isTold: true,
      get refusal() {
        return made.refusal;
      },
    };
    this.fork.unheardOutside.add(told);
    const answered = change
      .catch(({ code, reason }: ForkwoodError) =>
        this.fail(new ForkwoodError(code, `${ifRefused}: ${reason}`)),
      )
      .then(() => this.fork.unheardOutside.delete(told));
    const earlier = this.#written;
    this.#written = answered.then(() => {
      this.unanswered -= 1;
      return earlier;
    });
  }

  /** Waits for every change so far, and fails if one did. */
  async drain(): Promise<void> {
    this.branch?.wake();
    await this.#written;
    this.checkSound();
  }

  /** Submits a call on the fork behind every change so far. It fails if one of those does. */
  async ask<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    this.checkSound();
    this.flush();
    return await this.#behind(this.#written, call);
  }

  /**
   * Like `ask`, for a call whose effect outlasts the fork. The fork refuses it behind a change that
   * has failed, and no later failure takes it back.
   */
  async act<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    this.checkSound();
    this.flush();
    const written = this.#written;
    this.branch?.wake();
    try {
      return await call(this.fork);
    } catch (error) {
      if (hasCode(error, 'outcome_unknown')) throw error;
      // A write that failed says more than the call behind it.
      await written;
      this.checkSound();
      this.#failIfLost(error);
      throw error;
    }
  }

  /** `act` for a publish. A view that has failed does not deny one that may have happened. */
  publish<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    const hasFailed = () => this.#failure !== undefined;
    return this.#publishes.call(() => this.act(call), hasFailed);
  }

  async #behind<T>(written: Promise<unknown>, call: (fork: Fork) => Promise<T>): Promise<T> {
    this.branch?.wake();
    let failure: unknown;
    try {
      return await call(this.fork);
    } catch (error) {
      failure = error;
      throw error;
    } finally {
      await written;
      this.#failIfLost(failure);
      this.checkSound();
    }
  }

  /**
   * Makes a change whose refusal is its caller's, and that of a seal or commit called meanwhile.
   * Callers return this very promise, so that its end is when their own caller can know.
   */
  async change<T>(make: () => Promise<T>): Promise<T> {
    const { fork } = this;
    const earlier = fork.lastChange;
    let change: Change = { refusal: undefined };
    let answer: Promise<T>;
    try {
      this.checkMayChange();
      this.#sendStandingReads();
      answer = make();
      if (fork.lastChange !== earlier) change = fork.lastChange as Change;
    } catch (error) {
      [change, answer] = [{ refusal: error as Error }, Promise.reject(error)];
    }
    fork.unheardOutside.add(change);
    try {
      return await answer;
    } finally {
      fork.unheardOutside.delete(change);
    }
  }

  async commit(metadata?: Uint8Array, roots?: ExpectedRoots, ifVersion?: number): Promise<Header> {
    // Once a commit may have won, only the fork can tell what became of it.
    if (!this.#mayHaveWon) this.checkSound();
    this.#commits += 1;
    this.branch?.wake();
    let check: (block: Header) => Header;
    let block: Header;
    try {
      this.#sendStandingReads();
      this.flush();
      check = this.fork.checkOf(roots);
      block = await this.fork.commitIf(ifVersion, metadata, roots);
      clearTimeout(this.#nextRenewal);
    } catch (error) {
      this.#commits -= 1;
      if (this.fork.inDoubt) throw error;
      // A write that failed says more than the commit behind it.
      await this.drain();
      this.#failIfLost(error);
      throw error;
    }
    return check(block);
  }

  async close(): Promise<void> {
    const closed = new ForkwoodError('fork_not_found', 'the view is closed');
    this.#publishes.isClosed = true;
    if (this.isDormant) this.fail(closed);
    this.#sendStandingReads();
    await this.fork.close();
    await this.#written;
    this.fail(closed);
  }
}
