# `restore` took a voter whose log was not mounted

**Found by** an independent model tester.

**How it showed.** A survivor's `raft/` was a link to a disk that the new host lacked. `verify` called it sound, and `restore` gave 24 of 25 acknowledged blocks.

**Cause.** Both asked only whether `raft/log` exists, and took "no" for a server that never voted.

**Fix.** One function finds a stopped server's log for both. It refuses a `raft/` that is empty or leads nowhere, and such a `raft/log` of a voter that has run. Beside that, a directory is refused by every command and server if any of a store's names in it is a link that leads nowhere. That held only for the three volumes.

**Still so.** A log that is gone without a trace looks like one that the operator has moved out, which is the manual's way to give it up. `restore` then says from which block on blocks may be missing.

**Test.** `cli::directories::used_hosts::a_survivor_whose_log_is_not_mounted_is_neither_sound_nor_restored`.

**Cost.** None.
