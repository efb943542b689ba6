# A replaced voter that was started empty helped to found the old set again

**Found by** an independent model tester that checked histories against the promises.

**How it showed.** With voter 2 down, 1 was replaced by 4 and wiped. Voter 3 came back with an old disk. `status` advised starting 1 on an empty directory, and
then 1, 2 and 3 elected a leader and lost an acknowledged block. If 4 was started in its place, 2 and 3 never asked it, and waited for ever.

**Cause.** The change was on a majority of the old set, but half of that majority was the server that left. Wiping it is normal, so one old disk erased the change.

**Fix.** A voter that has the newest members in its log may leave only when every voter that stays has them too (`raft/witnesses.rs`). A voter that is down lacks them, so
it can always be removed first, and no order of failures leaves the operator without a step to take. This holds even if 3's whole machine is rolled
back. Where only its data is, the [voters file](lone-voters-old-disk.md) stops it as well. A survey also [asks its callers](empty-voter-never-rejoins.md).

**Wrong guesses.** We first counted: enough staying voters to outlast a minority of the new set. That passes the same replacement made in two steps, `add-voter` and
`remove`, each sound by itself. Counting for every earlier set needs their history, and with two voters dead it can refuse the removal of both. Making the change's
last step wait would leave a cluster in a joint step because of one crash.

**Test.** `replica::former_voters::a_sound_voter_is_not_replaced_while_another_is_down`, in one step and in two. It failed before the fix.

**Cost.** While a voter is down, a sound one cannot be replaced, even among five. It can be removed only if this leader saw the other with the newest members.
