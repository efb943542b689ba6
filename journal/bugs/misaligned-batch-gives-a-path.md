# A misaligned batch insert gave a subtree path that proved nothing

**Found by** an independent model tester.

**How it showed.** Five items at size 129, with a subtree height of 2, gave right roots and a path that does not lead to them.

**Cause.** We copied Aztec, which checks neither the alignment nor the number of items.

**Fix.** The items are inserted as before, and the path is empty unless it proves them. `TreeSpec::subtree_path_len` decides that for forks and for the verifier. A height of 0 gives the whole path, which proves any append.
The recorded answers of Aztec have such paths. So scripts, which are held to those, and both connectors use `UncheckedBatch`, and each client can ask for it. The log and the witnesses hold only steps, so nothing stored changes.

**Considered.** A refusal would be louder. But it breaks programs that insert in batches and never look at the path, as our own load does.

**Test.** The store's model test, whose naive tree has the rule by itself; `test_a_batch_has_a_subtree_path_only_if_that_proves_it`; `a batch that is not aligned…` in `operations.test.ts`. The clients' conformance runners now say `unchecked`, and their cases are unchanged.

**Cost.** A script still gives such a path.
