# `forkwood mirror` drops an archive's `via`, so a late mirror cannot catch up

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 3.** Takes a mirror that reaches its cluster only through tunnels, and was down past the log.

**Promise.** settings.md: `via`; operating.md, Mirrors.

**What came.** "it waits for an archive to prove block 8", for 25 s, 2 of 2. A client with the same config gets the archive's witnesses. With the archive added to `[dial]` by hand, the mirror catches up.

**Cause (read).** `write_mirror` makes `dial` for voters only. Since d518dab9 a mirror also dials archives.

**Rule.** Keep `via` by address, for every member.
