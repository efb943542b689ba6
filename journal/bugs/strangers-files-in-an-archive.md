# A server deleted a stranger's `archive/unfinished/`

**Found by** an independent model tester of the tools.

**How it showed.** Any numeric name in `archive/` made the server an archive, whose start deletes `unfinished/`. `window/` and a numbered directory could go the same way.

**Cause.** The archive knew its files by their top names alone.

**Fix.** It looks inside first, and refuses, with no change, a directory of those names that no archive would have written. A stray file in a real span passes.

**Test.** `directories::a_server_deletes_no_strangers_files_in_its_archive_directory`.

**Cost.** Such a server does not start until the directory is moved.
