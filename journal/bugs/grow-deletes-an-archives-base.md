# `grow` had an archive delete its base

**Found by** an independent model tester of the spread base.

**How it showed.** A follower was an archive by the config on its own host, and the copy of that config in `--dir` did not say so. `grow` gave it a `[spread]` config. It deleted its base, and
only then refused to start, because an archive needs one. It then had to copy the state, and lost blocks that it had served.

**Cause.** The command went by a config that need not be the server's. In the server, the refusal lay in opening the store, which comes after giving up the base.

**Fix.** `give_up_whole_base` refuses first, if the settings or the directory say that this is an archive. `grow` asks the server: one whose status has `archived` is done as it is. A whole server's config is now
written only just before its restart, so that of an archive is never touched.

**Test.** `growing.rs`: `a_growth_passes_over_an_archive_that_its_config_does_not_name`.

**Cost.** `grow` waits for a follower that does not answer, unless the config in `--dir` says that it is an archive.
