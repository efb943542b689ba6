# Published proposals used up the descriptors of every voter

**Found by** an independent model tester who looked for hangs.

**How it showed.** With a limit of 1,024 open files, 1,000 published proposals stopped connections and commits on three voters until their leases ended.

**Cause.** A draft on the tip is staged in a file that stays open, a published proposal keeps its draft, and nothing counted them.

**Fix.** A staged file holds one of the store's 64 places. A draft that gets none is written when it wins. Closing the file and opening it again to sync it
was rejected, because that can miss an error of write-back.

**Test.** `many_candidates_hold_few_files_and_any_of_them_can_win` in `crates/store/tests/leftovers.rs`.

**Cost.** While 64 drafts are staged, another's commit is slower by the writing and indexing of its layer.
