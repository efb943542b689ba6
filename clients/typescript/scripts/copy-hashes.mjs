// Copies the hashes that `src/proofs/portable.ts` imports, with what they import in turn: their types
// beside its source, and their code and licence beside its build.

import { copyFileSync, mkdirSync, readFileSync } from 'node:fs';

const [from, types, code] = ['node_modules/noble-hashes', 'src/proofs/noble', 'dist/src/proofs/noble'];
for (const directory of [types, code]) mkdirSync(directory, { recursive: true });
copyFileSync(`${from}/LICENSE`, `${code}/LICENSE`);
const modules = new Set(['blake3', 'sha2', 'sha3']);
for (const name of modules) {
  copyFileSync(`${from}/${name}.d.ts`, `${types}/${name}.d.ts`);
  copyFileSync(`${from}/${name}.js`, `${code}/${name}.js`);
  const source = readFileSync(`${from}/${name}.js`, 'utf8');
  for (const [, imported] of source.matchAll(/from ["']\.\/(\w+)\.js["']/g)) modules.add(imported);
}
