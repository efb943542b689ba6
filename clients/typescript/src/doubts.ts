// The attempts whose callers were told `outcome_unknown`, until an equal call learns the verdict.

import { randomBytes } from 'node:crypto';
import { hasCode } from './errors.js';
import type * as proto from './generated/forkwood.js';

export class Doubts {
  /** By a call's arguments. Equal calls that overlapped may have left several. */
  readonly #attempts = new Map<string, Buffer[]>();
  /** The calls that have taken attempts over, and have no verdict yet. */
  readonly #repeats: string[] = [];

  constructor(private readonly outcome: (attempt: Buffer) => Promise<proto.Header>) {}

  /**
   * Makes a new attempt, or takes over all that are in doubt and succeeds if any has. An attempt
   * belongs to one call at a time, or a later call could get an earlier one's refusal. A new attempt
   * beside a repeat counts as sent, since the repeat may hold the one that its caller had made.
   */
  async settle(
    call: string,
    send: (attempt: Buffer, wasSent: boolean) => Promise<proto.Header>,
  ): Promise<proto.Header> {
    const earlier = this.#attempts.get(call);
    this.#attempts.delete(call);
    const open = earlier ?? [randomBytes(16)];
    if (earlier) this.#repeats.push(call);
    try {
      for (; open.length > 1; open.shift()) {
        try {
          return await this.outcome(open[0] as Buffer);
        } catch (error) {
          if (hasCode(error, 'outcome_unknown', 'permission_denied')) throw error;
        }
      }
      return await send(open[0] as Buffer, this.#repeats.includes(call));
    } catch (error) {
      if (open.length > 1 || hasCode(error, 'outcome_unknown')) {
        this.#attempts.set(call, [...open, ...(this.#attempts.get(call) ?? [])]);
      }
      throw error;
    } finally {
      if (earlier) this.#repeats.splice(this.#repeats.indexOf(call), 1);
    }
  }
}
