// A fork that moves to another server when its own falls silent, loses it or is drained.

import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { Deferred } from '../batcher.js';
import {
  type Change,
  type Channel,
  Commit,
  type CommitContent,
  type Elsewhere,
  type Recipe,
  refuseCommitsIn,
  Seal,
  unheardRefusal,
} from '../channel.js';
import { untilCutOff } from '../cut-off.js';
import { errorFromWire, ForkwoodError, hasCode, isAboutContent } from '../errors.js';
import * as proto from '../generated/forkwood.js';
import type { Parent, Pipeline } from '../pipeline.js';
import { isRead, PendingOp, Renewal } from '../request.js';
import { Unreachable } from '../transport/failure.js';
import type { Link } from '../transport/link.js';
import type { Tree } from '../types.js';
import { Match } from './match.js';
import { Record } from './record.js';

/** New forks that are made in a row, with no answer between them, before a loss is reported. */
const MAX_REBUILDS = 3;
/** A smaller write is sent sooner than a match that misses is answered. */
const MIN_MATCHED_BYTES = 16 << 10;
/** Calls wait while a fork leaves a drained server, and there may be no other that takes it. */
const LEAVING = { openMs: 500, replayMs: 2000, pauseMs: 5000 };

export interface Spares extends Elsewhere {
  open(parent: Parent): Promise<Pipeline>;
  /** Whether there is another server to turn to while one is silent. */
  hasOthers(): boolean;
  /** Whether only the server that sealed this proposal has it. */
  isSecret(proposal: Buffer): boolean;
}

type Job = PendingOp | Match | Seal | Commit | 'close' | 'leave' | (() => void);

interface Spare {
  pipeline: Pipeline;
  record: Record;
  /** The record's length when it was replayed. */
  replayed: number;
}

export class Replayer implements Channel {
  inDoubt = false;

  #current: Pipeline;
  /** Why `#current` is of no more use. Its answers are then ignored. */
  #loss: ForkwoodError | undefined;
  /** It starts again at each seal. */
  #record: Record;
  /** What `#current` has and has not answered, with any seal last. A set keeps its order. */
  readonly #forwarded = new Set<PendingOp | Seal>();
  /** A job that is no operation, and what came after it. Only a seal waits for no answer. */
  readonly #held: Job[] = [];
  #trees: readonly Tree[] = [];
  /** It doubles with each miss, so a block that was not published costs few of them. */
  #minMatchedBytes = Number.POSITIVE_INFINITY;
  /** Whether the first of `#held` has started. */
  #isBusy = false;
  /** Set while an attempt to commit waits for its verdict. Asks another server for it. */
  #askAnother: (() => void) | undefined;
  /** The attempt that the caller has read, until a commit has ended with a verdict. */
  #kept: Buffer | undefined;
  #rebuilding: Promise<void> | undefined;
  #rebuildsInARow = 0;
  #staysUntilMs = 0;
  /** Why it runs nothing more. It may still owe the verdict on a commit. */
  #gone: ForkwoodError | undefined;
  #won: proto.Header | undefined;
  readonly #end = new Deferred<void>();

  constructor(
    first: Pipeline,
    private readonly spares: Spares,
    readonly base = first.base,
  ) {
    this.#current = first;
    this.#record = new Record(first.proposal);
    first.link.health.onSilence.add(this.#onSilence);
  }

  get id(): Buffer {
    return this.#current.id;
  }

  get proposal(): proto.Proposal | undefined {
    return this.#record.parent;
  }

  get link(): Link {
    return this.#current.link;
  }

  get attempt(): Buffer {
    return this.#kept ?? this.#current.attempt;
  }

  get ended(): Promise<void> {
    return this.#end.promise;
  }

  keepAttempt(): void {
    // The attempt of a fork that was given up may be barred.
    this.#kept ??= this.#loss && !this.inDoubt && !this.#gone ? randomBytes(16) : this.attempt;
  }

  expectPublished(trees: readonly Tree[]): void {
    [this.#trees, this.#minMatchedBytes] = [trees, MIN_MATCHED_BYTES];
  }

  submit(op: PendingOp): void {
    this.#leaveIfDrained();
    const last = this.#held.at(-1);
    if (last instanceof Match && last.add(op)) return;
    if (op.kind === 'write' && op.bytes.length >= this.#minMatchedBytes) {
      this.#held.push(new Match(op));
      this.#startHeld();
    } else if (last) this.#held.push(op);
    else this.#forward(op);
  }

  recipe(): Promise<Recipe> {
    return new Promise((resolve, reject) => {
      this.#held.push(() => (this.#gone ? reject(this.#gone) : resolve(this.#record.recipe())));
      this.#startHeld();
    });
  }

  seal(seal: Seal): void {
    this.#leaveIfDrained();
    this.#minMatchedBytes = Number.POSITIVE_INFINITY;
    this.#held.push(seal);
    this.#startHeld();
  }

  commit(content: CommitContent, trustsIn: Change[]): Promise<proto.Header> {
    const commit = new Commit(content, trustsIn);
    this.#held.push(commit);
    this.#startHeld();
    return commit.promise;
  }

  close(): Promise<void> {
    this.#held.push('close');
    this.#startHeld();
    return this.ended;
  }

  #forward(op: PendingOp | Seal): void {
    if (this.#gone) {
      op.reject(this.#gone);
      return;
    }
    this.#forwarded.add(op);
    if (this.#loss) this.#lose(this.#loss);
    else this.#send(op);
    if (this.link.health.isSilent) this.#onSilence();
  }

  #send(op: PendingOp | Seal): void {
    const pipeline = this.#current;
    const counts = () => pipeline === this.#current && !this.#loss && this.#forwarded.has(op);
    const reject = (error: unknown) => counts() && this.#lose(error as ForkwoodError);
    if (op instanceof Seal) {
      void this.#sendSeal(op, counts, reject);
      return;
    }
    const settle = (answer: proto.Answer) => {
      const error = answer.answer?.$case === 'error' ? answer.answer.value : undefined;
      if (error?.code === proto.ErrorCode.FORK_NOT_FOUND) reject(errorFromWire(error));
      if (!counts()) return;
      this.#forwarded.delete(op);
      this.#rebuildsInARow = 0;
      this.#record.note(op, answer);
      if (answer.answer?.$case === 'leafBlock') {
        // A fork of a proposal may have been rebuilt on a later block.
        const found = answer.answer.value;
        found.numbers = found.numbers.map((block) => (block > this.base.number ? -1 : block));
      }
      op.settle(answer);
      if (op.refusal) this.#endIfLacking(op);
      this.#startHeld();
    };
    const { bytes, isRenewal, publish } = op;
    const [failsAlone, isIgnored] = [isRead(op.kind) && !this.inDoubt, () => !counts()];
    pipeline.submit({ bytes, isRenewal, failsAlone, publish, isIgnored, settle, reject });
  }

  /** Nothing runs behind a change that has failed for anything but its content. */
  #endIfLacking({ kind, refusal }: PendingOp): void {
    if (isRead(kind) || kind === 'publish' || isAboutContent(refusal)) return;
    this.#gone ??= new ForkwoodError('fork_not_found', `a change failed: ${refusal?.message}`);
    if (this.inDoubt) this.#rejectForwarded(this.#gone);
    else void this.#finish(this.#gone);
  }

  /** A proposal that an abandoned fork has sealed is known to nobody, and ends with its lease. */
  async #sendSeal(seal: Seal, counts: () => boolean, lose: (why: unknown) => void): Promise<void> {
    // The answers of a fork that was given up are ignored, and a refusal may be among them.
    const ignored: Change = {
      get refusal() {
        return counts() ? undefined : new Error('its fork was given up');
      },
    };
    const attempt = new Seal([...seal.trustsIn, ignored]);
    this.#current.seal(attempt);
    const sealed = await attempt.promise.catch((error: ForkwoodError) => error);
    if (hasCode(sealed, 'fork_not_found')) lose(sealed);
    if (!counts()) return;
    this.#forwarded.delete(seal);
    this.#rebuildsInARow = 0;
    if (sealed instanceof Error) seal.reject(sealed);
    else {
      this.#record = new Record(sealed);
      seal.resolve(sealed);
    }
  }

  #run(job: Job): Promise<unknown> {
    if (job === 'close') return this.#finish(new ForkwoodError('fork_not_found', 'it was closed'));
    if (job === 'leave') return this.#leave();
    if (typeof job === 'function') return Promise.resolve(job());
    if (job instanceof Match) return this.#match(job);
    if (job instanceof Commit) return this.#commit(job).then(job.resolve, job.reject);
    this.#forward(job);
    return job.promise.catch(() => {});
  }

  #leaveIfDrained(): void {
    if (!this.#isDueToLeave || this.#held.includes('leave')) return;
    this.#held.push('leave');
    this.#startHeld();
  }

  get #isDueToLeave(): boolean {
    if (!this.#current.isDrained || performance.now() < this.#staysUntilMs) return false;
    const { parent, isPublished } = this.#record;
    // Validators wait for the server that has published the block.
    if (isPublished || (parent && this.spares.isSecret(parent.id))) return false;
    return !this.#gone && !this.#loss && !this.inDoubt && this.spares.hasOthers();
  }

  /** Whatever fails here leaves the fork where it is. */
  async #leave(): Promise<void> {
    if (!this.#isDueToLeave) return;
    this.#staysUntilMs = performance.now() + LEAVING.pauseMs;
    const within = (ms: number, work: Promise<unknown>) =>
      Promise.race([
        work.then(
          () => true,
          () => false,
        ),
        sleep(ms, false, { ref: false }),
      ]);
    const opened = openAgain(this.spares, this.base, this.#record.parent);
    const isReady =
      (await within(LEAVING.openMs, opened)) &&
      (await within(LEAVING.replayMs, this.#record.replay(await opened)));
    if (isReady && !this.#gone) this.#moveTo(await opened);
    else
      opened.then(
        (late) => late.close(),
        () => {},
      );
  }

  async #match(match: Match): Promise<void> {
    const kinds = this.#trees.map(({ kind }) => kind);
    const hasher = await this.#record.hasher(kinds, this.base);
    if (await match.run(this.#trees, hasher, (op) => this.#forward(op))) return;
    this.#minMatchedBytes = Math.max(this.#minMatchedBytes, 2 * match.bytes);
  }

  #startHeld(): void {
    const [job] = this.#held;
    if (!job || this.#isBusy) return;
    const [oldest] = this.#forwarded;
    // A renewal waits out any outage, so no job may wait for it.
    if (oldest instanceof Renewal && this.#forwarded.delete(oldest)) {
      oldest.reject(new ForkwoodError('unavailable', 'a call has taken its place'));
    }
    if (this.#forwarded.size > 0 && !(job instanceof Seal)) return;
    this.#isBusy = true;
    void this.#run(job).then(() => {
      this.#held.shift();
      const next = this.#held.findIndex((held) => !(held instanceof PendingOp));
      const ops = this.#held.splice(0, next < 0 ? this.#held.length : next);
      for (const op of ops) this.#forward(op as PendingOp);
      this.#isBusy = false;
      this.#startHeld();
    });
  }

  /** Tries on a new fork only once the log has barred the old one's attempt, or never got it. */
  async #commit({ content, trustsIn }: Commit): Promise<proto.Header> {
    for (let tries = 0; !this.#won; tries++) {
      while (this.#loss && !this.#gone && !this.inDoubt) await this.#rebuild();
      if (this.#gone && !this.inDoubt) throw unheardRefusal('commit', trustsIn) ?? this.#gone;
      try {
        this.#won = await this.#verdict(content, trustsIn);
        this.inDoubt = false;
        void this.#finish(
          new ForkwoodError('fork_not_found', `it became block ${this.#won.number}`),
        );
      } catch (error) {
        this.inDoubt = hasCode(error, 'outcome_unknown');
        if (hasCode(error, 'fork_not_found')) this.#loss = error;
        const mayRetry =
          hasCode(error, 'fork_not_found') || (hasCode(error, 'not_committed') && !this.#kept);
        if (this.inDoubt) throw error;
        if (this.#gone) void this.#finish(this.#gone);
        if (mayRetry && tries < MAX_REBUILDS) continue;
        if (this.#kept) refuseCommitsIn(this.#held, error, 1);
        this.#kept = undefined;
        if (hasCode(error, 'fork_not_found')) void this.#finish(error);
        throw error;
      } finally {
        this.#askAnother = undefined;
      }
    }
    return this.#won;
  }

  /** One attempt's verdict: from the fork's server, or from any other if that is silent or cut off. */
  #verdict(content: CommitContent, trustsIn: Change[]): Promise<proto.Header> {
    const { attempt } = this;
    this.#current.attempt = attempt;
    const verdict = new Deferred<proto.Header>();
    this.#current.commit(content, trustsIn).then(verdict.resolve, verdict.reject);
    const askAnother = () =>
      this.spares.outcome(attempt).then(verdict.resolve, (error) => {
        if (this.#askAnother !== askAnother || hasCode(error, 'outcome_unknown')) return;
        this.#loss = new ForkwoodError('fork_not_found', 'its server fell silent');
        verdict.reject(error);
      });
    this.#askAnother = askAnother;
    if (this.link.health.isSilent) this.#onSilence();
    const isWaiting = () => this.#askAnother === askAnother && this.spares.hasOthers();
    void untilCutOff(this.link, this.spares, isWaiting, this.link.settings.livenessMs).then(() =>
      isWaiting() ? askAnother() : undefined,
    );
    return verdict.promise;
  }

  readonly #onSilence = (): void => {
    if (!this.spares.hasOthers()) return;
    if (this.#askAnother) this.#askAnother();
    else if (this.#forwarded.size > 0 && !this.inDoubt) void this.#rebuild();
  };

  #lose(why: ForkwoodError): void {
    this.#loss = why;
    // A commit may have won, so no second fork may exist. If it has not, one may yet be made.
    const frozen = 'the fork is frozen until the outcome of its commit is known';
    if (this.inDoubt) this.#rejectForwarded(new ForkwoodError('unavailable', frozen));
    else void this.#rebuild();
  }

  #rebuild(): Promise<void> {
    this.#rebuilding ??= this.#makeSpare().then(
      (spare) => {
        this.#rebuilding = undefined;
        this.#take(spare);
      },
      (why: ForkwoodError) => {
        this.#rebuilding = undefined;
        if (!this.#loss || this.inDoubt) return;
        if (this.#rebuildsInARow < MAX_REBUILDS) return void this.#rebuild();
        const { code, reason } = this.#loss;
        const told = `${reason}; a rebuild gave ${why.message}`;
        // The old fork has not been given up, so the next call tries it again.
        const isKept = this.#loss === this.#current.outage && why.code !== 'corrupt';
        const hope = isKept ? new ForkwoodError('unavailable', told) : why;
        if (!this.#mayReturnAfter(hope)) return void this.#finish(new ForkwoodError(code, told));
        if (isKept) this.#loss = undefined;
        this.#rebuildsInARow = 0;
        this.#rejectForwarded(new ForkwoodError(hope.code, told));
      },
    );
    return this.#rebuilding;
  }

  /** The fork is not lost while it has missed only reads, and only for want of a server. */
  #mayReturnAfter(notRebuilt: ForkwoodError): boolean {
    return (
      (notRebuilt instanceof Unreachable || hasCode(notRebuilt, 'unavailable', 'overloaded')) &&
      !(this.#isBusy && this.#held[0] instanceof Commit) &&
      [...this.#forwarded].every((op) => op instanceof PendingOp && isRead(op.kind))
    );
  }

  async #makeSpare(): Promise<Spare> {
    if (this.#loss && this.#rebuildsInARow++ >= MAX_REBUILDS) {
      throw new ForkwoodError('unavailable', 'each new fork was lost too');
    }
    const record = this.#record;
    const pipeline = await openAgain(this.spares, this.base, record.parent);
    try {
      const replayed = record.length;
      await record.replay(pipeline);
      return { pipeline, record, replayed };
    } catch (error) {
      void pipeline.close();
      // Its server may only lack its holders for now.
      throw hasCode(error, 'fork_not_found')
        ? new ForkwoodError('unavailable', error.reason)
        : error;
    }
  }

  /** Goes on with the spare, unless the old fork has answered first. */
  #take({ pipeline, record, replayed }: Spare): void {
    const isFree = !this.#gone && !this.inDoubt && !this.#askAnother && !this.#won;
    const isNeeded = this.#loss || this.link.health.isSilent;
    if (!isFree || !isNeeded || record !== this.#record || replayed < record.length) {
      void pipeline.close();
      if (isFree && isNeeded) void this.#rebuild();
      return;
    }
    this.#moveTo(pipeline);
  }

  #moveTo(pipeline: Pipeline): void {
    this.link.health.onSilence.delete(this.#onSilence);
    void this.#current.close();
    [this.#current, this.#loss] = [pipeline, undefined];
    this.link.health.onSilence.add(this.#onSilence);
    for (const op of this.#forwarded) this.#send(op);
  }

  #rejectForwarded(why: ForkwoodError): void {
    const failed = [...this.#forwarded];
    this.#forwarded.clear();
    for (const op of failed) op.reject(why);
    for (const op of failed) if (op instanceof PendingOp && !this.#gone) this.#endIfLacking(op);
    this.#startHeld();
  }

  async #finish(why: ForkwoodError): Promise<void> {
    this.#gone ??= why;
    this.link.health.onSilence.delete(this.#onSilence);
    this.#rejectForwarded(why);
    const closed = this.#current.close();
    if (!this.link.health.isSilent) await closed;
    this.#end.resolve();
  }
}

/** Opens an empty fork of `parent`, or else of `base`, and checks that it is the same state. */
export async function openAgain(
  spares: Spares,
  base: proto.Header,
  parent: proto.Proposal | undefined,
): Promise<Pipeline> {
  const pipeline = await spares.open(parent ? { proposal: parent.id } : { block: base.number });
  const isSame = parent
    ? isDeepStrictEqual(pipeline.proposal?.trees, parent.trees)
    : isDeepStrictEqual(pipeline.base, base);
  if (isSame && pipeline.base.number >= base.number) return pipeline;
  void pipeline.close();
  throw isSame
    ? new ForkwoodError('unavailable', `its new server lacks block ${base.number}`)
    : new ForkwoodError('corrupt', 'its base is not the one that was forked');
}
