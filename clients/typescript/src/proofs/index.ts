// `forkwood/proofs` where there is no Node.js, as in a browser.

import { checksWith } from './checks.js';
import { hash } from './portable.js';

export type { FieldLike, HashName, Proof, TreeSpec } from './hashing.js';
export type { Multiproof, ProvedLeaves } from './multiproof.js';

export const { provesLeaf, provesMembership, provesNonMembership, verifyMultiproof } =
  checksWith(hash);
