# A seal goes right behind its writes

## The problem

With the builder and the wallets 80 ms away, a wallet read a [sub-block](sub-blocks.md) after 357 ms, against a target of 300. The block was committed 513 ms after the last, against 500.
Sub-blocks of 10 transactions took nearly as long as those of 400, so the time was in round trips.

## The count, and the roofline

| Step | Before, in Rust and TypeScript | Now | The least |
|---|---|---|---|
| Write | 1 | 1 | 1 |
| Seal | 1 | 0 | 0 |
| Publish | 1 | 1 | 0 |
| A wallet's read | 1 | 1 | 1 |
| **Until a wallet has read it** | **4: 320 ms** | **3: 240 ms** | **2: 160 ms** |
| Commit | 1 | 1 | 1 |

The servers' work added 37 ms to a read and 113 ms to a commit, so a quiet machine should now give about 277 and 433 ms. The example commits only once its wallets have their answers, which a real builder would not wait for.
That was left, so that its figures stay comparable.

## Never behind a refused write

The server refuses a seal whose `acked` is below the last request in which it refused something. So has every release that can seal. The client therefore keeps the `acked` with which a seal started, for every copy that a resume
or a missed digest sends. With the newest one, a copy would pass a refusal that had reached the client and not its caller.

The server's rule is coarser than the client's. It also counts a malformed read, and knows nothing of `seal_despite_refusals`.

| Option | Why not |
|---|---|
| Pass the server's refusal on, and hold back the seals that it might refuse wrongly | A list of cases, and other messages than today's |
| **A seal that went early and is refused begins again, behind all the answers** | Chosen. The old rule then decides, so every outcome is as before, and only a refusal costs a round trip |

A Rust view sends its last changes and its seal before it takes any answer, and forgets that seal if it moves to another fork meanwhile. Two traps were found by reading:

- The view may have polled the answer of a write in flight without having looked at it. Its fork then takes the refusal as heard, so the view settles such an answer first.
- When the view refuses the seal itself, it must still take the fork's refusal, which would otherwise fail the next seal.

TypeScript's replayable fork ignores the answers of a fork that it has given up, so a seal there is told never to begin again.
The first version in TypeScript never sent a seal that had *nothing* before it. The new tests all passed, and the old ones caught it.

The tests drop every reply and wait until the server has the proposal, so they count round trips and judge by no clock.

## The round trips that stay

- **The publish** waits for the seal's id. A seal that also publishes would save it, but needs a new revision of the protocol, since servers refuse unknown fields. And if its answer were lost, a block would be public under an id that
  its builder never learned, and a replayable fork would publish a twin. The targets do not need it, so it was not built.
- **The next write** waits for the seal's answer, since the seal may begin again. That delays nothing while a round trip and the server's work fit in the period: at 80 ms, 120 ms of work where it was 40.
- **A fork's commit** waits for its writes. Were it to win while their answers are lost, writes that the block holds would be reported as failed.
- **A Rust or Python `ReplayableFork`** takes one call at a time. A view or a plain fork does not.

## Figures

`sub_blocks client.toml squash 3 10` on three local voters with 2 million leaves, the old and the new client in turn, on the same servers. The clients were debug builds. **The 32 cores were at a load of 160 to 440 from other work,** so
only the last run comes near the floor. Each figure is a run's median, in ms.

| | Sealed | Read by a wallet | Committed after the last |
|---|---|---|---|
| Before | 2,400; 787; 811 | 3,300; 1,300; 1,400 | 7,600; 3,700; 2,700 |
| Now | 137; 173; 107 | 540; 640; 347 | 1,400; 1,000; 601 |

With 400 transactions at a load of 90 to 130, both fell behind: a wallet had read after 0.9 to 1.4 s before, and 0.9 to 1.0 s now.

On the quiet machine, with release builds, 8 million leaves and 400 transactions, three runs gave medians of 289, 286 and 278 ms until a wallet had read, where one run had given 357.
The commit came 489, 474 and 455 ms after the last, where it had taken 513. We had predicted 277 and 433, so the commit gained only about half of a round trip. We did not trace why.
