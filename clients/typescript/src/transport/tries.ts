// Racing a call against a server that has fallen silent.

import type { CallOn } from './archives.js';
import type { Link } from './link.js';

export interface Ended<T> {
  link: Link;
  maxLagMs: number | undefined;
  outcome: PromiseSettledResult<T>;
}

/**
 * The tries of one call that are under way. There is a second only while the first's server is
 * silent: in a rush of connections all seem so, and more dials would make that worse.
 */
export class Tries<T> {
  readonly #running = new Map<Link, Promise<Ended<T>>>();

  get size(): number {
    return this.#running.size;
  }

  start(link: Link, maxLagMs: number | undefined, call: CallOn<T>): void {
    const answer = (async () => call(link, maxLagMs))();
    const ended = Promise.allSettled([answer]).then(([outcome]) => ({ link, maxLagMs, outcome }));
    this.#running.set(link, ended);
  }

  /** The first try to end, or nothing when it is time to start one. */
  async next(mayRace: boolean): Promise<Ended<T> | undefined> {
    const [first] = this.#running.keys();
    const races = mayRace && this.size === 1;
    if (!first || (races && first.health.isSilent)) return undefined;
    let onSilence = () => {};
    const silence = new Promise<undefined>((resolve) => {
      onSilence = () => resolve(undefined);
    });
    if (races) first.health.onSilence.add(onSilence);
    const ended = await Promise.race([...this.#running.values(), silence]);
    first.health.onSilence.delete(onSilence);
    if (ended) this.#running.delete(ended.link);
    return ended;
  }
}

/**
 * For a `call` whose answer must be closed. `route` may race it on two servers, and what the silent
 * one gives too late is passed to `release`.
 */
export async function releasingLosers<T>(
  call: CallOn<T>,
  route: (call: CallOn<T>) => Promise<T>,
  release: (late: T) => unknown,
): Promise<T> {
  const tried: Promise<T>[] = [];
  let taken: T | undefined;
  try {
    taken = await route((link, maxLagMs) => {
      const answer = call(link, maxLagMs);
      tried.push(answer);
      return answer;
    });
    return taken;
  } finally {
    for (const answer of tried) answer.then((it) => it === taken || release(it)).catch(() => {});
  }
}
