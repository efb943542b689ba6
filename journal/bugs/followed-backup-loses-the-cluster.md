# A followed backup hung once all voters were replaced

**Found by** an independent model tester.

**How it showed.** With 3 s between replacements, the backup stopped at block 6 of 12, and dialled the old addresses for ever.

**Cause.** It fetched the list of servers every 30 s, or when all had failed. [Subscriptions](watch-dies-with-its-servers.md) had been given a shorter period, and backups had not.

**Fix.** It fetches the list every second, also during its first copy. If nobody answers, as after a pause, it reads its config again, and takes those servers if they are of the same cluster. It then usually learns that their logs do not reach back, and exits with that. To exit on silence would have ended it in every long outage, just when its [evidence](../evidence-of-old-voters.md) is needed.

**A wrong guess.** At first it waited for the client to give up on the old servers, which takes as long as `retry_ms` says. It now waits 10 s.

**Cost.** One `Tip` and one `Describe` a second.

**Tests.** `cli::followed_backup::it_follows_a_quick_replacement_of_all_voters` and `it_reads_its_config_again_…`.

The second failed in CI twice, and the wait for `retry_ms` was not why. In 4 of 11 runs by hand, the reply to the paused backup's last request had the one entry that the new voter's log lacked. The backup then caught up, where the test expects it to exit. The test now commits blocks during the pause, and its assertions are unchanged.
