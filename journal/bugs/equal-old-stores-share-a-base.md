# A store of 0.2.0 took another's base if the roots were the same

**Found by** reading, and [recorded](../whose-files.md) as something that cannot be told.

**How it showed.** Two such stores had folded nothing yet. With one's `base/` linked to the other's, the first opening tied that volume, and later folds wrote over it.

**Cause.** A volume without ties passed if the store opened on it.

**Fix.** That now holds only for a volume that lies in the directory, where no other store can have it. A link or a mount without ties needs the operator's word, by the command that the refusal prints.

**Test.** `cli::volumes::an_old_store_takes_a_linked_base_only_on_its_operators_word_though_the_roots_fit`.

**Cost.** One command at the upgrade of a store of 0.2.0 or earlier with linked or mounted volumes.

**A rule, and no bug.** For the same reason a server refuses its own volume if that has lost its ties. `a_server_takes_its_own_volume_that_has_no_ties` was expected to fail for that. It is now `…_only_on_its_operators_word`, which demands the refusal, that nothing changes, and that the printed cure works.
