# Cancelled `Outcome` calls stopped all commits

**Found by** an independent model tester of limits.

**How it showed.** One committer made 7,000 `Outcome` calls for new ids and hung up, 30 times. After it had gone, another builder's commit had no answer for a minute.

**Cause.** Each call is a log entry, and entries are logged in batches but applied one by one. A cancelled call gave back its seat, and its entry stayed.

**Fix.** The leader has at most 16 commands without a block that are logged and not applied, by itself or by a majority. The entry holds that charge, and not the call.
On each server an identity's calls have at most 8 commands under way, `CommitProposal` included, and each keeps its turn and its memory until its verdict. The others wait, so a flood holds up only its sender.

**Test.** `replica`: `hangs::commands_that_were_given_up_leave_no_long_backlog`. `server`: `commit_outcome::a_flood_of_one_identity_s_calls_is_not_ahead_of_another_s`.

**Cost.** Thousands of such calls at once are answered more slowly, and those that have waited for 10 s get `outcome_unknown`.
