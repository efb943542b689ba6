# TypeScript: forks that wrote at once over one slow uplink were all lost

**Found by** an independent model tester of the clients, with no fault.

**How it showed.** 48 forks wrote 96 kB each at 150 kB/s. After 33 s all were `fork_not_found`. One after another, or from Rust, the writes took 31 s.

**Cause.** Node.js interleaves the requests, so the server has nothing to say until nearly all have arrived, and a ping waits behind them. The client allowed for one window of 256 KiB on the whole connection.
It then ended the connection and sent everything again, until [the rule of four breaks](slow-upload-never-ends.md) ended the forks.

**Fix.** A client remembers how much was on its way when it ended a silent connection. The next one is allowed the time for all of that, at most 60 s, until a ping shows that it has arrived.

**Test.** `networks.test.ts`: "forks that write at once over a slow uplink are all answered".

**Cost.** Each such burst still costs one connection and about 3 s. A server that falls silent a second time, before that much has reached it again, is noticed up to 60 s later.

**Rejected.** Always allowing a window for each call, as the tester suggested. A client with 100 writes of 100 kB under way would stay on a dead server for over a minute.
