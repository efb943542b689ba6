# A restored cluster refused its own `client.toml`

**Found by** an independent model tester.

**How it showed.** The first admin had once been revoked.

**Cause.** `init --keep-authority` gave the name `admin` again.

**Fix.** It adds a random suffix.

**Test.** `cli::retired_keys::a_kept_authority_gives_the_new_admin_a_name_of_its_own`.

**Cost.** None.
