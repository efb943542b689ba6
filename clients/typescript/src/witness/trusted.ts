// What a witness is checked against.

import { totalmem } from 'node:os';
import { type Addon, loadAddon, rethrow } from '../addon.js';
import { Genesis } from '../genesis.js';
import { invalid, list, options } from '../input.js';
import type { Roots, Tree } from '../types.js';

/** Both must come from a source that you trust, since every answer follows from them. */
export interface Trusted {
  /** In their order, as `client.genesis.trees` gives them. */
  trees: readonly Tree[];
  /** The roots and sizes of the block's parent. */
  parent: Roots;
}

/** @internal For one witness: half the memory of the machine or container, and at least 1 GiB. */
export function verifierMemoryBytes(): number {
  return Math.max(2 ** 30, Math.min(totalmem(), process.constrainedMemory() || Infinity) / 2);
}

/** @internal Has the addon check a witness in one of its two ways. */
export async function check<Way extends 'verify' | 'replay'>(
  way: Way,
  witness: Uint8Array,
  trusted: Trusted,
): Promise<[Genesis, Awaited<ReturnType<Addon[Way]>>]> {
  const { trees, parent } = options('what is trusted', trusted, 'trees', 'parent');
  if (!(witness instanceof Uint8Array)) throw invalid('a witness must be a buffer');
  const genesis = new Genesis(list('`trees`', trees));
  try {
    const roots = genesis.inOrder(parent);
    const checked = await loadAddon()[way](witness, trees, roots, verifierMemoryBytes());
    return [genesis, checked as Awaited<ReturnType<Addon[Way]>>];
  } catch (error) {
    rethrow(error);
  }
}
