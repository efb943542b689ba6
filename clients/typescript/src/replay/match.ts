// A run of writes that is first tried by its digests, as a published block is likely to have it.

import type * as proto from '../generated/forkwood.js';
import { decodeOp, isRead, PendingOp } from '../request.js';
import type { Tree } from '../types.js';
import { type ForkHasher, hasRefusedPadding } from './digests.js';

export class MatchOp extends PendingOp {
  constructor(
    trees: proto.TreeDigest[],
    readonly standsFor: readonly PendingOp[],
  ) {
    super({ $case: 'match', value: { trees } });
  }
}

export class Match {
  readonly #writes: PendingOp[];
  /** They share the match's round trip, and are asked again if it misses. */
  readonly #reads: PendingOp[] = [];
  #hasStarted = false;

  constructor(first: PendingOp) {
    this.#writes = [first];
  }

  get bytes(): number {
    return this.#writes.reduce((sum, { bytes }) => sum + bytes.length, 0);
  }

  /** False if the operation must wait for the match's outcome. */
  add(op: PendingOp): boolean {
    if (this.#hasStarted) return false;
    if (isRead(op.kind)) this.#reads.push(op);
    else if (op.kind === 'write' && this.#reads.length === 0) this.#writes.push(op);
    else return false;
    return true;
  }

  /** False after a miss, on which it has sent the operations themselves. */
  async run(
    trees: readonly Tree[],
    hasher: ForkHasher,
    send: (op: PendingOp) => void,
  ): Promise<boolean> {
    this.#hasStarted = true;
    const writes = this.#writes.map(decodeOp);
    // No digest shows the empty item of a map, so a match would hide its refusal.
    if (writes.some((write) => hasRefusedPadding(trees, write))) {
      for (const op of [...this.#writes, ...this.#reads]) send(op);
      return false;
    }
    const match = new MatchOp(hasher.digestsAfter(writes), this.#writes);
    const reads = this.#reads.map((read) => new PendingOp(decodeOp(read)));
    const tried = [match, ...reads];
    for (const op of tried) send(op);
    const [outcome] = await Promise.allSettled(tried.map(({ promise }) => promise));
    const hasMatched = outcome?.status === 'fulfilled';
    const answered = [...this.#writes.map(() => match), ...reads];
    for (const [at, op] of [...this.#writes, ...this.#reads].entries()) {
      if (hasMatched) answered[at]?.promise.then(op.resolve, op.reject);
      else send(op);
    }
    return hasMatched;
  }
}
