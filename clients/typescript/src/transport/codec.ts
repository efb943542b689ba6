// Encodes and decodes the protocol's messages.

import type { DeepPartial, MessageFns } from '../generated/forkwood.js';
import { Unreachable } from './failure.js';

/** Fields that are left out take their defaults. */
export function encode<T>(type: MessageFns<T>, fields: NoInfer<DeepPartial<T>>): Uint8Array {
  return type.encode(type.create(fields)).finish();
}

export function decode<T>(type: MessageFns<T>, message: Buffer): T {
  try {
    return type.decode(message);
  } catch (error) {
    throw new Unreachable('cut', `a malformed response: ${(error as Error).message}`);
  }
}
