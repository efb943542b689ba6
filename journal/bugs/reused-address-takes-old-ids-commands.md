# Commands for a dead server acted on the new one at its address

**Found by** an independent model tester of the tools. After `issue server --reuse-address`, `status` listed the new server twice and hid the dead one, and `admin drain 4` drained server 5.

**Cause.** A client's link is an address. A call named its cluster, and not its server.

**Fix.** The client sends the id in the header `forkwood-server`, and a server with another id answers `unavailable`. Comparing ids in answers would have come too late for a command.

**Test.** `misread_input::a_call_for_one_server_is_refused_by_another_at_its_address`.

**Cost.** One more header, which is optional.
