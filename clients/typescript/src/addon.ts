// The Rust code of `addon/`, which is loaded when it is first needed.

import { existsSync } from 'node:fs';
import { createRequire } from 'node:module';
import { fileURLToPath } from 'node:url';
import { errorNamed, ForkwoodError } from './errors.js';
import type { Field } from './field.js';
import type { Tree, TreeState } from './types.js';

type Check<T> = (
  witness: Uint8Array,
  trees: readonly Tree[],
  parent: TreeState[],
  memoryBytes: number,
) => Promise<T>;

export interface Addon {
  /** The named hash of two to five fields, laid end to end. */
  hash(name: string, fields: Uint8Array): Buffer;
  verify: Check<PartialState>;
  replay: Check<NativeReplay>;
}

export interface PartialState {
  get(tree: number, key: Field): Field | null;
  write(tree: number, key: Field, value: Field): void;
  checkpoint(): number;
  revert(): number;
  keep(): number;
  roots(): TreeState[];
  copy(): PartialState;
  close(): void;
}

export interface NativeReplay {
  steps(tree: number, count: number): ({ key: Field; value: Field } | { padding: number })[];
  /** Each witness as fields: its index, its leaf's four parts, and its path. */
  insert(tree: number, count: number): [lowLeaves: Buffer, insertions: Buffer];
  finish(): TreeState[];
  close(): void;
}

const PLATFORM = `${process.platform}-${process.arch}`;
const PATH = fileURLToPath(new URL(`../addons/${PLATFORM}.node`, import.meta.url));

/** Throws if the package was packed on another kind of machine. */
export function loadAddon(): Addon {
  if (existsSync(PATH)) return createRequire(import.meta.url)(PATH);
  const why = `this package has no verifier for ${PLATFORM}; pack it on such a machine`;
  throw new ForkwoodError('unavailable', why);
}

/** Throws an error of the addon's as one of the client's. */
export function rethrow(error: unknown): never {
  // Node-API's own refusal of an argument's type.
  if (/Expected$|^InvalidArg$/.test((error as { code?: string }).code ?? '')) {
    throw new ForkwoodError('invalid_argument', (error as Error).message);
  }
  const [, code, reason] = /^([a-z_]+): (.*)$/s.exec((error as Error).message) ?? [];
  throw code && reason && !(error instanceof ForkwoodError) ? errorNamed(code, reason) : error;
}

export function inAddon<T>(call: () => T): T {
  try {
    return call();
  } catch (error) {
    rethrow(error);
  }
}
