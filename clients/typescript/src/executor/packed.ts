// Fields as strings of 32 one-byte characters, which unlike buffers are immutable and can be keys.

import { FIELD_BYTES, type Field, fieldForm, isField } from '../field.js';
import { invalid } from '../input.js';
import type { HashName } from '../proofs/hashing.js';

export type Packed = string;

export const PACKED_ZERO: Packed = '\0'.repeat(FIELD_BYTES);

export function toPacked(field: Field, hash: HashName): Packed {
  if (!isField(field, hash)) throw invalid(`a field is ${fieldForm(hash)}`);
  return (Buffer.isBuffer(field) ? field : Buffer.from(field)).toString('latin1');
}

export function toField(packed: Packed): Field {
  return Buffer.from(packed, 'latin1');
}

/** A key together with its tree's number. */
export type Key = string;

export function keyOf(tree: number, key: Packed): Key {
  return String.fromCharCode(tree) + key;
}

/** The keys of each tree, by its number, in their order. */
export function byTree(keys: Iterable<Key>): Map<number, Key[]> {
  const lists = new Map<number, Key[]>();
  for (const key of keys) {
    const tree = key.charCodeAt(0);
    if (!lists.get(tree)?.push(key)) lists.set(tree, [key]);
  }
  return lists;
}

export function fieldOf(key: Key): Field {
  return toField(key.slice(1));
}
