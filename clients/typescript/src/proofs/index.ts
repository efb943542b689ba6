// `forkwood/proofs` where there is no Node.js, as in a browser.

import { checksWith } from './checks.js';
import { hash } from './poseidon2.js';

export type { FieldLike, Proof, TreeSpec } from './checks.js';

export const { provesLeaf, provesMembership, provesNonMembership } = checksWith(hash);
