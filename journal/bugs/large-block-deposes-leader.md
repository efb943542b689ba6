# A large block made its leader look slow

**Found by** `faults::large_blocks::the_leader_stays_while_the_largest_block_…`, which failed CI now and then. An independent model tester saw it in a clean clone at a load of about 60, with the logs.

**How it showed.** During the block the leader logged "this machine is slower than the rest", with a probe of 9.3 ms, and handed over 1.2 s later.

**Cause.** [The probe](../slow-machines.md) leaves a server's own load out by taking the least of four readings, since a slot's work leaves gaps. A large block leaves none, and the leader has the most of it.
We printed the probe's parts in three runs of that test, side by side on eight busy cores. The rise of a round trip was the largest part, mostly 2 to 6 ms on loopback and up to 70, beside 1 to 5 ms of hashing and under 1 ms for naps. It is also the part that gets no discount for the server's own use of the cores. None of the three runs failed, so that the same part tipped the failed run is an inference.
Putting a queue of 10 ms on the leader's link while a block of 32 MiB crosses it gives the same log lines.

**Fix.** A server gives no verdict on itself while it has an entry of 8 MiB or more: from the entry's first byte, for as long as it is unapplied, and until its layer has had [its time](large-block-outlasts-its-allowance.md). A leader that already counts as slow does not hand over during that time either.

**Wrong guess.** That the entry's time, at 2 MiB/s, would cover it. The first test's link was slower than that, the leader was judged slow after 20 s, and [the block never committed](slow-leader-never-passes-its-block-on.md).

**Not chosen.** Never to compare servers that share a process, which an earlier tester had judged a weaker test.

**A second wrong guess,** that this would end that test's failures. It failed in the next full run: the leader was judged slow at 7.8 ms against a median of 3.7, and handed over within 60 ms, so the entry had not reached it.
The test's three servers share one process and eight cores, on which the origin had just hashed 4 million notes. On its own machine the leader would have been idle, and a leader whose cores another program takes is promised to hand over.
To have the origin announce its block would only shorten that gap, unless any large fork turned the probe off for the whole cluster.
So the test now allows one change of term before the block is on the links, and only if the old leader reports itself slow. From then on it allows none, as before, and machines are still compared.
An independent model tester agreed that the old test was wrong, and that the new one is as strict once 16 MiB have left the origin. If the origin itself takes over before that, the run does not test the hop from the origin to the leader.

**Test.** `faults::large_blocks::a_leader_is_not_slow_for_the_queue_that_a_large_block_makes_on_its_link`, on real processes.

**Cost.** While every block has over four times the peak's writes, the probe finds no slow machine. One that falls behind is still passed over, and a leader that lags or hangs still hands over.

**Still so.** On an overloaded machine, the scheduler's luck can set one server apart for several seconds when no large block is under way. That is the promised behaviour, but a test that asserts a steady term could meet it.
