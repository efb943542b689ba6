# Verifying a block in TypeScript

**The problem.** The client hashed with `bigint`, at 15 ms for a path of 42. An independent model tester scaled that to 5 minutes for one block's reads, and nothing checked its new roots. A prover 150 ms away took 111 s to get every
transaction's witnesses from a fork.

**The roofline.** A block of 8,000 transfers takes about 470,000 hashes to check and to work out its roots.

| Option | For those hashes | |
|---|---|---|
| The verifier again in TypeScript | 160 s at the measured 0.35 ms a hash | A second implementation of the one thing that must not be wrong |
| The Rust crate as WebAssembly | Not measured. It has no 64-bit high multiply and no IFMA, so perhaps 15 to 25 s | It would run anywhere. The build machine's toolchain has no such target, and rustup could add none. conda-forge has one, which was not tried |
| **The Rust crate as a Node addon** | Under 1 s, with the servers' kernels | One file for each kind of machine, and packing needs Rust |

**Measured,** at 8 million leaves and a load of 170 to 200, over six blocks.

| | Before | With the addon |
|---|---|---|
| `provesLeaf`, height 42, CPU time | 14.8 to 15.4 ms | 0.7 to 1.2 ms |
| Check, execute and roots | 5 minutes for the reads alone (the tester's) | 1.1 to 1.4 s |
| A prover's fetch and every witness, 150 ms away | 111 s (the tester's, with a limit on the rate) | 2.9 to 3.4 s, with no such limit |
| Building the addon from nothing | | 31 s, and 58 s of CPU, beside the main build |

**The JavaScript hash stays, for browsers only.** The plan was to drop it. But `forkwood/proofs` is documented and tested in a browser, where no addon runs. Node.js gets the addon by a condition of the package's `exports`, and the
same tests run on both. WebAssembly would let it go.

**The addon is no member of the workspace.** As one, it added the feature `fold` to `syn`, which rebuilds every macro and all that uses them, and everyone who builds only the server would have compiled nine more crates. The price
is a second lock file, and that only `.ci/clients` notices when the verifier's interface changes. That happened once within the hour.

**The view keeps its writes in the executor's overlay,** and gives them to the verifier only for `roots`. A first sketch passed each write straight on. But a write that is reverted never reaches a builder's server, so the
witness need not have its key, and a duplicate that is reverted is never refused. With the same overlay, both views agree on that by construction.

**A missing key ends the view.** An `execute` that catches errors, as a virtual machine does, would otherwise take the missing key for a failed transaction. A server could then choose the roots by what it leaves out.

**The trees are given, like the parent's roots.** A server's own description would have been handier. But heights and separators decide what a root proves, so they are not the server's to say.

**Witnesses cross as one buffer,** and are cut into fields in JavaScript. A block's 2.5 million fields would otherwise each be a call into V8. Those buffers are still a good part of a prover's time.
