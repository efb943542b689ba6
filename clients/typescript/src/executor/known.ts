// Answers about a fork's trees that stay true until the view changes them.

import type { TreeState } from '../types.js';

/** What is known of one tree while it does not change. */
export interface KnownTree {
  state?: Promise<TreeState>;
  answers: Map<string, Promise<unknown>>;
}

/** By the tree's number. A hole stands for a tree of which nothing is known. */
export type KnownTrees = (KnownTree | undefined)[];

export function knownOfBase(states: readonly TreeState[]): KnownTrees {
  return states.map((state) => ({ state: Promise.resolve(state), answers: new Map() }));
}
