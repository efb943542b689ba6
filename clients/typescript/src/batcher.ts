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

export class Batcher<Item> {
  #items: Item[] = [];

  constructor(private readonly run: (items: Item[]) => void) {}

  add(item: Item): void {
    if (this.#items.push(item) === 1) process.nextTick(() => this.run(this.#items.splice(0)));
  }
}
