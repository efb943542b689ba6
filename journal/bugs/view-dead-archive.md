# A view's `get` failed while an archive was down

**Found by** an independent model tester of the Rust client. The view's base had left the window, and its own fork still had it.

**Cause.** The miss went on to the dead archive and came back as `unavailable`. Only `block_pruned` and `fork_not_found` sent a miss to the fork.

**Fix.** Any failed miss goes to the fork ([view-call-order](view-call-order.md)). That alone would have cost each miss `retry_ms`, so misses go to an archive only if the view was opened on an archived block.

**Test.** `lasting_clients::a_view_reads_its_pruned_base_without_the_archive`.

**Cost.** The misses of a view whose base is pruned under it are not cached, even where an archive lives.
