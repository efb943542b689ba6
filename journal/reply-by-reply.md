# A builder's write, reply by reply

## The problem

After [hashing in the round](hashing-in-the-round.md), a builder's request still did nothing with a holder's reply until the slowest holder had answered. It then filed 89 answers, looked up
81 low leaves, appended them, hashed them and ran its reads, all in series. [At the full peak](where-the-time-goes.md) that was 0.87 s a block, on four cores that were three quarters idle, while a
round took 6.3 ms against a round trip of 3.3. So most replies lie about for milliseconds.

On one machine the limit is CPU instead, and the aim there was 0.6 of a builder's. **That is missed:** see the last section.

## What was chosen

| Part | What it does | When |
|---|---|---|
| Reports | A round hands over each query as soon as a reply settles it | A builder's write of 8 to 256 keys in a tree, alone on its trail, with a core idle and no look-ahead |
| Scouts | A copy of the cursor looks up each reply's keys. Once a tree's holders are back it appends the steps, and hashes if the request will ask. The write then only compares | The same |
| Guesses | Each reply's low leaves are hashed to the top on another core, on a copy of the last point. The scout takes every subtree whose changes were guessed exactly | The same, if the request asks for a hash of that tree |
| Narrow guesses | At most eight leaves to a core, and the new leaves on another | While cores are idle |
| One pass | Reads take [the staged pass](batched-reads.md) of a whole state, on what the round brought | Every read of a spread state, validators' too |
| Own low leaves | A key whose low leaf the fork has added is not sent to holders, nor looked up in the block | Always, but it is still sent if the request has a revert |
| Paths found whole | The records of a path are found with one lock and one search, in a compact list for each stripe | Always |
| Order of sending | Holders with the most queries are asked first | Always |
| Freeing later | The replies and the replaced nodes are freed after the answer | With scouts |

**No answer depends on a guess.** The scout appends with the code that any write uses, and the fork finds the steps and the point by content. A subtree is taken from a guess only if both have the same
changes under it, leaf for leaf. A refusal comes from the write itself, and the fork still has its last point, since guesses and scouts copy.

| Question | Choice | The other way, and why not |
|---|---|---|
| How far a guess is hashed | To the top. A holder has whole extents, so a reply's leaves share nothing with the others' below the top five or six levels | Only through the levels that a leaf has to itself, as the earlier design had it. That leaves 13 levels of 54 leaves for afterwards, about 430 hashes against 60 |
| Where guesses are kept | Each is a trie of its own | One speculative trie, updated by each reply in turn. Then the last reply waits for the one before it, and loses if they come within a chain's time of each other |
| How the write gets the look-ups | The scout appends, and the write follows | A list of low leaves handed to the write. Its appending and the new leaves' hashes would stay in series even when the tree's holders were early |
| A change's number in a map, which depends on replies still out | An upper bound | **A trap:** a slot that goes to v, w and v again has the same leaf after its first change as after its last. A node with the first number would be reused for a point in between, with a wrong root. So a guess must not be numbered earlier than the change, and a test shows that |
| A round that is back before the earlier hashes are done | No scout | The request is then quicker by itself, since it hashes in place |
| A request's timeline | Work inside a round counts as waiting for holders | It counted as look-ups and hashing, which hid the gain. **So those two figures do not compare with earlier runs** |

## What each part gains

One builder, 16 million leaves on 13 holders, and a delay line of 2.3 ms a round trip with jitter. The variants took turns every eight requests, in an optimised build without LTO, on a Zen 5 with IFMA.
Everything shared four cores of a machine whose load was 35 to 50 on 32, so times are long and parallel pieces gain less than they would. Cells are medians of 100 to 470 requests, in µs from the
round's last reply to the answers. The last column weighs them as the workload does.

| First run | No path in an indexed tree | A nullifier's path | A path in public data | A request | A block, s |
|---|---|---|---|---|---|
| Before | 726 | 2,124 | 1,916 | 1,392 | 0.41 |
| One pass | 679 | 2,136 | 1,857 | 1,353 | 0.40 |
| And scouts that only append | 318 | 1,761 | 1,521 | 999 | 0.30 |
| And hash | 329 | 1,860 | 1,398 | 1,034 | 0.31 |
| And guesses | 350 | 1,433 | 1,424 | 903 | 0.27 |

| Second run, busier. Scouts now free later, and their writes skip the general path | | | | | |
|---|---|---|---|---|---|
| Before | 788 | 2,713 | 2,014 | 1,648 | 0.49 |
| One pass | 722 | 2,743 | 2,074 | 1,619 | 0.48 |
| And scouts | 293 | 2,210 | 1,656 | 1,152 | 0.34 |
| And guesses | 297 | 1,619 | 1,382 | 950 | 0.28 |
| And the order of sending | 293 | 1,760 | 1,392 | 960 | 0.28 |

- One pass takes the ten reads from 128 to 76 µs, and from 131 to 75. That is a validator's gain too.
- Freeing later and the short way for a scouted write took the rest of a request with a nullifier's path from 252 to 116 µs, between the two runs.
- **A scout that hashes without guesses gains nothing,** and nor does the order of sending beyond the noise: 6,614 against 6,710 µs for a whole request. The order stays, as it is one line.
- Means are higher than medians at this load: 1,832 before and 1,461 after, then 2,137 and 1,578.

With ascending keys, skew and a tenth of the writes reverted, a whole request took 9,307 µs, then 8,770 without the own keys' queries, and 8,145 with scouts too. After the round that is 2,206, 1,998 and
1,006. Listing grew by 240 µs, since keys that share their first bits are slow to find in a trail. That run also showed that a `keep` between a write and its reads had switched off all hashing in the round, which is fixed. A pipelined
client has a look-ahead and so no scouts. No audited run had a wrong answer.

**None of this was timed on quiet cores, or at 2 billion leaves,** where a path is seven levels longer and the replies are further apart. Narrow guesses came after these runs, and rest on the kernel's
own times: ten leaves take 12 µs a level on one core and 6.4 on two, and without IFMA 41 and 23. One quiet comparison was lost to a mistake in the script that read its reports.

## Answering before the write is finished

Not built. After the last reply, all that a request with no path does for its write is within 165 µs here, and that includes waking the request, filing the reply and looking up its keys, which the verdict needs.
The write itself takes 26. Only the appending of one tree could follow the answer: by estimate 60 µs in half of the requests, or 0.01 s a block, for a second way to decide a write. All the hashing in series is for the answer's own path.

## What is left in series

| µs a request | Here, loaded | Floor with IFMA, computed | What stands between |
|---|---|---|---|
| Listing and encoding | 60 to 80 | 20 | Cold caches, after a wait of milliseconds |
| Sending 13 messages | 440 to 550 | | Timed before [one encoding](one-encoding.md), and with the receivers on the same cores |
| Waking, the last reply, appending | 165 | 50 | A wake-up between two threads |
| Following, and the reads | 90 | 30 | Cold caches |
| Hashing, in 46% of requests | 1,000 | 250 | One leaf's 30 dependent levels take 190. In a map, links wait for the tree's last reply. Pieces need cores that are really idle |

## CPU in all

Samples of the server with five builders and no idle core, in ms for each builder's block. They include a fifth of a commit. The two builds took turns three times.

| | All | Hash kernel | Operating system | Fetched records, and the base's code | All but the kernel, in kernel-times |
|---|---|---|---|---|---|
| Before | 1,912; 1,900; 1,868 | 736; 715; 720 | 314; 320; 289 | 177; 173; 174 | 1.60; 1.66; 1.59 |
| After | 1,925; 1,688; 1,718 | 746; 664; 703 | 291; 261; 253 | 149; 127; 131 | 1.58; 1.54; 1.44 |

So a builder's server gains about 4%. Its holders took another 700 ms or so, a third of it record by record for the 24,000 paths.

| Looked for | Found |
|---|---|
| Hashes done twice, or for no answer | None beyond [the 3% known](builders.md#counting-again-in-a-server). The nodes on a path itself are not needed for it, but that is under 1%. Guesses repeat the top levels, and only on idle cores |
| Empty lanes | The one-lane kernel is 3% of hashing, and the eight-lane one about as much |
| Copies, allocations and look-ups | The largest line outside the kernels was 43 ms, for finding fetched records. None is now over 25 |
| Fewer queries | Of 89, 81 are the write's keys, each with a low leaf and a path that the roots need. Only keys with an own low leaf can go: nearly all ascending ones, and few random ones |
| Smaller queries | A request sends 3 KB of keys and gets about 65 KB of paths. [Replies still carry whole groups](one-encoding.md) |

**Without IFMA the target cannot be met in the builder's server.** A block needs about 450,000 hashes, which at 3.4 µs are 1.5 s of the 3 s that a builder takes with its holders and its client. 0.6 of that leaves 0.3 s for everything
else, where the operating system's share alone is about as much. That is computed: the server was profiled only with IFMA. What is left is a cheaper hash, or 5% for storing one more level.
