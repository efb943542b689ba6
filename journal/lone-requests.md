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

## Requests that come in a crowd

**Problem.** With 80 validators on one machine and their server on another, a request took 1.8 ms longer than the floor's, though the server's own account of it was 0.3 ms.

**Packets were not the cause.** The interface counted one packet each way for a request, as for the floor, and the server made 1.03 `writev` and 1.04 `recvfrom` calls. No window update, ping or lone
acknowledgement was worth removing, so replacing HTTP/2 could save only its 3 µs of CPU, and was not tried. The one excess was a tenth more requests, from digests that the server did not know yet.

**The clients move as a convoy.** The tunnel between the machines carried five to eight packets in each of its own, so requests arrive in bursts of 10 to 30, and each waits for those before it at both ends.
The kernel's tracepoints `tcp_probe`, `sock_recv_length` and `sock_send_length` give that wait, which the server cannot see:

| ms, median; mean | From a packet's arrival until it is read | From then until the next send |
|---|---|---|
| Server, 8 cores | 0.41; 0.62 | 0.12; 0.30 |
| Generator, 4 cores, after the change below | 0.20; 0.26 | 0.04 |
| The floor's client | 0.11; 0.15 | 0.007 |

So CPU for each request, at either end, is paid several times over in the chain. The generator spent as much as the server: 75 µs a request, about a quarter of it in making writes and checking answers.
It now makes each write of the proposed block once for a process, and checks an answer and prepares the next request while one is in flight. The requests are the same.

| 80 validators, in turn | Before | After |
|---|---|---|
| The client's turn, ms a chain | 16 to 21 | 6 |
| Generator CPU a slot, s | 2.25; 2.38 | 1.88; 1.92 |
| Validation, s | 1.5; 1.6 | 1.7; 1.7 |

The time of the chain did not gain by anything that these runs could show: the floor itself moved from 0.83 to 1.13 s meanwhile.

**Not tried:** threads that spin before they sleep, which would shorten the first 0.2 ms of each burst and cost CPU all the time.

**With all of this** (`4b32329`), the same two machines ran a fifth of the default load, 6 builders and 80 validators, in turn with release 0.1.0 and the floor. Medians of four slots, in the order that they ran:

| | Now | Floor | 0.1.0 | Now | Floor | 0.1.0 | Now | Floor |
|---|---|---|---|---|---|---|---|---|
| Slot, s | 2.99 | 1.92 | 3.59 | 3.38 | 1.48 | 3.07 | 3.66 | 2.50 |
| Server CPU, s | 12.7 | | 15.0 | 13.8 | | 15.0 | 14.7 | |

That is 1.6 to 2.0 times the neighbouring floors, and the two versions cannot be told apart. Both sent the same number of packets. Of a validator's 1.4 to 1.7 s, 0.04 s is now inside the server's own account,
and the rest is the network and the waits above. The proposer's excess over the floor is its work: 0.4 to 0.5 s of hashing, 0.2 s of look-ups and 0.2 s of waiting for a core.
