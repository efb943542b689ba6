# A script committed the credit of a refused double spend

**Found by** an independent model tester, with the script `script-commits-refused-spend`.

**How it showed.** A script wrote a spent nullifier, then a note, and committed. The block had the note and no nullifier, and `run` exited 0.

**Cause.** A script ran as if each answer had been read before its next line was written. That is true of a driver on pipes, and never of a file.

**Fix.** `run` notes each fork's first refused change, refuses every later seal and commit of that fork, and exits 1 at the end of the input. `--keep-going` gives the earlier rule.

| Option | Why not |
|---|---|
| Strict for a file, lenient for standard input | A here-document and `cat FILE \|` are standard input too |
| Use the client's own rule, which the server checks | The server never sees a line that does not parse, and an embedded store has no such rule. The client also forgets a refusal once it has been handed over, which here only means printed |
| Stop at the first refusal | A driver counts on one answer a line, and scripts ask refused questions on purpose |

**The same mistake elsewhere.** A write with a mistyped field or op is a refused change too, and a line that is cut short counts against every live fork. So does a `fork` whose name is taken, against the fork that has it, since the next lines go there.

**Cost.** On a cluster a commit waits for its fork's earlier answers, which is one more round trip.

**Tests.** In `cli::scripts`: `a_fork_that_lacks_a_change_is_neither_sealed_nor_committed`, and two that guard the other side. The conformance cases, the questions of `old_data` and the piles of `cli::spread` commit behind refusals on purpose, so their tests now give `--keep-going`.
