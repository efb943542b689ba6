# One failed read cost a voter its sound log

**Found by** an independent model tester, who failed single reads of running servers.

**How it showed.** A lone voter, or two of three, met one `EIO` while opening the log. The cluster never served again. A restore from all voters said "verified", and lacked an acknowledged block.

**Cause.** A sector that cannot be read counts as damage, and a damaged log was set aside for good. Neither the voter nor `restore` looked at it again.

**Fix.** Until the new log has a vote or an entry, the old one is still the voter's log. `restore` and `verify` read it or refuse. The voter tries it at a start and every 5 s, and takes it back if it is sound. It has promised nothing meanwhile, so it is then as after any restart. The mark `intact` goes aside and comes back with the log, and a crash between the steps only loses that mark.

**Not chosen.** To stop at an `EIO` would have made a bad sector need an operator. To read a few times would only have moved the limit.

**The first fix missed** [a fault that lasts](failed-reads-delete-sound-logs.md).

**Tests.** `cli::survivors::a_voter_takes_its_log_back_…` and `a_restore_reads_or_refuses_…`.

**Cost.** A voter that waits with a damaged log reads it every 5 s.
