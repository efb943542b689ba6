# What the client spends on a request that comes alone

**Problem.** On separate machines the client's turn was 0.2 to 0.9 ms above that of a program with no database, and a slot is two chains of 296 turns.

**Finding.** `examples/lone_requests.rs` sends a validator's requests one at a time. On one thread the client took 53 µs of CPU a request, and on four threads 89 to 130.
The profile's only peak was the scheduler, 28%, with about four `futex` calls a request. Encoding, BLAKE3 and TLS were each 3% or less, so none was worth touching.

From a response to the next request, four tasks wake each other: the fork's, the caller's, the fork's again, and the connection's. Tokio runs three such in a row
on one thread. It queues the fourth and wakes a sibling, which steals the task or goes back to sleep.

| Option | |
|---|---|
| Run the fork's task inline, in the caller and in the connection's task | Only reasoned. It removes three hops, but calls that are not awaited would no longer share a request, and one task would decode for all forks of a connection |
| Always write from the sender | Only reasoned. Forks that share a connection would lose their shared writes |
| **Write from the sender if nothing else waits on the connection** | Chosen. One hop fewer is all that is needed |

| Four threads, loopback, old and new in turn, four pairs | Before | After |
|---|---|---|
| Wake-ups a request | 2.7 to 3.6 | 1.07 to 1.08 |
| Client CPU, µs, by pair | 134, 138, 132, 90 | 108, 107, 62, 61 |
| Round trip p50, µs, by pair | 180, 212, 153, 134 | 171, 189, 107, 105 |

On one thread nothing changed, as expected. The machine's load was over 300, so the count is the firm figure. The effect on a slot on separate machines was not measured;
30 µs a request would be 18 ms. A client whose tip subscription shares the connection always has a call waiting, and gains nothing.
