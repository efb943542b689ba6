# Without a majority, a call waited at every server

**Found by** an independent model tester of the clients.

**How it showed.** With two of three voters dead and six followers up, `tip` failed after 51 s in both clients, and a TypeScript `rewind` after 96 s.

**Cause.** After five detours each server waits its full 5 or 10 s, and the clients looked at the time only after a whole round.

**Fix.** Once one server has waited in vain and the call's time is up, the rest of that round are asked without waiting, and the call ends.

**Test.** `once_a_server_has_waited_in_vain…` in the client's `turns.rs`, and `without a majority a call waits at one server only` in `lasting-clients.test.ts`.

**Cost.** The first call of an outage still takes about 20 s, and `liveness_ms` for each further server that has yet to learn that it is behind.

**Considered.** Ending at the first such refusal, as Rust did for `outcome_unknown`. A client whose nearest servers are all cut off would then never reach the others.
