// A dry run that hands over the first transactions while the keys of later ones are on their way, so
// that the server hashes while its holders search.
//
// The first pass covers the whole block, since a pass that knew some transactions' keys and not those
// of the next would follow false values. Only its fetching is cut up.

import { setImmediate as nextTurn } from 'node:timers/promises';
import { Deferred } from '../batcher.js';
import type { DryRun } from './dry-run.js';

/** Each part may take a round trip for each level of dependence. */
const MOST_PIECES = 16;
/** Fewer are not worth a request of their own. */
const LEAST_KEYS = 1024;
/** Enough to keep the holders busy. A part's later passes queue behind these. */
const KEYS_IN_FLIGHT = 4096;
/**
 * The server has nothing to hash during a part's passes but the parts before it. So a part takes no
 * further piece once it has this many times their keys, and at least `KEYS_IN_FLIGHT`.
 */
const GROWTH = 2;

/** What the first pass has missed in the transactions up to `end`, since the piece before. */
interface Piece {
  keys: number;
  end: number;
  fetch: () => Promise<void>;
  /** After a failure too, which that part's passes meet again. */
  done: Deferred<void>;
  isDone?: true;
}

/** Fetches pieces in their order, a few at a time. */
class Pieces {
  readonly waiting: Piece[] = [];
  readonly #untaken: Piece[] = [];
  readonly #inFlight = new Set<Piece>();
  #takenKeys = 0;

  add(keys: number, end: number, fetch: () => Promise<void>): void {
    const piece = { keys, end, fetch, done: new Deferred<void>() };
    this.waiting.push(piece);
    this.#untaken.push(piece);
    this.#send();
  }

  #send(): void {
    const keys = () => [...this.#inFlight].reduce((sum, piece) => sum + piece.keys, 0);
    while (this.#inFlight.size < 2 || keys() < KEYS_IN_FLIGHT) {
      const piece = this.waiting.shift();
      if (!piece) return;
      this.#inFlight.add(piece);
      const end = () => {
        this.#inFlight.delete(piece);
        piece.isDone = true;
        piece.done.resolve();
        this.#send();
      };
      piece.fetch().then(end, end);
    }
  }

  /** Waits for the next piece, and gives the end of those that make a part with it. */
  async nextEnd(): Promise<number | undefined> {
    await this.#untaken[0]?.done.promise;
    let end: number | undefined;
    const enough = this.#takenKeys + Math.max(KEYS_IN_FLIGHT, GROWTH * this.#takenKeys);
    while (this.#untaken[0]?.isDone && this.#takenKeys < enough) {
      this.#takenKeys += this.#untaken[0].keys;
      end = this.#untaken.shift()?.end;
    }
    return end;
  }
}

/** From afar, the round trips of more parts would cost more than they save. */
export async function* inParts<T>(
  run: DryRun<T>,
  transactions: readonly T[],
  isNear: boolean,
): AsyncGenerator<T[], void> {
  const [pieces, scratch, all] = [new Pieces(), run.scratch(), transactions.length];
  const shortest = isNear ? Math.ceil(all / MOST_PIECES) : all;
  try {
    for (let at = 0; at < all; at += shortest) {
      const end = Math.min(all, at + shortest);
      await scratch.run(transactions.slice(at, end), run.execute);
      const keys = scratch.takeMissed(end === all ? 0 : LEAST_KEYS);
      if (!keys) continue;
      pieces.add(keys.length, end, run.claim(keys));
      // Lets it leave, though every read of the pass is answered at once.
      await nextTurn();
    }
    for (let at = 0; at < all; ) {
      const part = transactions.slice(at, await pieces.nextEnd());
      if (scratch.missed.size > 0) await run.passes(part);
      at += part.length;
      yield part;
    }
  } finally {
    pieces.waiting.length = 0;
  }
}
