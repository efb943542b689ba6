// One gRPC call on an HTTP/2 stream: its framing and its final status.

import type { ClientHttp2Stream, IncomingHttpHeaders } from 'node:http2';
import { unescape as unescapeLeniently } from 'node:querystring';
import { errorNamed, type ForkwoodError } from '../errors.js';
import { Unreachable } from './failure.js';

const PREFIX_BYTES = 5;
/** Above the largest answer that the server's limits allow. */
const MAX_RESPONSE_BYTES = 255 << 20;

export class Call {
  /** What may still be on its way to the server, and so explains a silence. */
  unansweredBytes = 0;
  #chunks: Buffer[] = [];
  #bufferedBytes = 0;
  /** `null` after a clean end. */
  #end: ForkwoodError | null | undefined;
  #wake = () => {};

  /** `watch` is told whether the caller waits for the server, whose silence then counts. */
  constructor(
    private readonly stream: ClientHttp2Stream,
    private readonly watch: (waiting: boolean) => void,
    explainCut: (error?: Error) => ForkwoodError,
  ) {
    let status: IncomingHttpHeaders | undefined;
    const takeStatus = (headers: IncomingHttpHeaders) => {
      if ('grpc-status' in headers) status = headers;
    };
    const end = (error?: Error) => this.cancel(status ? refusal(status) : explainCut(error));
    stream.on('response', takeStatus).on('trailers', takeStatus);
    stream.on('end', end).on('error', end).on('close', end);
    stream.on('data', (chunk: Buffer) => {
      this.#chunks.push(chunk);
      this.#bufferedBytes += chunk.length;
      this.#wake();
    });
  }

  /** `listener` gets the response's headers before any of its messages is read. */
  onResponse(listener: (headers: IncomingHttpHeaders) => void): void {
    this.stream.once('response', listener);
  }

  /** Sends one message, given in parts. If the call has ended, `receive` says why. */
  send(parts: Uint8Array[], last = false): void {
    if (this.#end !== undefined) return;
    const message = Buffer.concat([Buffer.alloc(PREFIX_BYTES), ...parts]);
    message.writeUInt32BE(message.length - PREFIX_BYTES, 1);
    if (last) {
      this.unansweredBytes = message.length;
      this.stream.end(message);
    } else this.stream.write(message);
  }

  finishSending(): void {
    if (this.#end === undefined) this.stream.end();
  }

  setWaiting(waiting: boolean): void {
    this.watch(waiting && this.#end === undefined);
  }

  /** The next message, or `undefined` after a clean end. One reader at a time. */
  async receive(): Promise<Buffer | undefined> {
    for (;;) {
      const message = this.#takeMessage();
      if (message) return message;
      if (this.#end === null) return undefined;
      if (this.#end) throw this.#end;
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
      });
    }
  }

  /** Waits for a message that the server owes. */
  async expect(): Promise<Buffer> {
    this.setWaiting(true);
    const message = await this.receive();
    this.setWaiting(false);
    if (!message) throw new Unreachable('cut', 'the server ended the call early');
    return message;
  }

  /** Skips to the last message that has arrived, if any has. */
  newest(): Buffer | undefined {
    let newest: Buffer | undefined;
    for (let next = this.#takeMessage(); next; next = this.#takeMessage()) newest = next;
    return newest;
  }

  /** Ends the call, if it has not ended yet. Messages that have arrived can still be read. */
  cancel(why: ForkwoodError | null = null): void {
    if (this.#end !== undefined) return;
    this.#end = why;
    this.watch(false);
    // Not `close`, which would first end the request stream, and that closes a fork.
    if (!this.stream.closed) this.stream.destroy(this.stream.writableEnded ? undefined : ABORT);
    this.#wake();
  }

  #takeMessage(): Buffer | undefined {
    if (this.#bufferedBytes < PREFIX_BYTES) return undefined;
    const length = this.#front(PREFIX_BYTES).readUInt32BE(1);
    if (length > MAX_RESPONSE_BYTES) {
      this.cancel(new Unreachable('cut', `a response of ${length} bytes is too large`));
      return undefined;
    }
    const end = PREFIX_BYTES + length;
    if (this.#bufferedBytes < end) return undefined;
    const front = this.#front(end);
    this.#chunks[0] = front.subarray(end);
    if (front.length === end) this.#chunks.shift();
    this.#bufferedBytes -= end;
    return front.subarray(PREFIX_BYTES, end);
  }

  /** The first chunk, joined with the others only if it is shorter than `bytes`. */
  #front(bytes: number): Buffer {
    const [first] = this.#chunks;
    if (first && first.length >= bytes) return first;
    const joined = Buffer.concat(this.#chunks);
    this.#chunks = [joined];
    return joined;
  }
}

const ABORT = new Error('the call is given up');

function refusal(headers: IncomingHttpHeaders): ForkwoodError | null {
  const status = String(headers['grpc-status']);
  if (status === '0') return null;
  const reason = unescapeLeniently(String(headers['grpc-message'] ?? `gRPC status ${status}`));
  const code = headers['forkwood-code']?.toString();
  // A status without it may be a proxy's, and says nothing about what the server did.
  return code ? errorNamed(code, reason) : new Unreachable('cut', reason);
}
