# A server that was short of memory gave back none that was already free

**Found by** an independent model tester who attacked [keeping free memory for a day](../the-default-chains.md#the-allocator-gave-everything-back-twice-a-minute), with the script `free-memory-is-never-released`. Rank 3.

**How it showed.** Forks took a server to 901 MiB, and were closed. On a machine that then showed 20 MB available, it still had 839.

**Cause.** The release set the allocator's purge delay to 0, and then collected. With no delay mimalloc never looks at what it has put off, even when forced. The mistake was old, but what had been put off used to be 30 s of frees, and was now all of them.

**Fix.** It collects first.

**Test.** `allocator::a_release_gives_back_what_was_free_before_it`, which kept 279 of 280 MiB without the fix.
