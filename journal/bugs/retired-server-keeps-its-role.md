# A retired server's key could rejoin, and rewind the chain

**Found by** an independent model tester.

**How it showed.** The key of a removed follower joined under another id, and its owner's own admin dropped a saved block through it.

**Cause.** Nothing tied a certificate to membership.

**Fix.** [A certificate ends with its membership](../certificates-and-membership.md), rule 1.

**Test.** `cli::retired_keys::a_removal_revokes_a_server_of_any_kind_dead_or_alive` and `server::own_authority::a_removal_revokes_the_name_in_the_certificate_once_no_member_shares_it`.

**Cost.** See that entry.
