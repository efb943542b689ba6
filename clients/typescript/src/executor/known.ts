// Answers about a fork's trees that stay true until the view changes them.

import type { Genesis } from '../genesis.js';
import type { Roots, TreeState } from '../types.js';

/** What is known of one tree while it does not change. */
export interface KnownTree {
  state?: Promise<TreeState>;
  /** Whether `state` has resolved. */
  hasState?: boolean;
  answers: Map<string, Promise<unknown>>;
}

/** By the tree's number. A hole stands for a tree of which nothing is known. */
export type KnownTrees = (KnownTree | undefined)[];

export function knownOfBase({ trees }: Genesis, roots: Roots): KnownTrees {
  const states = trees.map(({ name }) => copyOf(roots[name] as TreeState));
  return states.map((state) => ({
    state: Promise.resolve(state),
    hasState: true,
    answers: new Map(),
  }));
}

/** What a branch starts with. An answer that is under way would fail with the view that asked. */
export function knownToBranch(known: KnownTree): KnownTree | undefined {
  return known.hasState ? { ...known, answers: new Map() } : undefined;
}

/** An answer that shares no buffer, array or object with the one that is kept. */
export function copyOf<T>(answer: T): T {
  if (answer instanceof Uint8Array) return Buffer.from(answer) as T;
  if (Array.isArray(answer)) return answer.map(copyOf) as T;
  if (typeof answer !== 'object' || answer === null) return answer;
  return Object.fromEntries(Object.entries(answer).map(([key, it]) => [key, copyOf(it)])) as T;
}
