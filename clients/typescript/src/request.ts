// Operations on their way to a server, and how many of them one request may hold.

import { Refusable } from './batcher.js';
import { errorFromWire, ForkwoodError, isAboutContent } from './errors.js';
import { FIELD_BYTES } from './field.js';
import * as proto from './generated/forkwood.js';
import { decode, encode } from './transport/codec.js';

export type Op = NonNullable<proto.DeepPartial<proto.Op>['op']>;
export type Answer = NonNullable<proto.Answer['answer']>;

const MAX_OPS = 1024;
/** The server's limit, less room for the request's other fields. */
const MAX_OP_BYTES = (128 << 20) - 1024;
const MAX_INSERTED_ITEMS = 1 << 16;
const MAX_LOOKUPS = 1 << 21;
/**
 * Operations share a request up to this size, so that no answer waits behind much work. It also
 * keeps a shared request far below the limits above.
 */
const SHARED_REQUEST_BYTES = 32 << 10;

/** An operation as a pipeline sees it. */
export interface Submission {
  readonly bytes: Uint8Array;
  /** The client makes it by itself, so it is no reason to give a fork up. */
  readonly isRenewal?: boolean;
  /** A read whose caller may come back to the fork, so an outage fails it and keeps that. */
  readonly failsAlone?: boolean;
  /** Set if it is one. */
  readonly publish?: Publish;
  /** Whether nobody takes its fork's answers any more, though a refusal may be among them. */
  isIgnored?(): boolean;
  settle(answer: proto.Answer): void;
  reject(error: unknown): void;
}

/** Encoded at once, so that the caller may reuse its buffers. */
export class PendingOp extends Refusable<Answer> implements Submission {
  readonly kind: Op['$case'];
  /** As a repeated field, which both kinds of request number alike: such parts can be joined. */
  readonly bytes: Uint8Array;
  readonly isRenewal: boolean = false;
  readonly publish?: Publish;

  constructor(op: Op) {
    super();
    this.kind = op.$case;
    if (op.$case === 'insert')
      limit('inserted items', fields(op.value?.items?.keys), MAX_INSERTED_ITEMS);
    if (op.$case === 'find') limit('look-ups', fields(op.value?.values), MAX_LOOKUPS);
    if (op.$case === 'leafBlock') limit('look-ups', op.value?.indices?.length ?? 0, MAX_LOOKUPS);
    this.bytes = encode(proto.ReadRequest, { ops: [{ op }] });
    limit('bytes', this.bytes.length, MAX_OP_BYTES);
  }

  settle({ answer }: proto.Answer): void {
    if (answer && answer.$case !== 'error') {
      this.resolve(answer);
      return;
    }
    const unknown = () => new ForkwoodError('unavailable', 'an answer of an unknown kind');
    this.reject(answer ? errorFromWire(answer.value) : unknown());
  }
}

export class Renewal extends PendingOp {
  override readonly isRenewal = true;

  constructor() {
    super({ $case: 'sizes', value: {} });
  }
}

/** It outlasts its fork, so it travels alone, and is refused like a seal. */
export class Publish extends PendingOp {
  override readonly publish = this;
  /** The forks that were sent it, and have not answered. */
  unansweredCopies = 0;

  /** `trustsIn` has the changes that its caller could not yet know to be refused. */
  constructor(readonly trustsIn: { readonly refusal: Error | undefined }[]) {
    super({ $case: 'publish', value: {} });
  }

  override settle(answer: proto.Answer): void {
    this.unansweredCopies -= 1;
    super.settle(answer);
  }

  protected override toldOf(failure: Error): Error {
    if (this.unansweredCopies === 0 || isAboutContent(failure)) return failure;
    return new ForkwoodError('outcome_unknown', (failure as ForkwoodError).reason);
  }
}

export function decodeOp({ bytes }: { bytes: Uint8Array }): NonNullable<proto.Op['op']> {
  const message = Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
  return decode(proto.ReadRequest, message).ops[0]?.op as NonNullable<proto.Op['op']>;
}

export function isRead(kind: Op['$case']): boolean {
  return !['write', 'match', 'insert', 'checkpoint', 'revert', 'keep', 'publish'].includes(kind);
}

function fields(packed: Buffer | undefined): number {
  return (packed?.length ?? 0) / FIELD_BYTES;
}

function limit(what: string, given: number, most: number): void {
  if (given > most) {
    const why = `a request holds at most ${most} ${what}, not ${given}`;
    throw new ForkwoodError('invalid_argument', why);
  }
}

/** Operations that travel in one message. */
export class Request {
  readonly ops: Submission[] = [];
  bytes = 0;
  /** The last answer that had come when it started. Every copy of a publish says the same. */
  acked = 0;

  /** False if the operation needs a request of its own. */
  add(op: Submission): boolean {
    const fits = this.ops.length < MAX_OPS && this.bytes + op.bytes.length <= SHARED_REQUEST_BYTES;
    if (this.ops.length > 0 && (!fits || op.publish || this.publish)) return false;
    this.ops.push(op);
    this.bytes += op.bytes.length;
    return true;
  }

  get publish(): Publish | undefined {
    return this.ops[0]?.publish;
  }

  get parts(): Uint8Array[] {
    return this.ops.map((op) => op.bytes);
  }

  /** False if the answers do not fit the operations. */
  settle(answers: proto.Answer[]): boolean {
    if (answers.length !== this.ops.length) return false;
    for (const [at, answer] of answers.entries()) this.ops[at]?.settle(answer);
    return true;
  }

  reject(error: unknown): void {
    for (const op of this.ops) op.reject(error);
  }
}

/** Adds the operation to the last request of a queue, or else to a new one. */
export function enqueue(queue: unknown[], op: Submission): void {
  const last = queue.at(-1);
  if (last instanceof Request && last.add(op)) return;
  const request = new Request();
  request.add(op);
  queue.push(request);
}
