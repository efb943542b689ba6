// The calls about a proposal, and finding a server that has it.
//
// Until a proposal is published only the server that sealed it has it, and its id names that one.

import { randomBytes } from 'node:crypto';
import type { CommitContent } from './channel.js';
import { ForkwoodError, hasCode } from './errors.js';
import * as proto from './generated/forkwood.js';
import type { CallOn, Cluster, Routing } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import { kindOf, ruleFor, verdictOrUnknown } from './transport/failure.js';

/** One that is forgotten is still found, a round trip later. */
const REMEMBERED_SECRETS = 256;

export class Proposals {
  /** In hex, those that this client has sealed and not published, the oldest first. */
  readonly #secrets = new Set<string>();
  /** By the proposal's id in hex, so that committing again learns the outcome. */
  readonly #attemptsInDoubt = new Map<string, Buffer>();

  constructor(
    private readonly cluster: Cluster,
    private readonly outcome: (attempt: Buffer) => Promise<proto.Header>,
  ) {}

  noteSealed(id: Buffer): void {
    this.#secrets.add(id.toString('hex'));
    for (const oldest of this.#secrets) {
      if (this.#secrets.size <= REMEMBERED_SECRETS) break;
      this.#secrets.delete(oldest);
    }
  }

  /** A published proposal is opened or read wherever a block would be, so its readers spread out. */
  onReader<T>(id: Buffer, call: CallOn<T>, routing: Routing = {}): Promise<T> {
    return this.#onEither(id, this.#secrets.has(id.toString('hex')), call, routing);
  }

  get(id: Buffer): Promise<proto.Proposal> {
    const request = [encode(proto.ProposalId, { id })];
    return this.#onHomeFirst(id, (link, maxLagMs) =>
      link.unary('GetProposal', request, proto.Proposal, maxLagMs),
    );
  }

  async publish(id: Buffer): Promise<void> {
    const request = [encode(proto.ProposalId, { id })];
    await this.#onHomeFirst(id, (link, maxLagMs) =>
      link.unary('PublishProposal', request, proto.Empty, maxLagMs),
    );
    this.#secrets.delete(id.toString('hex'));
  }

  async release(id: Buffer): Promise<void> {
    this.#secrets.delete(id.toString('hex'));
    const request = [encode(proto.ProposalId, { id })];
    await this.cluster.onFirst((link) => link.unary('ReleaseProposal', request, proto.Empty), {
      server: this.#homeOf(id),
    });
  }

  async commit(id: Buffer, content: CommitContent): Promise<proto.Header> {
    const name = id.toString('hex');
    const earlier = this.#attemptsInDoubt.get(name);
    const attempt = earlier ?? randomBytes(16);
    this.#attemptsInDoubt.set(name, attempt);
    try {
      const block = await this.#attemptCommit(id, { attempt, ...content }, earlier !== undefined);
      this.#attemptsInDoubt.delete(name);
      this.#secrets.delete(name);
      return block;
    } catch (error) {
      if (hasCode(error, 'outcome_unknown')) this.#attemptsInDoubt.set(name, attempt);
      else if (this.#attemptsInDoubt.get(name) === attempt) this.#attemptsInDoubt.delete(name);
      throw error;
    }
  }

  async #attemptCommit(id: Buffer, commit: proto.Commit, wasSent: boolean): Promise<proto.Header> {
    const request = [encode(proto.CommitProposalRequest, { proposal: id, commit })];
    let mayHaveHappened = wasSent;
    const send: CallOn<proto.Header> = (link, maxLagMs) =>
      link.unary('CommitProposal', request, proto.Header, maxLagMs).catch((error) => {
        mayHaveHappened ||= ruleFor(kindOf(error)).mayHaveHappened;
        throw error;
      });
    try {
      return await this.#onHomeFirst(id, send);
    } catch (error) {
      if (!(mayHaveHappened && error instanceof ForkwoodError)) throw error;
      // These come from a server and not from the log, which may still get an earlier copy.
      if (!['fork_not_found', 'invalid_argument'].includes(error.code)) {
        throw verdictOrUnknown(error);
      }
      return this.outcome(commit.attempt).catch((verdict) => {
        throw hasCode(verdict, 'not_committed') ? error : verdict;
      });
    }
  }

  /** A server that has lately failed is not waited for, unless no other has the proposal. */
  #onHomeFirst<T>(id: Buffer, call: CallOn<T>): Promise<T> {
    return this.#onEither(id, !this.cluster.isShunned(this.#homeOf(id)), call, {});
  }

  /** Tries the server that sealed the proposal, and any server, in either order. */
  async #onEither<T>(
    id: Buffer,
    homeFirst: boolean,
    call: CallOn<T>,
    routing: Routing,
  ): Promise<T> {
    const home = { ...routing, server: this.#homeOf(id) };
    if (home.server === undefined || routing.server !== undefined) {
      return this.cluster.onFirst(call, routing);
    }
    try {
      return await this.cluster.onFirst(call, homeFirst ? home : routing);
    } catch (earlier) {
      // A server that lacks a proposal has asked all the others, but is not given a secret one.
      const isLost = homeFirst && hasCode(earlier, 'fork_not_found');
      if (isLost || hasCode(earlier, 'stale_base', 'invalid_argument', 'not_committed')) {
        throw earlier;
      }
      return this.cluster.onFirst(call, homeFirst ? routing : home).catch((later) => {
        throw moreTelling(earlier, later);
      });
    }
  }

  /** The server that sealed the proposal, if that is listed and there is a choice. */
  #homeOf(id: Buffer): number | undefined {
    const { servers } = this.cluster;
    const home = servers.find((server) => server.id % 2 ** 16 === id.readUInt16BE());
    return servers.length > 1 ? home?.id : undefined;
  }
}

/** A proposal is lost if its only server cannot be reached, but not if that is merely full. */
function moreTelling(earlier: unknown, later: unknown): unknown {
  const isLost = hasCode(earlier, 'fork_not_found') && hasCode(later, 'unavailable');
  const isFull = hasCode(earlier, 'overloaded') && hasCode(later, 'fork_not_found');
  return isLost || isFull ? earlier : later;
}
