// What stands between a fork's handle and its server.

import { Deferred } from './batcher.js';
import type * as proto from './generated/forkwood.js';
import type { PendingOp } from './request.js';
import type { Link } from './transport/link.js';

/** Runs operations and commits in the order of the calls. */
export interface Channel {
  readonly id: Buffer;
  readonly base: proto.Header;
  readonly link: Link;
  readonly attempt: Buffer;
  readonly inDoubt: boolean;
  /** Resolves when there is no fork any more. */
  readonly ended: Promise<void>;
  submit(op: PendingOp): void;
  commit(content: CommitContent, trustsIn: Change[]): Promise<proto.Header>;
  close(): Promise<void>;
}

/** A call that alters the fork. */
export interface Change {
  readonly refusal: Error | undefined;
}

export type CommitContent = Omit<proto.Commit, 'attempt'>;

export class Commit extends Deferred<proto.Header> {
  constructor(
    readonly content: CommitContent,
    /** The changes that its caller could not yet know to be refused. */
    readonly trustsIn: Change[],
  ) {
    super();
  }
}

/** Questions that any server can answer. */
export interface Elsewhere {
  outcome(attempt: Buffer): Promise<proto.Header>;
  tip(): Promise<proto.Header>;
}
