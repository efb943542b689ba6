// Follows the chain's events, and asks what a block changed.

import { untilAborted } from './abort.js';
import { ForkwoodError, hasCode } from './errors.js';
import { FIELD_BYTES, type Field } from './field.js';
import * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import { options, whole } from './input.js';
import { type Cluster, FOLLOWING_LIST_LIFE_MS } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import type { Header, Leaf } from './types.js';

const KINDS = [undefined, 'committed', 'rewound', 'finalized'] as const;

export interface ChainEvent {
  /** The block is the new tip, the tip has moved back to it, or no rewind can go below it. */
  kind: NonNullable<(typeof KINDS)[number]>;
  block: Header;
  /** Where to resume once this event has been handled. Only this cluster's servers take it. */
  cursor: number;
  /** With a commit, if they were asked for. */
  changes?: Changes;
}

/** By tree, the leaves that a block added or altered: by ascending index, without padding. */
export type Changes = Record<string, { index: number; leaf: Leaf }[]>;

/** With neither `cursor` nor `afterBlock`, the events begin when the iteration does. */
export interface EventsOptions {
  cursor?: number;
  /**
   * Begins right after this block's commit. 0 gives the whole chain. If that is no longer kept, it
   * gives the fewest events that lead from this block to the tip.
   */
  afterBlock?: number;
  /** A dropped block whose changes are pruned is then passed over. */
  changes?: boolean;
  /** Ends the iteration at once. */
  signal?: AbortSignal;
}

export async function* events(
  cluster: Cluster,
  genesis: Genesis,
  given: EventsOptions,
): AsyncGenerator<ChainEvent, void> {
  const known = ['cursor', 'afterBlock', 'changes', 'signal'] as const;
  const { cursor, afterBlock, changes: withChanges, signal } = options('`events`', given, ...known);
  if (cursor !== undefined && afterBlock !== undefined) {
    throw new ForkwoodError('invalid_argument', 'give `cursor` or `afterBlock`, not both');
  }
  let from: proto.EventsRequest['from'];
  if (cursor !== undefined) from = { $case: 'cursor', value: whole('cursor', cursor) };
  if (afterBlock !== undefined) from = { $case: 'afterBlock', value: whole('block', afterBlock) };
  yield* untilAborted(follow(cluster, genesis, from, withChanges, signal), signal);
}

async function* follow(
  cluster: Cluster,
  genesis: Genesis,
  start: proto.EventsRequest['from'],
  withChanges: boolean | undefined,
  signal: AbortSignal | undefined,
): AsyncGenerator<ChainEvent, void> {
  let from = start;
  // A server with no shortcut would give the same block for ever.
  let passedOver: number | undefined;
  while (!signal?.aborted) {
    cluster.refreshIfDue(FOLLOWING_LIST_LIFE_MS);
    const request = [encode(proto.EventsRequest, { from })];
    const page = await cluster.onFirst(
      (link, maxLagMs) => link.unary('Events', request, proto.EventsPage, maxLagMs),
      { follows: true },
    );
    from = { $case: 'cursor', value: page.next };
    for (const { kind: code, block, cursor } of page.events) {
      if (signal?.aborted) return;
      const kind = KINDS[code];
      if (!kind || !block) throw new ForkwoodError('unavailable', 'an event is of an unknown kind');
      const event: ChainEvent = { kind, block: genesis.header(block), cursor };
      if (withChanges && kind === 'committed') {
        const found = await changesUnlessDropped(cluster, genesis, block);
        if (found instanceof ForkwoodError) {
          if (block.number === passedOver) throw found;
          passedOver = block.number;
          from = { $case: 'afterBlock', value: block.parent };
          break;
        }
        event.changes = found;
      }
      yield event;
    }
  }
}

/** The error if the block is pruned and was dropped. No archive has it, so none is waited for. */
async function changesUnlessDropped(
  cluster: Cluster,
  genesis: Genesis,
  block: proto.Header,
): Promise<Changes | ForkwoodError> {
  if (!cluster.archives.hasTaken(block.number) || (await isDropped(cluster, block))) {
    try {
      return await changes(cluster, genesis, block.number, false);
    } catch (error) {
      if (!(error instanceof ForkwoodError) || error.code !== 'block_pruned') throw error;
      if (await isDropped(cluster, block)) return error;
    }
  }
  return changes(cluster, genesis, block.number);
}

async function isDropped(cluster: Cluster, { number, height }: proto.Header): Promise<boolean> {
  const request = [encode(proto.AtHeight, { height })];
  try {
    const canonical = await cluster.onFirst(
      (link, maxLagMs) => link.unary('CanonicalAt', request, proto.Header, maxLagMs),
      { follows: true },
    );
    return canonical.number !== number;
  } catch (error) {
    if (hasCode(error, 'block_not_found')) return true;
    throw error;
  }
}

export async function changes(
  cluster: Cluster,
  genesis: Genesis,
  block: number,
  asksArchives = true,
): Promise<Changes> {
  const ask = (tree: number, from: number): Promise<proto.ChangesPage> => {
    const request = [encode(proto.ChangesRequest, { block, tree, from })];
    return cluster.onFirst(
      (link, maxLagMs) => link.unary('Changes', request, proto.ChangesPage, maxLagMs),
      { block: asksArchives ? block : undefined, follows: true },
    );
  };
  const ofTree = async (_: unknown, tree: number): Promise<Changes[string]> => {
    const leaves: Changes[string] = [];
    for (let from: number | undefined = 0; from !== undefined; ) {
      const page: proto.ChangesPage = await ask(tree, from);
      addLeaves(leaves, page);
      from = page.next;
    }
    return leaves;
  };
  return genesis.byName(await Promise.all(genesis.trees.map(ofTree)));
}

function addLeaves(leaves: Changes[string], page: proto.ChangesPage): void {
  const key = fieldsOf(page.keys);
  const value = fieldsOf(page.values);
  const nextKey = fieldsOf(page.nextKeys);
  page.indices.forEach((index, at) => {
    const nextIndex = page.nextIndices[at] ?? 0;
    leaves.push({
      index,
      leaf: { key: key(at), value: value(at), nextKey: nextKey(at), nextIndex },
    });
  });
}

/** Making buffers is most of the work, so the fields of a list that was left out share one zero. */
function fieldsOf(packed: Buffer): (at: number) => Field {
  const zero = Buffer.alloc(FIELD_BYTES);
  const { buffer, byteOffset } = packed;
  if (packed.length === 0) return () => zero;
  return (at) => Buffer.from(buffer, byteOffset + at * FIELD_BYTES, FIELD_BYTES);
}
