// The packed package works on its own, outside this repository.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { copyFile, mkdir } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { LocalCluster, REPOSITORY } from './support/cluster.js';

const HASH_OF_ZEROS = '0x0b63a53787021a4a962a452c2921b3663aff1ffd8d5510540f8e659e782956f1';
const PACKAGE = join(REPOSITORY, 'clients/typescript');

test('the examples compile and run on the installed package, without Aztec', async () => {
  await using cluster = await LocalCluster.start('--voters', '1');
  const cwd = join(cluster.dir, 'user');
  const run = async (program: string, ...args: string[]) =>
    (await promisify(execFile)(program, args, { cwd })).stdout.trim();
  await mkdir(cwd);
  // Other tests are running from the build that the `prepack` script would replace.
  const packed = await run('npm', 'pack', '--silent', '--ignore-scripts', PACKAGE);
  await run('npm', 'install', '--prefix', cwd, '--no-audit', `./${packed}`);
  for (const name of ['builder', 'pipeline']) {
    await copyFile(join(PACKAGE, `examples/${name}.ts`), join(cwd, `${name}.mts`));
  }
  const types = ['--types', 'node', '--typeRoots', join(PACKAGE, 'node_modules/@types')];
  const options = ['--strict', '--module', 'nodenext', '--target', 'es2022', '--lib', 'esnext'];
  await run(
    join(PACKAGE, 'node_modules/.bin/tsc'),
    ...types,
    ...options,
    'builder.mts',
    'pipeline.mts',
  );
  assert.match(await run('node', 'builder.mjs', cluster.configPath), /committed block 1$/);

  const hashing = `import { provesLeaf } from 'forkwood/proofs';
    const leaf = { key: 0n, value: 0n, nextKey: 0n, nextIndex: 0 };
    console.log(provesLeaf({ kind: 'append_only', height: 1 }, ${HASH_OF_ZEROS}n, { index: 0, leaf, path: [0n] }));
    console.log(process.report.getReport().sharedObjects.filter((it) => it.endsWith('.node')));`;
  const hashed = await run('node', '--input-type=module', '-e', hashing);
  assert.match(hashed, /^true\n.*user\/node_modules\/forkwood\/dist\/addons\//s);

  const forgetful = `import { Client } from 'forkwood';
    const client = await Client.connect(process.argv[1]);
    console.log((await client.fork({ keepAliveMs: 100 })).base.number);`;
  // It never closes anything, and still it exits.
  assert.equal(await run('node', '--input-type=module', '-e', forgetful, cluster.configPath), '1');
  const roles = [await cluster.issue('builder', 'proposer'), cluster.configPath];
  assert.match(await run('node', 'pipeline.mjs', ...roles), /block 6 counts 5$/);
});
