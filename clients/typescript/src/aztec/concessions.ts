// How a builder tells the other nodes that its block has lost.
//
// A fork's commit that has won looks like one that has lost. Only the run that made it can tell,
// when its source gives it a rival. It says so in its hold, for that rival and one version of the
// chain. Another node's rewind names that version, and so lands only if the builder's own would.

import { createHash } from 'node:crypto';
import type { Client } from '../client.js';
import { hasCode } from '../errors.js';
import type { Header } from '../types.js';
import type { Hold } from './hold.js';
import { builderOf } from './metadata.js';

export interface Rival {
  hash: Buffer;
  /** The chain's, which a reader is refused. */
  version: () => number;
}

/** The unbroken line of forks' commits that ends at `newest` and lies above `base`, newest first. */
export async function builtUpTo(client: Client, newest: number, base: number): Promise<Header[]> {
  const built: Header[] = [];
  for (let number = newest; number > base; ) {
    const commit = await client.header(number);
    if (!builderOf(commit)) break;
    built.push(commit);
    number = commit.parent;
  }
  return built;
}

/** Does nothing unless this run has made one of the commits. */
export async function concede(hold: Hold, built: Header[], rival: Rival): Promise<void> {
  const run = hold.run.toString('hex');
  if (built.map(builderOf).includes(run)) await hold.show(concession(run, rival));
}

/** Whether each commit is this run's own, or its builder has conceded to the rival. */
export async function areConceded(
  client: Client,
  hold: Hold,
  built: Header[],
  rival: Rival,
): Promise<boolean> {
  const others = built.map(builderOf).filter((run) => run !== hold.run.toString('hex'));
  if (others.length === 0) return true;
  try {
    const needed = others.map((run) => concession(run, rival));
    const holds = await client.heldHeads();
    return needed.every((remark) => holds.some(({ name }) => name.endsWith(remark)));
  } catch (error) {
    if (hasCode(error, 'permission_denied')) return false;
    throw error;
  }
}

function concession(run: string, { hash, version }: Rival): string {
  const mark = createHash('sha256').update(hash).update(`${run} ${version()}`).digest('hex');
  return `whose block has lost (${mark.slice(0, 16)})`;
}
