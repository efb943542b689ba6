# Callers without a `user-agent` were exempt from saying what they mean

This is also the account of [old-client-admin-twice](old-client-admin-twice.md).

**Found by** an independent model tester of the Rust client and the protocol.

**How it showed.** With no `user-agent` header, a `Read` without a block answered from block 0, and a map's key without a value overwrote 7 with 0. And `admin history 2` of 0.1.0's command line, whose first copy was held up on a link, ran again after
`admin history 100`, and pruned blocks for good.

**Cause.** Two exemptions kept the clients of 0.1.0 working. The server took any caller without that header for one of them, and made up an attempt id for a command that had none.

**Fix.** Both are deleted. The tester suggested a setting for the first, and refusing the second only without a `user-agent`. Either would have kept a request that can mean two things.

**Sibling.** `admin drain` had an attempt and ignored it, so a late copy could drain a server again. A server now remembers the attempts of its drains until it stops, which also ends every connection that could hold a copy.

**Tests.** `server`, `misread_input`: `a_caller_that_does_not_name_itself_is_held_to_the_same_rules` speaks bare HTTP/2, since every gRPC library adds the header. `an_operators_command_needs_an_attempt_and_takes_effect_once` has the rest.

**Cost.** A client of 0.1.0 can no longer read at block 0, write only zeros to a map, finalize or administer. A generated client must send an `attempt` with those last two.
