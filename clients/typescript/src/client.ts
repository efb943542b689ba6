// The handle to a cluster: opens forks, and asks about and changes the chain.

import { randomBytes } from 'node:crypto';
import { isDeepStrictEqual } from 'node:util';
import { untilAborted } from './abort.js';
import { MadeThisTurn } from './batcher.js';
import type { Channel, Recipe } from './channel.js';
import { type ClientConfig, LONGEST_TIMER_MS, loadConfig, withDefaults } from './config.js';
import { Doubts } from './doubts.js';
import { hasCode } from './errors.js';
import { type ChainEvent, type Changes, changes, type EventsOptions, events } from './events.js';
import { type Field, pack } from './field.js';
import { Fork } from './fork.js';
import * as proto from './generated/forkwood.js';
import { Genesis } from './genesis.js';
import { idBytes, invalid, options, whole, wholeOrUnset } from './input.js';
import { Opening } from './opening.js';
import { type Parent, Pipeline } from './pipeline.js';
import { Proposals } from './proposals.js';
import { Dormant } from './replay/dormant.js';
import { Replayer, type Spares } from './replay/replayer.js';
import { NamedView, type Route, Snapshot } from './snapshot.js';
import { watchTip } from './tip-watch.js';
import { Cluster, type Routing, SERVER_LIST_LIFE_MS } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import type { Link } from './transport/link.js';
import { checkMayDial } from './transport/socket.js';
import { releasingLosers } from './transport/tries.js';
import type { ChainSummary, ExpectedRoots, Header, HeaderKey, Proposal } from './types.js';
import type { View } from './view.js';
import { toWire, type WitnessRequest, witnessCall } from './witness/fetch.js';

export interface ForkOptions {
  /** Default: the tip, linearizably. */
  block?: number;
  /** In place of `block`: one that this identity has sealed, or that anyone has published. */
  proposal?: string;
  /** Default: the one where this client has the fewest forks. */
  server?: number;
  /** Renews the lease this often until the fork ends. Default: only its operations do. */
  keepAliveMs?: number;
  /**
   * Keeps a record of the changes. When its server falls silent or loses it, the fork is rebuilt
   * on another, and goes on with whichever answers first.
   */
  replayable?: boolean;
}

export class Client implements AsyncDisposable {
  readonly genesis: Genesis;
  readonly #cluster: Cluster;
  readonly #proposals: Proposals;
  readonly #snapshots = new MadeThisTurn<Snapshot>();
  readonly #proposalViews = new MadeThisTurn<NamedView>();
  readonly #channels = new Set<Channel>();
  readonly #spares: Spares = {
    open: (parent) => this.#open(parent),
    isSecret: (proposal) => this.#proposals.isSecret(proposal),
    hasOthers: () => this.servers.length > 1,
    outcome: (attempt) => this.#outcome(attempt),
    tip: (routing) => this.#askHeader('Tip', [], routing),
  };
  /** By `from` and `to`, so that asking again learns the outcome and does not rewind again. */
  #lastRefused: string | undefined;
  readonly #rewindsInDoubt = new Doubts((attempt) => this.#outcome(attempt));

  private constructor(cluster: Cluster, genesis: Genesis) {
    this.#cluster = cluster;
    this.genesis = genesis;
    this.#proposals = new Proposals(cluster, (attempt) => this.#outcome(attempt));
  }

  /** Takes settings, or the path of a `client.toml`. */
  static async connect(config: ClientConfig | string): Promise<Client> {
    const settings = withDefaults(typeof config === 'string' ? await loadConfig(config) : config);
    checkMayDial(settings);
    const cluster = new Cluster(settings);
    try {
      return new Client(cluster, Genesis.described(await cluster.describe()));
    } catch (error) {
      cluster.close();
      throw error;
    }
  }

  /** The servers as last heard of, in the order of their ids. */
  get servers(): proto.Server[] {
    return this.#cluster.servers;
  }

  /** @internal */
  get leaseMs(): number | undefined {
    return this.#cluster.leaseMs;
  }

  /** @internal */
  get usesDigests(): boolean {
    return this.#cluster.settings.digests;
  }

  /** @internal */
  get mayBuild(): boolean {
    return this.#cluster.mayBuild;
  }

  /** An unwritten fork is also how to pin a snapshot. */
  async fork(given: ForkOptions = {}): Promise<Fork> {
    const known = ['block', 'proposal', 'server', 'keepAliveMs', 'replayable'] as const;
    const { block, proposal, server, keepAliveMs, replayable } = options('`fork`', given, ...known);
    wholeOrUnset('block', block);
    wholeOrUnset('server', server);
    if (keepAliveMs !== undefined && !(typeof keepAliveMs === 'number' && keepAliveMs >= 0)) {
      throw invalid('`keepAliveMs` must be a number of at least 0');
    }
    if (block !== undefined && proposal !== undefined) {
      throw invalid('a fork is of a `block` or of a `proposal`, not both');
    }
    const parent = proposal === undefined ? { block } : { proposal: proposalId(proposal) };
    const pipeline = await this.#open(parent, server);
    return this.#forkOn(replayable ? new Replayer(pipeline, this.#spares) : pipeline, keepAliveMs);
  }

  /** @internal A replayable fork that takes calls at once, and the promise of its opening. */
  forkAt(header: Header): [Fork, Promise<unknown>] {
    const base = this.genesis.headerToWire(header);
    const opened = this.#open({ block: base.number }).then((pipeline) => {
      const [given, found] = [base, pipeline.base].map((it) => this.genesis.header(it));
      if (isDeepStrictEqual(given, found)) return new Replayer(pipeline, this.#spares);
      void pipeline.close();
      throw invalid(`that is not the header of block ${base.number}`);
    });
    return [this.#forkOn(new Opening(base, opened)), opened];
  }

  #forkOn(channel: Channel, keepAliveMs?: number): Fork {
    return this.#keep(this.#handleTo(channel, keepAliveMs), channel, keepAliveMs);
  }

  #handleTo(channel: Channel, keepAliveMs?: number): Fork {
    const branch = (recipe: Promise<Recipe>) => this.#branchOf(channel, recipe, keepAliveMs);
    return new Fork(
      this.genesis,
      channel,
      (id) => this.#proposals.noteSealed(id),
      branch,
      (attempt) => attempt === this.#lastRefused,
    );
  }

  /** Until it is woken the client does not hold it, so a branch that is dropped leaves nothing. */
  #branchOf(parent: Channel, recipe: Promise<Recipe>, keepAliveMs?: number): [Fork, Dormant] {
    const keep = () => void this.#keep(fork, dormant, keepAliveMs);
    const dormant = new Dormant(parent, recipe, this.#spares, keep);
    const fork = this.#handleTo(dormant, keepAliveMs);
    return [fork, dormant];
  }

  /** Looks after a fork until it ends. */
  #keep(fork: Fork, channel: Channel, keepAliveMs?: number): Fork {
    const timer = keepAliveMs
      ? setInterval(() => fork.renew(), Math.min(keepAliveMs, LONGEST_TIMER_MS)).unref()
      : undefined;
    const stopRefreshing = this.#cluster.keepListFresh(SERVER_LIST_LIFE_MS);
    this.#channels.add(channel);
    void channel.ended.then(() => {
      stopRefreshing();
      clearInterval(timer);
      this.#channels.delete(channel);
    });
    return fork;
  }

  /** Reads at a block. Making the view costs nothing, and it need not be closed. */
  at(block: number, given: { server?: number } = {}): Snapshot {
    const server = wholeOrUnset('server', options('`at`', given, 'server').server);
    const route: Route = (call) => this.#cluster.onFirst(call, { server, block });
    return this.#snapshots.get(
      `${whole('block', block)} ${server}`,
      () => new Snapshot(this.genesis, block, route),
    );
  }

  /** Reads at a proposal that `fork` could open. Once that is lost, they are `fork_not_found`. */
  atProposal(id: string, given: { server?: number } = {}): View {
    const server = wholeOrUnset('server', options('`atProposal`', given, 'server').server);
    const proposal = proposalId(id);
    const route: Route = (call) => this.#proposals.onReaderOrArchive(proposal, call, { server });
    return this.#proposalViews.get(
      `${id} ${server}`,
      () => new NamedView(this.genesis, { proposal }, route),
    );
  }

  /**
   * Reads at what a fork builds on. A fork keeps a base that is pruned under it, so these wait for
   * no archive, unless it was opened on one.
   * @internal
   */
  atParentOf(fork: Pick<Fork, 'proposal' | 'base'>, routing: Routing = {}): NamedView {
    if (fork.proposal) {
      const id = proposalId(fork.proposal.id);
      return new NamedView(this.genesis, { proposal: id }, (call) =>
        this.#proposals.onReader(id, call, routing),
      );
    }
    const { number } = fork.base;
    const block = this.#cluster.archives.hasTaken(number) ? number : undefined;
    return new Snapshot(this.genesis, number, (call) =>
      this.#cluster.onFirst(call, { ...routing, block }),
    );
  }

  /** @internal */
  hasServerWithin(roundTripMs: number): boolean {
    return this.#cluster.hasServerWithin(roundTripMs);
  }

  /** A proposal's parent and roots, and the block that it became. Asking renews the lease on it. */
  async proposal(id: string): Promise<Proposal> {
    return this.genesis.proposal(await this.#proposals.get(proposalId(id)));
  }

  /**
   * Lets any reader fork a proposal and any committer commit it, on any server, and shares its work
   * as `Fork.publish` does. Its uncommitted ancestors are published with it.
   *
   * After `outcome_unknown` it may be published. The call is safe to repeat.
   */
  async publishProposal(id: string): Promise<void> {
    await this.#proposals.publish(proposalId(id));
  }

  /** Ends this identity's lease on the server that sealed it. It lives on if something builds on it. */
  async releaseProposal(id: string): Promise<void> {
    await this.#proposals.release(proposalId(id));
  }

  /**
   * Makes a proposal the next block, if the tip is its parent or the block that its parent became.
   * Otherwise it is `stale_base`, also if the parent has yet to be committed.
   *
   * A proposal commits once. A later call gives the same block, or `stale_base` if a rewind has
   * dropped that. After `outcome_unknown`, the same call on this client gives the true outcome.
   */
  async commitProposal(id: string, metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    const content = this.genesis.commitContent(metadata, roots);
    return this.genesis.header(await this.#proposals.commit(proposalId(id), content, false));
  }

  /**
   * Like `commitProposal`, but makes one block of the proposal and its uncommitted ancestors. The tip
   * must be the parent of the oldest.
   *
   * Only `id` names the block. The ancestors that it absorbs and their other children are
   * `stale_base` for good, and read as before.
   */
  async commitSquashed(id: string, metadata?: Uint8Array, roots?: ExpectedRoots): Promise<Header> {
    const content = this.genesis.commitContent(metadata, roots);
    return this.genesis.header(await this.#proposals.commit(proposalId(id), content, true));
  }

  /** The tip, linearizably. */
  async tip(): Promise<Header> {
    return this.genesis.header(await this.#askHeader('Tip', []));
  }

  /** The header of any block, pruned or dropped ones too. */
  async header(block: number): Promise<Header> {
    return this.genesis.header(await this.#askHeader('GetHeader', blockRequest(block)));
  }

  /** The first block with at least this number, if any. Numbers leap where a cluster was restored. */
  async headerFrom(block: number): Promise<Header | undefined> {
    try {
      return this.genesis.header(await this.#askHeader('GetHeader', blockRequest(block, true)));
    } catch (error) {
      if (hasCode(error, 'block_not_found')) return undefined;
      throw error;
    }
  }

  /** The canonical block at a height, linearizably, or `block_not_found` above the tip. */
  async canonicalAt(height: number): Promise<Header> {
    const request = encode(proto.AtHeight, { height: whole('height', height) });
    return this.genesis.header(await this.#askHeader('CanonicalAt', [request]));
  }

  /** The newest canonical block with this metadata or root, linearizably, or `block_not_found`. */
  async findHeader(by: HeaderKey): Promise<Header> {
    const given = Object.entries(by ?? {}).filter(([, value]) => value !== undefined);
    if (!['metadata', 'root,tree'].includes(String(given.map(([name]) => name).sort()))) {
      throw invalid('`findHeader` takes either { metadata } or { tree, root }');
    }
    const { metadata, tree, root } = by as { metadata?: Uint8Array; tree: string; root: Field };
    const key: proto.HeaderKey['key'] =
      metadata === undefined
        ? {
            $case: 'root',
            value: { tree: this.genesis.id(tree), key: pack([root], this.genesis.hash) },
          }
        : { $case: 'metadata', value: this.genesis.commitContent(metadata).metadata };
    const request = encode(proto.HeaderKey, { key });
    return this.genesis.header(await this.#askHeader('FindHeader', [request]));
  }

  #currentStatus(): Promise<proto.ServerStatus> {
    return this.#cluster.onFirst(async (link, maxLagMs) => {
      // A status is the server's own, and this makes the server catch up first.
      await link.unary('Tip', [], proto.Header, maxLagMs);
      return link.unary('Status', [], proto.ServerStatus);
    });
  }

  /** @internal The holds that have not ended. */
  async heldHeads(): Promise<proto.HeldHead[]> {
    return (await this.#currentStatus()).heldHeads;
  }

  /** The ends of the chain, linearizably. */
  async chain(): Promise<ChainSummary> {
    const status = await this.#currentStatus();
    const [tip, finalized, oldestReadable] = await Promise.all([
      this.header(status.tip),
      this.header(status.finalized),
      this.header(status.oldestReadable),
    ]);
    return { tip, finalized, oldestReadable };
  }

  /** The tip now, then each different one; a slow caller may miss some. */
  async *watchTip(signal?: AbortSignal): AsyncGenerator<Header, void> {
    if (signal !== undefined && !(signal instanceof AbortSignal)) {
      throw invalid('`watchTip` takes an `AbortSignal`');
    }
    const tips = untilAborted(watchTip(this.#cluster, signal), signal);
    for await (const tip of tips) yield this.genesis.header(tip);
  }

  /**
   * The tip as soon as it is no longer `block`, or after `patienceMs` whatever it is. A builder whose
   * slot begins while a child of `block` is undecided waits here, since to build on `block` would
   * only make that one later.
   */
  async tipAfter(block: number, patienceMs: number): Promise<Header> {
    whole('block', block);
    const deadlineMs = performance.now() + whole('patienceMs', patienceMs);
    const waited = new AbortController();
    let tip: Header | undefined;
    let timer: NodeJS.Timeout | undefined;
    try {
      for await (tip of this.watchTip(waited.signal)) {
        if (tip.number !== block) break;
        const leftMs = Math.min(Math.max(deadlineMs - performance.now(), 0), LONGEST_TIMER_MS);
        timer = setTimeout(() => waited.abort(), leftMs);
      }
    } finally {
      clearTimeout(timer);
    }
    return tip as Header;
  }

  /** Every commit, rewind and finalization in order, or `block_pruned` if they are not kept. */
  events(from: EventsOptions = {}): AsyncGenerator<ChainEvent, void> {
    return events(this.#cluster, this.genesis, from);
  }

  /** The leaves that a block added or altered, or `block_pruned` once no server has its parent. */
  async changes(block: number): Promise<Changes> {
    return changes(this.#cluster, this.genesis, whole('block', block));
  }

  /** A block's witness with its writes, as a server gave it: **nothing is checked**. */
  witness(request: WitnessRequest, given: { withoutWrites?: boolean } = {}): Promise<Buffer> {
    return this.witnessIf(request, given, async (witness) => witness);
  }

  /** @internal */
  async witnessIf<T>(
    request: WitnessRequest,
    given: { withoutWrites?: boolean },
    check: (witness: Buffer) => Promise<T>,
  ): Promise<T> {
    const { withoutWrites = false } = options('`witness`', given, 'withoutWrites');
    const wire = toWire(this.genesis, request, withoutWrites);
    const routing = { toValidators: true, server: wholeOrUnset('server', request.server) };
    const call = await witnessCall(wire, check);
    return wire.proposal
      ? this.#proposals.onReaderOrArchive(wire.proposal, call, routing)
      : this.#cluster.onFirst(call, { ...routing, block: wire.block });
  }

  /**
   * Moves the tip back, and gives the new tip. After `outcome_unknown`, the same call on this
   * client gives the true outcome.
   */
  async rewind(from: number, to: number): Promise<Header> {
    const call = [whole('from', from), whole('to', to)].join();
    const send = (attempt: Buffer, wasSent: boolean) =>
      this.#sendRewind({ attempt, from, to }, wasSent);
    return this.genesis.header(await this.#rewindsInDoubt.settle(call, send));
  }

  /** @internal `stale_base` unless the chain has this version, and `not_committed` under a hold. */
  async rewindIf(ifVersion: number, from: number, to: number): Promise<void> {
    await this.#sendRewind({ attempt: randomBytes(16), from, to, ifVersion }, false);
  }

  /** @internal The hold lasts until it is moved or released, or its height is final. */
  async holdHead(hold: proto.HoldHeadRequest): Promise<proto.ChainMarks> {
    const request = [encode(proto.HoldHeadRequest, hold)];
    const send = (link: Link) => link.unary('HoldHead', request, proto.ChainMarks);
    return await this.#cluster.onFirst(send);
  }

  /** @internal Bars every commit and rewind that names a version from before this call. */
  raiseVersion(): Promise<void> {
    return this.#change('RaiseVersion', encode(proto.Attempt, { id: randomBytes(16) }));
  }

  #sendRewind(request: proto.RewindRequest, wasSent: boolean): Promise<proto.Header> {
    return this.#askHeader('Rewind', [encode(proto.RewindRequest, request)], {
      change: wasSent ? 'in_doubt' : 'new',
    });
  }

  /** Forbids rewinds to below this block. */
  async finalize(block: number): Promise<void> {
    const fields = { number: whole('block', block), attempt: randomBytes(16) };
    await this.#change('Finalize', encode(proto.FinalizeRequest, fields));
  }

  async #change(method: string, request: Uint8Array): Promise<void> {
    const send = (link: Link, maxLagMs?: number) =>
      link.unary(method, [request], proto.Empty, maxLagMs);
    await this.#cluster.onFirst(send, { change: 'new' });
  }

  /**
   * The one verdict on a commit: its header, its refusal, or `not_committed` if it had not reached
   * the log, which it now never will. `outcome_unknown` while there is no majority.
   */
  async outcome(attempt: string): Promise<Header> {
    try {
      return this.genesis.header(await this.#outcome(idBytes('an attempt id', attempt), true));
    } catch (error) {
      if (hasCode(error, 'not_committed', 'stale_base')) this.#lastRefused = attempt;
      throw error;
    }
  }

  /** One server's own state. */
  async status(server: number): Promise<proto.ServerStatus> {
    const ask = (link: Link) => link.unary('Status', [], proto.ServerStatus);
    return this.#cluster.onFirst(ask, { server: whole('server', server) });
  }

  /** Says that this client validates or reads. Its forks then go where validators gather. */
  expectNoBuilding(): void {
    this.#cluster.expectBuilding(false);
  }

  /** Says that this client builds. Its forks then keep away from where validators gather. */
  expectBuilding(): void {
    this.#cluster.expectBuilding(true);
  }

  /** Closes the forks that are still open, then the connections. */
  async close(): Promise<void> {
    await Promise.all([...this.#channels].map((channel) => channel.close()));
    this.#cluster.close();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  async #open(parent: Parent, server?: number): Promise<Pipeline> {
    const wereWell = server === undefined ? this.#cluster.wellLinks : [];
    const first = await this.#place(parent, server);
    // A server may say only as the fork opens that it is slow. Nothing is lost yet by moving.
    if (wereWell.length < 2 || !first.link.isSlow || !wereWell.includes(first.link)) return first;
    const moved = await this.#place(parent).catch(() => first);
    if (moved !== first) void first.close();
    return moved;
  }

  async #place(parent: Parent, server?: number): Promise<Pipeline> {
    const routing = { forFork: true, server, block: parent.block };
    const pipeline = await releasingLosers(
      (link, maxLagMs) => Pipeline.open(link, parent, this.#spares, maxLagMs),
      (open) =>
        parent.proposal
          ? this.#proposals.onReaderOrArchive(parent.proposal, open, routing)
          : this.#cluster.onFirst(open, routing),
      (late) => late.close(),
    );
    if (pipeline.isCrowded) this.#cluster.chooseFavouriteAnew(pipeline.link);
    return pipeline;
  }

  #outcome(id: Buffer, isQuestion = false): Promise<proto.Header> {
    return this.#askHeader('Outcome', [encode(proto.Attempt, { id })], {
      change: 'in_doubt',
      isQuestion,
    });
  }

  #askHeader(method: string, request: Uint8Array[], routing?: Routing): Promise<proto.Header> {
    const ask = (link: Link, maxLagMs?: number) =>
      link.unary(method, request, proto.Header, maxLagMs);
    return this.#cluster.onFirst(ask, routing);
  }
}

function proposalId(id: string): Buffer {
  return idBytes("a proposal's id", id);
}

function blockRequest(block: number, orNext = false): Uint8Array[] {
  return [encode(proto.Block, { number: whole('block', block), orNext })];
}
