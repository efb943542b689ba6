# What a wide copy costs clients that batch

## The problem

Every key goes to every holder of its tree, and 20 billion leaves on small machines make a copy 131 wide. From a width of 13 to 130, a block of 2,000 transfers took the holders 5.8 and 6.2 times the CPU in two runs, for 7.6 times the packets and 9 times the bytes. The aim was twice. A study had costed five kinds of index against this, and none paid.

The floor is one message to each holder for each list that some server looks up. A profile had no function over 5%, but for switching tasks with 16%. So the cost was mostly waking, and then decoding and screening keys that the holder lacks.

## What was chosen

All but the third apply from a width of 26, so a usual copy's rounds are as they were.

| Change | The other way, and why not |
|---|---|
| **Large rounds leave in convoy.** They wait up to 2 ms for the next, and 10 ms in all, until a message has 512 queries for every 13 holders | Longer rounds need no timer. But each caller cuts its own lists, and a round's answers are filed on one core without a yield. A convoy also joins different trees and clients |
| **A key goes as its first 8 bytes.** The holder looks for the largest key that starts so, and the asker checks that leaf's link against the whole key. An unproved key is asked for again, whole | Settling an unproved key once all have searched, as whole keys are, saves that round. But with holders at different folds, the true low leaf can then be missed. With 6 bytes, a list of 16,000 would have two collisions |
| **Holders screen a run of keys as it came,** and decode only those that pass the filters | Before, each key became a query of 56 bytes and a screening of as many |
| **A request waits up to 200 ms for its look-ahead** | Its own round is 130 messages, and queues behind the same sender |
| **No twin past 30 holders** | A study's model had a builder at 7.8 s with twins and 4.7 without. The routes' simulation tests it. It was not measured: local holders get no twins |

Keys that start alike, such as small numbers, fail when short. Each failure costs its tree 64 rounds of credit, so at most one round in 64 is repeated.

## Measured

[wide.py](results/wide/wide.py): one copy of 4 million leaves, one builder and 13 validators. No answer was wrong in any run.

A block of 2,000 transfers on 16 cores of a quiet AMD EPYC, in three alternate runs without LTO. *Before* is the commit just before these changes.

| | Before | After |
|---|---|---|
| The holders' CPU at a width of 13, ms | 127; 132; 126 | 129; 128; 137 |
| At 130 | 739; 529; 589 | **385; 371; 417** |
| The ratio | 5.8; 4.0; 4.7 | **3.0; 2.9; 3.0** |
| Packets to the holders at 130 (about 300 at 13) | 2,162; 2,106; 2,069 | 1,189; 1,110; 1,134 |
| MB to them (about 3 at 13) | 28.5; 28.1; 28.5 | 8.3; 8.1; 8.2 |
| The slot's median at 130, ms | 299; 265; 288 | 261; 263; 267 |

**That misses the aim of 2.** The packets still grow 3.8 times, probably since such a block's lists are only a few rounds long. Blocks of 8,000 should fill their convoys better, but the runs' time limit cut those off at 130. On four cores of a busy machine the ratio was 3.1 and 4.6.

Each change alone, at a width of 130 with 2,000 transfers, switched in one build on four cores of a busy machine. Idle holders there used as much CPU as the block, so **only the counts can be compared.**

| | Packets to holders | MB to holders |
|---|---|---|
| Neither | 1,933 | 26.9 |
| Convoys | 1,237 | 30.2 |
| Short keys | 1,907 | 8.0 |
| Both, in two runs | 981; 1,635 | 7.4; 13.6 |
| A width of 13 | 308; 329 | 3.6; 3.8 |

"Neither" is already half of the first figures, through other changes to how a block travels. Screening could not be switched, and has no figure of its own.

## Pipelined clients: a miss

One builder and eight validators sent a peak block's requests at once, at a width of 130.

| | Rounds | Packets | MB to holders |
|---|---|---|---|
| None of the above, in two runs | 152; 194 | 10,900; 15,500 | 90 |
| Convoys and short keys | 225 | 17,700 | 34 |
| Those, and look-aheads four times as long, in three runs | 202 to 216 | 15,800 to 18,000 | 33 to 36 |
| Those two, and the wait | 175 | 12,700 | 31 |
| All four | 178 | 14,500 | 34 |
| All but convoys, while the machine was so busy that a slot took 16 s and not 5 | 302 | 18,600 | 46 |

**Wrong guess: that longer look-aheads would save three quarters of the messages.** They saved none, and are only in the commit "Make a wide copy cheap for long lists". Most rounds are not look-aheads, and were not traced. The wait only wins back what a convoy's delay costs, so these clients gain bytes and nothing else.

## What else grows, and was left

| At a width of 130 | |
|---|---|
| Heartbeats, timers and pulses | 9 packets a second and 0.5% of a core on each holder. Three fork servers together use 0.15 cores more than at 13 |
| Slices | Each holder's shrinks. Not measured again |
| The shared check of a published block | Its rounds are large, and go in convoy. A query for a record still goes to every holder of the tree that the round needs, at 5 bytes |
| Filters | One stray key in eight passes the lowest level's. Halving that takes a byte a leaf of memory |
