# A Rust or Python dry run put its keys into the builder's public list

**Found by** an independent model tester.

**How it showed.** A builder dry-ran three candidates, and executed one. If `execute` called `write` under a checkpoint, `values` or `low_leaf`, then `publish_keys()` listed the keys of all three. So validators learned the accounts of transactions that were left out.

**Cause.** A dry run's view shares its reader with the real one, for the cache. The reader also has the key list, and `submit` noted keys there in any mode.

**Rule.** Only a real view reaches the list, through `lister`. So a dry run's view notes no key, and its own `keys_read` and `publish_keys` are empty. The latter used to send the real view's keys to the servers. TypeScript's scratch state has no call that notes a key, and needed no change.

**Option not chosen.** A reader of its own for each pass. It would share the cache behind a lock, which every later read of the view would then take.

**Test.** `verifying_view::a_dry_run_lists_no_key_whatever_it_calls`.
