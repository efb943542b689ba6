# The brief's test on 1,000 machines

## The questions

Written before any machine was borrowed. [The rehearsals](rehearsals.md) had a third of the peak on a third of the servers, and leave three things that only the whole can say:

1. Does the slot stay as it was when load and servers are both tripled? Each server has the same work, but a slot waits for the slowest of three times as many, and the relay tree is a level deeper.
2. Does anything break with 1,000 machines? A link that has been idle for 30 s stalls at that size, and a third of the validators once stalled for good after the leader lost power.
3. Do the layers return to their level after the failures, at the full peak?

The layout is twelve copies of 13 one-core holders with a spare in each zone, 64 fork servers of four cores, and 777 machines of clients. The plan had 54 fork servers. A third of them were slow in each rehearsal, which would leave twelve for 30 builders, so there are ten more.
The build is the one that the rehearsals ended with, `a0824fd9`.

We expect the default to miss 6 s, since the floor alone took 5.2 to 8.2 s on such hosts.

## Only 500 machines were to be had

With the servers running, the pool refused to go past 500 machines. We did not try to get round that. So the clients have 276 machines: one for each builder, and one for every one or two validators. The state, the servers and the load are the whole test's, but **question 2 is answered only for 500 machines.**
