// How a call to one server can fail, and what the client does about it. The Rust client's
// `tests/failure-rules.txt` has the rules as a table.

import { type ErrorCode, ForkwoodError } from '../errors.js';

export type FailureKind = ErrorCode | 'sent_on' | UnreachableKind;
type UnreachableKind = 'distrusted' | 'down' | 'not_sent' | 'cut';

/** A failure of the way to a server, and not the server's own word. */
export class Unreachable extends ForkwoodError {
  constructor(
    readonly kind: UnreachableKind,
    reason: string,
  ) {
    super(kind === 'distrusted' ? 'permission_denied' : 'unavailable', reason);
  }
}

export function kindOf(error: ForkwoodError): FailureKind {
  return error instanceof Unreachable ? error.kind : error.code;
}

export interface Rule {
  /** `elsewhere`: on each other server, once. `later`: also on all again, until the time is up. */
  retry: 'never' | 'elsewhere' | 'later';
  shun: 'no' | 'brief' | 'long';
  /** Whether a change may have taken effect all the same. */
  mayHaveHappened: boolean;
  /** Whether it settles a change that is in doubt. */
  isVerdict: boolean;
  /** Whether a fork that meets it may still be there. */
  resumes: boolean;
}

export function ruleFor(kind: FailureKind): Rule {
  const is = (...kinds: FailureKind[]) => kinds.includes(kind);
  let routing: Pick<Rule, 'retry' | 'shun'> = { retry: 'never', shun: 'no' };
  if (is('overloaded', 'unavailable', 'outcome_unknown', 'down', 'not_sent', 'cut')) {
    routing = { retry: 'later', shun: 'long' };
  } else if (is('sent_on')) {
    // To ask such a server again costs one round trip, and after an election it is well.
    routing = { retry: 'later', shun: 'brief' };
  } else if (is('corrupt', 'storage', 'distrusted')) {
    routing = { retry: 'elsewhere', shun: 'long' };
  }
  return {
    ...routing,
    mayHaveHappened: is('outcome_unknown', 'cut'),
    isVerdict: routing.retry === 'never' && !is('permission_denied'),
    resumes: is('overloaded', 'not_sent', 'cut'),
  };
}

/** Once a change may have reached the log, only a verdict can say that it did not happen. */
export function verdictOrUnknown(error: ForkwoodError): ForkwoodError {
  return ruleFor(kindOf(error)).isVerdict
    ? error
    : new ForkwoodError('outcome_unknown', error.reason);
}
