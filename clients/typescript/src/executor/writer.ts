// Sends a view's changes to its fork, and remembers whether one of them has failed.

import { ForkwoodError } from '../errors.js';
import type { Fork } from '../fork.js';
import { invalid } from '../input.js';
import type { ExpectedRoots, Header, Proposal } from '../types.js';
import type { Overlay } from './overlay.js';

export class Writer {
  /** The changes that nobody waits for, and that the server has yet to answer. */
  unanswered = 0;
  /** Why the view takes no more calls. */
  #failure: ForkwoodError | undefined;
  /** Settles once every change so far is answered. It never rejects. */
  #written: Promise<unknown> = Promise.resolve();
  /** The changes whose callers wait for the answer, and have yet to get it. */
  readonly #unheard = new Set<Promise<unknown>>();
  /** The last commit that was called, while it has won or still may. */
  #frozenBy: object | undefined;

  constructor(
    readonly fork: Fork,
    private readonly overlay: Overlay,
  ) {}

  checkSound(): void {
    if (this.#failure) throw this.#failure;
  }

  checkMayChange(): void {
    this.checkSound();
    if (this.#frozenBy) throw invalid("the view's commit has been called");
  }

  /** Fails every later call. */
  fail(why: ForkwoodError): void {
    this.#failure ??= why;
  }

  /** Brings the fork to the view's state, without waiting. */
  flush(): void {
    for (const step of this.overlay.takeSteps()) {
      this.tell(typeof step === 'string' ? this.fork[step]() : this.fork.write(step));
    }
  }

  /** Takes a change that the view reports as done. Should it fail, so does every later call. */
  tell(change: Promise<unknown>): void {
    this.unanswered += 1;
    const answered = change.catch(({ code, reason }: ForkwoodError) =>
      this.fail(new ForkwoodError(code, `a write failed: ${reason}`)),
    );
    const earlier = this.#written;
    this.#written = answered.then(() => {
      this.unanswered -= 1;
      return earlier;
    });
  }

  /** Waits for every change so far, and fails if one did. */
  async drain(): Promise<void> {
    await this.#written;
    this.checkSound();
  }

  /** Submits a call on the fork behind every change so far. It fails if one of those does. */
  async ask<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    this.checkSound();
    this.flush();
    const written = this.#written;
    try {
      return await call(this.fork);
    } finally {
      await written;
      this.checkSound();
    }
  }

  /** `ask` for a change. Its refusal is its caller's, and that of a commit called meanwhile. */
  async change<T>(call: (fork: Fork) => Promise<T>): Promise<T> {
    const asked = this.ask(call);
    this.#unheard.add(asked);
    try {
      return await asked;
    } finally {
      this.#unheard.delete(asked);
    }
  }

  /** Seals the fork behind every change so far. Its refusal is like that of a change. */
  seal(): Promise<Proposal> {
    return this.change((fork) => fork.seal());
  }

  async commit(metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    this.checkSound();
    const attempt = {};
    this.#frozenBy = attempt;
    try {
      this.flush();
      await this.#checkEarlierChanges();
      return await this.fork.commit(metadata, roots);
    } catch (error) {
      if (this.#frozenBy === attempt && !this.fork.inDoubt) this.#frozenBy = undefined;
      throw error;
    }
  }

  async close(): Promise<void> {
    // A commit that has been called is waiting for the same, and so goes first.
    await this.#checkEarlierChanges().catch(() => {});
    await this.fork.close();
    this.fail(new ForkwoodError('fork_not_found', 'the view is closed'));
  }

  async #checkEarlierChanges(): Promise<void> {
    const answers = await Promise.allSettled([this.#written, ...this.#unheard]);
    this.checkSound();
    const refusal = answers.find((answer) => answer.status === 'rejected')?.reason;
    if (refusal) {
      throw invalid(
        `the commit was called before an earlier change was refused (${refusal.message})`,
      );
    }
  }
}
