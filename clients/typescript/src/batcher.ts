// Gathers the calls of one turn of the event loop, so that they can share a request.

/** A promise together with the means to settle it. */
export class Deferred<T> {
  resolve!: (value: T) => void;
  reject!: (error: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });
}

/** A call whose failure, whatever its cause, can be seen before any caller has heard of it. */
export class Refusable<T> extends Deferred<T> {
  refusal: Error | undefined;

  constructor() {
    super();
    const { reject } = this;
    this.reject = (error) => {
      this.refusal ??= this.toldOf(error as Error);
      reject(this.refusal);
    };
  }

  /** What the caller is told of a failure. */
  protected toldOf(failure: Error): Error {
    return failure;
  }
}

export class Batcher<Item> {
  #items: Item[] = [];

  constructor(private readonly run: (items: Item[]) => void) {}

  add(item: Item): void {
    if (this.#items.push(item) === 1) process.nextTick(() => this.run(this.#items.splice(0)));
  }
}

/** Keeps what was made in this turn, so that callers who ask for the same share its batches. */
export class MadeThisTurn<T> {
  readonly #made = new Map<string, T>();

  get(key: string, make: () => T): T {
    if (this.#made.size === 0) process.nextTick(() => this.#made.clear());
    const made = this.#made.get(key) ?? make();
    this.#made.set(key, made);
    return made;
  }
}
