// What the adapter keeps in a block's header: Aztec's hash of the block, and then its slot.
// A fork's commit adds the id of its builder's run. Blocks that 0.2.0 committed have the hash alone.

import type { BlockHeader } from '@aztec/stdlib/tx';
import { FIELD_BYTES } from '../field.js';
import type { Header } from '../types.js';

const SLOT_BYTES = 8;

export async function metadataOf(header: BlockHeader): Promise<Buffer> {
  const slot = Buffer.alloc(SLOT_BYTES);
  slot.writeBigUInt64BE(BigInt(header.globalVariables.slotNumber));
  return Buffer.concat([(await header.hash()).toBuffer(), slot]);
}

export function hashOf({ metadata }: Pick<Header, 'metadata'>): Buffer {
  return metadata.subarray(0, FIELD_BYTES);
}

export function slotOf({ metadata }: Header): number | undefined {
  if (metadata.length < FIELD_BYTES + SLOT_BYTES) return undefined;
  return Number(metadata.readBigUInt64BE(FIELD_BYTES));
}

/** In hex. It is empty unless a fork made the commit. */
export function builderOf({ metadata }: Header): string {
  return metadata.toString('hex', FIELD_BYTES + SLOT_BYTES);
}
