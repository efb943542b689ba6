# An archive that started without its only span told the log that it was none

**Found by** an independent model tester (`archive-without-its-span-resigns`).

**How it showed.** Its config lacked `archive = true`, and its numbered directory was absent for one start. Its old blocks were `block_pruned`, a backup left them out in silence, and it missed the blocks of the meantime for good.

**Cause.** `archive/` was not empty, so nothing refused it. The opening recorded the history as ended, which the server took for its operator's word and logged.

**Fix.** It does not start, whatever its config says. See [the rule](../only-an-operator-ends-a-history.md).

**Cost.** An archive that has lost its only span no longer begins another by itself, even beside a sound twin. It needs `adopt --no-history` first.

**Test.** `directories::lost_histories::every_opener_refuses_a_directory_that_has_lost_its_history`.
