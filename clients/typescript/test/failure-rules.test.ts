// The client follows the same table of failures as the Rust client.

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { test } from 'node:test';
import { type FailureKind, ruleFor } from '../src/transport/failure.js';
import { REPOSITORY } from './support/cluster.js';

test('the rules are those of the shared table', async () => {
  const table = await readFile(join(REPOSITORY, 'crates/client/tests/failure-rules.txt'), 'utf8');
  const rows = table.split('\n').filter((line) => /^\w/.test(line));
  assert.equal(rows.length, 21);
  for (const [kind, ...expected] of rows.map((row) => row.split(/ +/))) {
    const { retry, shun, mayHaveHappened, isVerdict, resumes } = ruleFor(kind as FailureKind);
    const flags = [mayHaveHappened, isVerdict, resumes].map((flag) => (flag ? 'yes' : 'no'));
    assert.deepEqual([retry, shun, ...flags], expected, kind);
  }
});
