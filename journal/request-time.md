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
silence left 1, and `TCP_RTO_MIN_US` at 20 ms on both ends left 2. The option needs no timer for each request and no traffic, so servers and the Rust client set it. Node cannot, so only a TypeScript client's responses gain.
It was not measured in the product.
