# A few seconds of lost packets ended forks on a spread base

**Found by** an independent model tester of the core, with network namespaces. The project's own tests cut links with proxies, which hide it.

**How it showed.** A voter's packets to the holders were dropped for 3.5 to 4.6 s while a client wrote. The fork was lost 5.25 s after the write, up to 1.7 s after the network was sound again. A break of up to 5 s is promised to lose no fork.

**Cause.** A write waited for the holders as long as a read does, 5 s, and its failure ends the fork. That left no room for a break of 5 s at all, and TCP doubles its wait after each loss, so it may use a mended link only after as long again.

**Fix.** A change that fails as `unavailable` is undone and tried again, three times in all. An insert can fail after it is made, while its witnesses are hashed, so it is undone there too.

**Considered.** To dial again after each silent request would shorten the wait, but makes handshakes just when holders are overloaded, and still misses a break of 4.9 s. The first draft also repeated the check that the view is still valid, which comes after a change is made: had that failed as `unavailable`, the change would have run twice.

**Test.** `a_fork_outlives_a_break_of_five_seconds_that_tcp_notices_late` in the store's `dead_holder.rs`.

**Cost.** A write that needs a part with no live holder loses its fork after 15 s, not 5, so a replayable fork on a cut-off server moves that much later.
