// How far each server is, and which are on this machine. Round trips between pairs of machines
// differ twofold, and steadily.

import { once } from 'node:events';
import { connect } from 'node:net';
import { networkInterfaces } from 'node:os';
import { lookUp } from './names.js';
import { hostAndPort } from './socket.js';

/** The least of these counts, since a queue only ever adds to a round trip. */
const SAMPLES = 3;
const SAMPLE_TIMEOUT_MS = 1000;
const CROWDED_LIFE_MS = 300_000;

/** The longest round trip that is not worth telling from this one. */
export function asNearAs(roundTripMs: number): number {
  return roundTripMs * 1.25 + 0.1;
}

/** The longest round trip that is worth going, for a client whose shortest is this one. */
export function reach(nearestMs: number): number {
  return 2 * nearestMs + 2;
}

export class Distance {
  roundTripMs: number | undefined;
  /** Whether the server is on this client's machine. */
  isLocal: boolean | undefined;
  #isClaimed = false;
  #crowdedUntilMs = 0;

  /**
   * The round trip, if it is known. A crowded server counts as just past the near ones, or its
   * neighbours would choose it again.
   */
  get ms(): number | undefined {
    const isCrowded = performance.now() < this.#crowdedUntilMs;
    const { roundTripMs } = this;
    return isCrowded && roundTripMs !== undefined ? asNearAs(asNearAs(roundTripMs)) : roundTripMs;
  }

  noteCrowded(): void {
    this.#crowdedUntilMs = performance.now() + CROWDED_LIFE_MS;
  }

  /** Sets `isLocal`, unless the name or this machine's addresses cannot be looked up. */
  async locate(address: string): Promise<void> {
    this.isLocal ??= await isOnThisMachine(address).catch(() => undefined);
  }

  /**
   * Once, times TCP's handshake, which the server's kernel answers however busy the server is.
   * Nothing is learned of a server on this host, or of one that does not answer.
   */
  measure(address: string): void {
    if (this.#isClaimed) return;
    this.#isClaimed = true;
    leastHandshakeMs(address).then(
      (ms) => {
        this.roundTripMs = ms;
      },
      () => {},
    );
  }
}

function isLoopback(host: string): boolean {
  return host === '::1' || host.startsWith('127.');
}

async function isOnThisMachine(address: string): Promise<boolean> {
  const [{ address: host }] = await lookUp(hostAndPort(address).host);
  const own = () => Object.values(networkInterfaces()).flat();
  return isLoopback(host) || own().some((each) => each?.address === host);
}

async function leastHandshakeMs(address: string): Promise<number | undefined> {
  const { host: name, port } = hostAndPort(address);
  const [{ address: host }] = await lookUp(name);
  if (isLoopback(host)) return undefined;
  let leastMs = Number.POSITIVE_INFINITY;
  for (let sample = 0; sample < SAMPLES; sample++) {
    const startedMs = performance.now();
    const socket = connect({ host, port }).unref();
    try {
      await once(socket, 'connect', { signal: AbortSignal.timeout(SAMPLE_TIMEOUT_MS) });
      leastMs = Math.min(leastMs, performance.now() - startedMs);
    } finally {
      socket.destroy();
    }
  }
  return leastMs;
}
