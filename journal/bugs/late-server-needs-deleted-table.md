# A server that missed the end of a migration could not start

**Found by** an independent model tester.

**How it showed.** The operator deleted `[migration]` from all configs once the migration had ended, as the manual allows. A server that had been down then exited at every start with "only one share of a spread base".

**Cause.** A store opened as a share only if its config had that table.

**Fix.** The disk decides (`was_dealt_a_share`). A strided base that lacks some parts' directories is a share, unless its key index shows that it had them all and nothing records a hand-over.

**Cost.** None.

**Test.** `cli::migration::a_server_that_has_missed_the_end_needs_no_word_of_it_in_its_config`.
