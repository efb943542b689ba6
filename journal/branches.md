# Branching a half-built block

## The problem

A builder tries several orderings or bundles on the first half of a block, and commits the best. A model that did this
from the manual, 80 ms from the servers, had two ways, and both were poor:

| Way | Cost |
|---|---|
| Checkpoints on one view | 0.2 MB for eight orderings, but they run one at a time, and the best runs again |
| Seal the first half on a second view, and open a view on that proposal for each try | The first half runs twice (1 s, 1.8 MB). Eight orderings moved 3 MB. The best try is a block of its own, so it runs a third time |

The target: eight orderings move under 1.2 times the bytes of one, until one is chosen. The least possible is the
union of the keys that they read, once, and no write. That is not quite 1.0, since each ordering reads a few keys of its own.

## The design

A branch is a whole view that has no fork yet. The servers and the protocol know nothing of branches.

| Part of a view | In a branch | Why |
|---|---|---|
| Writes and checkpoints | Copied. In Rust that is an index of 9 bytes a key, and the items that have not left yet | A chain of frozen layers would make a branch free, but each read would probe every layer |
| Cached values | Shared, until either seals | |
| Which keys were read | Copied | A key list is published. With the notes in the shared cache, the winner's list would give away the bundles that lost |
| Requests under way | Shared, key by key | Siblings start together and miss the same keys before any answer has come, so a shared cache alone would not do. One lock around all fetches would make eight different bundles wait for each other |
| The fork | Opened when a call needs it, and sent the parent's record for replay, and then its own changes | |

**The record comes from the parent's writer, in the order of its calls.** The first plan was a log of ops in the
overlay. That would cost every view a copy of each op, and it cannot know which inserts the server has refused, or whether
a seal that is under way will succeed. The record knows both, and exists anyway. It also gives a branch the rule of a
commit for nothing: one that is made before a refusal has been heard fails. The price is that the parent's writer waits
once for its writes in flight. The record's `publish` is left out.

**A branch that has no fork holds no lease,** so hundreds cost the servers nothing. It needs its base to be there still when it is
chosen, as a view that moves does. A read that no server answers fails alone. If it fell back on the fork, as other views'
reads do, the failure to open that would end the branch for good.

**`revert_to(depth)`** takes the depth that is left, so that 0 undoes all and the present depth nothing. It queues one
revert for each checkpoint that the server has. A new op was not worth a change of the protocol: 4,000 reverts and the roots
take 17 to 122 ms, of which 1 ms is in the client.

**Scripts get neither call.** Their forks live on a server and have no cache or record to share, and their lines are pipelined, so
many reverts already take one round trip.

## Figures

A block of 8,000 transfers, branched after 4,000. Each ordering is a shuffle of the second half, with its dry run.
All ran on one machine of 32 cores at a load of about 100, so trust the bytes more than the times. Each was run three
times. The programs are `crates/client/examples/branch_times.rs`, with bytes from `ss -ti`, and
`clients/typescript/bench/branches.ts`. Their transfers differ, and only TypeScript's have two levels of reads.

| | Rust, nearby | TypeScript, 80 ms away |
|---|---|---|
| Bytes of one ordering, both ways | 258,083 | 578,472 to 578,984 |
| Of eight | 258,332 (**1.001 times**) | 591,560 to 591,766 (**1.02 times**) |
| `branch()` after 4 transfers | 6 to 17 µs | 0.05 to 1.4 ms |
| After 4,000 | 27 to 40 µs | 7 to 17 ms |
| After 50,000 | 0.4 to 0.6 ms | not run |
| Executing one ordering | 33 to 39 ms | 0.7 to 0.9 s |
| Eight | 105 to 142 ms, as eight tasks | 4.3 to 4.5 s, on one thread |
| The chosen one's upload | 1.28 MB | 1.86 MB |

The chosen branch's first call takes two round trips: 168 to 178 ms for a small block at 80 ms, and 381 ms the first time.

A view that never branches, before and after, as builder and validator of 8,000 transfers:

| | Before | After |
|---|---|---|
| Rust, CPU time for 40 blocks | 1,703, 1,582, 1,623 ms | 1,581, 1,573, 1,654 ms |
| Rust, instructions (cachegrind) | 5.01 billion | 5.12 billion |
| TypeScript's builder, CPU time a block | 1,130, 1,138, 1,098 ms | 1,121, 1,088, 1,114 ms |
| Its validator | 524, 510, 498 ms | 550, 521, 504 ms |

So Rust runs 2% more instructions, mostly where a read now finds its notes apart from the values, and the time does not show
it. Such a view takes no further lock: its cache goes behind one at its first branch. TypeScript's pairs ran at the same time. Run in
turn, the new code had seemed up to 17% slower, while the old code's own runs differed by 24%.

## What did not help, and what is left

- **A sharded lock** for the shared cache, since I took eight orderings' time for contention on one `RwLock`. They took 84 to
  122 ms with it and 86 to 123 ms without, so it was never committed. How branches scale on idle cores is unmeasured.
- **Moving the rare paths of a read out of line** saved 0.01% of the instructions.
- **The chosen branch uploads the first half again,** 0.64 MB here. Digests would save that only on the parent's server, and a miss costs a
  round trip, which at 80 ms and 100 Mbit/s is more than the upload. Not built.
- **A seal copies the cache** while another view shares it. Drop or close the branches that have lost, and the parent, first.
