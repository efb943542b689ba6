# A second process on a copying voter's directory lost an acknowledged block

**Found by** an independent model tester of old disks.

**How it showed.** A second `serve`, with a port of its own, was started on a voter's directory while the first copied the state. It read the log, ended its
survey, and waited. When the first died it took the store and voted with what it had learned long before. Block 2 was acknowledged twice, with different roots.

**Cause.** Only an open store or a running copy locked the directory, and the copier took "in use" as a reason to try again. The log was opened with no lock at
all.

**Fix.** `Replica::start` claims the directory before it reads anything, and keeps it until it has shut down. See [what a directory
is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/directories.rs`: `a_server_without_a_state_keeps_all_others_out_of_its_directory` and `a_voter_that_is_rebuilt_keeps_a_second_server_out_of_its_directory_throughout`.

**Cost.** None.

The tester's script now stops in its set-up, after the second process has been refused: it needs a block to be acknowledged by a majority that is never alive together, which [no longer happens](override-drops-blocks-on-sound-disks.md).
