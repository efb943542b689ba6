# `run --data` committed in a running server's empty directory

**Found by** an independent model tester of old disks.

**How it showed.** A voter waited for its peers on an empty directory. `run --data` made a store there and committed a block. The server then copied the state
over it without a word.

**Cause.** A server without a store held no lock. Its copier tried to open the store, was refused since that had never been part of a cluster, dropped the
reason and copied.

**Fix.** The server holds the lock from its start, and the copier replaces only a store that was open or is damaged. See [what a directory
is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/directories.rs`: `a_server_without_a_state_keeps_all_others_out_of_its_directory`, which also tries `restore`, `import`, `found` and
`backup` there.

**Cost.** None.
