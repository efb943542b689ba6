# Where a request's time goes

## The problem

On a spread base a request took twice the floor's time, and one run lost 30 forks while no server logged anything. The only tool was a split of packet captures, which works for one client at a time.

## Options

| Option | Verdict |
|---|---|
| A tracing span for each step | Hundreds of steps a request, and sums of parallel jobs' time that exceed the wall time |
| CPU time by kind, summed over helpers | It says what a request costs, and the slot depends on what it waits for |
| **A timeline of the request's own task** | Each moment counts once, so the parts add up to the wall time |

The task is running, runnable or waiting, and may be inside a guard for hashing or for a round to the holders. The clock is read only when one of those changes, which for a request of one slice is about six times.
The timeline is the task's waker, so it knows when a wait ended and the wait for a core began. That fails for a task that yields, which the runtime wakes only when its turn has come, so a task that stops at the end of its slice
counts as runnable at once. The cost was not measured alone.

It cannot see the wait in the socket's buffer before the connection's task reads it. That would take a timestamp from the kernel for every packet, through TLS. Under saturation some waiting for a core therefore looks like network.

## Lost packets

A fork has one small message in flight, so no later packet reveals a loss, and TCP's timer takes 200 ms. With 0.1% lost each way and no database, 1,178 of 592,000 requests waited for it. A ping after 10 ms of
silence left 1, and `TCP_RTO_MIN_US` at 20 ms on both ends left 2. The option needs no timer for each request and no traffic, so servers and the Rust client set it. Node cannot, so the TypeScript client pings once an answer is 15 ms later than a round trip.

In the product, one fork sent small requests for 8 to 10 s across two network namespaces. The kernel had no netem, so a small program between two tun devices delayed each packet by 1.45 ms and dropped 1%. A request took 3.4 to 4.2 ms.

| Each run | Median of the requests that lost a packet, ms | Their p90 |
|---|---|---|
| Rust, 0.1.0 | 195 | 214 |
| **Rust, a timer of 20 ms** | 31; 32 | 35; 36 |
| Rust, 8 ms, the least that this kernel takes | 20; 19 | 24; 24 |
| TypeScript, with only the liveness ping | 149 | 215 |
| **TypeScript, with the early ping** | 27; 29 | 29; 56 |

We kept 20 ms. The shorter timer would gain a chain of 300 requests 7 ms at 0.1% loss, and it was not tried on virtual machines, whose pauses would make it fire for nothing.

A link broken for 5 s lost no fork in either client, and the answer came 0.6 to 0.8 s after it healed. Capping TCP's back-off at 1 s changed nothing for a copy that was cut off for 13 s, whose first slot afterwards took 0.32 s either way: peers cut silent connections themselves.
