# A dead holder's parts were not missing

**Found by** an independent model tester, with the script `dead-holder-is-not-missing`.

**How it showed.** With two of a part's three holders dead for 75 s, `missing_parts` was empty everywhere. The manual makes that the test for taking a zone down.

**Cause.** A holder counted each member's last report however old it was, and said nothing at all until it had heard from every member.

**Fix.** Only reports that are on time count, and a member that has never been heard has nothing. A claim no longer counts, since a server may still list a part that it has left to the dead one. So a part that is being fetched is missing on every holder.

**Test.** `a_dead_holders_parts_are_missing_also_on_a_holder_that_has_never_heard_it` of the command line.

Its script reads the strided parts, which are gone. On extents the test is `cli::last_copies::a_dead_holders_extents_are_short…`.
