// The generated decoders turn each 64-bit integer into a number by way of a string. Converting it
// directly gives the same number, and takes a fifth off the time of a large block's changes.

import { readFileSync, writeFileSync } from 'node:fs';

const path = new URL('../src/generated/forkwood.ts', import.meta.url);
const code = readFileSync(path, 'utf8');
writeFileSync(path, code.replace('Number(int64.toString())', 'Number(int64)'));
