// The Rust code of `addon/`, which is loaded when it is first needed.

import { existsSync } from 'node:fs';
import { createRequire } from 'node:module';
import { fileURLToPath } from 'node:url';

export interface Addon {
  /** The sponge of two to five fields, laid end to end. */
  hash(fields: Uint8Array): Buffer;
}

export const PLATFORM = `${process.platform}-${process.arch}`;
const PATH = fileURLToPath(new URL(`../addons/${PLATFORM}.node`, import.meta.url));

/** `undefined` if the package was packed on another kind of machine. */
export function findAddon(): Addon | undefined {
  return existsSync(PATH) ? createRequire(import.meta.url)(PATH) : undefined;
}
