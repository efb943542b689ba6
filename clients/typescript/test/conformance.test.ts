// The client gives the answers that Aztec's world state gave, in the cases that `forkwood run` is held to.

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { describe, test } from 'node:test';
import { gunzipSync } from 'node:zlib';
import { LocalCluster, REPOSITORY } from './support/cluster.js';
import { Script } from './support/script.js';

const CASES = [
  '01-genesis.jsonl',
  '02-append-only.jsonl',
  '03-repeated-values.jsonl',
  '04-nullifiers.jsonl',
  '05-public-data.jsonl',
  '06-sequential-witnesses.jsonl',
  '07-batch-witnesses.jsonl',
  '08-checkpoints.jsonl',
  '09-commits.jsonl',
  '10-rewinds.jsonl',
  '11-refusals.jsonl',
  'random-1.jsonl.gz',
  'random-2.jsonl.gz',
  'random-3.jsonl.gz',
];

describe('conformance', { concurrency: 4 }, () => {
  for (const [number, name] of CASES.entries()) {
    const replayable = number % 2 === 0;
    test(`${name}, on ${replayable ? 'replayable' : 'plain'} forks`, async () => {
      const bytes = await readFile(join(REPOSITORY, 'crates/forkwood/tests/cases', name));
      const text = (name.endsWith('.gz') ? gunzipSync(bytes) : bytes).toString();
      await using cluster = await LocalCluster.start('--voters', '1', '--profile', 'aztec');
      await using client = await cluster.connect();
      const script = new Script(client, replayable);
      for (const [at, json] of text.trimEnd().split('\n').entries()) {
        const { expect, ...line } = JSON.parse(json);
        assert.deepEqual(
          await script.answer(line),
          expect,
          `line ${at + 1}: ${json.slice(0, 300)}`,
        );
      }
    });
  }
});
