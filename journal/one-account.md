# One account of memory

## The problem

[The budgets](memory-budgets.md) of 0.1.0 were nine first-come pools, a meter in the store and a poll of the process's size. Each was bounded, and together they broke the main promise:

| Load | What happened | Why |
|---|---|---|
| Two builders loop 40,000-leaf inserts | A third fork's 100 reads waited up to 1.2 s | Anything over 256 KiB stood in one queue |
| One frozen client and one large insert | A 64-leaf insert waited 44 to 50 s | The large insert stood at the head of that queue, waiting for the frozen client's lease |
| One idle reader at 84% of the forks' budget | No builder could fork | Shares were checked only when their owner wrote, and the store refused whoever came next |
| Greedy readers and a greedy committer | Past 512 MiB in 3 of 3 runs | Commits and the window were in no sum |

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| More pools: small and large, for each role | Each new pool is idle memory, and the sum was at 90% already. It does nothing for the idle reader |
| A fixed share for each identity | There may be 3 identities or 4,000 |
| Charge a trail to the fork that wrote it | Write with one fork, follow with a second, close the first, and nobody pays |
| Charge each fork all that it holds | 400 validators of one identity hold 30 MB and would be charged 12 GB, so they would give way to a real hog |
| **One ledger with water marks, and each identity charged the union of what its forks hold** | |

**Water marks in place of pools.** What lasts may fill the account to its limit, large messages a sixteenth of the memory further, and small ones a sixty-fourth beyond that. A request
that holds its upload can therefore always get memory for its answer, and a small one never looks at the large ones' queue. The same rule is applied to one identity, to all readers and to everyone.
The rules are pure code (`admission/ledger.rs`), with a test for each row above.

**Counting and estimating.** The union is counted ten times a second, off the forks' threads. Between counts a write is charged the lesser of its fork's growth and the store's, so a follower adds nothing.
No fork ends on an estimate: a claim that seems too large waits, and is judged after a fresh count.

**The price.** Every server must apply a block that another admitted, so that memory is set aside. At a quarter of the memory, an identity could not have held both the largest fork and its commit.
The largest block is now an eighth.

## Measured

A 32-core machine at a load of 40 to 120, one run each.

| | 0.1.0 | Now |
|---|---|---|
| Slowest of 100 reads beside two looping inserts | 1.2 s | 19 ms |
| A 64-leaf insert beside a frozen client and a large insert | 44 to 50 s | 22 ms |
| Blocks of 3 committed beside an idle reader | 0 | 3 |
| Memory used for each byte counted, under 13,000 hashed checkpoints | 1.9 to 2.3 | 1.1 |
| Peak of a 512 MiB server: two greedy readers and four racing commits of the largest size, for 20 rounds | Over 512 MiB, under a like load | 341 MiB, with 38 blocks saved and 2,659 forks lost; 381 MiB in the dev profile |

[performance.md](../docs/performance.md) has the probe's figures from a quiet machine.

## Wrong guesses

- **That a right account was enough.** With it a greedy committer still took a 512 MiB server to 530 MiB (dev profile), and commits on full budgets to 457 (release). The allocator kept what was freed, in huge
  pages. Once a server near its limit turned both off, release builds reached 306 and 239 MiB. The two were not measured apart.
- **That a count could simply replace the estimates.** One taken in the middle of a write put its first half in the store's total and in no client's, so a client passed its share by one write. A test caught it.
- **That `ulimit -d` is a cap on memory.** It counts mappings, including stacks that were never touched and pages that were given back. It aborted a server at 517 MB of mappings and 160 MB of memory, and
  again with 190 MB added for an idle server's mappings. The test reads resident memory from outside every millisecond instead. **It has not been run under a cgroup's limit,** which also counts socket buffers and dirty pages.

## Further rules of release 0.6.0

- If clients' messages leave no room for bytes that arrive, their stream is reset. The client then
  resumes its fork.
- On a spread state, what a builder reads in bulk while it has a fork is kept for that fork's writes,
  at 1,280 bytes a key. That takes only spare memory, and stops if it writes under a third.
- Identities share only published work. Each one that validates any other block holds its own copy.
- Small requests, up to M/256, never wait behind large ones, and identities that wait take turns.
- Answers that a client does not read count against its own share. If they still hold up others, it
  loses those forks, once the line has stood still for 0.1 s for a small request or a commit, or 6 s
  for a large one, and 1.5 s after the first such loss.
- A witness is made once for all who ask, and counts in full against each identity that has yet to
  take its last byte. An identity has at most 16 witnesses made at once, and further calls wait.
