# With no leader, a command blamed a dead server

**Found by** an independent model tester, with the script `no-leader-is-not-named`.

**How it showed.** Four of five voters waited after a restart. `admin remove` of the fifth took 40 s, and then said only that its connection was refused.

**Cause.** The client reported the failure of whichever server it had tried last.

**Fix.** For an operator's command, a server that cannot be reached no longer replaces the refusal of one that answered.

**Test.** `an_operator_is_told_a_live_servers_refusal_and_not_that_a_later_one_is_down` in the client's `turns.rs`.

**A sibling.** [Each live server waited](command-waits-on-each-server.md) 10 s for a leader.
