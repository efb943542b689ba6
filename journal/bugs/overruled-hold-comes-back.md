# A dead node's hold outlived the operator's rewind

**Found by** an independent model tester.

**How it showed.** Once its blocks were committed again, it barred the next reorg.

**Cause.** A plain rewind ignored holds, and ended none.

**Fix.** A plain rewind that will succeed lowers the holds in its way to the new tip. They keep their `seq`, so a running node has its hold back at its next repeat.

**Test.** `an_operators_rewind_lowers_the_holds_in_its_way_unless_it_is_refused`. In `a_hold_through_any_server_covers_its_ancestors_and_their_twins` the client now repeats its hold after the plain rewind.

**Cost.** A running node that was overruled holds no dropped block for up to 2 s. A dead one still bars a deeper reorg.
