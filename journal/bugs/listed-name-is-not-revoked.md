# A name that was added to `revoked` went on committing

**Found by** an independent model tester.

**How it showed.** A running server said nothing, and a mirror had no other way to revoke.

**Cause.** The list was read only at the start.

**Fix.** A server follows it, and a fork server logs what is new. A config that cannot be read gets a warning.

**Test.** `cli::retired_keys::a_name_that_is_added_to_a_running_servers_config_is_revoked_everywhere`.

**Cost.** The config is read once a second.
