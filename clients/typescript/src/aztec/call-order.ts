// Keeps a fork's calls in the order in which they are made, though some take several round trips.

export class CallOrder {
  /** Whether a call is under way that nothing may overtake. */
  #isHeld = false;
  readonly #waiting: (() => void)[] = [];

  /** Runs a call that submits all its operations before it returns. */
  submit<T>(call: () => Promise<T>): Promise<T> {
    if (!this.#isHeld && this.#waiting.length === 0) return call();
    return new Promise((resolve) => this.#waiting.push(() => resolve((async () => call())())));
  }

  /** Runs a call, and starts no later one until it is over. */
  alone<T>(call: () => Promise<T>): Promise<T> {
    return this.submit(async () => {
      this.#isHeld = true;
      try {
        return await call();
      } finally {
        // Not at once: a call that fails before its first wait is still inside `submit`.
        queueMicrotask(() => this.#release());
      }
    });
  }

  #release(): void {
    this.#isHeld = false;
    while (!this.#isHeld && this.#waiting.length > 0) this.#waiting.shift()?.();
  }
}
