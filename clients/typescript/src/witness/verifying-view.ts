// A view that takes nothing on a server's word: it reads from a witness, and hashes by itself.
//
// Its writes wait in an overlay, as those of an executor's view do. So one that is reverted never
// reaches the verifier, whose witness need not have its key.

import { inAddon, loadAddon, type PartialState } from '../addon.js';
import type { Client } from '../client.js';
import { ForkwoodError, hasCode } from '../errors.js';
import type { Value } from '../executor/cache.js';
import { Overlay, type Step } from '../executor/overlay.js';
import { fieldOf, type Key } from '../executor/packed.js';
import { ExecutorState } from '../executor/state.js';
import { type Field, ZERO } from '../field.js';
import type { Genesis } from '../genesis.js';
import type { Roots } from '../types.js';
import type { WitnessRequest } from './fetch.js';
import { check, type Trusted } from './trusted.js';

/**
 * Runs the same `execute` as an `ExecutorView`. A key that the witness lacks is `unavailable`, and
 * never absent. After that, or a refused write, every call fails, so that no roots come of it.
 */
export class VerifyingView extends ExecutorState implements Disposable {
  readonly #state: PartialState;
  #failure: unknown;

  private constructor(genesis: Genesis, state: PartialState, overlay = new Overlay()) {
    super(genesis, overlay);
    this.#state = state;
  }

  /** Checks a witness from any source, with no server. It is `corrupt` if it is false. */
  static async of(witness: Uint8Array, trusted: Trusted): Promise<VerifyingView> {
    return new VerifyingView(...(await check('verify', witness, trusted)));
  }

  /**
   * Fetches a witness and checks it. If a server's is false or lacks one of the `keys`, the others
   * are asked. It is `corrupt` if none has a true one.
   */
  static async fetch(
    client: Client,
    request: WitnessRequest,
    trusted: Trusted,
  ): Promise<VerifyingView> {
    // No other server would cure the lack of it.
    loadAddon();
    return client.witnessIf(request, { withoutWrites: true }, async (witness) => {
      const view = await VerifyingView.of(witness, trusted);
      try {
        for (const [tree, keys] of Object.entries(request.keys ?? {})) view.#checkHas(tree, keys);
        return view;
      } catch (error) {
        view.close();
        throw hasCode(error, 'unavailable') ? new ForkwoodError('corrupt', error.reason) : error;
      }
    });
  }

  #checkHas(name: string, keys: Field[]): void {
    const tree = this.genesis.id(name);
    for (const key of keys) inAddon(() => this.#state.get(tree, key));
  }

  /** Like `ExecutorView.branch`. It copies the witness, so close it too. */
  branch(): VerifyingView {
    const state = this.#orFail(() => this.#state.copy());
    return new VerifyingView(this.genesis, state, this.overlay.copy());
  }

  /** Hashes every write so far, those under open checkpoints too. It does so on this thread. */
  async roots(): Promise<Roots> {
    this.#apply(this.overlay.takeSteps());
    return this.genesis.roots(this.#orFail(() => this.#state.roots()));
  }

  /** Frees the witness's memory, of which the garbage collector knows nothing. */
  close(): void {
    this.#state.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /** @internal */
  protected read(key: Key): Value {
    const proved = () => this.#state.get(key.charCodeAt(0), fieldOf(key))?.toString('latin1');
    return this.#orFail(() => this.overlay.values.get(key) ?? proved() ?? null);
  }

  /** @internal */
  protected change<T>(change: () => T): T {
    if (this.#failure) throw this.#failure;
    const changed = change();
    // The verifier answers for the keys of a checkpoint that is reverted.
    this.#apply(this.overlay.takeClosings());
    return changed;
  }

  #apply(steps: Step[]): void {
    for (const step of steps) {
      this.#orFail(() => {
        if (typeof step === 'string') return void this.#state[step]();
        for (const [name, items] of Object.entries(step)) {
          const tree = this.genesis.id(name);
          for (const item of items) {
            const [key, value] = item instanceof Uint8Array ? [item, ZERO] : item;
            this.#state.write(tree, key, value);
          }
        }
      });
    }
  }

  #orFail<T>(call: () => T): T {
    if (this.#failure) throw this.#failure;
    try {
      return inAddon(call);
    } catch (error) {
      this.#failure = error;
      throw error;
    }
  }
}
