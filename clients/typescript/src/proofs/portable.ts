// Every hash in plain JavaScript. The build copies `noble/` from the package @noble/hashes, so that
// a page can load these files with no bundler.

import { type Hash, overWords } from './hashing.js';
import { blake3 } from './noble/blake3.js';
import { sha256 } from './noble/sha2.js';
import { keccak_256 as keccak256 } from './noble/sha3.js';
import { hash as poseidon2 } from './poseidon2.js';

export const hash: Hash = (name, inputs) =>
  name === 'poseidon2' ? poseidon2(inputs) : overWords({ blake3, sha256, keccak256 }[name], inputs);
