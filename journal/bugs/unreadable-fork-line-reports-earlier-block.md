# A script's commit still reports the block before it, if the `fork` line between has a mistake

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

Rank 1 by its kind (false success), but it takes a lost majority and a slip. OP24; scripts.md: "A commit ... is no repeat ... after a refused `fork` of that name".

A commit of `f` ends `outcome_unknown`. The driver forks `f` again at that answer's `block`, which is `null`, so the line is refused. Its write is refused too. Its commit answers `{"block":1}`, which is the first block and lacks that write. Every time. With a well-formed `fork` line (`--control`) it is `outcome_unknown`.

**Cause (read).** `script/session.rs`: only `open` calls `note_renamed`. An unreadable line goes through `note_refusal(MeantFor::NewFork)`, and `Commit` ignores `refusals.check` on a frozen fork.

**Rule.** Without `--keep-going`, any refusal that is noted against a frozen fork from a `fork` line, or from one that may be such a line, ends its repeats.

**Siblings.** A line that is not JSON, or has a misspelt op or name. Sibling of `script-reports-earlier-block`.
