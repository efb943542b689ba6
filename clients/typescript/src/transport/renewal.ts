// Moves a client to its renewed certificate. A connection under the old one would be refused when
// that runs out.

import { setTimeout as sleep } from 'node:timers/promises';
import type { Settings } from '../config.js';
import { Connection } from './connection.js';
import { Unreachable } from './failure.js';
import { Health } from './health.js';

const CHECK_PERIOD_MS = 1000;

/** Closes a new connection once the client has another certificate, and the server takes it. */
export async function closeOnRenewal(
  connection: Connection,
  address: string,
  settings: Settings,
): Promise<void> {
  const used = settings.tls?.cert.toString();
  while (used !== undefined && connection.isOpen) {
    await sleep(CHECK_PERIOD_MS, undefined, { ref: false });
    // A copy of all three is what looks at the files.
    const { cert } = { ...settings.tls };
    if (connection.isOpen && cert?.toString() !== used && (await isGreeted(address, settings))) {
      connection.close(new Unreachable('cut', "the client's certificate was renewed"));
    }
  }
}

async function isGreeted(address: string, settings: Settings): Promise<boolean> {
  let probe: Connection | undefined;
  try {
    probe = new Connection(address, settings, new Health());
    await probe.greeted;
    return true;
  } catch {
    return false;
  } finally {
    probe?.close(new Unreachable('not_sent', 'it was only a probe'));
  }
}
