# A follower that was founded late with the next program never joined

**Found by** an independent model tester, with the script `late-founder-never-joins`.

**How it showed.** `found` succeeded, and the server was never ready.

**Cause.** It founded at its program's newest version, which is part of the founding's digest.

**Fix.** `init` writes the version into `first-holders.toml`, and `found` takes that or refuses it. Without one it takes the oldest that it supports, which can always be raised.

**Cost.** The file has a new line, which the `found` of earlier releases refuses.

**What stands.** A server with another founding still says only that it is not in touch with a leader.

**Tests.** In `cli`, `rolling::a_founder_takes_the_version_that_init_wrote_and_refuses_one_that_it_does_not_know`, and under `.ci/roll`, `a_follower_that_is_founded_late_with_the_next_program_joins`.
