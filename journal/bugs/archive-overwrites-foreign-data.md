# A new archive overwrote another cluster's data

**Found by** an independent model tester of the tools.

**How it showed.** An archive started on a directory with another cluster's backup, and replaced it. A plain follower refused the same directory.

**Cause.** An archive without a history leaves opening to the copier, which took any failure to open as leave to copy. Worse than reported: any server replaced
another cluster's store if that was damaged, since the name is compared only after opening.

**Fix.** Before it changes anything, a start reads the stamp from the chain file alone. If that is damaged too, the directory's marker decides. The copier stops
on a refusal. See [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/directories.rs`: `another_clusters_data_is_not_replaced_even_if_it_is_damaged`.

**Cost.** A new, empty file in a server's directory.
