// The way to one server. Its connection is opened when first needed.

import type { Settings } from '../config.js';
import type { ForkwoodError } from '../errors.js';
import type * as proto from '../generated/forkwood.js';
import { invalid } from '../input.js';
import type { Call } from './call.js';
import { decode } from './codec.js';
import { Connection } from './connection.js';
import { Distance } from './distance.js';
import { Unreachable } from './failure.js';
import { Health } from './health.js';
import { closeOnRenewal } from './renewal.js';

const MEMBERSHIP_HEADER = 'forkwood-membership';
const SLOW_HEADER = 'forkwood-slow-by-us';

/** What the servers have told of their cluster, and the program of itself. All links share one. */
export interface ClusterFacts {
  /** Every call names it, so that another cluster at the same address refuses the call. */
  id?: string;
  /** The newest that any server has told. Every call names it, and an older server refuses. */
  membership?: number;
  protocolRevision?: number;
  leaseMs?: number;
  serverCount?: number;
  saidItBuilds?: boolean;
}

export class Link {
  /** This client's live forks there. */
  forks = 0;
  /** What the server offers to clients. One that nobody has heard from yet counts as small. */
  cores = 1;
  /** The cluster gathers its validators on some servers, and this is one. */
  isForValidators = false;
  isArchive = false;
  /** It takes only the clients on its own machine. */
  isLocalOnly = false;
  /** As its last response or the last list of servers gave it. 0 unless the server is slow. */
  slowByUs = 0;
  readonly distance = new Distance();
  readonly health = new Health();
  #draw = Math.random();
  #connection: Connection | undefined;
  #closed: ForkwoodError | undefined;

  constructor(
    readonly server: proto.Server,
    readonly settings: Settings,
    readonly cluster: ClusterFacts,
  ) {}

  /**
   * Low is good. It is random, so that the clients of a dead server scatter, and each server's
   * chance to be the lowest is in proportion to its cores.
   */
  get rank(): number {
    return -Math.log(1 - this.#draw) / Math.max(this.cores, 1);
  }

  /** Whether the server takes this client, other than as a last resort. */
  get isOpen(): boolean {
    return this.cores > 0 || (this.isLocalOnly && this.distance.isLocal === true);
  }

  /** Behind `via`, its address says nothing of where it is. */
  get isDirect(): boolean {
    return !Object.hasOwn(this.settings.via, this.server.address);
  }

  /** A handshake is timed only in the background, and never on loopback or for a lone server. */
  isWithin(roundTripMs: number): boolean {
    const times = [this.#connection?.roundTripMs, this.distance.ms];
    return this.distance.isLocal || times.some((ms) => ms !== undefined && ms < roundTripMs);
  }

  get isSlow(): boolean {
    return this.slowByUs > 0;
  }

  /** Such a server would ignore a proposal's id, and answer for a block. */
  get refusalOfProposals(): ForkwoodError | undefined {
    const why = 'servers of release 0.1 have no proposals';
    return this.cluster.protocolRevision ? undefined : invalid(why);
  }

  checkHasProposals(): void {
    if (this.refusalOfProposals) throw this.refusalOfProposals;
  }

  drawAgain(): void {
    this.#draw = Math.random();
  }

  /**
   * With `maxLagMs`, a server that has been behind for that long refuses the call. One that
   * `resumes` a fork can go to no other server, whichever voters this one has.
   */
  async call(method: string, maxLagMs?: number, resumes = false): Promise<Call> {
    if (this.#closed) throw this.#closed;
    if (!this.#connection?.isOpen) {
      const { serverCount } = this.cluster;
      this.#connection = new Connection(
        this.server.address,
        this.settings,
        this.health,
        serverCount,
      );
      void closeOnRenewal(this.#connection, this.server.address, this.settings);
    }
    const connection = this.#connection;
    await connection.greeted;
    const id = this.settings.cluster ?? this.cluster.id;
    const membership = !resumes && this.cluster.membership;
    const validates = method === 'Fork' && this.cluster.saidItBuilds === false;
    const call = connection.call(method, {
      ...(membership && { [MEMBERSHIP_HEADER]: membership }),
      ...(id && { 'forkwood-cluster-bin': Buffer.from(id).toString('base64') }),
      // A seed's is 0, since any server may answer there.
      ...(this.server.id && { 'forkwood-server': this.server.id }),
      ...(maxLagMs && { 'forkwood-max-lag-ms': maxLagMs }),
      ...(validates && { 'forkwood-no-building': 1 }),
    });
    call.onResponse((headers) => {
      const told = Number(headers[MEMBERSHIP_HEADER]);
      if (told > (this.cluster.membership ?? 0)) this.cluster.membership = told;
      if (!headers['grpc-status']) this.slowByUs = Number(headers[SLOW_HEADER]) || 0;
    });
    return call;
  }

  async unary<T>(
    method: string,
    request: Uint8Array[],
    reply: proto.MessageFns<T>,
    maxLagMs?: number,
  ): Promise<T> {
    const call = await this.call(method, maxLagMs);
    call.send(request, true);
    return decode(reply, await call.expect());
  }

  close(): void {
    this.#closed = new Unreachable('down', 'the client is closed');
    this.#connection?.close(new Unreachable('cut', this.#closed.reason));
  }
}
