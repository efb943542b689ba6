# `restore --block` said that it kept every `admin set`

**Found by** an independent model tester, beside [a related bug](kept-holders-lose-logged-settings.md), whose file has more.

**How it showed.** On new holders, `copies` and `dead_after_ms` went back to their defaults.

**Cause.** The old map's settings are taken only with the old holders. Our new message did not say so.

**Fix.** It speaks only of revocations and limits, which are kept. `init` chooses the rest.

**Test.** The message has no test of its own. `a_logged_setting_changes_the_map_too_…` covers kept holders.

**Cost.** None.
