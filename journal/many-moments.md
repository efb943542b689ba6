# Hashing a request's inserts, roots and paths together

## Problem

A prover asks, for each transaction, for the roots, a path and two inserts with witnesses. Each of those was a chain of 23 to 40 dependent hashes with one to four lanes
filled, so a block took about 10 s however deep the pipeline. An insert also hashed its nodes twice: once for the witnesses, and again for the next overlay.

## Choice

Writes need no hashes, so a request runs all of them first and leaves its paths and roots open (`fork/together.rs`). Each tree then has a list of edits and observations in
time. A level at a time, the two children's lists are merged: an observation takes its sibling as of that moment, and edits with no observation between them share one version
of the parent (`trail/versions.rs`). A level is one batch however many moments there are. The last versions become the overlay, with no more hashing. A lone insert uses the same code.

- **A failure undoes the whole span,** which then runs one operation at a time. Otherwise one path on a dead holder would fail its neighbours, or end the fork.
- **Forks on a shared trail do not put off their reads.** 400 validators that each pipelined a block would each hash it, where they now share its points.
- **A checkpoint or a revert ends a span.** A search that pipelines its tries gains nothing.
- A tree is hashed only up to its last observation, so writes after that stay lazy.

## Figures

`cargo run --release -p forkwood-store --example builders`, on one core, with 12 million leaves. Thousands of [hash-times](builders.md) for a block, or for 1,000 transactions in the last row:

| | Zen 5, busy: 0.1.0 | Now | Ratio | Zen 3, quiet: 0.1.0 | Now | Ratio |
|---|---|---|---|---|---|---|
| `prover`: 200 transactions a request | 9,770; 10,480 | 2,030; 2,100 | 0.20 | 3,970 | 1,310 | 0.33 |
| `witnesses`: sequential inserts, and roots after each write | 2,700; 2,880 | 1,730; 1,760 | 0.62 | 1,920 | 1,235 | 0.64 |
| `transactions`: one write and its roots a request | 874; 889 | 489; 503 | 0.56 | 405 | 312 | 0.77 |

The Zen 3 has no IFMA, so its vectors have four lanes and there was less to fill. With idle cores the trees are hashed side by side: on the busy Zen 5 a
prover then waited 1.7 and 1.8 s for a block, where 0.1.0 had taken 13.6 and 14.7 s ten minutes before.

Through a server the gain is smaller. `bench` with no validators and `roots_every=1`, on one voter with 3 million leaves, both versions at once on 8 busy cores, two runs:
sequential witnesses took 0.78 and 0.76 of 0.1.0's server CPU, and one transaction a write 0.77 and 0.67. Those slots have only three or four builders, and include a commit, whose
proof 0.1.0 does not have. In the server's profile a fifth of the time was in the operating system, mostly wake-ups and fresh pages.

## Why a lone transaction stays above half

A request with one write and its roots has a single moment. It takes 40.5 calls of the eight-lane kernel and 8.3 of the one-lane kernel (counted), each waiting for the last. That is
275 µs on a quiet core, or 0.42 of what 0.1.0 took in all, so a target of 0.4 is below the floor of this kernel. On paper a kernel for four states would save 9%: the S-box's three
products take about as long to finish as the eight-lane round takes to issue. It was not built. A client that sends several transactions before it waits gets the first row's price.
