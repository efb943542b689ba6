// How a call can fail without the server having said so.

import { ForkwoodError } from '../errors.js';

/** A failure of the way to a server. To callers it is just `unavailable`. */
export class Unreachable extends ForkwoodError {
  constructor(
    reason: string,
    /** Whether the call may have arrived all the same. */
    readonly sent: boolean,
    /** Whether the server is dead or frozen, and not just out of reach once. */
    readonly gone: boolean,
  ) {
    super('unavailable', reason);
  }
}
