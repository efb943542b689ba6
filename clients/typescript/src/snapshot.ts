// Reads at a block. They hold nothing on a server, so any server may answer each of them.

import { Batcher } from './batcher.js';
import * as proto from './generated/forkwood.js';
import type { Genesis } from './genesis.js';
import { enqueue, type PendingOp, type Request } from './request.js';
import type { Cluster } from './transport/cluster.js';
import { encode } from './transport/codec.js';
import { Unreachable } from './transport/failure.js';
import { View } from './view.js';

/** Gives the same answers for ever, or `block_pruned`. To keep a block for longer, fork it. */
export class Snapshot extends View {
  readonly block: number;
  readonly #batcher: Batcher<PendingOp>;

  /** @internal */
  constructor(cluster: Cluster, genesis: Genesis, block: number, server: number | undefined) {
    super(genesis);
    this.block = block;
    const head = encode(proto.ReadRequest, { block });
    const send = (request: Request) =>
      cluster.onFirst(
        async (link, maxLagMs) => {
          const { answers } = await link.unary(
            'Read',
            [head, ...request.parts],
            proto.ReadResponse,
            maxLagMs,
          );
          if (!request.settle(answers)) {
            throw new Unreachable('cut', 'the response does not fit the reads');
          }
        },
        { server },
      );
    this.#batcher = new Batcher((ops) => {
      const requests: Request[] = [];
      for (const op of ops) enqueue(requests, op);
      for (const request of requests) send(request).catch((error) => request.reject(error));
    });
  }

  /** @internal */
  protected submit(op: PendingOp): void {
    this.#batcher.add(op);
  }
}
