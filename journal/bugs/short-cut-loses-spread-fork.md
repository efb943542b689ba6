# A few seconds of lost packets ended forks on a spread base

**Found by** an independent model tester of the core, with network namespaces. The project's own tests cut links with proxies, which hide it.

**How it showed.** A voter's packets to the holders were dropped for 3.5 to 4.6 s while a client wrote. The fork was lost 5.25 s after the write, up to 1.7 s after the network was sound again. A break of up to 5 s is promised to lose no fork.

**Cause.** A write waited for the holders as long as a read does, 5 s, and its failure ends the fork. That left no room for a break of 5 s at all, and TCP doubles its wait after each loss, so it may use a mended link only after as long again.

**Fix.** A change that fails as `unavailable` is undone. It is tried once more if a holder of each part is heard within 3 s. An insert can fail after it is made, while its witnesses are hashed, so it is undone there too.
And a connection for reads that has been silent for 4 s is dialled anew, where it was 20 s, so TCP's waits no longer grow past a second.

**What failed.** The first fix left the connections alone, and tried a change three times, for 15 s. That broke the older script `same-write`, which wants forks beside paused holders answered within 10 s, and TCP alone can need more than that.
A time limit on the second try would have been simpler than listening for holders, but would end a large write that was merely slow.
The shorter silence at first hung up on a peer that took over 4 s to copy a proposal, since only an idle caller asked for signs of life; a model reviewer saw that, and now every caller does.
A draft also repeated the check that the view is still valid, which comes after a change is made: had that failed as `unavailable`, the change would have run twice.

**Test.** `a_fork_outlives_a_break_of_five_seconds_…` in the store's `dead_holder.rs`, and `a_silent_connection_is_given_up_…` in the replica's `peer/rpc.rs`.

**Cost.** A write that needs a part with no live holder loses its fork after 8 s, not 5, so a replayable fork on a cut-off server moves that much later. A connection for reads carries an empty request each second, not every five, and a server that is paused for 4 s is dialled again.
