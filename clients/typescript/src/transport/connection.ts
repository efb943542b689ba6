// One HTTP/2 connection to a server, and the watch for that server's silence.

import type { EventEmitter } from 'node:events';
import {
  type ClientHttp2Session,
  connect as connectHttp2,
  type OutgoingHttpHeaders,
} from 'node:http2';
import type { Socket } from 'node:net';
import type { Settings } from '../config.js';
import { ForkwoodError } from '../errors.js';
import { Call } from './call.js';
import { Unreachable } from './failure.js';
import { isLoopback, openSocket, shielded } from './socket.js';

/**
 * Silence is counted in ticks of this client's own timer, not by the clock, so that a blocked event
 * loop is not blamed on the server. That is why gRPC libraries' keep-alives are not used.
 */
const TICKS = 8;
/** A server keeps this much of a fork's responses for a resume, so no more may be on its way. */
const STREAM_WINDOW_BYTES = 256 << 10;
const CONNECTION_WINDOW_BYTES = 1 << 30;

export class Connection {
  /** Resolves once the server has answered a ping: a frozen server's kernel still accepts. */
  readonly greeted: Promise<void>;
  readonly #socket: Socket;
  readonly #session: ClientHttp2Session;
  readonly #calls = new Set<Call>();
  readonly #waiting = new Set<unknown>([this]);
  #failGreeting: (error: ForkwoodError) => void = () => {};
  #ended: ForkwoodError | undefined;
  #timer: NodeJS.Timeout | undefined;
  #secondOpinion: Connection | undefined;

  constructor(
    private readonly address: string,
    private readonly settings: Settings,
  ) {
    this.#socket = openSocket(address, settings).setNoDelay();
    this.#session = connectHttp2(`http://${address}`, {
      createConnection: () => shielded(this.#socket),
      settings: { enablePush: false, initialWindowSize: STREAM_WINDOW_BYTES },
      // In megabytes. Node refuses streams beyond it, and each fork bounds its own bytes.
      maxSessionMemory: 1 << 20,
    });
    // Only the watch's timer keeps the process alive, so an idle client does not.
    this.#socket.unref();
    for (const source of [this.#socket, this.#session] as EventEmitter[]) {
      source.on('error', (error) => this.close(this.#explain(error)));
      source.on('close', () => this.close(this.#explain()));
    }
    this.greeted = new Promise((resolve, reject) => {
      this.#failGreeting = reject;
      this.#socket.once(settings.tls ? 'secureConnect' : 'connect', () => {
        if (this.#session.destroyed) return;
        if (!settings.tls && !isLoopback(this.#socket)) {
          const why = "a server beyond loopback needs `tls` in the client's settings";
          return this.close(new ForkwoodError('permission_denied', `${address}: ${why}`));
        }
        this.#session.setLocalWindowSize(CONNECTION_WINDOW_BYTES);
        this.#session.ping((error) => {
          if (error) return;
          this.#waiting.delete(this);
          resolve();
        });
      });
    });
    this.#watch();
  }

  get isOpen(): boolean {
    return !this.#ended && !this.#session.closed && !this.#session.destroyed;
  }

  call(method: string, headers: OutgoingHttpHeaders): Call {
    if (!this.isOpen) throw new Unreachable(`${this.address} has hung up`, false, false);
    const stream = this.#session.request({
      ':method': 'POST',
      ':path': `/forkwood.v1.Forkwood/${method}`,
      'content-type': 'application/grpc',
      te: 'trailers',
      'user-agent': 'forkwood-typescript',
      ...headers,
    });
    const watch = (waiting: boolean) => {
      if (waiting) this.#waiting.add(call);
      else this.#waiting.delete(call);
      this.#watch();
    };
    const call: Call = new Call(stream, watch, (error) => this.#ended ?? this.#explain(error));
    this.#calls.add(call);
    stream.once('close', () => this.#calls.delete(call));
    return call;
  }

  close(why: ForkwoodError): void {
    if (this.#ended) return;
    this.#ended = why;
    this.#failGreeting(why);
    this.#waiting.clear();
    clearInterval(this.#timer);
    this.#secondOpinion?.close(why);
    // The socket goes first, so that the server sees broken streams and keeps their forks.
    this.#socket.destroy();
    for (const call of this.#calls) call.cancel(why);
    this.#session.destroy();
  }

  #explain(error?: NodeJS.ErrnoException): ForkwoodError {
    const why = `${this.address}: ${error?.message.trim() ?? 'the connection was closed'}`;
    const greeting = this.#waiting.has(this);
    if (greeting && /SSL|TLS|CERT|SIGNATURE/.test(error?.code ?? '')) {
      return new ForkwoodError('permission_denied', why);
    }
    return new Unreachable(why, !greeting, error?.code === 'ECONNREFUSED');
  }

  #watch(): void {
    if (this.#waiting.size === 0) this.#timer?.unref();
    else if (this.#timer) this.#timer.ref();
    else this.#startTimer();
  }

  #startTimer(): void {
    let silentTicks = 0;
    let bytesRead = this.#socket.bytesRead;
    const tick = () => {
      silentTicks = this.#socket.bytesRead === bytesRead ? silentTicks + 1 : 0;
      bytesRead = this.#socket.bytesRead;
      if (this.#waiting.size === 0) {
        clearInterval(this.#timer);
        this.#timer = undefined;
      } else {
        this.#afterSilence(
          silentTicks,
          () => this.#socket.bytesRead === bytesRead && silentTicks > 0,
        );
      }
    };
    this.#timer = setInterval(tick, this.settings.livenessMs / TICKS);
  }

  #afterSilence(ticks: number, stillSilent: () => boolean): void {
    const greeting = this.#waiting.has(this);
    const giveUp = (gone: boolean) =>
      this.close(new Unreachable(`${this.address} has fallen silent`, !greeting, gone));
    // A tick may have passed unseen before the silence began, hence one fewer.
    if (ticks >= TICKS - 1) giveUp(true);
    if (greeting || this.#ended || this.#session.destroyed) return;
    if (ticks === 1) this.#session.ping(() => {});
    if (ticks === TICKS / 2) {
      // If the server greets a new connection, only this one is dead, and forks can resume.
      const fresh = new Connection(this.address, this.settings);
      this.#secondOpinion = fresh;
      const done = () => fresh.close(new Unreachable('it was only a probe', false, false));
      void fresh.greeted.then(() => stillSilent() && giveUp(false)).then(done, done);
    }
  }
}
