// Reads at a block or a proposal. They hold nothing on a server, so any server may answer each of them.

import { Batcher } from './batcher.js';
import { type Field, pack } from './field.js';
import * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import type { Parent } from './pipeline.js';
import { enqueue, type PendingOp, type Request } from './request.js';
import type { CallOn } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import { Unreachable } from './transport/failure.js';
import { View, valuesFromWire } from './view.js';

/** Gets a call to a server that can answer it. */
export type Route = (call: CallOn<void>) => Promise<void>;

/** Reads that name their state in each request. */
export class NamedView extends View {
  readonly #batcher: Batcher<PendingOp>;

  /** @internal */
  constructor(
    genesis: Genesis,
    private readonly parent: Parent,
    private readonly route: Route,
  ) {
    super(genesis);
    const head = encode(proto.ReadRequest, parent);
    const send = (request: Request) =>
      route(async (link, maxLagMs) => {
        if (parent.proposal) link.checkHasProposals();
        const parts = [head, ...request.parts];
        const { answers } = await link.unary('Read', parts, proto.ReadResponse, maxLagMs);
        if (!request.settle(answers)) {
          throw new Unreachable('cut', 'the response does not fit the reads');
        }
      });
    this.#batcher = new Batcher((ops) => {
      const requests: Request[] = [];
      for (const op of ops) enqueue(requests, op);
      for (const request of requests) send(request).catch((error) => request.reject(error));
    });
  }

  /** @internal Has the servers that take validators look these keys up, as `sharedValues` does. */
  publishKeys(tree: string, keys: readonly Field[]): Promise<void> {
    const form = proto.Get_Form.SHARED_VALUES;
    const value = { tree: this.genesis.id(tree), keys: pack(keys, this.genesis.hash), form };
    const request = encode(proto.ReadRequest, {
      ...this.parent,
      ops: [{ op: { $case: 'get', value } }],
    });
    return this.route(async (link, maxLagMs) => {
      await link.unary('PublishKeys', [request], proto.Empty, maxLagMs);
    });
  }

  /** @internal A list that was published, if the server has it. */
  async getKeys(tree: number, knownKeys: proto.KnownKeys): Promise<Field[] | undefined> {
    const form = proto.Get_Form.SHARED_VALUES;
    const answer = await this.#getAlone('GetKeys', { tree, form, knownKeys });
    if (answer?.$case !== 'values' || answer.value.keysUnknown) return undefined;
    return valuesFromWire(answer.value, knownKeys.count).filter((key) => key !== undefined);
  }

  /** @internal The packed fingerprints of such a list, if the server has it. */
  async fingerprints(
    tree: number,
    knownKeys: proto.KnownKeys,
    salt: Buffer,
  ): Promise<Buffer | undefined> {
    const form = proto.Get_Form.FINGERPRINTS;
    const answer = await this.#getAlone('Read', { tree, form, knownKeys, salt });
    if (answer?.$case === 'values') return undefined;
    if (answer?.$case === 'fingerprints') return answer.value.packed;
    throw new Error('the server gives no fingerprints');
  }

  async #getAlone(method: 'Read' | 'GetKeys', value: Partial<proto.Get>) {
    const request = encode(proto.ReadRequest, {
      ...this.parent,
      ops: [{ op: { $case: 'get', value } }],
    });
    let answer: proto.Answer['answer'];
    await this.route(async (link, maxLagMs) => {
      const { answers } = await link.unary(method, [request], proto.ReadResponse, maxLagMs);
      answer = answers[0]?.answer;
    });
    return answer;
  }

  /** @internal */
  protected submit(op: PendingOp): void {
    this.#batcher.add(op);
  }
}

/** Gives the same answers for ever, or `block_pruned`. To keep a block for longer, fork it. */
export class Snapshot extends NamedView {
  readonly block: number;

  /** @internal */
  constructor(genesis: Genesis, block: number, route: Route) {
    super(genesis, { block }, route);
    this.block = block;
  }
}
