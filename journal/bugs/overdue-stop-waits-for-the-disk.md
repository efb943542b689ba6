# A server that had given up its stop still waited for its disk

**Found by** one failure of `a_server_whose_disk_hangs_gives_up_its_orderly_stop`, in CI: the process was still there after 120 s. With the server on one core and its disk hung just after a commit, it repeated in one run of six. An independent model tester showed it on the program itself with the script `stop-never-ends-on-a-hung-disk`, which holds with the fix.

**Cause.** At `stop_timeout_ms` the main thread dropped the unfinished stop. If that had come as far as the store's last sync, it held the last handle of the store, whose drop joins the store's threads. One of those was in the disk. Mostly the stop hangs at an earlier step, and a hung task keeps a handle.

The same kind, by reading: a server that only holds, and any server that is still starting, had no limit at all. Both drop what they have on the main thread.

**Fix.** An overdue stop is dropped on another thread, which also covers a server that stops because of a failure. And the thread that takes the signals ends the process half a second after `stop_timeout_ms`, whatever the others wait for.

**Tests.** `stopping::an_overdue_stop_does_not_wait_for_the_drop_of_what_it_holds`, and `logs_and_signals::a_server_exits_in_its_set_time_though_its_main_thread_hangs`.
