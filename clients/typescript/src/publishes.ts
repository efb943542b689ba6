// What a fork's caller has been told of its publishes.
//
// A publish outlasts its fork, and no log decides it. So it is in doubt from its call until it has
// an answer other than `outcome_unknown`, or until a later one succeeds.

import { ForkwoodError, hasCode, isAboutContent } from './errors.js';

export class Publishes {
  /** The timeout that closes a fork may keep even a success from its caller. */
  isClosed = false;
  #hasSucceeded = false;
  #isInDoubt = false;
  /** Settles once every publish so far is answered. It never rejects. */
  #answered: Promise<unknown> = Promise.resolve();

  /**
   * Behind a doubt, a publish fails only as `outcome_unknown`, or for a refusal that leaves the fork
   * able to publish again.
   */
  call<T>(publish: () => Promise<T>, hasEnded = () => false): Promise<T> {
    const [earlier, isClosed] = [this.#answered, this.isClosed];
    const told = publish().then(
      (published) => {
        [this.#hasSucceeded, this.#isInDoubt] = [true, false];
        return published;
      },
      async (error) => {
        await earlier;
        this.#isInDoubt ||= hasCode(error, 'outcome_unknown') || (isClosed && this.#hasSucceeded);
        if (!this.#isInDoubt || (isAboutContent(error) && !hasEnded())) throw error;
        throw new ForkwoodError('outcome_unknown', error.reason);
      },
    );
    this.#answered = told.catch(() => {});
    // A promise of its own, so that a failure which nobody handles is still reported.
    return told.then();
  }
}
