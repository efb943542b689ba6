// `forkwood/proofs` where there is no Node.js, as in a browser.

import { checksWith } from './checks.js';
import { hash } from './poseidon2.js';

export type { FieldLike, Proof, TreeSpec } from './hashing.js';
export type { Multiproof, ProvedLeaves } from './multiproof.js';

export const { provesLeaf, provesMembership, provesNonMembership, verifyMultiproof } =
  checksWith(hash);
