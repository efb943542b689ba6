# One start without its disk made the log forget an archive

**Found by** an independent model tester. Rank 1.

**How it showed.** An archive without `archive = true`, as one that votes must be, started before its disk was mounted. Its old blocks were `block_pruned`, a backup lacked them in silence, and it could be removed.

**Cause.** Any store without a history logged that its server was no archive.

**Fix.** Only a store that has outlived its history says so. It knows by the file `ended-history`, which takes the place of `has-history`. Any other stays listed, and calls those blocks `unavailable`.

**Cost.** To end an archive whose data directory has gone too, an operator makes that file.

**Test.** `cli::directories::histories::nor_does_one_whose_config_does_not_say_that_it_is_an_archive`.
