# A validator's ten reads

A profile of version 0.1.0 found 145 allocations and 63 kB of futures in each request of a validator, and a read at 6 µs where it took 2.2 µs in a
batch of a hundred. It estimated that one staged pass over all trees and kinds could save up to 39% of the request.

## Method

A small program with a counting allocator opened a store of 9 million leaves with a full window of 16. On one thread, 100 forks in turn followed
one block in 296 requests, each a write and ten reads of the default mix. The figures are the median CPU time of a request in the store alone, with no
transport. The machine was busy, and single runs differed by 15%, so each pair ran at the same time on one core, and on two copies of the data
that were swapped between runs. Sharing the core makes both a quarter slower than alone.

| Four pairs | Allocations | Bytes | A request, µs | Without its path read, µs |
|---|---|---|---|---|
| The write alone | 9 | 20,700 | 2.5 | |
| Before | 124 | 70,900 | 49.3 to 54.0 | 28.2 to 30.9 |
| **After** | 63 | 43,500 | 45.1 to 47.6 | 25.0 to 28.2 |

Each pair gained 8.5 to 12%. The change has three parts, which were not measured apart:

- Each tree made the futures of all four kinds of read, and moved them twice. Now there is one future for each tree and kind that is asked for.
- A `find` of one key in an indexed tree joins that tree's low-leaf look-up.
- The lists of a look-up stay inline up to four entries.

## The staged pass itself gained nothing that could be measured

It was tried in 45 lines, which were not committed: each look-up paused after it had prefetched its index pages, links or records, and the request's other
look-ups ran their stage before it read them. Four pairs differed by −12.5, +1.4, +3.3 and −4.1%, and without the path by −3.8 to +1.8%. A guess at why: the
profile's time is in the calls that issue the prefetches, which wait for the page tables, and not in the reads after them. The machine has no counters to confirm it.

## What is left

One read in ten is a path, and it is over 40% of the time. Most of that is hashing the levels inside a group, a few lanes at a time. The rest of the
profile is cache misses in the base, the key index and the trail, and the allocator is now about 3%. So removing every allocation would gain little more.
