// Seeded data, so that a failure repeats.

import { createHash } from 'node:crypto';
import type { Field } from '../../src/index.js';

export class Random {
  #drawn = 0;

  constructor(private readonly seed: string) {}

  field(): Field {
    // Without its top byte, a digest is below the modulus.
    return createHash('sha256')
      .update(`${this.seed} ${this.#drawn++}`)
      .digest()
      .fill(0, 0, 1);
  }

  fields(count: number): Field[] {
    return Array.from({ length: count }, () => this.field());
  }

  below(bound: number): number {
    return this.field().readUIntBE(1, 6) % bound;
  }

  shuffled<T>(items: readonly T[]): T[] {
    const ranked = items.map((item) => ({ item, rank: this.below(2 ** 40) }));
    return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
  }

  pick<T>(from: readonly T[]): T {
    return from[this.below(from.length)] as T;
  }
}
