// Looks up servers' names. That may take longer than any dial does, since glibc waits 5 s for a name
// server that is down. So dials share a look-up, and its answer serves until there is a newer one.

import dns, { type LookupAddress } from 'node:dns';
import type { LookupFunction } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';

/** A name that was found before gets this long to show that it has moved. */
const PATIENCE_MS = 100;

type Addresses = [LookupAddress, ...LookupAddress[]];

const found = new Map<string, Addresses>();
const underWay = new Map<string, Promise<Addresses>>();

/** A host's addresses, or the last that it had if the name server is slow or fails. */
export function lookUp(host: string): Promise<Addresses> {
  const fresh = underWay.get(host) ?? ask(host).finally(() => underWay.delete(host));
  underWay.set(host, fresh);
  const last = found.get(host);
  if (!last) return fresh;
  return Promise.race([fresh.catch(() => last), sleep(PATIENCE_MS, last, { ref: false })]);
}

/** `lookUp`, as the option of a socket. */
export const lookup: LookupFunction = (host, { all }, done) => {
  lookUp(host).then(
    (addresses) =>
      all ? done(null, addresses) : done(null, addresses[0].address, addresses[0].family),
    (error) => done(error, []),
  );
};

async function ask(host: string): Promise<Addresses> {
  const options = { all: true, hints: dns.ADDRCONFIG } as const;
  // It fails rather than give none.
  const addresses = (await promisify(dns.lookup)(host, options)) as Addresses;
  found.set(host, addresses);
  return addresses;
}
