// Taking a call about a block to an archive, when the other servers have pruned that block.

import { ForkwoodError, hasCode } from '../errors.js';
import type { Link } from './link.js';

/** After a search for archives has started, the next waits this long. */
const SEARCH_PAUSE_MS = 1000;

export type CallOn<T> = (link: Link, maxLagMs?: number) => Promise<T>;

/** What this needs of the cluster. */
interface Servers {
  links(): Link[];
  /** Fetches the list of servers again. */
  refresh(): Promise<unknown>;
  goRound<T>(links: Link[], call: CallOn<T>, timeoutMs: number): Promise<T>;
}

export class Archives {
  /** The number after that of the newest block which has had to be read from an archive. */
  #archivedBelow = 0;
  #search: { done: Promise<unknown>; startedMs: number } | undefined;

  constructor(
    private readonly servers: Servers,
    private readonly retryMs: number,
  ) {}

  /** For a call that reads `block`, and changes nothing. `usual` gets it to any server. */
  async route<T>(block: number, call: CallOn<T>, usual: () => Promise<T>): Promise<T> {
    // Going there at once saves the round trip of a refusal.
    if (this.hasTaken(block)) {
      const found = await this.#ask(call, 0).catch(() => undefined);
      if (found) return found.answer;
    }
    try {
      return await usual();
    } catch (error) {
      if (!hasCode(error, 'block_pruned')) throw error;
      const found = await this.onAny(call);
      if (!found) throw error;
      this.#archivedBelow = Math.max(this.#archivedBelow, block + 1);
      return found.answer;
    }
  }

  /** Whether this block, or a later one, has had to be read from an archive. */
  hasTaken(block: number): boolean {
    return block < this.#archivedBelow;
  }

  /** For a call that the other servers have failed. Nothing if the cluster has no archive. */
  async onAny<T>(call: CallOn<T>): Promise<{ answer: T } | undefined> {
    await this.#seek();
    return this.#ask(call, this.retryMs);
  }

  #known(): Link[] {
    return this.servers.links().filter((link) => link.isArchive);
  }

  /** One may have joined or left since the list was fetched. */
  #seek(): Promise<unknown> {
    if (!this.#search || performance.now() - this.#search.startedMs > SEARCH_PAUSE_MS) {
      const done = this.servers.refresh().catch(() => {});
      this.#search = { done, startedMs: performance.now() };
    }
    return this.#search.done;
  }

  /** Nothing if the cluster has none. Archives start at different blocks, so each is asked. */
  async #ask<T>(call: CallOn<T>, timeoutMs: number): Promise<{ answer: T } | undefined> {
    let archives = this.#known();
    // Not the last to be asked: a try on a silent archive goes on beside the next.
    const refusers = new Map<unknown, Link>();
    const noting: CallOn<T> = (link, maxLagMs) =>
      call(link, maxLagMs).catch((error) => {
        refusers.set(error, link);
        throw error;
      });
    while (archives.length > 0) {
      try {
        return { answer: await this.servers.goRound(archives, noting, timeoutMs) };
      } catch (error) {
        if (!(error instanceof ForkwoodError)) throw error;
        if (error.code !== 'block_pruned') {
          const why = `only an archive can have that block: ${error.reason}`;
          throw new ForkwoodError(error.code, why);
        }
        archives = archives.filter((link) => link !== refusers.get(error));
        if (archives.length === 0) throw error;
      }
    }
    return undefined;
  }
}
