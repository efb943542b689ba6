// Whether a config that names no cluster can mean only one.

import { ForkwoodError } from '../errors.js';
import type { Description } from '../generated/forkwood.js';

/** What each configured address has said, or `undefined` if it was silent. */
export type Heard = Map<string, Description | Error | undefined>;

export function checkMeansOnly(described: Description, heard: Heard): void {
  const why = doubt(described, heard);
  if (why === undefined) return;
  const step = "set `cluster` to the one you mean, as in its servers' configs";
  throw new ForkwoodError('invalid_argument', `${why}; ${step}`);
}

function doubt({ clusterId, servers, isRestored }: Description, heard: Heard): string | undefined {
  for (const [address, answer] of heard) {
    if (answer && !(answer instanceof Error)) {
      if (answer.clusterId === clusterId) continue;
      return `\`servers\` lead to two clusters, ${clusterId} and ${answer.clusterId}`;
    }
    // The code alone would also be that of a member whose own certificate has run out.
    if (answer?.message.includes('is revoked')) {
      return `${address} has revoked this client, and the cluster ${clusterId} has not`;
    }
    if (!servers.some((it) => it.address === address)) {
      return `${address} does not answer, and is no member of ${clusterId}`;
    }
  }
  if (!isRestored) return undefined;
  return `the cluster ${clusterId} was restored from one that may still run`;
}
