# A server needed the right to list the parent of its data directory

**How it showed.** As a user who could only pass through that parent, `found` failed with "Permission denied".

**Cause.** Making a directory synced its parent even if the directory was there, since an earlier process may have died before that sync. A directory must be opened for reading to be synced.

**Fix.** The sync is left out if the directory exists and its parent may not be opened. No process of this user can have made it then, and gone on.

**Test.** `a_server_needs_no_right_to_list_or_write_the_directories_above_its_own` in `cli::volumes`.
