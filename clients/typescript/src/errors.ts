// The errors that every call reports.

import * as proto from './generated/forkwood.js';

/** Why a call failed. Except for `outcome_unknown`, the call changed nothing. */
export type ErrorCode = Lowercase<Exclude<keyof typeof proto.ErrorCode, 'ERROR_CODE_UNSPECIFIED'>>;

/** A code for programs and a message for people. */
export class ForkwoodError extends Error {
  override readonly name = 'ForkwoodError';

  constructor(
    readonly code: ErrorCode,
    readonly reason: string,
  ) {
    super(`${code}: ${reason}`);
  }
}

export function hasCode(error: unknown, ...codes: ErrorCode[]): error is ForkwoodError {
  return error instanceof ForkwoodError && codes.includes(error.code);
}

/** Whether a change was refused for what it holds, so that its fork goes on without it. */
export function isAboutContent(error: unknown): boolean {
  return hasCode(error, 'invalid_argument', 'duplicate_key', 'no_checkpoint', 'tree_full');
}

/** Of a code from a later version, nothing is known. */
export function errorNamed(name: string | undefined, reason: string): ForkwoodError {
  const known =
    name !== undefined &&
    Boolean(proto.ErrorCode[name.toUpperCase() as keyof typeof proto.ErrorCode]);
  return new ForkwoodError(known ? (name.toLowerCase() as ErrorCode) : 'outcome_unknown', reason);
}

export function errorFromWire({ code, message }: proto.Error): ForkwoodError {
  return errorNamed(proto.ErrorCode[code], message);
}
