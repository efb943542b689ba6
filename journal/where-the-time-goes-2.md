# Where the time goes, after the changes that the first run asked for

## The questions

Written before any machine was borrowed. [The first run](where-the-time-goes.md) was 3.4 times its limit, and its machines mostly waited. The changes since were measured on one machine, or not at all. One machine cannot say:

1. What do they gain together at the full peak, on the same hosts and data as the program before, and how far is each from its own limit?
2. Do builders stay on their own servers, and do rounds wait less for slow holders?
3. Does a late slot on the clock still make the rest collapse?
4. What do blocks of 48,000, the neighbours and 200 ms slots do, which have no full-size report yet?
5. Do the new rules for sick links suspect sound peers on busy hosts?
6. Does the migration to superblocks work at 2 billion leaves, and how long does it take?

The smallest cluster that answers these is again the whole layout.
