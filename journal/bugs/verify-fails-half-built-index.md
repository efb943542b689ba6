# `verify` failed an embedded archive that was killed while it indexed a span

**Found by** a model reviewing [the check of those indexes](verified-backup-lacks-index-and-cannot-be-restored.md).

**How it showed.** `verify` called the store corrupt, though its next start would have built the index again.

**Cause.** An index was built and deleted under its own name, so half of one looked like a damaged one.

**Fix.** Both happen under the name `keys/unfinished`. To pass over an index without a manifest was simpler, but would have hidden that file's loss from a backup.

**Test.** `stopped::an_archive_verifies_wherever_its_indexing_was_cut_short`, in the command line.

**Cost.** Two renamings and syncs for each index. Half an index that 0.2.0 left still fails until the store has been opened.
