// Transactions whose writes depend on what they read, as the load generator's `transfers` are.

import type { Client, ExecutorState, ExecutorView, Field } from '../../src/index.js';
import { Random } from './random.js';

export interface Transfer {
  nullifiers: Field[];
  notes: Field[];
  sender: Field;
}

/** An account's key. Those below the number that were founded exist. */
function account(number: number): Field {
  const key = Buffer.alloc(32);
  key.writeUInt32BE(Math.imul(number + 1, 0x9e3779b1) >>> 0, 1);
  key.writeUInt32BE(number, 28);
  return key;
}

function balance(amount: number): Field {
  const value = Buffer.alloc(32);
  value.writeUInt32BE(amount >>> 0, 28);
  return value;
}

export class Ledger {
  readonly #random: Random;

  constructor(
    seed: string,
    private readonly accounts: number,
  ) {
    this.#random = new Random(seed);
  }

  /** Commits a block that gives each account a balance. */
  async found(client: Client): Promise<void> {
    const fork = await client.fork();
    const slots = Array.from(
      { length: this.accounts },
      (_, n) => [account(n), balance(Math.imul(n, 0x85ebca6b))] as const,
    );
    await fork.write({ public_data: slots });
    await fork.commit();
  }

  /** Senders are skewed, and one transfer in 50 spends a nullifier again. */
  draw(count: number): Transfer[] {
    const random = this.#random;
    const transfers: Transfer[] = [];
    while (transfers.length < count) {
      const isDoubleSpend = transfers.length > 0 && random.below(50) === 0;
      transfers.push({
        nullifiers: isDoubleSpend ? random.pick(transfers).nullifiers : random.fields(2),
        notes: random.fields(2),
        sender: account(Math.floor(this.accounts ** (random.below(1e9) / 1e9))),
      });
    }
    return transfers;
  }

  /** Executes the transfers as a builder does, after a dry run. */
  async run(view: ExecutorView, transfers: Transfer[]): Promise<void> {
    await view.dryRun(transfers, this.execute);
    for (const transfer of transfers) await this.execute(view, transfer);
  }

  /** The recipient follows from the sender's balance, and one in five does not exist yet. */
  readonly execute = async (
    state: ExecutorState,
    { nullifiers, notes, sender }: Transfer,
  ): Promise<void> => {
    for (const nullifier of nullifiers) if (await state.get('nullifiers', nullifier)) return;
    const funds = (await state.get('public_data', sender))?.readUInt32BE(28) ?? 0;
    const recipient = account(funds % Math.floor(this.accounts * 1.25));
    const received = (await state.get('public_data', recipient))?.readUInt32BE(28) ?? 0;
    for (const nullifier of nullifiers) state.insert('nullifiers', nullifier);
    state.checkpoint();
    for (const note of notes) state.append('notes', note);
    state.put('public_data', sender, balance(funds - 7));
    state.put('public_data', recipient, balance(received + 7));
    if ((funds + (notes[0]?.[31] ?? 0)) % 10 === 0) state.revert();
    else state.keep();
  };
}
