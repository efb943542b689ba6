// What a client knows of one server's health. It outlives the connections that found it out.

import type { Rule } from './failure.js';

const SHUN_MS = { brief: 1000, long: 10_000 };

export class Health {
  /** Whether the server has left a ping or a dial unanswered. */
  isSilent = false;
  /** Each is called when the server falls silent. */
  readonly onSilence = new Set<() => void>();
  /**
   * Connections in a row that were replaced though the server answered on another. A link may be
   * slower than assumed, so each doubles the time that an upload is given.
   */
  replacements = 0;
  /** What was on its way when a silent connection was ended, until as much has arrived. */
  cutUploadBytes = 0;
  #shunnedUntilMs = 0;

  /** Puts the server last for a while, which varies so that its clients return one by one. */
  shun(shun: Rule['shun']): void {
    if (shun === 'no') return;
    this.#shunnedUntilMs = performance.now() + SHUN_MS[shun] * (0.5 + Math.random());
  }

  forgive(): void {
    this.#shunnedUntilMs = 0;
  }

  get isShunned(): boolean {
    return this.#shunnedUntilMs > performance.now();
  }

  noteSilence(): void {
    this.shun('long');
    this.isSilent = true;
    for (const listener of [...this.onSilence]) listener();
  }

  noteAnswer(): void {
    if (this.isSilent) this.forgive();
    this.isSilent = false;
  }
}
