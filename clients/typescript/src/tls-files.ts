// Certificates that are read from files, and read again so that a renewal needs no restart.

import { readFileSync } from 'node:fs';
import { createSecureContext } from 'node:tls';

/** The files are read at most this often, and only when a connection is opened. */
const CHECK_PERIOD_MS = 1000;

interface Tls<T> {
  ca: T;
  cert: T;
  key: T;
}

/**
 * The files' present contents. Files that do not fit together, such as a new certificate whose key
 * has yet to come, leave the last good contents in use.
 */
export function followed(paths: Tls<string>): Tls<Buffer> {
  const read = (): Tls<Buffer> => ({
    ca: readFileSync(paths.ca),
    cert: readFileSync(paths.cert),
    key: readFileSync(paths.key),
  });
  let contents = read();
  let readMs = performance.now();
  const current = (): Tls<Buffer> => {
    if (performance.now() - readMs >= CHECK_PERIOD_MS) {
      try {
        const newer = read();
        // An empty file would pass for none.
        if (Object.values(newer).every((pem) => pem.length > 0)) {
          createSecureContext(newer);
          contents = newer;
        }
      } catch {
        // The next check may find the renewal complete.
      }
      readMs = performance.now();
    }
    return contents;
  };
  return {
    // It comes first, and only it checks the files, so that one copy of the three is of one moment.
    get ca() {
      return current().ca;
    },
    get cert() {
      return contents.cert;
    },
    get key() {
      return contents.key;
    },
  };
}
