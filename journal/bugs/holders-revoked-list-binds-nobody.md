# A name in a holder's `revoked` revoked nobody

**Found by** an independent model tester (`holders-revoked-list-binds-nobody`). Rank 1.

**How it showed.** A client that only a holder's config listed went on committing, while `status` showed the name as revoked on that holder.

**Cause.** Only a server with the log got its config's names logged. A holder takes no clients, so its own list refused none.

**Fix.** After each heartbeat a holder compares the names in its config with its roster, and sends the difference to the fork server that it has just asked (`Request::Revoke`). That server refuses those names too, and so logs them as it does its own. The holder repeats this until a roster has them. A server that is still [wary](starting-server-believes-a-forger.md) takes no such request from a stranger, or a revoked key could revoke the voters.

**A wrong first fix.** It passed on all that the holder refused. An independent model tester showed two ways in which that revoked a sound client for good (`holder-keeps-names-taken-out`, `revoked-key-revokes-through-empty-holder`). The holder's stamp keeps a name that has been taken out of its config, and an emptied holder believes the first roster that it hears, a revoked key's too. Only the config is the operator's word.

**Not chosen.** To refuse the key in a holder's config. `init` and `issue server` write it into every config, and the hosts of a cluster may share one.

**Test.** `retired_keys::starts::a_name_in_a_holders_config_is_revoked_everywhere` failed before, and `a_holder_passes_on_no_name_that_only_its_disk_has` failed on the first fix.

**Cost.** A name that has lain in a holder's config without effect now binds the cluster, for good. The holder may be ready a moment before the name is logged.
