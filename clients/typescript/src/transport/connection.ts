// One HTTP/2 connection to a server, and the watch for that server's silence.

import type { EventEmitter } from 'node:events';
import {
  type ClientHttp2Session,
  connect as connectHttp2,
  type OutgoingHttpHeaders,
} from 'node:http2';
import type { Socket } from 'node:net';
import type { Settings } from '../config.js';
import type { ForkwoodError } from '../errors.js';
import { Call } from './call.js';
import { Unreachable } from './failure.js';
import { Health } from './health.js';
import { bytesReceived, isDialledByName, isLoopback, openSocket, shielded } from './socket.js';
import { STREAM_WINDOW_BYTES, Window } from './window.js';

/**
 * Silence is counted in ticks of this client's own timer, not by the clock, so that a blocked event
 * loop is not blamed on the server. That is why gRPC libraries' keep-alives are not used.
 */
const TICKS = 8;
/** After this many ticks of silence the server is passed over, and replayable forks start anew. */
const SUSPECT_TICKS = 3;
/** After this many, a silence that an upload would explain is put to the test. */
const DOUBT_TICKS = 2;
/** A ping waits behind the requests before it, which are given the time that this rate needs. */
const SLOW_UPLINK_BYTES_PER_MS = 128;
const MAX_DOUBLINGS = 4;
/** A fork whose request takes longer outlasts the usual lease anyway. */
const MAX_UPLOAD_MS = 60_000;
/** Any kernel takes this much at once, so a client that has sent less has no more waiting. */
const SMALL_UPLOAD_BYTES = 4 << 10;
/** A dial needs two round trips before its first byte, and a distant server must fit. */
const DIAL_TICKS_AFTER_SILENCE = 2 * TICKS;
/**
 * TCP notices a lost packet that is the last one only after 200 ms, and Node.js cannot shorten that.
 * So an answer that is this much later than a round trip is followed by a ping, which shows the gap.
 */
const LOSS_PROBE_MS = 15;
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
  #lossProbe: NodeJS.Timeout | undefined;
  #bytesReadAtWait = 0;
  /** The bytes sent before the last ping that was answered, which have therefore all arrived. */
  #arrivedBytes = 0;
  /** The shortest that a ping has taken. */
  #roundTripMs = Number.POSITIVE_INFINITY;
  /** What the present silence was given at its start. */
  #graceTicks = 0;
  #secondOpinion: Connection | undefined;
  /** The dial that tests the present silence, until it is greeted. */
  #doubt: Connection | undefined;
  /** The silence after which the dial is given up. */
  readonly #dialTicks: number;
  /** A slow look-up is not the server's silence, though calls try the others meanwhile. */
  #isLookingUp: boolean;

  constructor(
    private readonly address: string,
    private readonly settings: Settings,
    private readonly health: Health,
    /** So many connections may share the client's uplink. */
    private readonly serverCount = 1,
  ) {
    // A tick may have passed unseen before the silence began, hence one fewer.
    this.#dialTicks = health.isSilent ? DIAL_TICKS_AFTER_SILENCE : TICKS - 1;
    this.#socket = openSocket(address, settings).setNoDelay();
    this.#isLookingUp = isDialledByName(address, settings);
    this.#socket.once('lookup', () => {
      this.#isLookingUp = false;
      clearInterval(this.#timer);
      if (!this.#ended) this.#startTimer();
    });
    this.#session = connectHttp2(`http://${address}`, {
      createConnection: () => shielded(this.#socket),
      settings: { enablePush: false, initialWindowSize: STREAM_WINDOW_BYTES },
      // In megabytes. Node refuses streams beyond it, and each fork bounds its own bytes.
      maxSessionMemory: 1 << 20,
    });
    const window = new Window();
    this.#socket.on('data', ({ length }) => {
      const initialWindowSize = window.grownBy(length, this.#roundTripMs);
      if (initialWindowSize && this.isOpen) this.#session.settings({ initialWindowSize });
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
          return this.close(new Unreachable('distrusted', `${address}: ${why}`));
        }
        this.#session.setLocalWindowSize(CONNECTION_WINDOW_BYTES);
        this.#ping(() => {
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

  get roundTripMs(): number {
    return this.#roundTripMs;
  }

  call(method: string, headers: OutgoingHttpHeaders): Call {
    if (!this.isOpen) throw new Unreachable('not_sent', `${this.address} has hung up`);
    const stream = this.#session.request({
      ':method': 'POST',
      // Node.js would drop the brackets of an IPv6 address.
      ':authority': this.address,
      ':path': `/forkwood.v1.Forkwood/${method}`,
      'content-type': 'application/grpc',
      te: 'trailers',
      // Without a number, a server takes it for a client that knows no hash but Poseidon2.
      'user-agent': 'forkwood-typescript/2',
      ...headers,
    });
    const watch = (waiting: boolean) => {
      if (waiting) this.#waiting.add(call);
      else this.#waiting.delete(call);
      if (waiting) this.#probeIfUnanswered();
      this.#watch();
    };
    const call: Call = new Call(stream, watch, (error) => this.#ended ?? this.#explain(error));
    this.#calls.add(call);
    stream.once('error', (error: NodeJS.ErrnoException) => {
      if (error.code === 'ERR_HTTP2_OUT_OF_STREAMS') this.close(this.#explain(error));
    });
    stream.once('close', () => this.#calls.delete(call));
    return call;
  }

  close(why: ForkwoodError): void {
    if (this.#ended) return;
    this.#ended = why;
    this.#failGreeting(why);
    this.#waiting.clear();
    clearInterval(this.#timer);
    clearTimeout(this.#lossProbe);
    this.#secondOpinion?.close(why);
    this.#doubt?.close(why);
    // The socket goes first, so that the server sees broken streams and keeps their forks.
    this.#socket.destroy();
    for (const call of this.#calls) call.cancel(why);
    this.#session.destroy();
  }

  #explain(error?: NodeJS.ErrnoException): ForkwoodError {
    const why = `${this.address}: ${error?.message.trim() ?? 'the connection was closed'}`;
    const greeting = this.#waiting.has(this);
    if (greeting && /SSL|TLS|CERT|SIGNATURE/.test(error?.code ?? '')) {
      return new Unreachable('distrusted', why);
    }
    const isDown =
      error?.code === 'ECONNREFUSED' && !Object.hasOwn(this.settings.via, this.address);
    if (isDown) return new Unreachable('down', why);
    return new Unreachable(greeting ? 'not_sent' : 'cut', why);
  }

  #probeIfUnanswered(): void {
    this.#bytesReadAtWait = bytesReceived(this.#socket);
    if (this.#lossProbe) return void this.#lossProbe.refresh();
    const probe = () => {
      const isUnanswered = bytesReceived(this.#socket) === this.#bytesReadAtWait;
      if (isUnanswered && this.#waiting.size > 0 && this.isOpen) this.#ping(() => {});
    };
    this.#lossProbe = setTimeout(probe, LOSS_PROBE_MS + this.#distanceMs).unref();
  }

  #watch(): void {
    if (this.#waiting.size === 0) this.#timer?.unref();
    else if (this.#timer) this.#timer.ref();
    else this.#startTimer();
  }

  #startTimer(): void {
    let silentTicks = 0;
    let bytesRead = bytesReceived(this.#socket);
    const tick = () => {
      silentTicks = bytesReceived(this.#socket) === bytesRead ? silentTicks + 1 : 0;
      bytesRead = bytesReceived(this.#socket);
      if (silentTicks === 0 && !this.#waiting.has(this) && this.isOpen) {
        this.health.noteAnswer();
        // A greeting in a rush is slow, and a busy connection would never time another ping. Nor
        // would it learn that an upload has arrived.
        const isFar = this.#roundTripMs >= this.settings.livenessMs / TICKS;
        if (this.#waiting.size > 0 && (isFar || this.health.cutUploadBytes > 0))
          this.#ping(() => {});
      }
      if (this.#waiting.size === 0) {
        clearInterval(this.#timer);
        this.#timer = undefined;
      } else {
        this.#afterSilence(
          silentTicks,
          () => bytesReceived(this.#socket) === bytesRead && silentTicks > 0,
        );
      }
    };
    this.#timer = setInterval(tick, this.settings.livenessMs / TICKS);
  }

  #afterSilence(silentTicks: number, stillSilent: () => boolean): void {
    if (this.#waiting.has(this)) {
      if (silentTicks === SUSPECT_TICKS) this.health.noteSilence();
      if (silentTicks < this.#dialTicks || this.#isLookingUp) return;
      this.health.noteSilence();
      this.close(new Unreachable('not_sent', `${this.address} is silent`));
      return;
    }
    if (this.#ended || this.#session.destroyed || silentTicks === 0) return;
    if (silentTicks === 1) {
      this.#graceTicks = this.#explainedTicks();
      this.#ping(() => {});
    }
    this.#doubtUpload(silentTicks);
    const ticks = silentTicks - this.#graceTicks;
    const giveUp = () => {
      this.health.cutUploadBytes = this.#bytesOnTheirWay();
      this.close(new Unreachable('cut', `${this.address} has fallen silent`));
    };
    if (ticks === SUSPECT_TICKS) this.health.noteSilence();
    if (ticks >= TICKS - 1) giveUp();
    if (ticks === TICKS / 2) {
      // If the server greets a new connection, only this one is dead.
      const fresh = new Connection(this.address, this.settings, new Health());
      this.#secondOpinion = fresh;
      const replace = () => {
        if (!stillSilent()) return;
        this.health.replacements += 1;
        this.health.noteAnswer();
        giveUp();
      };
      const done = () => fresh.close(new Unreachable('not_sent', 'it was only a probe'));
      void fresh.greeted.then(replace).then(done, done);
    }
  }

  /**
   * A frozen server's kernel takes an upload too, and so looks like a slow link. But then no new
   * connection is greeted either. That passes the server over, and gives up nothing. On a link that
   * has proved slow, a greeting may be late too, and to start anew would only add to the upload.
   */
  #doubtUpload(silentTicks: number): void {
    const distanceTicks = this.#ticksIn(this.#distanceMs);
    if (this.#graceTicks - distanceTicks <= SUSPECT_TICKS || this.health.cutUploadBytes > 0) return;
    if (silentTicks === DOUBT_TICKS && !this.#doubt) {
      // So it is given the time that a distant server needs.
      const suspected = new Health();
      suspected.noteSilence();
      const fresh = new Connection(this.address, this.settings, suspected);
      this.#doubt = fresh;
      const done = () => {
        this.#doubt = undefined;
        fresh.close(new Unreachable('not_sent', 'it was only a probe'));
      };
      void fresh.greeted.then(() => this.health.noteAnswer()).then(done, done);
    }
    const isDue = silentTicks === DOUBT_TICKS + 2 * distanceTicks + SUSPECT_TICKS;
    if (isDue && this.#doubt && bytesReceived(this.#doubt.#socket) === 0) this.health.noteSilence();
  }

  #bytesOnTheirWay(): number {
    // A request that has arrived explains no silence, however long it runs.
    if (this.#socket.bytesWritten - this.#arrivedBytes < SMALL_UPLOAD_BYTES) return 0;
    // On a slow link, flow control lets no more than a window of each call be on its way.
    const add = (sum: number, call: Call) =>
      sum + Math.min(call.unansweredBytes, STREAM_WINDOW_BYTES);
    return [...this.#calls].reduce(add, 0);
  }

  /**
   * The silence that distance and this client's own upload explain. Node.js interleaves requests,
   * so on a slow link none is answered until nearly all have arrived. To allow for them all would
   * keep a busy client on a dead server for minutes, so only an upload that was cut gets that long.
   */
  #explainedTicks(): number {
    const { cutUploadBytes, replacements } = this.health;
    const most = Math.max(STREAM_WINDOW_BYTES, cutUploadBytes - this.#arrivedBytes);
    const bytes = Math.min(this.#bytesOnTheirWay(), most);
    const sharers = cutUploadBytes > STREAM_WINDOW_BYTES ? this.serverCount : 1;
    const slowness = sharers * 2 ** Math.min(replacements, MAX_DOUBLINGS);
    const uploadMs = Math.min((bytes * slowness) / SLOW_UPLINK_BYTES_PER_MS, MAX_UPLOAD_MS);
    return this.#ticksIn(this.#distanceMs + uploadMs);
  }

  get #distanceMs(): number {
    return Math.min(this.#roundTripMs, this.settings.livenessMs);
  }

  #ticksIn(ms: number): number {
    return Math.floor((ms * TICKS) / this.settings.livenessMs);
  }

  #ping(onPong: () => void): void {
    const isGreeting = this.#waiting.has(this);
    const sentBytes = this.#socket.bytesWritten;
    this.#session.ping((error, roundTripMs) => {
      if (error) return;
      this.#arrivedBytes = sentBytes;
      if (sentBytes >= this.health.cutUploadBytes) this.health.cutUploadBytes = 0;
      this.#roundTripMs = Math.min(this.#roundTripMs, roundTripMs);
      if (!isGreeting && roundTripMs < this.settings.livenessMs / TICKS)
        this.health.replacements = 0;
      this.health.noteAnswer();
      onPong();
    });
  }
}
