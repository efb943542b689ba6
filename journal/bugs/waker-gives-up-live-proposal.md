# A server that came back from a partition gave up a healthy proposal

**Found by** a model's review of [the fix for lost proposals](published-called-lost.md), and then shown on the real programs.

**How it showed.** One follower's connections to another were refused, as by a firewall or a wrong `dial` address. It was cut off from the voters for 4 s, and asked for the other's secret proposal as the cut healed. At about one healing in five it had the proposal given up, though all the others heard its holder.
The refused connections alone did no harm.

**Cause.** A server is in touch again with the first word from its relay, but swaps load reports only once a second. In between, its own deafness looked like 3 s of the holder's silence.

**Fix.** After a gap in its news from the leader, a server takes nobody for silent until it has swapped reports, or for 3 s.

**Since then** [the leader judges the silence](../silence-of-a-proposals-server.md), and that timer is gone.

**Test.** `a_home_that_refuses_the_asker_…` in the server's `proposals.rs`.

**Cost.** After an election of more than 1.5 s, a proposal that is really lost is `unavailable` for up to a second longer.

**Still so.** A holder that refuses the asker, and whose reports are also held up for 3 s on their way, loses the proposal. That is the documented bound.
