# What we assume of our libraries

We read our use of each library against its source at the locked version, and each default against the caveats in the manual.
Every fault in the first table has a test. All but that of `revoked`, which is a new setting, were seen to fail before the fix.

## Faults

| We assumed | In fact | Now |
|---|---|---|
| h2 0.4.21 need remember only 32 streams that we reset | A frame for a forgotten one is a strike, strikes never expire, and the 1,025th closes the connection. 200 forks that outgrew their budget in mid-pipeline cut all their client's others | It remembers 8,000 for 5 s, charged to the client. Lifting the limit on strikes would let a client that does not read queue resets without bound |
| A client cancels at most 1,024 calls at once | h2 then closes the connection | 8,000 |
| rustls 0.23 checks dates on each connection | Not when it resumes a session, which also earns new tickets. An expired peer could come back for ever | No resumption |
| Checking dates at each call is enough | Forks, subscriptions and peers outlasted their certificates | The connection ends within two leases of either end's expiry. We had spared peers so that a cluster would not fall silent, but clients already refuse such servers |
| A removed server is shut out | Its certificate still opened new connections | `revoked` in `server.toml` |
| A TLS failure is final for a call | One server's expired certificate failed calls that the others would have answered | The client tries the rest |
| Memory bounds the connections | So does the limit on open files. Idle readers took them all, and no layer could be written | At most half of that limit |
| 20 s without an answer means a dead peer | Or an idle link to a holder. It was closed under whatever had just been asked | An empty question every 5 s |
| The umask protects the data | A backup was readable by every local user | Mode 600 |
| That a write is known is harmless | A rival could test guesses at a builder's block | A committer's writes are known to its own identity only |

## A rush of connections

7,000 clients dialled one server at once, and none was in after 30 s. The server was a debug build on one shared core, at about 2 ms a handshake; each row is one run, and adds to those above.

| Change | Clients in |
|---|---|
| A dial is given up after a silence, not after a fixed time; no handshake for a caller that has hung up | 0 |
| After a round that reached no server, a client waits longer for each; the server counts its patience in turns of its own | 2,100 to 3,400 in 54 s |
| The server accepts 16 connections a thread, and then lets all other tasks run | 4,052 in 37 s |
| It really asks whether the caller has hung up. Tokio 1.55 takes an accepted socket for ready, so the first row's check saw almost nothing | 7,000 in 26 s |

Three such servers on one core still took in only 3,956 of 9,000 in 40 s. Only the last row has a test.

## Read and found sound

| Of | Checked |
|---|---|
| h2 | Windows; the budget for small frames; an orderly end keeps queued data; one ping at a time; running out of stream ids, and `GOAWAY`, lead to a new connection; what is dropped in `select!` |
| tonic 0.14, hyper 1.13 | A stream without trailers is an error; a cancelled request cannot pass for a whole one; reconnecting; keep-alives run while a call waits |
| rustls, tokio-rustls | Every write is followed by a flush, also through the cork; partial writes at the buffer limit; keys are updated by themselves after 2^24 records |
| openraft 0.10.2 | `ForwardToLeader` means not logged, and a discarded entry has another error; an entry is readable before it is synced; a purge waits for its readers; appends have no timeout of the library's |
| Files and mappings | Short reads and writes, directory syncs, no mapped file is shortened, `mincore` with large pages, and that the largest window fits the kernel's limit on mappings |
| The AVX2 kernel | Each rule in `bounds.rs` against the instruction that it stands for, both conversions, and the four `unsafe` blocks. It needs rounding to nearest, as Rust does. A test adds the seams of its signed limbs |

## Left as it is

- **After an override, a cut-off server says that a dropped commit won.** It did win, and its client was told so. Only an operator's confirmed
  command leads there. To ask a majority first would make every known verdict wait for one.
- **All budgets at once can pass the memory.** That takes greedy readers and a greedy committer together, and the result is a crash, which loses no block.
  To set the commit budget aside would take a quarter of the memory from forks on every server.
- **A restart after a failed sync** can read pages that the kernel kept and never wrote. If they are lost later, the log fails its checksum and the voter catches up like
  any that has lost its disk.
- **Timing** shows whether another fork has made the same writes. That is what shared execution is.

## Test clusters that shared an address

Two server tests each failed once, and the harness was changed to give each cluster its own loopback address (d2c4c2c). No assertion, limit or workload changed.
In a model of the harness's binds, 4% to 17% of runs gave two clusters one port on a shared address, with 10 and 40 clusters starting together, and none on their own.
