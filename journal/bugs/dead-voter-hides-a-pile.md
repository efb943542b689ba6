# A dead voter counted as one on which no layers pile up

**Found by** a model, reading the code for why `commits_are_refused_while_layers_pile_up_…` had failed once on a busy machine.

**How it showed.** In a test, with a part's holders down and two of three voters past their budgets, one of the two was killed. The leader then took blocks again, and kept 198 layers where 100 are allowed.

**Cause.** The leader [refuses blocks](pile-unseen-by-the-leader.md) unless the voters without a pile are a majority. It forgets a voter's report when a probe fails, and took no report for no pile.

**Wrong guess:** that this explained the failure on a busy machine, where probes time out. The test failed again with this fix, for [another cause](new-leader-forgets-silent-holders.md).

**Fix.** Only the leader and the voters that answer count towards that majority.

**Test.** `a_dead_voter_does_not_count_as_one_on_which_no_layers_pile_up` in the command line's `spread.rs`.

**Cost.** With one of three voters down, a pile on either of the others stops commits.
