// Telling that a commit waits on a server that has lost its peers while they go on. That server
// would hold the commit for its whole timeout and still not know the outcome, which they can give.

import { setTimeout as sleep } from 'node:timers/promises';
import type { Elsewhere } from './channel.js';
import { ForkwoodError } from './errors.js';
import * as proto from './generated/forkwood.js';
import { SERVER_TIMEOUT_MS } from './transport/cluster.js';
import { kindOf } from './transport/failure.js';
import type { Link } from './transport/link.js';

/**
 * Gives the fork's loss, or nothing once the commit has its answer. A break that is shorter than
 * `borneMs` loses nothing, and one that is as long as the server's own wait for a leader always does.
 */
export async function untilCutOff(
  link: Link,
  elsewhere: Pick<Elsewhere, 'tip'>,
  isWaiting: () => boolean,
  borneMs: number,
): Promise<ForkwoodError | undefined> {
  const maxLagMs = borneMs < SERVER_TIMEOUT_MS ? Math.ceil(borneMs) : undefined;
  for (;;) {
    await sleep(link.settings.livenessMs / 3, undefined, { ref: false });
    if (!isWaiting()) return undefined;
    const why = await whyCutOff(link, elsewhere, maxLagMs).catch(() => undefined);
    if (why !== undefined && isWaiting()) {
      link.health.shun('long');
      return new ForkwoodError('fork_not_found', `its server is cut off from the others: ${why}`);
    }
  }
}

async function whyCutOff(
  link: Link,
  elsewhere: Pick<Elsewhere, 'tip'>,
  maxLagMs?: number,
): Promise<string | undefined> {
  const serves = async () => {
    const status = await link.unary('Status', [], proto.ServerStatus);
    return status.ready || status.catchingUp;
  };
  const refusal = await link.unary('Tip', [], proto.Header, maxLagMs).catch((error) => error);
  if (!(refusal instanceof ForkwoodError) || kindOf(refusal) !== 'unavailable') return undefined;
  if (await serves()) return undefined;
  await elsewhere.tip({ others: { except: link.server.id } });
  // All may have been waiting for an election.
  return (await serves()) ? undefined : refusal.reason;
}
