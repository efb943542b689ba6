// Checks of callers' arguments. JavaScript would read many a mistake as "nothing" or as zero.

import { ForkwoodError } from './errors.js';

/** Refuses what the encoding would round or wrap. */
export function whole(what: string, value: number, most = Number.MAX_SAFE_INTEGER): number {
  if (!Number.isInteger(value) || value < 0 || value > most) {
    throw invalid(`${what} ${String(value)} is not an integer from 0 to ${most}`);
  }
  return value;
}

export function wholeOrUnset(what: string, value: number | undefined): number | undefined {
  return value === undefined ? undefined : whole(what, value);
}

export function idBytes(what: string, id: string): Buffer {
  if (typeof id !== 'string' || !/^[0-9a-f]{32}$/i.test(id))
    throw invalid(`${what} is 32 hex digits`);
  return Buffer.from(id, 'hex');
}

export function list<T>(what: string, value: readonly T[]): readonly T[] {
  if (!Array.isArray(value)) throw invalid(`${what} must be an array`);
  return value;
}

/** Refuses a `Map`, an array or a promise, in which `Object.entries` would find nothing. */
export function entries<T>(what: string, value: Readonly<Record<string, T>>): [string, T][] {
  if (Object.prototype.toString.call(value) !== '[object Object]') {
    throw invalid(`${what} must be a plain object`);
  }
  return Object.entries(value);
}

/** Refuses an option that is misspelled, or options that are not an object. */
export function options<T extends object>(what: string, value: T, ...known: (keyof T)[]): T {
  for (const [key] of entries(what, value as Record<string, unknown>)) {
    if (!known.includes(key as keyof T)) throw invalid(`${what} has no "${key}"`);
  }
  return value;
}

export function invalid(why: string): ForkwoodError {
  return new ForkwoodError('invalid_argument', why);
}
