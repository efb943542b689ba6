// `forkwood/proofs` in Node.js, where the servers' own code hashes.

import { type Addon, loadAddon } from '../addon.js';
import { checksWith } from './checks.js';
import { overWords } from './hashing.js';
import { hash } from './portable.js';

export type { FieldLike, HashName, Proof, TreeSpec } from './hashing.js';
export type { Multiproof, ProvedLeaves } from './multiproof.js';

let addon: Addon | undefined;
try {
  addon = loadAddon();
} catch {
  // The package was packed on another kind of machine, and the checks are only slower.
}

export const { provesLeaf, provesMembership, provesNonMembership, verifyMultiproof } = checksWith(
  addon ? (name, inputs) => overWords((bytes) => addon.hash(name, bytes), inputs) : hash,
);
