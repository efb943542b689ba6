# On a genesis with many `leaves`, connecting readers took a server past `memory_bytes`

**Found by** an independent model tester of the store.

**How it showed.** With 200,000 `leaves`, 48 connections that called `Describe` took a server of 1 GiB to 1,970 MiB, and a fork waited seconds.

**Cause.** Each call wrote the genesis file anew, and its 34 MB were charged to nobody. The TOML library also takes over a kilobyte for each leaf while it writes.

**Fix.** The store makes the text once, off the forks' threads and a table at a time. Every answer sends that one copy as its last field. The account gives up 300 bytes for each listed leaf.
With 2^20 leaves a server of 1 GiB now peaks near 700 MiB.

**Test.** `all_who_connect_share_one_text_of_a_large_genesis` in `crates/server/tests/memory.rs`. The founders' digest covers the text, so `a_genesis_is_written_as_earlier_releases_wrote_it` holds it to the byte.

**Cost.** The text stays in memory. Clients still get all of it each time that they refresh their list of servers.

**Wrong guess.** After the fix the tester's fork still waited 4.4 s. That was its own interpreter, decoding the 48 answers: from another process the slowest read took 0.17 s.
In four later runs the tester's fork waited 3.2 to 4.9 s, and a second process's at the same time at most 0.03 s.

## The script's own wait, under 0.5.0

The script later failed its limit of 6 s, with waits of 7 to 11 s, and the runs above had never reached that limit. So a copy also read from a second process, on c0a5318a. Four copies on two cores provoked the failure.

| Runs | The script's slowest read, s | The second process's, s |
|---|---|---|
| Three, with cores to spare | 3.8, 4.2, 1.3 | 0.027, 0.007, 0.004 |
| Four at once, on two cores | 8.1, 8.8, 3.4, 9.8 | 0.24, 0.24, 0.31, 0.26 |

The server answered throughout, and peaked at 270 MiB. The script is wrong to time a read in the interpreter that decodes the 48 answers. Its replacement applies the same 6 s to the second process.
