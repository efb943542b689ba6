# While any one voter is dead, a late mirror never turns to the archive

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 2.** Takes two ordinary faults: a mirror that was down past the log, and one dead voter of three.

**Promise.** operating.md, Mirrors: behind every voter's log, it copies and proves from an archive. MI4. Progress needs only a majority.

**What came.** The cluster commits, and the archive has every block. The mirror stays unready (45 s, 2 of 2), `Tip` is `unavailable`, and it says "not in touch with a leader", though it reaches one. Its log never says that it is behind. It is ready 4 s after the voter returns; the control in 3 s. Its owner can neither start nor remove that voter.

**Cause (read).** `mirror::is_left_behind` needs an answer from every voter. That suited the time when the only next step was to exit. d518dab9 put the harmless proved copy behind the same test.

**Rule.** With an archive, try the proved copy after a short patience. Only the exit should need every voter's word; if the proof fails, reopen the old store and wait.

**Siblings.** A voter that is cut off from the mirror alone, or that is still copying.
