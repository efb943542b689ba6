// Taking a call about a proposal to a server that has it, and knowing when none has.
//
// Until a proposal is published only its home has it: the server that sealed it, which its id names.
// Any other server calls it `fork_not_found`. That is passed on only once the home is lost as a
// fork's server would be: nothing listens there, or it is out of reach for `resumeMs`.

import { setTimeout as sleep } from 'node:timers/promises';
import { ForkwoodError, hasCode } from './errors.js';
import type { CallOn, Cluster, Routing } from './transport/cluster.js';
import { kindOf, ruleFor } from './transport/failure.js';

const RETRY_PAUSE_MS = 120;

/** The listed servers that may have sealed it, if there is a choice. Its id has 16 bits of one. */
export function homesOf({ servers }: Cluster, id: Buffer): number[] {
  const ids = servers.length > 1 ? servers.map((server) => server.id) : [];
  return ids.filter((server) => server % 2 ** 16 === id.readUInt16BE());
}

/** The call must be safe to repeat. Without `atHome` it starts where one about a block would. */
export async function onHolder<T>(
  cluster: Cluster,
  id: Buffer,
  atHome: boolean,
  call: CallOn<T>,
  routing: Routing = {},
): Promise<T> {
  if (routing.server !== undefined) return cluster.onFirst(call, routing);
  let failure: unknown;
  if (homesOf(cluster, id).length === 0) {
    try {
      return await cluster.onFirst(call, routing);
    } catch (error) {
      if (!hasCode(error, 'fork_not_found')) throw error;
      failure = error;
    }
    // Its home may have joined since the list was fetched.
    await cluster.describe(0).catch(() => {});
  }
  for (const home of homesOf(cluster, id)) {
    try {
      return await search(cluster, home, atHome, call, routing);
    } catch (error) {
      const lacksIt = hasCode(error, 'fork_not_found');
      if (!lacksIt && isFinal(error)) throw error;
      // It is lost only if each of them lacks it.
      if (!lacksIt || !failure) failure = error;
    }
  }
  throw failure;
}

function isFinal(error: unknown): boolean {
  return !(error instanceof ForkwoodError) || ruleFor(kindOf(error)).retry === 'never';
}

/** Asks the home and the others by turns. */
async function search<T>(
  cluster: Cluster,
  home: number,
  atHome: boolean,
  call: CallOn<T>,
  routing: Routing,
): Promise<T> {
  const { retryMs, resumeMs, livenessMs } = cluster.settings;
  const deadlineMs = performance.now() + retryMs;
  let asksHome = atHome && !cluster.isShunned(home);
  let others = { except: atHome ? home : undefined };
  let [own, other]: (ForkwoodError | undefined)[] = [];
  for (let outOfReachMs = 0; ; asksHome = !asksHome, others = { except: home }) {
    const startedMs = performance.now();
    if (asksHome && own) await sleep(RETRY_PAUSE_MS * (0.5 + Math.random()));
    try {
      return await cluster.onFirst(call, {
        ...routing,
        ...(asksHome ? { server: home } : { others }),
      });
    } catch (error) {
      const isHearsay = !asksHome && hasCode(error, 'fork_not_found');
      const hasWaitedInVain = hasCode(error, 'outcome_unknown') && performance.now() >= deadlineMs;
      if ((isFinal(error) && !isHearsay) || hasWaitedInVain || cluster.isClosed) throw error;
      if (asksHome) own = error as ForkwoodError;
      else other = error as ForkwoodError;
    }
    const isSilent = own !== undefined && ['not_sent', 'cut'].includes(kindOf(own));
    // A try that took longer than any dial does was itself paused.
    const tookMs = Math.min(performance.now() - startedMs, 2 * livenessMs + 1000);
    outOfReachMs = isSilent ? outOfReachMs + tookMs : 0;
    if (!own || !other) continue;

    const isLate = performance.now() >= deadlineMs;
    if (other.code !== 'fork_not_found') {
      if (isLate) throw other;
    } else if (kindOf(own) === 'down' || outOfReachMs > resumeMs) {
      // Not on an answer from before the home's end, when it may have handed the proposal on.
      if (!asksHome) throw other;
    } else if (!isSilent && ((isLate && asksHome) || ruleFor(kindOf(own)).retry !== 'later')) {
      // However late, not on an answer that the others' has overtaken.
      throw own;
    }
  }
}
