# `admin remove` counted a voter that could not write, and stopped the cluster

**Found by** an independent model tester of the replication.

**How it showed.** Of three voters one had a full disk and was 100 blocks behind. Removing a healthy one was accepted, and nothing committed from then on.

**Cause.** The check read `caught_up`, which says that a voter has made up for its last start, and is never cleared.

**Fix.** A voter counts only if its disk takes writes and it has acknowledged all but the last 32 entries. The leader asks the first of itself too. A busy voter
lags for a moment now and then, and a refusal is final, so the check is repeated for 5 s.

**Wrong guess.** We first asked what a hand-over asks, which includes a store that is close behind. On a busy machine that refused `add-voter` under load, though a slow store holds up no commit.

**Test.** `replica::disks::a_voter_with_a_full_disk_does_not_count_towards_the_majority_after_a_removal`. It hung before the fix.

**Cost.** Such a refusal takes 5 s.
