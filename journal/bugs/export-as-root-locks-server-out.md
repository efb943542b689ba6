# `export --data` by root left files that the server could not open

**Found by** an independent model tester of the tools.

**How it showed.** After root had read a stopped server's directory, the server failed at every start with "Permission denied". `run --data` did the same.

**Cause.** Both opened it for writing if they could, and the store folded into new files.

**Fix.** `upgrade`'s check now serves every command that would write to a store that is there. `export` and `run` only read another user's, and `upgrade` and `found` refuse it. So [does `serve`](serve-as-root-locks-server-out.md), for root.

**Test.** `old_data::reading_another_users_stopped_server_leaves_no_file_that_they_could_not_read`, which needs root.

**Cost.** Root commits to another user's embedded store only through `sudo -u`.
