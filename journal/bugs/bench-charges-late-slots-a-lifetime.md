# `bench` charged a slot all the CPU time that the servers had ever used

**Found by** an independent model tester. After three pauses of 2 s, the report had 108 s of CPU time for servers that had used 29.

**Cause.** The readings of the servers' status that wait out a pause are answered in any order. A lower uptime passed for a restart, so the whole counter was charged. Bytes and counters went the same way.

**Fix.** A server has restarted if its process id differs, or if it is younger than the time since its last status came. A status that is merely older adds nothing. Sorting the readings would not do, since a holder's status is up to a heartbeat old. The script then reported 25 s of 29, which leaves out the start and the warm-up.

The costs in earlier reports may be too high wherever all servers were paused.

**Test.** `readings_that_are_answered_out_of_order_charge_nothing_twice`, in `report/cost.rs`.
