# A server replaced the volume of another server of its cluster, or of an earlier release

**Found by** a model reading [the fix of the volumes](repeated-command-empties-a-mounted-volume.md).

**How it showed.** A server that was given such a `base/` or `layers/` took it for its own, damaged, and copied the state over it.

**Cause.** A server's tie stood only for its cluster. And a volume with files and no tie passed, so that one lost file would not need an operator.

**Fix.** A server's tie has its id too. Each tie has a spare, so a volume with files and no tie is now refused.

**Tried.** The id alone is not enough: `cluster up` founds its servers on copies of one store, which share a random tie. So where both sides have a server's tie, only those count. To take a volume without a tie if the store opens on it proves nothing,
since any base at block 0 fits, and so does any `layers/` that has no layer that is needed. To move its files aside would cost a lone server its sound store.

**Tests.** In `directories.rs`: `a_server_does_not_replace_the_volume_of_another_server_of_its_cluster` and `a_server_does_not_replace_the_base_of_a_store_of_an_earlier_release`. `a_server_takes_a_whole_data_directory_from_another_and_heals_from_any_lost_tie` guards the other side.

**Cost.** A server's own volume is refused if it is from before the upgrade, or has lost both files, as when it is emptied under the running server. The message gives the step.

**What 0.3.0 left.** A directory of an earlier release has no tie, so at its first start it took any volume for its own. And a directory that was copied from another server kept that server's tie, so the two could take each other's volumes.

**Fixed in 0.4.0.** A volume without a tie is written only [once the store has opened on it](../whose-files.md#volumes-without-ties). A copied directory gets its new server's tie and then loses the old one. If its volume is a link or a mount, which
may still be the original's, the operator must say that it is not. The tests are `a_server_does_not_replace_anothers_base_at_its_first_start_after_the_upgrade` and those of `cli::volumes`.
