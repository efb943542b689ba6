# `issue` failed on the directory of a spread cluster of 0.1.0

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the upgrade, `issue client` and `issue server` said "unknown field `all_keys`".

**Cause.** `upgrade` rewrites each host's config, but not the copies in the operator's directory.

**Fix.** `Layout` reads configs as `upgrade` would leave them, and does not rewrite them.

**Test.** `hosts::servers_and_clients_are_issued_from_the_configs_of_the_first_release`.

**Cost.** None.
