# A late mirror with a flipped bit in an old header retries for ever

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 2.** Takes two faults: down past the log, and one flipped bit in `chain`. New with d518dab9.

**Promise.** Guarantees, Disks that fail: old headers are repaired from a peer. operating.md: a mirror catches up from an archive, or exits.

**What came.** "it must copy the state, but cannot yet: the synced record at byte 13826 is damaged", in 3 starts of 3 (22 to 35 s each), at a fifth of a core. It serves nothing and never exits. The same flip on a mirror that is not late is repaired in 5 s.

**Cause (read).** The copier closes the store 200 ms after the start, before the scrub can mend it. `succession::check` then reads every old header, and its `Corrupt` counts as a passing failure. With `Shut::Sound` and a live donor, the old store is never repaired or opened again. Each try also has the voters hold their logs.

**Rule.** An error in the old store during the proof must lead to its repair, or to the exit.
