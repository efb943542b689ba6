# What a builder does after its last reply

## The problem

[The trace on separate machines](wake-ups.md#method) split a build of 2,410 ms: 186 to list and send, 1,395 for replies, 655 after the last one, and 174 to the client and back. Three causes were ours.

| Cause | How we knew |
|---|---|
| **The server often took a half idle machine for full.** It counted runnable threads at the moment at which its own client, tunnel and helpers ran | 1.5 of a write's two lists had a scout, and 2.0 with the count ignored. Beside a client that kept one core of four busy it was 0.7, and a build took 3,011 ms |
| **Earlier writes piled up.** Early hashing does only the levels that a leaf has to itself, which is about half. The rest waited for the next path in that tree, four writes later | In 28% of the requests with a path the round was over before that work, so nothing was guessed. On the quiet machines, and with paths in one tree, those took 3.2 ms after the last reply. The others took 1.4, and a request with no path 0.3 |
| **Early hashing delayed the answer's way** to a client on the same machine | That hop took 174 ms a build, and 74 with no optional work. Probably the kernel wakes the client on the core that has answered, and which goes on to hash. That was not traced |

## What was chosen

| Rule | The other way, and why not |
|---|---|
| A request may use idle cores while the machine was a third idle in the last 0.1 s. It was an eighth, which [cost a full machine 0.2 s](slot-after-the-stages.md). Otherwise the instant's count holds, as it always does for bulk work | Ignoring the machine gives up [the 4 to 8% of CPU](scheduling.md#each-older-mechanism-alone) where servers share one. An average of the counts is taken at the same biased moments |
| Each write is hashed to the top while the *next* round is out, and nothing waits for that unless it needs the hashes. It takes a fork that has asked for a hash of that tree before, and whose writes have scouts | After the answer, as early hashing was: that delays the client. In the request itself: one with no path would wait for it |
| The fork keeps its own point, and finds the newer one on the trail by content | Lending its point saves one copy of the paths. But checkpoints, reverts and the estimate of memory all read that point |
| It is hurried bulk work | On the runtime it was as quick, within the noise. There it would keep a worker from the replies, and from other clients |
| A guess stops below the levels that the join hashes anyway | To the top, which is five more levels in series |

By arithmetic a block takes about 15% more hashes, and only on a machine with room. A revert or a refusal drops what was hashed past the fork, since nobody is charged for it.

## What each gains alone

**Only the first rule has a figure from separate machines, and that is for ignoring the count altogether:** 2,410 → 2,251 ms, 2,532 → 2,503 and 2,396 → 2,315 in three runs. On the three quietest machines the first run had 1,779 → 1,598.
The rule as kept was not timed. On a full machine it left the scouts off, as it should.

The rest ran on one machine: one builder, and 13 holders behind a delay line of 2.3 ms a round trip. [`results/wake-ups/rig.py`](results/wake-ups/rig.py) runs it on the commit "Try switches on a builder's chain". All rows ignore the count. Times are a build's, in ms, from 500 to 1,100 requests each.

**On quiet cores,** four for the builder and its server, with 40 million leaves. Hashing took about three times as long as on the separate machines, so this processor probably lacks IFMA. Each cell has two runs, and only cells of one group compare.

| Variant | Its letters | A build | The median request, ms | To the client and back |
|---|---|---|---|---|
| Early hashing, as it was | `aEMTK` | 1,867; 2,044 | 5.4; 5.8 | 131; 165 |
| Behind, on one core | `aMTK` | 1,825; 2,056 | **4.7; 5.0** | **98; 117** |
| The same on the runtime | `aMT` | 1,788; 2,059 | 5.2; 5.7 | 98; 129 |
| The same beside early hashing | `aMTKH` | 1,981; 2,141 | 5.2; 6.1 | 149; 162 |
| Behind on one core, with shorter guesses | `aMK` | 1,865; 2,095 | 4.9; 5.4 | 103; 124 |
| *Second group:* the last row | `aMK` | 1,863; 2,011 | 4.8; 4.9 | 101; 116 |
| Guesses wait for full vectors | `aK` | 1,824; 2,034 | 4.7; 5.1 | 98; 121 |
| Guesses on the bulk threads | `aMB` | 1,861; 2,007 | 5.0; 5.2 | 99; 117 |
| Guesses never yield | `aMKY` | 1,893; 2,067 | 5.1; 5.4 | 103; 121 |
| Nothing yields | `aMKy` | 1,785; 2,042 | 4.9; 5.2 | 98; 115 |
| *Third group:* that row again | `aMK` | 1,996; 2,170 | 5.0; 5.5 | 113; 139 |
| **Behind in the usual pieces, as kept** | `aMKW` | **1,847; 2,007** | 5.0; 5.7 | 108; 129 |
| Replies are freed in the next round | `aMKd` | 2,006; 2,172 | 5.0; 5.2 | 109; 132 |
| Guesses on the request's thread | `oMK` | 2,542; 2,830 | 4.8; 5.2 | 115; 143 |
| No optional work | `n` | 3,329; 3,385 | 5.6; 5.1 | 120; 136 |

**Wrong guess: that one core is best for work that nobody waits for.** With this kernel a write takes it longer than a round, and the build gained nothing. In pieces it gains 7% on that row, and so by inference on early hashing. The two were never in one run.
A fifth of the requests still had no time for guesses here. **Shorter guesses gained nothing.**

**With IFMA** there was only a busy machine, whose four cores also ran the holders, with 14 million leaves. Early hashing took 2,068 and 2,057 in two runs. Behind on the runtime, on one core, took 2,064 and 2,011, and in pieces 2,130 in the first.
On the bulk threads, with guesses in full vectors, it took 1,952 in the second. The client's hop fell from 276 and 243 to 208 and 194. Shorter guesses took a path from 1.69 to 1.52 ms after the last reply, and stay for that.
Rounds were long there, so the pile seldom outlasted one, and that rig cannot show the gain that the rule is for.

## What stands between this and the limit

**The target of 1.3 s on a quiet machine is not shown, and the tail is not shorter by more than the mean.** The quiet machines of the trace still had some stolen time, and their holders read no disk.

| ms a build, with the count ignored | Quiet | The four worst | What is left to try |
|---|---|---|---|
| Until the first reply, with sending | 550 | 1,040 | Nothing in the server |
| Until the last one that is needed | 500 | 900 | Smaller replies, if the tunnel's bytes are the cause. The switch `z` doubles them to find out, `u` asks three copies, and `f` sends first copies first. None has been run |
| After it | About 350 | About 600 | By the traces a path needs 0.8 ms, which would make 170 of the 350. Hashing behind is meant to do that |
| To the client and back | 180 | Not measured: some requests overlapped | 75 is the floor that was seen |

So two thirds of a build are its rounds, and so is most of what a bad host adds. No change inside the server reaches that. It is paid for each of 296 requests in series, which only the client can make fewer.
