# A server that the floor has passed may copy the state again and again

**Found by** an independent model tester, in one run of `faults::lost_holders::a_zone_is_lost_…` on a debug build, at a load of 580 on 32 cores.

**How it showed.** A voter came back below the floor, waited 15 s, and copied the state in 17 s. Within 8 s the holders had folded past it again. That repeated until the test gave up.

**Cause.** Layers were kept for a copy only within `pin_deadline_ms`, which that test sets to 4 s, and the budget for pins. A copy that outlasts the window and the deadline ends below the floor, and the next takes as long.
A fast chain makes that likelier, since its window passes in under a minute.

**Fix.** While the leader hears of a copy, only the budget bounds the layers. The deadline is there for clients, whose pins cost others something for no gain. A copy that is passed over costs more than the layers do.

**Cost.** A copy that hangs, and still asks for the log, keeps up to the budget for as long as it does. Garbage stays bounded. A server that copies less than the chain writes, by more than that budget, still never arrives,
and no rule could help it.

**Test.** `replica::floor::a_copy_that_outlasts_the_deadline_for_pins_is_not_passed_over`.

## Past the budget

**What was left.** A copy during which the chain wrote more than `pin_budget_bytes` was still passed, however much disk was free. We had said that no rule could help it, which is true only of a server that copies more slowly than the chain writes.

**Fix.** A server says with each request for the log whether it has got further. While it has, and every voter has room for that budget once more, only the spare disk bounds the layers' bytes. Those layers do not count as a pile, or commits would have been refused at twice the budget.

**Cost.** A slow copy can take about half of the leader's free disk. The budgets for keys and for files stay, since they bound memory and mappings, so a copy that outlasts those is still passed.

**Test.** `replica::floor::a_copy_that_advances_is_waited_for_beyond_the_disks_budget_for_pins`.

## Past every budget

**What was left.** A copy during which the chain added over 8,192 blocks, or keys for over a 32nd of the leader's memory, was still passed. It fetched the rest of its layers, hashed them all, opened, and only then began again from nothing. And the floor waited by the voters' room alone, so followers' disks could fill.

**Wrong guess: that a passed copy has something to go on from.** A copy of a spread state is its layers and a small top. Once the floor is past its tip, every layer that it has is useless. The gain is in noticing before that.

**Fix.** Once the donor has folded over half of the layers that it lent, the copy takes a new top, drops the layers below that, keeps the others, and fetches those that have come since. So it never ends below the floor, and its check begins with at least half of the margin. A try that has lost its session keeps its layers in the same way. Each server's load report says whether it has room for the budget once more, and the floor waits beyond the budget only while all that are ready do.

**Cost.** A top and a chain file for each new round. Larger budgets would only have moved the limit, and without any a slow copy could end every server.

**Tests.** `replica::floor::a_slow_copy_that_the_floor_passes_goes_on_from_there` and `…::a_copy_is_not_waited_for_beyond_the_budget_while_a_follower_lacks_the_room`. The first replaces `a_slow_copy_is_waited_for_beyond_the_budget_for_files`, which was expected to fail. That one asked for a floor that waits without bound, which would contradict `a_new_servers_copy_is_waited_for_and_one_that_hangs_only_within_the_budget`. The new one asserts what it was after: the first store that the server opens is not below the floor.

**What stands.** A server that fetches, or hashes, more slowly than the chain writes never arrives.
