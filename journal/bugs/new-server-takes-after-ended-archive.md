# A new server got the settings of an ended archive

**Found by** a model reading `issue server`.

**How it showed.** After `archive = true` was taken out of the newest config, the next server had no `[spread]` and took no clients.

**Cause.** The template was the newest config without `archive = true`.

**Fix.** It is the newest with `[spread]`, or else the newest that takes clients, or else the newest that is no archive.

**Test.** `a_new_server_does_not_take_after_an_ended_archive` in the command line's `growing.rs`.

**Cost.** With a whole base, a new server no longer inherits `takes_clients = false` from the newest one alone.
