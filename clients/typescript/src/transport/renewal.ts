// Moves a client to its renewed certificate. A connection under the old one would be refused when
// that runs out.

import { X509Certificate } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Settings } from '../config.js';
import { Connection } from './connection.js';
import { Unreachable } from './failure.js';
import { Health } from './health.js';

const CHECK_PERIOD_MS = 1000;
/** Leaves room for a server whose clock is ahead. */
const NOTICE_MS = 60_000;
const PEM = /-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g;

/** With its intermediate ones, any of which may end first. */
interface Certificate {
  name: string;
  raw: Buffer;
  endMs: number;
}

/**
 * Closes a new connection shortly before its certificate ends, if the client has another of the same
 * name that the server takes. That cuts its calls, and under another name no fork could be resumed.
 */
export async function closeOnRenewal(
  connection: Connection,
  address: string,
  settings: Settings,
): Promise<void> {
  const used = certificate(settings);
  while (used && connection.isOpen) {
    await sleep(CHECK_PERIOD_MS, undefined, { ref: false });
    if (Date.now() < used.endMs - NOTICE_MS) continue;
    const present = certificate(settings);
    const isRenewed = present?.name === used.name && !present.raw.equals(used.raw);
    if (connection.isOpen && isRenewed && (await isGreeted(address, settings))) {
      connection.close(new Unreachable('cut', "the client's certificate was renewed"));
    }
  }
}

/** What a handshake would now present, if that can be read. Nobody awaits the caller. */
function certificate(settings: Settings): Certificate | undefined {
  try {
    // A copy of all three is what looks at the files.
    const { cert } = { ...settings.tls };
    if (cert === undefined) return undefined;
    const { subject } = new X509Certificate(cert);
    const name = subject.split('\n').find((part) => part.startsWith('CN=')) ?? '';
    const chain = (String(cert).match(PEM) ?? [cert]).map((pem) => new X509Certificate(pem));
    const endMs = Math.min(...chain.map(({ validTo }) => Date.parse(validTo)));
    return { name, raw: Buffer.concat(chain.map(({ raw }) => raw)), endMs };
  } catch {
    return undefined;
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
