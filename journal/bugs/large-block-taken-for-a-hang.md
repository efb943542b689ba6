# The largest block on slow disks deposed one leader after another

**Found by** the project's fault tests, after the fix for disks that hang. It was never released.

**How it showed.** A block of 128 MiB crossed links and disks of 32 MiB/s, and the term rose from 4 to 39.

**Cause.** To write that entry is one job of 4 s, which counted as a hang. The leader starts on it first, so the others seemed quick, and it handed over.

**Fix.** A leader gets a second more for each 4 MiB of the largest entry that its store has yet to sync.

**Test.** `faults::large_blocks::the_leader_stays_while_the_largest_block_crosses_slow_links_and_disks`.

**Cost.** A leader whose disk hangs under the largest block hands over after 36 s, and not 4.
