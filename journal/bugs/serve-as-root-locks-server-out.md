# `serve` by root left files that the server's own user could not open

**Found by** a model reading [the same fault in `export`](export-as-root-locks-server-out.md).

**How it showed.** Once root had run a server by hand, the files that it had made were root's, with mode 600.

**Cause.** `serve` ran as whoever started it.

**Fix.** Root does not serve a directory whose store, or whose first copy, is another user's. It compares with the owner of a file that it makes there, since NFS may give root's files to another user.

**Tried.** To refuse every user but the owner would stop a container that has its access through a group. The directory's own owner says nothing, since root may well keep a store in a user's directory.

**Tests.** `setup::a_servers_files_are_its_users_from_the_start_of_its_first_copy`, and with root `old_data::reading_another_users_stopped_server_leaves_no_file_that_they_could_not_read`.

**Cost.** To serve another user's store as root from now on takes a `chown`. A store that root begins in an empty directory is root's.
