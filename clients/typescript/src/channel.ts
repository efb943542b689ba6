// What stands between a fork's handle and its server.

import assert from 'node:assert';
import { Deferred, Refusable } from './batcher.js';
import { type ForkwoodError, hasCode } from './errors.js';
import type * as proto from './generated/forkwood.js';
import { invalid } from './input.js';
import type { PendingOp } from './request.js';
import type { Routing } from './transport/cluster.js';
import type { Link } from './transport/link.js';
import type { Tree } from './types.js';

/** Runs operations, seals and commits in the order of the calls. */
export interface Channel {
  readonly id: Buffer;
  readonly base: proto.Header;
  /** The proposal that the fork was opened on, or has last sealed. */
  readonly proposal: proto.Proposal | undefined;
  readonly link: Link;
  readonly attempt: Buffer;
  readonly inDoubt: boolean;
  /** Resolves when there is no fork any more. */
  readonly ended: Promise<void>;
  /** The caller has `attempt`, so the next commit must be made under it or not at all. */
  keepAttempt?(): void;
  /** Until the next seal, the writes are likely to be those of a published block. */
  expectPublished?(trees: readonly Tree[]): void;
  /**
   * How to make a fork with the changes called so far, but for those refused for their content.
   * Only one that keeps a record can tell, and not once it has ended.
   */
  recipe?(): Promise<Recipe>;
  submit(op: PendingOp): void;
  seal(seal: Seal): void;
  commit(content: CommitContent, trustsIn: Change[]): Promise<proto.Header>;
  close(): Promise<void>;
}

export interface Recipe {
  /** The proposal that the changes build on, if any. */
  parent: proto.Proposal | undefined;
  /** The encoded operations that were not refused. */
  changes: Uint8Array[];
}

export function recipeOf(channel: Channel): Promise<Recipe> {
  assert(channel.recipe, "a view's fork is replayable");
  return channel.recipe();
}

/** A call that alters the fork. */
export interface Change {
  /** Whether a view has reported it as done, so that its refusal ends the view. */
  readonly isTold?: boolean;
  readonly refusal: Error | undefined;
}

/** Why a call must not run, if a change that its caller trusts in has failed. */
export function unheardRefusal(call: string, trustsIn: Change[]): ForkwoodError | undefined {
  // A change that failed with the fork is no reason: the call then finds the fork gone.
  const refusal = trustsIn.find(
    ({ refusal }) => refusal && !hasCode(refusal, 'fork_not_found'),
  )?.refusal;
  return (
    refusal &&
    invalid(`the ${call} was called before an earlier change was refused (${refusal.message})`)
  );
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

/** Ends the commits that were called under a saved id, which has had its verdict. */
export function refuseCommitsIn(queue: unknown[], verdict: unknown, from = 0): void {
  for (const job of queue.splice(from)) {
    if (job instanceof Commit) job.reject(verdict);
    else queue.push(job);
  }
}

/** It goes right behind the requests before it, and nothing starts until it is answered. */
export class Seal extends Refusable<proto.Proposal> implements Change {
  /**
   * The last answer that had come when it started. The server refuses it behind any later refusal,
   * so every copy must say the same.
   */
  acked = 0;

  constructor(
    /** The changes that its caller could not yet know to be refused. */
    readonly trustsIn: Change[],
  ) {
    super();
  }
}

/** Questions that any server can answer. */
export interface Elsewhere {
  outcome(attempt: Buffer): Promise<proto.Header>;
  tip(routing?: Routing): Promise<proto.Header>;
}
