// How much a server may send on each stream ahead of its reader, by the rule that servers use too:
// three times the most that one round trip has brought. So it grows for as long as it is the limit.

/** At first, and at least. */
export const STREAM_WINDOW_BYTES = 256 << 10;
/** A server keeps this much of a fork's responses for a resume, so no more may be on its way. */
const MAX_STREAM_WINDOW_BYTES = 16 << 20;
/** With a shorter round trip, the first window already moves a gigabit a second. */
const NEAR_MS = 2;

export class Window {
  #bytes = STREAM_WINDOW_BYTES;
  #trip = { startMs: 0, bytes: 0 };

  /** Takes the number of bytes that have just arrived, and gives the new window if it grows. */
  grownBy(bytes: number, roundTripMs: number): number | undefined {
    if (roundTripMs < NEAR_MS) return undefined;
    const nowMs = performance.now();
    if (nowMs >= this.#trip.startMs + roundTripMs) this.#trip = { startMs: nowMs, bytes: 0 };
    this.#trip.bytes += bytes;
    if (3 * this.#trip.bytes <= this.#bytes || this.#bytes === MAX_STREAM_WINDOW_BYTES) {
      return undefined;
    }
    this.#bytes *= 2;
    return this.#bytes;
  }
}
