# Two replacements left a part with one copy

**Found by** an independent model tester, with the script `replace-voter-sheds-copies`.

**How it showed.** Two voters of a spread base were replaced by servers from a plain `issue server --voter`. The third lost its disk, and half of the base was gone.

**Cause.** [The earlier fix](replace-voter-drops-last-holder.md) protected only the last holder.

**Fix.** A holder leaves only once [its own copy has its parts elsewhere](../last-copies.md), or with `--drop-parts`. The refusal gives the options for a server that would take them.

**Tests.** The first three in the command line's `last_copies.rs`.

Its script reads the strided parts, which are gone. On extents the tests are `cli::last_copies::a_voter_is_replaced_only_once…` and `cli::spread::a_voter_that_has_the_only_copy…`.
