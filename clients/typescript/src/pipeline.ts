// The loop behind a fork: numbers its requests, matches the responses, resumes a broken stream,
// and settles a commit whose reply is lost.

import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  type Change,
  type Channel,
  Commit,
  type CommitContent,
  type Elsewhere,
  refuseCommitsIn,
  Seal,
  unheardRefusal,
} from './channel.js';
import { untilCutOff } from './cut-off.js';
import { errorFromWire, ForkwoodError, hasCode } from './errors.js';
import * as proto from './generated/forkwood.js';
import { invalid } from './input.js';
import { enqueue, Request, type Submission } from './request.js';
import type { Call } from './transport/call.js';
import { decode, encode } from './transport/codec.js';
import { kindOf, ruleFor, Unreachable } from './transport/failure.js';
import type { Link } from './transport/link.js';

/** Unanswered requests, and their bytes, beyond which jobs wait in the queue. */
const WINDOW_REQUESTS = 256;
const WINDOW_BYTES = 4 << 20;
/** The server keeps a response until it hears of it, so a large one is acknowledged at once. */
const LARGE_RESPONSE_BYTES = 256 << 10;
const RESUME_PAUSE_MS = 60;
/** The same while only a renewal waits, which may be for a whole outage. */
const IDLE_RESUME_PAUSE_MS = 250;
/** A fork is lost once it has been resumed this often, over this long, with no answer in between. */
const MAX_STALLED_RESUMES = 3;
const MAX_STALL_MS = 30_000;

type Job = Request | Seal | Commit;

/** What a fork opens on. With neither, that is the tip. */
export type Parent = Partial<Pick<proto.Open, 'block' | 'proposal'>>;

interface Attached extends proto.Opened {
  call: Call;
  base: proto.Header;
  /** The last request that has run. */
  lastRun: number;
}

export class Pipeline implements Channel {
  readonly id: Buffer;
  readonly base: proto.Header;
  /** The server would have the next fork go elsewhere. */
  readonly isCrowded: boolean;
  /** Resolves when the server no longer has the fork, or cannot be reached. */
  readonly ended: Promise<void>;
  proposal: proto.Proposal | undefined;
  attempt: Buffer = randomBytes(16);
  inDoubt = false;
  /** As the server's last response said. */
  isDrained = false;
  /** What it has last told the reads that fail alone. */
  outage: ForkwoodError | undefined;

  /** Whether the caller has read `attempt`. */
  #isAttemptKept = false;
  /** Unset while the stream is broken. */
  #call: Call | undefined;
  readonly #queue: (Job | 'close')[] = [];
  /** The last request that was answered. `#unanswered` holds those after it. */
  #acked = 0;
  /** A seal or a commit is always the last: no job starts behind it until it is answered. */
  readonly #unanswered: Job[] = [];
  #unansweredBytes = 0;
  /** Resumes that have brought no answer, as when a request is too large for its link. */
  #stall: { sinceMs: number; resumes: number } | undefined;
  #closing = false;
  #fillIsDue = false;
  #onJob = () => {};
  /** Why there is no fork any more. */
  #gone: ForkwoodError | undefined;
  #won: proto.Header | undefined;

  private constructor(
    readonly link: Link,
    private readonly elsewhere: Elsewhere,
    private readonly resumeToken: Buffer,
    attached: Attached,
  ) {
    ({ call: this.#call, fork: this.id, base: this.base, crowded: this.isCrowded } = attached);
    this.proposal = attached.proposal;
    this.ended = this.#run();
  }

  static async open(
    link: Link,
    parent: Parent,
    elsewhere: Elsewhere,
    maxLagMs?: number,
  ): Promise<Pipeline> {
    if (parent.proposal) link.checkHasProposals();
    // Counted before the wait, so that forks that are opened at once spread too.
    link.forks += 1;
    try {
      const resumeToken = randomBytes(16);
      const attached = await attach(link, { open: { ...parent, resumeToken } }, maxLagMs);
      return new Pipeline(link, elsewhere, resumeToken, attached);
    } catch (error) {
      link.forks -= 1;
      throw error;
    }
  }

  keepAttempt(): void {
    this.#isAttemptKept = true;
  }

  submit(op: Submission): void {
    if (this.#gone) op.reject(this.#gone);
    else enqueue(this.#queue, op);
    // It has no calls of its turn to wait for.
    if (op.isRenewal) this.#fill();
    this.#fillSoon();
  }

  seal(seal: Seal): void {
    if (this.#gone) seal.reject(this.#gone);
    else this.#queue.push(seal);
    this.#fillSoon();
  }

  commit(content: CommitContent, trustsIn: Change[]): Promise<proto.Header> {
    if (this.#gone) return this.#verdictWithoutFork(this.#gone);
    const commit = new Commit(content, trustsIn);
    this.#queue.push(commit);
    this.#fillSoon();
    return commit.promise;
  }

  close(): Promise<void> {
    if (!this.#gone) this.#queue.push('close');
    this.#fillSoon();
    return this.ended;
  }

  #fillSoon(): void {
    if (this.#fillIsDue) return;
    this.#fillIsDue = true;
    process.nextTick(() => {
      this.#fillIsDue = false;
      this.#onJob();
      this.#fill();
    });
  }

  /** Starts as many jobs as the window has room for. */
  #fill(): void {
    if (!this.#call) return;
    for (let job = this.#queue[0]; job && this.#hasRoomFor(job); job = this.#queue[0]) {
      if (job === 'close') {
        // It stays in the queue, to hold back what is behind it.
        this.#closing = true;
        this.#call.finishSending();
        break;
      }
      this.#queue.shift();
      if (job instanceof Commit && this.#refuse(job)) continue;
      if (job instanceof Seal && this.#refuseSeal(job)) continue;
      if (job instanceof Request && this.#refusePublish(job)) continue;
      if (!(job instanceof Commit)) job.acked = this.#acked;
      if (job instanceof Request) this.#unansweredBytes += job.bytes;
      this.#send(job, this.#acked + this.#unanswered.push(job));
      if (job instanceof Commit) void this.#giveUpIfCutOff(job);
    }
    this.#call.unansweredBytes = this.#unansweredBytes;
    this.#call.setWaiting(this.#unanswered.length > 0 || this.#closing);
  }

  /** Rejects a commit that must not be sent. All changes before it have been answered. */
  #refuse(commit: Commit): boolean {
    // To refuse an attempt that is in doubt would pass for its verdict.
    if (this.inDoubt) return false;
    const isUnchecked = commit.content.roots.length > 0 && !this.link.cluster.protocolRevision;
    const refusal =
      unheardRefusal('commit', commit.trustsIn) ??
      (isUnchecked && invalid('servers of release 0.1 would commit without checking the roots'));
    if (!refusal) return false;
    // Its caller may ask about this attempt, which would bar the next.
    this.#endAttempt(commit, refusal);
    return true;
  }

  #endAttempt(commit: Commit, refusal: ForkwoodError): void {
    commit.reject(refusal);
    if (this.#isAttemptKept) refuseCommitsIn(this.#queue, refusal);
    [this.attempt, this.#isAttemptKept] = [randomBytes(16), false];
  }

  #refusalOf(seal: Seal): ForkwoodError | undefined {
    return this.link.refusalOfProposals ?? unheardRefusal('seal', seal.trustsIn);
  }

  #refuseSeal(seal: Seal): boolean {
    const refusal = this.#refusalOf(seal);
    if (refusal) seal.reject(refusal);
    return refusal !== undefined;
  }

  #refusePublish({ publish, ops: [op] }: Request): boolean {
    if (!publish || !op) return false;
    if (op.isIgnored?.()) return true;
    const refusal = unheardRefusal('publish', publish.trustsIn);
    publish.unansweredCopies += 1;
    if (!refusal) return false;
    const value = { code: proto.ErrorCode.INVALID_ARGUMENT, message: refusal.reason };
    op.settle({ answer: { $case: 'error', value } });
    return true;
  }

  #hasRoomFor(job: Job | 'close'): boolean {
    if (job === 'close') return this.#unanswered.length === 0 && !this.#closing;
    // Were a commit to win while the answers before it are lost with the fork, writes that the
    // block holds would have to be reported as failed.
    if (job instanceof Commit) return this.#unanswered.length === 0;
    // A seal that is refused here must not end before the calls that it follows.
    if (job instanceof Seal && this.#refusalOf(job)) return this.#unanswered.length === 0;
    const last = this.#unanswered.at(-1);
    return (
      (!last || last instanceof Request) &&
      this.#unanswered.length < WINDOW_REQUESTS &&
      this.#unansweredBytes < WINDOW_BYTES
    );
  }

  #send(job: Job, seq: number): void {
    const head = { seq, acked: this.#acked };
    if (job instanceof Request && job.publish)
      this.#call?.send([encode(proto.ForkRequest, { seq, acked: job.acked, publish: {} })]);
    else if (job instanceof Request)
      this.#call?.send([encode(proto.ForkRequest, head), ...job.parts]);
    else if (job instanceof Seal)
      this.#call?.send([encode(proto.ForkRequest, { seq, acked: job.acked, seal: {} })]);
    else
      this.#call?.send([
        encode(proto.ForkRequest, {
          ...head,
          commit: { attempt: this.attempt, ...job.content },
        }),
      ]);
  }

  async #run(): Promise<void> {
    let reason: string | undefined;
    while (reason === undefined) {
      try {
        const message = await this.#call?.receive();
        if (this.#unanswered[0] instanceof Commit) reason = await this.#whyStuck(message);
        reason ??= this.#take(message);
      } catch (error) {
        reason = await this.#resume(error as ForkwoodError);
      }
      if (reason === undefined) this.#fill();
    }
    this.#call?.cancel();
    this.#call = undefined;
    this.link.forks -= 1;
    const gone = new ForkwoodError('fork_not_found', reason);
    this.#gone = gone;
    this.inDoubt ||= this.#unanswered.at(-1) instanceof Commit;
    for (const job of [...this.#unanswered.splice(0), ...this.#queue.splice(0)]) {
      if (job instanceof Request || job instanceof Seal) job.reject(gone);
      if (job instanceof Commit) this.#verdictWithoutFork(gone).then(job.resolve, job.reject);
    }
  }

  /** Takes one response, and says why if the fork has ended with it. */
  #take(message: Buffer | undefined): string | undefined {
    if (!message && this.#closing) return 'it was closed';
    if (!message) throw new Unreachable('cut', 'the server ended the stream');
    const {
      seq,
      answers,
      draining,
      verdict: { verdict } = {},
      sealed: { sealed } = {},
    } = decode(proto.ForkResponse, message);
    this.isDrained = draining;
    const [job] = this.#unanswered;
    const misfit = () => new ForkwoodError('unavailable', 'a response fits no request');
    if (!job || seq !== this.#acked + 1) throw misfit();
    if (job instanceof Request) {
      if (!job.settle(answers)) throw misfit();
      this.#unansweredBytes -= job.bytes;
    } else if (job instanceof Seal) {
      if (!sealed) throw misfit();
      this.#takeSealed(job, sealed);
    } else {
      if (!verdict) throw misfit();
      this.#takeVerdict(job, verdict);
    }
    this.#unanswered.shift();
    this.#acked = seq;
    this.#stall = undefined;
    if (message.length > LARGE_RESPONSE_BYTES)
      this.#call?.send([encode(proto.ForkRequest, { acked: seq })]);
    return this.#won && `it became block ${this.#won.number}`;
  }

  #takeSealed(seal: Seal, sealed: NonNullable<proto.Sealed['sealed']>): void {
    if (sealed.$case !== 'error') {
      this.proposal = sealed.value;
      seal.resolve(sealed.value);
    } else if (sealed.value.code === proto.ErrorCode.INVALID_ARGUMENT && seal.acked < this.#acked) {
      // It begins again behind all the answers, and so ends as if it had waited for them.
      this.#queue.unshift(seal);
    } else seal.reject(errorFromWire(sealed.value));
  }

  #takeVerdict(commit: Commit, verdict: NonNullable<proto.Verdict['verdict']>): void {
    if (verdict.$case === 'block') {
      this.inDoubt = false;
      this.#won = verdict.value;
      commit.resolve(verdict.value);
    } else {
      const error = errorFromWire(verdict.value);
      this.inDoubt = error.code === 'outcome_unknown';
      if (this.inDoubt) commit.reject(error);
      else this.#endAttempt(commit, error);
    }
  }

  /**
   * Gives the fork up if its server cannot tell a commit's outcome though the others can, as when
   * its disk hangs. To ask them bars the attempt, so a commit that is merely slow is left alone:
   * they are asked only once the tip has moved, or if its server is still cut off at a repeat.
   */
  async #whyStuck(message: Buffer | undefined): Promise<string | undefined> {
    const verdict = message && decode(proto.ForkResponse, message).verdict?.verdict;
    const error = verdict?.$case === 'error' ? errorFromWire(verdict.value) : undefined;
    if (error?.code !== 'outcome_unknown') return undefined;
    const { health, settings } = this.link;
    health.shun(ruleFor(error.code).shun);
    const asked = this.elsewhere.tip().catch(() => undefined);
    const tip = await Promise.race([asked, sleep(settings.livenessMs, undefined)]);
    // A server that gave the tip is forgiven, and is not stuck.
    if (!tip || !health.isShunned) return undefined;
    const isCutOff = () =>
      this.link.unary('Tip', [], proto.Header).then(
        () => false,
        () => true,
      );
    const isStuck = tip.number !== this.base.number || (this.inDoubt && (await isCutOff()));
    return isStuck ? `its server is stuck: ${error.reason}` : undefined;
  }

  async #giveUpIfCutOff(commit: Commit): Promise<void> {
    const isWaiting = () => this.#unanswered[0] === commit;
    const borneMs = Math.max(this.link.settings.resumeMs, this.link.settings.livenessMs);
    const loss = await untilCutOff(this.link, this.elsewhere, isWaiting, borneMs);
    if (loss) this.#call?.cancel(loss);
  }

  /** Takes the fork up on a new stream, or says why it is lost. */
  async #resume(first: ForkwoodError): Promise<string | undefined> {
    this.#call?.cancel();
    this.#call = undefined;
    this.#closing = false;
    if (!this.#unanswered.every(isRenewal)) {
      this.#stall ??= { sinceMs: performance.now(), resumes: 0 };
      const { sinceMs, resumes } = this.#stall;
      if (resumes >= MAX_STALLED_RESUMES && performance.now() - sinceMs > MAX_STALL_MS) {
        return `one request was broken off ${resumes + 1} times, last with "${first.reason}"; on a slow link, split it`;
      }
      this.#stall.resumes += 1;
    }
    let failure = first;
    const leaseEndMs = performance.now() + (this.link.cluster.leaseMs ?? 0);
    const { resumeMs, livenessMs } = this.link.settings;
    const isIdle = () => this.#unanswered.every(isRenewal) && this.#queue.every(isRenewal);
    for (let waitedMs = 0; waitedMs <= resumeMs && ruleFor(kindOf(failure)).resumes; ) {
      // An idle fork waits for its next use, by when the network may well be back.
      while (this.#unanswered.length + this.#queue.length === 0) {
        await this.#untilJob();
      }
      const [startedMs, wasIdle] = [performance.now(), isIdle()];
      if (waitedMs > 0) await sleep(RESUME_PAUSE_MS * (0.5 + Math.random()));
      try {
        const resume = {
          acked: this.#acked,
          resume: { fork: this.id, resumeToken: this.resumeToken },
        };
        const { call, lastRun } = await attach(this.link, resume);
        this.#call = call;
        for (const [at, job] of this.#unanswered.entries()) {
          if (this.#acked + 1 + at > lastRun) this.#send(job, this.#acked + 1 + at);
        }
        return undefined;
      } catch (error) {
        if (wasIdle && mayPass(error as ForkwoodError)) {
          if (isIdle()) await this.#untilJob(IDLE_RESUME_PAUSE_MS);
          continue;
        }
        failure = error as ForkwoodError;
      }
      // A try that took longer than any dial does was itself paused.
      waitedMs += Math.min(performance.now() - startedMs, 2 * livenessMs + 1000);
      const mayBeThere = mayPass(failure) && performance.now() < leaseEndMs;
      if (waitedMs > resumeMs && mayBeThere && this.#failReadsAlone(failure)) waitedMs = 0;
    }
    if (failure instanceof Unreachable) this.link.health.shun(ruleFor(failure.kind).shun);
    return failure.reason ?? String(failure);
  }

  /** False unless only such reads wait. They keep their places, since they may have arrived. */
  #failReadsAlone(failure: ForkwoodError): boolean {
    const jobs = [...this.#unanswered, ...this.#queue];
    if (!jobs.every((job) => job instanceof Request)) return false;
    if (!jobs.every(({ ops }) => ops.every((op) => op.isRenewal || op.failsAlone))) return false;
    if (failure instanceof Unreachable) this.link.health.shun(ruleFor(failure.kind).shun);
    this.outage = new ForkwoodError('fork_not_found', failure.reason);
    for (const { ops } of jobs) {
      for (const [at, op] of ops.entries()) {
        if (op.isRenewal) continue;
        ops[at] = { bytes: op.bytes, isRenewal: true, settle() {}, reject() {} };
        op.reject(this.outage);
      }
    }
    return true;
  }

  #untilJob(timeoutMs?: number): Promise<void> {
    return new Promise((resolve) => {
      this.#onJob = resolve;
      if (timeoutMs) setTimeout(resolve, timeoutMs).unref();
    });
  }

  async #verdictWithoutFork(gone: ForkwoodError): Promise<proto.Header> {
    if (this.#won) return this.#won;
    if (!this.inDoubt) throw gone;
    try {
      this.#won = await this.elsewhere.outcome(this.attempt);
      this.inDoubt = false;
      return this.#won;
    } catch (error) {
      // A refusal is the verdict on one attempt, and the next finds no fork.
      this.inDoubt = hasCode(error, 'outcome_unknown');
      throw hasCode(error, 'not_committed') ? gone : error;
    }
  }
}

function isRenewal(job: Job | 'close'): boolean {
  return job instanceof Request && job.ops.every((op) => op.isRenewal);
}

/** Whether the fork may still be there. A certificate that has expired may be renewed in time. */
function mayPass(failure: ForkwoodError): boolean {
  return ruleFor(kindOf(failure)).resumes || kindOf(failure) === 'distrusted';
}

/** Starts a fork's stream. */
async function attach(
  link: Link,
  first: proto.DeepPartial<proto.ForkRequest>,
  maxLagMs?: number,
): Promise<Attached> {
  const call = await link.call('Fork', maxLagMs, first.resume !== undefined);
  call.send([encode(proto.ForkRequest, first)]);
  try {
    const { seq, opened } = decode(proto.ForkResponse, await call.expect());
    if (!opened?.base) throw new Unreachable('cut', 'the fork did not open');
    return { ...opened, call, base: opened.base, lastRun: seq };
  } catch (error) {
    call.cancel();
    throw error;
  }
}
