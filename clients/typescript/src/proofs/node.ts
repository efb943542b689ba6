// `forkwood/proofs` in Node.js, where the servers' own code hashes.

import { type Addon, loadAddon } from '../addon.js';
import { toBigInt } from '../field.js';
import { checksWith } from './checks.js';
import { hash } from './poseidon2.js';

export type { FieldLike, Proof, TreeSpec } from './hashing.js';
export type { Multiproof, ProvedLeaves } from './multiproof.js';

let addon: Addon | undefined;
try {
  addon = loadAddon();
} catch {
  // The package was packed on another kind of machine, and the checks are only slower.
}
const packed = (inputs: readonly bigint[]) =>
  Buffer.from(inputs.map((input) => input.toString(16).padStart(64, '0')).join(''), 'hex');

export const { provesLeaf, provesMembership, provesNonMembership, verifyMultiproof } = checksWith(
  addon ? (inputs) => toBigInt(addon.hash(packed(inputs))) : hash,
);
