# Rehearsing the slot on extents

## The first question

Written before any machine was borrowed. On one machine a round trip takes 0.1 ms, packets cost nearly nothing, and every page is in memory. So one machine cannot say:

1. Does a one-core holder with 17 GB of extents and 4 GiB of memory answer as quickly as the bare program of the study of routes, which read no disk?
2. At a third of the peak, on four copies of 13 such holders and 18 fork servers, how far is the default slot from its floor, and where does the rest go? The study's median chains on this route add up to 4.1 s, and its slowest to 5.4 to 7.9 s.

The smallest cluster that answers both is the study's own: 53 holders of one core, 18 fork servers of four, and 78 small machines for the clients. The holders start first, since each hashes its share for several minutes.
