// The servers that a client knows, and getting a call to one that can take it.

import { setTimeout as sleep } from 'node:timers/promises';
import type { Settings } from '../config.js';
import { ForkwoodError } from '../errors.js';
import * as proto from '../generated/forkwood.js';
import { Archives, type CallOn } from './archives.js';
import { kindOf, ruleFor, verdictOrUnknown } from './failure.js';
import { type ClusterFacts, Link } from './link.js';
import { checkMeansOnly, type Heard } from './nameless.js';
import { rank } from './ranking.js';
import { Tries } from './tries.js';

/** A call that finds the list of servers older than this has it fetched again, without waiting. */
export const SERVER_LIST_LIFE_MS = 30_000;
/** The same while the chain is followed, which must go on however fast the servers are replaced. */
export const FOLLOWING_LIST_LIFE_MS = 2000;
/**
 * For a list whose servers take no call, and for a first one from a server that has just started
 * and does not know what all others offer.
 */
const SHORT_LIST_LIFE_MS = 1000;
/** After this many servers have sent a call on, all may be behind, so it waits where it is. */
const MOST_DETOURS = 5;
/** A server gives up waiting by itself after this. */
export const SERVER_TIMEOUT_MS = 5000;
/** A server waits this long for an event before it gives an empty page. */
const EVENTS_WAIT_MS = 2000;
const MEASURED_SERVERS = 8;
const WARM_PAUSE_MS = 10_000;
/** Between two questions to a seed that has yet to answer. It doubles up to the longest. */
const FIRST_PAUSE_MS = 250;
const LONGEST_PAUSE_MS = 8000;
/** A name that takes longer to look up counts from when it is known. */
const LOOKUP_PATIENCE_MS = 250;

export type { CallOn };

export interface Routing {
  /** Whether the call opens a fork. */
  forFork?: boolean;
  /** Whether it goes where validators gather, as those servers have a proposer's keys. */
  toValidators?: boolean;
  /** Gives the server that goes first if it is as good as a call's, since a fork is there. */
  beside?: () => number | undefined;
  /** The block that the call reads, which an archive may have if the others have pruned it. */
  block?: number;
  /** Tries only this server, and once. */
  server?: number;
  /** Tries each server once, but for this one. */
  others?: { except: number | undefined };
  /** Whether the call changes the chain, and if so whether an earlier one may have done it. */
  change?: 'new' | 'in_doubt';
  /** The caller asks for a verdict itself, and is told if it may not. */
  isQuestion?: boolean;
  /** The call follows the chain, and outlasts any outage that is shorter than its time. */
  follows?: boolean;
}

export class Cluster {
  #mayPublish = false;
  #links: Link[] = [];
  readonly #facts: ClusterFacts = {};
  /** When the list was last asked for, and how long it may be used at most. */
  #list = { askedMs: 0, lifeMs: Number.POSITIVE_INFINITY };
  #closed = false;
  #warmer: NodeJS.Timeout | undefined;
  /** Servers that have left, but still hold forks of this client. */
  #retired: Link[] = [];
  /** The ways to the configured addresses, while they are being asked. */
  readonly #seeds = new Set<Link>();
  /** Those that have yet to answer. */
  readonly #lateSeeds = new Set<string>();

  readonly archives: Archives;

  constructor(readonly settings: Settings) {
    this.archives = new Archives(
      {
        links: () => this.#links,
        refresh: () => this.describe(0),
        goRound: (links, call, timeoutMs) =>
          this.#goRound(() => this.#ranked(links, {}), call, timeoutMs),
      },
      settings.retryMs,
    );
  }

  get servers(): proto.Server[] {
    return this.#links.map((link) => ({ ...link.server }));
  }

  /** The servers that are not known to be slow. */
  get wellLinks(): Link[] {
    return this.#links.filter((link) => !link.isSlow);
  }

  /** Without this, a client that may commit is taken for a builder. */
  expectBuilding(builds: boolean): void {
    const isNews = this.#facts.saidItBuilds !== builds;
    this.#facts.saidItBuilds = builds;
    if (isNews) this.#keepWarm();
  }

  get mayBuild(): boolean {
    return this.#facts.saidItBuilds ?? this.#mayPublish;
  }

  get isClosed(): boolean {
    return this.#closed;
  }

  get leaseMs(): number | undefined {
    return this.#facts.leaseMs;
  }

  isShunned(server: number | undefined): boolean {
    return this.#links.some((link) => link.server.id === server && link.health.isShunned);
  }

  /** Learns the servers from any one of them, or else from the configured addresses. */
  async describe(timeoutMs = this.settings.retryMs): Promise<proto.Description> {
    this.#list = { askedMs: performance.now(), lifeMs: SERVER_LIST_LIFE_MS };
    // A known server that is cut off sends the call on. A seed does not, or an outage would delay
    // every start.
    const ask = (link: Link, maxLagMs?: number) =>
      link.unary('Describe', [], proto.Description, link.server.id ? maxLagMs : undefined);
    const askAny = (links: Link[], withinMs = 0) =>
      this.#goRound(() => this.#ranked(links, {}), ask, withinMs);
    const askSeeds = async () => {
      const seed = (address: string) =>
        new Link({ id: 0, address, voter: false }, this.settings, this.#facts);
      const seeds = this.settings.servers.map(seed);
      for (const link of seeds) this.#seeds.add(link);
      try {
        const first = await askAny(seeds, timeoutMs);
        this.#facts.id ??= first.clusterId;
        return await this.#compareSeeds(seeds, first, askAny);
      } finally {
        for (const link of seeds) this.#seeds.delete(link) && link.close();
      }
    };
    // Every server may have been replaced, and a configured name lead to a new one.
    const described = await this.#goRound(() => this.#ranked(this.#links, {}), ask, 0).catch(
      askSeeds,
    );
    const isPartial = described.servers.some(({ id }) => !(id in described.offeredCores));
    if (isPartial && !this.#facts.id) this.#list.lifeMs = SHORT_LIST_LIFE_MS;
    this.#facts.id ??= described.clusterId;
    this.#facts.protocolRevision = described.protocolRevision;
    this.#facts.leaseMs = described.leaseMs;
    this.#facts.serverCount = described.servers.length;
    if (!this.#closed) this.#takeList(described);
    const located = this.#links
      .filter((link) => link.isDirect)
      .map((link) => link.distance.locate(link.server.address));
    await Promise.race([Promise.all(located), sleep(LOOKUP_PATIENCE_MS, 0, { ref: false })]);
    return described;
  }

  /**
   * Voters that have gone back in time do not know those that came later, which may even have an
   * address that they list. So every seed is asked, and the latest membership then bars the earlier
   * voters. Gives the description to go by.
   */
  async #compareSeeds(
    seeds: Link[],
    first: proto.Description,
    askAny: (links: Link[]) => Promise<proto.Description>,
  ): Promise<proto.Description> {
    const isNameless = this.settings.cluster === undefined && this.#links.length === 0;
    const before = this.#facts.membership;
    const heard: Heard = new Map();
    if (seeds.length > 1) {
      const patience = sleep(this.settings.livenessMs, undefined, { ref: false });
      const hear = async (seed: Link) => {
        const answer = this.#hearSeed(seed, isNameless, askAny);
        heard.set(seed.server.address, await Promise.race([answer, patience]));
      };
      await Promise.all(seeds.map(hear));
    }
    const described =
      this.#facts.membership === before
        ? first
        : await Promise.any(seeds.map((seed) => askAny([seed]))).catch(() => first);
    if (isNameless) checkMeansOnly(described, heard);
    for (const [address, answer] of heard) {
      if (answer === undefined || answer instanceof Error) void this.#hearLateSeed(address, askAny);
    }
    return described;
  }

  /**
   * A seed that was slow or down may be the only one of the later voters, and the earlier ones will
   * never name it. So it is asked until it answers, for as long as the client is open.
   */
  async #hearLateSeed(
    address: string,
    askAny: (links: Link[]) => Promise<proto.Description>,
  ): Promise<void> {
    if (this.#lateSeeds.has(address)) return;
    this.#lateSeeds.add(address);
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      await sleep(pauseMs, undefined, { ref: false });
      // Without a list, the connect has failed and nobody will close this.
      if (this.#closed || this.#links.length === 0) break;
      const before = this.#facts.membership;
      const seed = new Link({ id: 0, address, voter: false }, this.settings, this.#facts);
      this.#seeds.add(seed);
      const described = await askAny([seed]).catch(() => undefined);
      if (this.#seeds.delete(seed)) seed.close();
      if (!described) continue;
      if (!this.#closed && this.#facts.membership !== before) this.#takeList(described);
      break;
    }
    this.#lateSeeds.delete(address);
  }

  async #hearSeed(
    seed: Link,
    isNameless: boolean,
    askAny: (links: Link[]) => Promise<proto.Description>,
  ): Promise<proto.Description | Error> {
    const ask = (link: Link) => askAny([link]).catch((error: Error) => error);
    const answer = await ask(seed);
    if (!(answer instanceof Error && isNameless && this.#seeds.has(seed))) return answer;
    // Another cluster answers only a call that does not name this one.
    const nameless = new Link(seed.server, this.settings, {});
    this.#seeds.add(nameless);
    const again = await ask(nameless);
    if (this.#seeds.delete(nameless)) nameless.close();
    return again;
  }

  /** Fetches a list that is older than this again, without waiting. */
  refreshIfDue(lifeMs: number): void {
    const ageMs = performance.now() - this.#list.askedMs;
    if (ageMs > Math.min(this.#list.lifeMs, lifeMs)) this.describe(0).catch(() => {});
  }

  /** For as long as a stream is open, since that makes no calls. Gives the function that stops it. */
  keepListFresh(lifeMs: number): () => void {
    const stop = () => clearInterval(timer);
    const refresh = () => (this.#closed ? stop() : this.refreshIfDue(lifeMs));
    const timer = setInterval(refresh, lifeMs / 2).unref();
    return stop;
  }

  #takeList(described: proto.Description): void {
    const { servers, offeredCores, validatorServers, archives, mayPublish } = described;
    this.#mayPublish = mayPublish;
    const known = [...this.#links, ...this.#retired];
    const same = (a: proto.Server, b: proto.Server) => a.id === b.id && a.address === b.address;
    this.#links = servers
      .toSorted((a, b) => a.id - b.id)
      .map(
        (to) =>
          known.find((link) => same(link.server, to)) ?? new Link(to, this.settings, this.#facts),
      );
    for (const link of this.#links) {
      link.cores = offeredCores[link.server.id] ?? link.cores;
      link.isLocalOnly = described.localOnly.includes(link.server.id);
      link.slowByUs = described.slowByUs[link.server.id] ?? 0;
      link.isArchive = archives.includes(link.server.id);
      link.isForValidators = validatorServers.includes(link.server.id);
    }
    const left = known.filter((link) => !this.#links.includes(link));
    this.#retired = left.filter((link) => link.forks > 0);
    for (const link of left) if (link.forks === 0) link.close();
  }

  /** Gets a call to a server that can take it. */
  onFirst<T>(call: CallOn<T>, routing: Routing = {}): Promise<T> {
    const links = (round: number) => {
      this.refreshIfDue(round > 0 ? SHORT_LIST_LIFE_MS : SERVER_LIST_LIFE_MS);
      return this.#ranked(this.#links, routing);
    };
    const { server, others, block } = routing;
    if (server !== undefined || others) return this.#goRound(links, call, 0, routing);
    const usual = () => this.#goRound(links, call, this.settings.retryMs, routing);
    return block === undefined ? usual() : this.archives.route(block, call, usual);
  }

  /**
   * Goes round the servers until the time is over, but never ends on a round in which one might
   * have answered had the call waited. Once it has waited in vain and its time is up, it only asks
   * the rest of that round whether they are in touch with a leader.
   */
  async #goRound<T>(
    rankedLinks: (round: number) => Link[],
    call: CallOn<T>,
    timeoutMs: number,
    { change, isQuestion, follows }: Routing = {},
  ): Promise<T> {
    const startedMs = performance.now();
    let mayHaveHappened = change === 'in_doubt';
    const why = this.#closed ? 'the client is closed' : 'the cluster has no such server';
    let last = new ForkwoodError('unavailable', why);
    const failure = () => {
      const isDenied = isQuestion && last.code === 'permission_denied';
      return change && mayHaveHappened && !isDenied ? verdictOrUnknown(last) : last;
    };
    let [detours, hasWaited] = [0, false];
    for (let round = 0; !this.#closed; round++) {
      let worthRepeating = false;
      const [detoursBefore, roundBeganMs] = [detours, performance.now()];
      const links = rankedLinks(round);
      const [untried, tries] = [[...links], new Tries<T>()];
      while (untried.length + tries.size > 0) {
        const ended = tries.size > 0 ? await tries.next(untried.length > 0) : undefined;
        if (!ended) {
          const link = untried.shift() as Link;
          const maxLagMs = links.length > 1 ? this.#maxLagMs(hasWaited ? 0 : detours) : undefined;
          tries.start(link, maxLagMs, call);
          continue;
        }
        const { link, maxLagMs, outcome } = ended;
        if (outcome.status === 'fulfilled') {
          link.health.forgive();
          return outcome.value;
        }
        const error: unknown = outcome.reason;
        if (!(error instanceof ForkwoodError)) throw error;
        const isSentOn = kindOf(error) === 'unavailable' && maxLagMs !== undefined;
        const rule = ruleFor(isSentOn ? 'sent_on' : kindOf(error));
        link.health.shun(rule.shun);
        detours += Number(isSentOn);
        mayHaveHappened ||= rule.mayHaveHappened || (rule.retry === 'never' && tries.size > 0);
        // One server's own fault must not hide that the others are worth trying later.
        if (rule.retry !== 'elsewhere' || !worthRepeating) last = error;
        if (rule.retry === 'never') throw failure();
        const isLate = performance.now() - startedMs >= Math.max(timeoutMs, SERVER_TIMEOUT_MS);
        if (isLate && ['unavailable', 'outcome_unknown'].includes(kindOf(error))) {
          if (detours > 0 && maxLagMs === undefined) hasWaited = true;
          // This server has waited for a majority for as long as any would.
          else if (error.code === 'outcome_unknown') throw failure();
        }
        worthRepeating ||= rule.retry === 'later';
      }
      // A follower's outage may have begun as the server's wait for an event ended, and be over
      // since this round began.
      const spentMs = (follows ? roundBeganMs - EVENTS_WAIT_MS : performance.now()) - startedMs;
      const isOver = Math.max(spentMs, 0) >= timeoutMs && (hasWaited || detours === detoursBefore);
      if (!worthRepeating || isOver) break;
      await sleep((Math.min(20 << Math.min(round, 5), 400) * (1 + Math.random())) / 2);
    }
    throw failure();
  }

  /** Each detour allows more lag, so that an election does not use them all up at once. */
  #maxLagMs(detours: number): number | undefined {
    const ms = Math.ceil(this.settings.livenessMs * (detours + 1));
    return detours < MOST_DETOURS && ms < SERVER_TIMEOUT_MS ? ms : undefined;
  }

  #ranked(links: Link[], { forFork, toValidators, beside, server, others }: Routing): Link[] {
    const isAllowed = (id: number) => id === (server ?? id) && id !== others?.except;
    const allowed = links.filter((link) => isAllowed(link.server.id));
    if (!forFork) return rank(allowed, toValidators ? 'validate' : 'call', beside?.());
    rank(allowed, this.mayBuild ? 'build' : 'validate');
    // In the background, so it is later forks that gain.
    for (const { server, distance, isOpen, isDirect } of allowed.slice(0, MEASURED_SERVERS)) {
      if (allowed.length > 1 && isOpen && isDirect) distance.measure(server.address);
    }
    return allowed;
  }

  /**
   * Dials and times the server of a validator's next fork now and then, so that all validators do
   * not do so as a block starts, and the path is not forgotten. Tunnels and NATs forget after 30 s.
   */
  #keepWarm(): void {
    clearTimeout(this.#warmer);
    if (this.#closed || this.mayBuild) return;
    this.refreshIfDue(SERVER_LIST_LIFE_MS);
    const [next] = this.#ranked(this.#links, { forFork: true });
    next?.unary('Describe', [], proto.Description).catch(() => {});
    this.#warmer = setTimeout(() => this.#keepWarm(), WARM_PAUSE_MS * (1 + Math.random())).unref();
  }

  hasServerWithin(roundTripMs: number): boolean {
    return this.#links.some((link) => link.isWithin(roundTripMs));
  }

  /** `crowded` has asked for the next fork to go elsewhere. */
  chooseFavouriteAnew(crowded: Link): void {
    for (const link of this.#links) link.drawAgain();
    crowded.distance.noteCrowded();
    this.refreshIfDue(SHORT_LIST_LIFE_MS);
  }

  close(): void {
    this.#closed = true;
    for (const link of [...this.#links, ...this.#retired, ...this.#seeds]) link.close();
  }
}
