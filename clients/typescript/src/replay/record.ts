// A fork's acknowledged changes, from which an equal fork can be made.

import { isDeepStrictEqual } from 'node:util';
import type { Recipe } from '../channel.js';
import { errorFromWire, ForkwoodError } from '../errors.js';
import type * as proto from '../generated/forkwood.js';
import type { Pipeline } from '../pipeline.js';
import { decodeOp, isRead, type PendingOp } from '../request.js';
import type { Tree } from '../types.js';
import { ForkHasher } from './digests.js';
import { MatchOp } from './match.js';

interface Entry {
  bytes: Uint8Array;
  publishes?: boolean;
  /** Set if the entry is a reading of the roots. */
  roots?: proto.Roots;
}

export class Record {
  readonly #entries: Entry[] = [];
  #lastRoots: Entry | undefined;
  #hasher: ForkHasher | undefined;
  #hashedEntries = 0;

  /** `parent` is the proposal that the changes build on, if any. */
  constructor(readonly parent: proto.Proposal | undefined) {}

  note(op: PendingOp, { answer }: proto.Answer): void {
    if (!answer || answer.$case === 'error') return;
    const { kind, bytes } = op;
    // A rebuild must not depend on the publication.
    if (op instanceof MatchOp) for (const { bytes } of op.standsFor) this.#entries.push({ bytes });
    else if (!isRead(kind)) this.#entries.push({ bytes, publishes: kind === 'publish' });
    if (answer.$case === 'roots' && !this.#entries.at(-1)?.roots) {
      this.#lastRoots = { bytes, roots: answer.value };
      this.#entries.push(this.#lastRoots);
    }
  }

  /** A hasher that has taken every change so far. `base` is the block under the parent. */
  async hasher(kinds: readonly Tree['kind'][], base: proto.Header): Promise<ForkHasher> {
    this.#hasher ??= await ForkHasher.on(kinds, (this.parent ?? base).trees);
    for (const entry of this.#entries.slice(this.#hashedEntries))
      this.#hasher.note(decodeOp(entry));
    this.#hashedEntries = this.length;
    return this.#hasher;
  }

  get isPublished(): boolean {
    return this.#entries.some(({ publishes }) => publishes);
  }

  get length(): number {
    return this.#entries.length;
  }

  /** Whether to publish is the second fork's own choice. */
  recipe(): Recipe {
    const changes = this.#entries.filter(({ roots, publishes }) => !roots && !publishes);
    return { parent: this.parent, changes: changes.map(({ bytes }) => bytes) };
  }

  /** Applies the changes, and checks the last roots that were read. */
  async replay(on: Pipeline): Promise<void> {
    const entries = this.#entries.filter((it) => !it.roots || it === this.#lastRoots);
    await Promise.all(entries.map((entry) => apply(on, entry)));
  }
}

function apply(on: Pipeline, { bytes, roots }: Entry): Promise<void> {
  return new Promise((resolve, reject) => {
    const settle = ({ answer }: proto.Answer) => {
      const error = answer?.$case === 'error' ? errorFromWire(answer.value) : undefined;
      if (error?.code === 'fork_not_found') reject(error);
      else if (error || (roots && !isDeepStrictEqual(answer?.value, roots))) {
        reject(new ForkwoodError('corrupt', `replay gave ${error?.message ?? 'other roots'}`));
      } else resolve();
    };
    on.submit({ bytes, settle, reject });
  });
}
