# A quick chain's blocks were refused while the floor waited for a copy

**Found by** one failure of `floor::a_copy_that_advances_is_waited_for_beyond_the_disks_budget_for_pins`, on a quiet machine.

**How it showed.** A commit got `storage`: "no blocks are taken while 133 layers wait to be folded". It lasted until the copier's next word, a second at most.

**Cause.** Each word of a copier that advances has the floor wait for 10 s. But it excused from the pile only the layers that had left the window by then. So over 128 blocks between two words, with over twice the budget for pins, counted as a pile that the leader was itself keeping. One late word would do the same to a slower chain.

**Fix.** The excuse lasts as long as the floor's wait.

**Test.** `fork_servers::no_layers_count_as_a_pile_that_come_while_a_copy_is_waited_for`.
