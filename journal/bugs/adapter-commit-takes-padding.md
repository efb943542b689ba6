# A commit's expected roots ignored sizes

**Found by** an independent model tester of the connectors.

**How it showed.** After `updateArchive`, an adapter's fork was given 1,024 zero messages, as the start of a checkpoint without messages does, and was then committed.
The block had the Aztec block's hash and 2,048 messages where its header said 1,024, so no node could sync that block or the next. The plain client's
`commit(undefined, await fork.roots())` passed in the same way, and so did Rust's `ExpectedRoots::of`.

**Cause.** Padding changes a size and no root. Both clients took a root with its size and sent only the root, since `ExpectedRoot` had no field for more.

**Fix.** `ExpectedRoot` has an optional `size`, which the server checks with the root, for forks and for proposals. Both clients send it whenever they are given it.
The socket needed nothing: it compares roots and sizes on a fork that nobody else writes to. A script's `roots` are bare fields, and still name no size.

Comparing sizes in the client was the other way. It would have cost a round trip, and needed the same care for call order in three kinds of fork and two languages.

**Tests.** `a commit is refused if padding has changed a size that it names` in `intent.test.ts` and in the server's `expected_roots`, and
`a commit takes nothing that follows the block` in `shared-cluster.test.ts`.

**Cost.** One protocol field. A server of 0.2.0 refuses a commit that has it, so servers are upgraded before clients. In Rust, `ExpectedRoots` holds `ExpectedRoot`s and not pairs.
