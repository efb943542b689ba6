// Follows the tip, and moves to another server when its own fails.

import { setTimeout as sleep } from 'node:timers/promises';
import * as proto from './generated/forkwood.js';
import { type Cluster, FOLLOWING_LIST_LIFE_MS } from './transport/cluster.js';
import { decode } from './transport/codec.js';
import { releasingLosers } from './transport/tries.js';

/** Keeps a server that ends each watch at once from being asked in a tight loop. */
const REWATCH_PAUSE_MS = 20;

export async function* watchTip(
  cluster: Cluster,
  signal?: AbortSignal,
): AsyncGenerator<proto.Header> {
  let last: number | undefined;
  while (!signal?.aborted) {
    const { call, first } = await releasingLosers(
      async (link, maxLagMs) => {
        const call = await link.call('WatchTip', maxLagMs);
        call.send([], true);
        return { call, first: await call.expect() };
      },
      (watch) => cluster.onFirst(watch, { follows: true }),
      (late) => late.call.cancel(),
    );
    const cancel = () => call.cancel();
    signal?.addEventListener('abort', cancel);
    const stopRefreshing = cluster.keepListFresh(FOLLOWING_LIST_LIFE_MS);
    try {
      let message: Buffer | undefined = first;
      while (message && !signal?.aborted) {
        const tip = decode(proto.Header, message);
        if (tip.number !== last) yield tip;
        last = tip.number;
        message = await call.expect().then(
          (next) => call.newest() ?? next,
          () => undefined,
        );
      }
    } finally {
      signal?.removeEventListener('abort', cancel);
      stopRefreshing();
      cancel();
    }
    await sleep(REWATCH_PAUSE_MS);
  }
}
