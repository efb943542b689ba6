// A fork that takes calls before its server has opened it.

import {
  type Change,
  type Channel,
  type CommitContent,
  type Recipe,
  recipeOf,
  type Seal,
} from './channel.js';
import { ForkwoodError } from './errors.js';
import type * as proto from './generated/forkwood.js';
import type { PendingOp } from './request.js';
import type { Link } from './transport/link.js';
import type { Tree } from './types.js';

export class Opening implements Channel {
  readonly ended: Promise<void>;
  #outcome: Channel | Error | undefined;
  readonly #held: (() => void)[] = [];

  constructor(
    readonly base: proto.Header,
    opened: Promise<Channel>,
  ) {
    const settle = (outcome: Channel | Error) => {
      this.#outcome = outcome;
      for (const call of this.#held.splice(0)) call();
      return this.#channel?.ended;
    };
    this.ended = opened.then(settle, settle);
  }

  get id(): Buffer {
    return this.#required.id;
  }

  get link(): Link {
    return this.#required.link;
  }

  get attempt(): Buffer {
    return this.#required.attempt;
  }

  get proposal(): proto.Proposal | undefined {
    return this.#channel?.proposal;
  }

  get inDoubt(): boolean {
    return this.#channel?.inDoubt ?? false;
  }

  keepAttempt(): void {
    this.#required.keepAttempt?.();
  }

  expectPublished(trees: readonly Tree[]): void {
    this.#inTurn((channel) => channel.expectPublished?.(trees));
  }

  recipe(): Promise<Recipe> {
    return new Promise((resolve, reject) =>
      this.#inTurn((channel) => resolve(recipeOf(channel)), reject),
    );
  }

  submit(op: PendingOp): void {
    this.#inTurn((channel) => channel.submit(op), op.reject);
  }

  seal(seal: Seal): void {
    this.#inTurn((channel) => channel.seal(seal), seal.reject);
  }

  commit(content: CommitContent, trustsIn: Change[]): Promise<proto.Header> {
    return new Promise((resolve, reject) =>
      this.#inTurn((channel) => resolve(channel.commit(content, trustsIn)), reject),
    );
  }

  close(): Promise<void> {
    this.#inTurn((channel) => channel.close());
    return this.ended;
  }

  get #channel(): Channel | undefined {
    return this.#outcome instanceof Error ? undefined : this.#outcome;
  }

  get #required(): Channel {
    if (this.#channel) return this.#channel;
    throw this.#outcome ?? new ForkwoodError('unavailable', 'the fork has yet to open');
  }

  #inTurn(call: (channel: Channel) => void, fail?: (why: Error) => void): void {
    if (!this.#outcome) this.#held.push(() => this.#inTurn(call, fail));
    else if (this.#outcome instanceof Error) fail?.(this.#outcome);
    else call(this.#outcome);
  }
}
