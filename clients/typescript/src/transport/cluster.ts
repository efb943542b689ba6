// The servers that a client knows, and getting a call to one that can take it.

import { setTimeout as sleep } from 'node:timers/promises';
import type { Settings } from '../config.js';
import { ForkwoodError, hasCode } from '../errors.js';
import * as proto from '../generated/forkwood.js';
import { Unreachable } from './failure.js';
import { type ClusterFacts, Link } from './link.js';

/** A call that finds the list of servers older than this has it fetched again, without waiting. */
const SERVER_LIST_LIFE_MS = 30_000;
/** For a first list from a server that has just started, and does not know what all others offer. */
const PARTIAL_LIST_LIFE_MS = 1000;
/** After this many servers have sent a call on, all may be behind, so it waits where it is. */
const MOST_DETOURS = 5;
/** A server gives up waiting by itself after this. */
const SERVER_PATIENCE_MS = 5000;
/** Asking a server that sent a call on costs one round trip, and after an election it is well. */
const BRIEF_SHUN_MS = 1000;

export interface Routing {
  /** Goes where this client has the fewest forks. Other calls stay with one server. */
  forFork?: boolean;
  /** Tries only this server, and once. */
  server?: number;
  /** Whether the call changes the chain, and if so whether an earlier one may have done it. */
  change?: 'new' | 'in_doubt';
  /** The caller asks for a verdict itself, and is told if it may not. */
  isQuestion?: boolean;
}

export class Cluster {
  #links: Link[];
  readonly #facts: ClusterFacts = {};
  #listExpiresMs = 0;
  #closed = false;
  /** Servers that have left, but still hold forks of this client. */
  #retired: Link[] = [];

  constructor(private readonly settings: Settings) {
    const seed = (address: string) =>
      new Link({ id: 0, address, voter: false }, settings, this.#facts);
    this.#links = settings.servers.map(seed);
  }

  get servers(): proto.Server[] {
    return this.#links.map((link) => ({ ...link.server }));
  }

  /** Learns the servers from any one of them. */
  async describe(): Promise<proto.Description> {
    this.#listExpiresMs = performance.now() + SERVER_LIST_LIFE_MS;
    const described = await this.onFirst((link) => link.unary('Describe', [], proto.Description));
    const isPartial = described.servers.some(({ id }) => !(id in described.offeredCores));
    if (isPartial && !this.#facts.id)
      this.#listExpiresMs = performance.now() + PARTIAL_LIST_LIFE_MS;
    this.#facts.id ??= described.clusterId;
    this.#facts.protocolRevision = described.protocolRevision;
    if (!this.#closed) this.#list(described);
    return described;
  }

  #list({ servers, offeredCores }: proto.Description): void {
    const known = [...this.#links, ...this.#retired];
    const same = (a: proto.Server, b: proto.Server) => a.id === b.id && a.address === b.address;
    this.#links = servers
      .toSorted((a, b) => a.id - b.id)
      .map(
        (to) =>
          known.find((link) => same(link.server, to)) ?? new Link(to, this.settings, this.#facts),
      );
    for (const link of this.#links) link.cores = offeredCores[link.server.id] ?? link.cores;
    const left = known.filter((link) => !this.#links.includes(link));
    this.#retired = left.filter((link) => link.forks > 0);
    for (const link of left) if (link.forks === 0) link.close();
  }

  /**
   * Goes round the servers until the retry time is over, but never ends on a round in which one
   * might have answered had the call waited.
   */
  async onFirst<T>(
    call: (link: Link, maxLagMs?: number) => Promise<T>,
    routing: Routing = {},
  ): Promise<T> {
    if (performance.now() > this.#listExpiresMs) this.describe().catch(() => {});
    const deadlineMs =
      performance.now() + (routing.server === undefined ? this.settings.retryMs : 0);
    let mayHaveHappened = routing.change === 'in_doubt';
    let last = this.#closed
      ? new ForkwoodError('unavailable', 'the client is closed')
      : new ForkwoodError('unavailable', 'the cluster has no such server');
    let detours = 0;
    for (let pauseMs = 20; !this.#closed; pauseMs = Math.min(2 * pauseMs, 400)) {
      let worthRepeating = false;
      const detoursBefore = detours;
      const links = this.#ranked(routing);
      for (const link of links) {
        const maxLagMs = links.length > 1 ? this.#maxLagMs(detours) : undefined;
        try {
          const answer = await call(link, maxLagMs);
          link.forgive();
          return answer;
        } catch (error) {
          const passing = hasCode(error, 'unavailable', 'overloaded', 'outcome_unknown');
          const isInDoubt = routing.change && mayHaveHappened && !routing.isQuestion;
          if (isInDoubt && hasCode(error, 'permission_denied')) {
            throw new ForkwoodError('outcome_unknown', error.reason);
          }
          if (!passing && !hasCode(error, 'corrupt', 'storage')) throw error;
          last = error;
          worthRepeating ||= passing;
          mayHaveHappened ||=
            last instanceof Unreachable ? last.sent : last.code === 'outcome_unknown';
          const declined = last.code === 'unavailable' && !(last instanceof Unreachable);
          const sentOn = declined && maxLagMs !== undefined;
          if (sentOn) detours += 1;
          link.shun(sentOn ? BRIEF_SHUN_MS : undefined);
        }
      }
      if (!worthRepeating || (performance.now() >= deadlineMs && detours === detoursBefore)) break;
      await sleep((pauseMs * (1 + Math.random())) / 2);
    }
    // Once a change may have reached a server, only a verdict can say that it did not happen.
    throw routing.change && mayHaveHappened
      ? new ForkwoodError('outcome_unknown', last.reason)
      : last;
  }

  /** Each detour allows more lag, so that an election does not use them all up at once. */
  #maxLagMs(detours: number): number | undefined {
    const ms = Math.ceil(this.settings.livenessMs * (detours + 1));
    return detours < MOST_DETOURS && ms < SERVER_PATIENCE_MS ? ms : undefined;
  }

  #ranked({ forFork, server }: Routing): Link[] {
    const allowed = this.#links.filter((link) => server === undefined || link.server.id === server);
    const isPreferred = (link: Link) => link.server.address === this.settings.prefer;
    return allowed.sort(
      (a, b) =>
        Number(a.isShunned) - Number(b.isShunned) ||
        Number(isPreferred(b)) - Number(isPreferred(a)) ||
        Number(a.cores === 0) - Number(b.cores === 0) ||
        (forFork ? a.forks - b.forks : 0) ||
        a.rank - b.rank,
    );
  }

  chooseFavouriteAnew(): void {
    for (const link of this.#links) link.drawAgain();
  }

  close(): void {
    this.#closed = true;
    for (const link of [...this.#links, ...this.#retired]) link.close();
  }
}
