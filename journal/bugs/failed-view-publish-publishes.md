# A view's publish failed, and published

**Found by** an independent model tester of the clients.

**How it showed.** `view.publish()` gave `duplicate_key` for a double spend, before or even after it, and a reader could then fetch the builder's other writes. It did so in all three languages.

**Cause.** The server runs whatever follows a refused write. The view then replaced the publish's success by its own failure. A publish whose answer was lost with the fork was `fork_not_found`.

**Fix.** A publish has a request of its own, `ForkRequest.publish`, which the server refuses by `acked` as it does a seal. The client refuses it behind a refusal that has arrived unheard. No later failure replaces the success of a publish or a seal, and a publish that was sent and not answered is `outcome_unknown`. The op `publish` is as it was, for scripts and older clients.

**What else was considered.** To wait for the writes' answers needs no change of protocol, but adds a round trip to every slot. To guard the op itself would have made a script's answers depend on how its lines are batched.

**Test.** The cases under "Publishing" in `crates/client/tests/call-rules.txt`.

**Cost.** Up to two more small messages for each publish, and no round trip. A plain fork's publish now fails behind a refusal that its caller has not heard.

**What the fix missed at first.** The load of `chaos` publishes behind writes that it means to be refused, so its checker took the new refusals for violations. Its plain forks now use `submit_despite_refusals`, which sends what they sent before. Its views use the new request. The checker excuses a publish's `outcome_unknown` wherever it excuses the fork's loss.
