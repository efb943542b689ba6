// The calls about a proposal.

import type { CommitContent } from './channel.js';
import { untilCutOff } from './cut-off.js';
import { Doubts } from './doubts.js';
import { ForkwoodError, hasCode } from './errors.js';
import * as proto from './generated/forkwood.js';
import { homesOf, onHolder } from './homes.js';
import type { CallOn, Cluster, Routing } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import { kindOf, ruleFor, verdictOrUnknown } from './transport/failure.js';

/** One that is forgotten is still found, a round trip later. */
const REMEMBERED_SECRETS = 256;

export class Proposals {
  /** In hex, those that this client has sealed and not published, the oldest first. */
  readonly #secrets = new Set<string>();
  /** For each proposal, how many of its publishes may have happened without a caller knowing. */
  readonly #unsurePublishes = new Map<string, number>();
  readonly #inDoubt = new Doubts((attempt) => this.outcome(attempt));

  constructor(
    private readonly cluster: Cluster,
    private readonly outcome: (attempt: Buffer) => Promise<proto.Header>,
  ) {}

  isSecret(id: Buffer): boolean {
    return this.#secrets.has(id.toString('hex'));
  }

  noteSealed(id: Buffer): void {
    this.#secrets.add(id.toString('hex'));
    for (const oldest of this.#secrets) {
      if (this.#secrets.size <= REMEMBERED_SECRETS) break;
      this.#secrets.delete(oldest);
    }
  }

  /** A published proposal is opened or read wherever a block would be, so its readers spread out. */
  onReader<T>(id: Buffer, call: CallOn<T>, routing: Routing = {}): Promise<T> {
    return onHolder(this.cluster, id, this.isSecret(id), call, routing);
  }

  /** Like `onReader`, but a committed proposal's id names its block while an archive has that. */
  async onReaderOrArchive<T>(id: Buffer, call: CallOn<T>, routing: Routing): Promise<T> {
    try {
      return await this.onReader(id, call, routing);
    } catch (error) {
      const mayBeArchived =
        hasCode(error, 'fork_not_found', 'block_pruned') && routing.server === undefined;
      const found = mayBeArchived && (await this.#onArchives(id, call));
      if (!found) throw error;
      return found.answer;
    }
  }

  /** Nothing if the proposal is not committed, or no archive has its block. */
  async #onArchives<T>(id: Buffer, call: CallOn<T>): Promise<{ answer: T } | undefined> {
    const described = await this.cluster.onFirst(describe(id)).catch(() => undefined);
    if (described?.block === undefined) return undefined;
    const asOfItsBlock: CallOn<T> = (link, maxLagMs) =>
      call(link, maxLagMs).catch((error) => {
        throw hasCode(error, 'fork_not_found')
          ? new ForkwoodError('block_pruned', error.reason)
          : error;
      });
    return this.cluster.archives.onAny(asOfItsBlock).catch((error) => {
      if (!hasCode(error, 'block_pruned')) throw error;
      return undefined;
    });
  }

  get(id: Buffer): Promise<proto.Proposal> {
    return onHolder(this.cluster, id, true, describe(id));
  }

  async publish(id: Buffer): Promise<void> {
    const sent = new Sent('PublishProposal', encode(proto.ProposalId, { id }), proto.Empty);
    const name = id.toString('hex');
    const unsure = this.#unsurePublishes;
    unsure.set(name, (unsure.get(name) ?? 0) + 1);
    await onHolder(this.cluster, id, true, sent.call).catch((error) => {
      if (!sent.mayHaveHappened) {
        const others = (unsure.get(name) ?? 1) - 1;
        if (others > 0) unsure.set(name, others);
        else unsure.delete(name);
        // That the proposal is lost, or can never be published, is true either way.
        const mayPass = hasCode(error, 'unavailable') || hasCode(error, 'overloaded');
        if (others === 0 || !mayPass) throw error;
      }
      // No log decides this, so no refusal says what became of an earlier copy or call.
      throw error instanceof ForkwoodError
        ? new ForkwoodError('outcome_unknown', error.reason)
        : error;
    });
    unsure.delete(name);
    this.#secrets.delete(name);
  }

  async release(id: Buffer): Promise<void> {
    this.#secrets.delete(id.toString('hex'));
    const { call } = new Sent('ReleaseProposal', encode(proto.ProposalId, { id }), proto.Empty);
    const homes = homesOf(this.cluster, id);
    const release = (server?: number) => this.cluster.onFirst(call, { server, change: 'new' });
    await (homes.length > 0 ? Promise.all(homes.map(release)) : release());
  }

  async commit(id: Buffer, content: CommitContent, squash: boolean): Promise<proto.Header> {
    const request = (attempt?: Buffer) =>
      encode(proto.CommitProposalRequest, {
        proposal: id,
        commit: { attempt, ...content },
        squash,
      });
    const send = (attempt: Buffer, wasSent: boolean) =>
      this.#attemptCommit(
        id,
        attempt,
        new Sent('CommitProposal', request(attempt), proto.Header, wasSent),
      );
    const block = await this.#inDoubt.settle(Buffer.from(request()).toString('hex'), send);
    this.#secrets.delete(id.toString('hex'));
    return block;
  }

  async #attemptCommit(
    id: Buffer,
    attempt: Buffer,
    sent: Sent<proto.Header>,
  ): Promise<proto.Header> {
    try {
      // Unless it is a secret, the others can commit it when this server cannot.
      const call = this.isSecret(id) ? sent.call : this.#unlessCutOff(sent.call);
      return await onHolder(this.cluster, id, true, call);
    } catch (error) {
      if (!(sent.mayHaveHappened && error instanceof ForkwoodError)) throw error;
      // These come from a server and not from the log, which may still get an earlier copy.
      if (!['fork_not_found', 'invalid_argument'].includes(error.code)) {
        throw verdictOrUnknown(error);
      }
      return this.outcome(attempt).catch((verdict) => {
        throw hasCode(verdict, 'not_committed') ? error : verdict;
      });
    }
  }

  #unlessCutOff<T>(call: CallOn<T>): CallOn<T> {
    const tip = (routing?: Routing) =>
      this.cluster.onFirst((link, lagMs) => link.unary('Tip', [], proto.Header, lagMs), routing);
    return (link, maxLagMs) =>
      new Promise((resolve, reject) => {
        let isWaiting = true;
        void call(link, maxLagMs)
          .then(resolve, reject)
          .finally(() => {
            isWaiting = false;
          });
        void untilCutOff(link, { tip }, () => isWaiting, link.settings.livenessMs).then(
          (loss) => loss && reject(new ForkwoodError('outcome_unknown', loss.reason)),
        );
      });
  }
}

function describe(id: Buffer): CallOn<proto.Proposal> {
  const request = [encode(proto.ProposalId, { id })];
  return (link, maxLagMs) => link.unary('GetProposal', request, proto.Proposal, maxLagMs);
}

/** A change that is tried on several servers, some of them at once. */
class Sent<T> {
  /** A try counts from its start until its failure says that it changed nothing. */
  #tries: number;

  constructor(
    private readonly method: string,
    private readonly request: Uint8Array,
    private readonly reply: proto.MessageFns<T>,
    wasSent = false,
  ) {
    this.#tries = Number(wasSent);
  }

  get mayHaveHappened(): boolean {
    return this.#tries > 0;
  }

  readonly call: CallOn<T> = (link, maxLagMs) => {
    this.#tries += 1;
    return link.unary(this.method, [this.request], this.reply, maxLagMs).catch((error) => {
      if (!ruleFor(kindOf(error)).mayHaveHappened) this.#tries -= 1;
      throw error;
    });
  };
}
