# An archive that was emptied as its refusal said lost a window of blocks

**Found by** an independent model tester of the tools.

**How it showed.** A lone archive lost its `base/`, and said to delete all but `archive/`. That deleted `layers/`, which had the only copy of its newest blocks.

**Cause.** Only the manual's page on archives said to move the layers first. Four messages and three other pages each had their own words.

**Fix.** All four messages share one text, with the command that moves the layers, and the pages point to it.

**Tried.** To have the operator leave `layers/` in place needs a server to take layers that nothing ties to it any more, which it rightly refuses.

**Test.** `directories::an_archive_that_is_emptied_as_its_refusal_says_keeps_its_window_also_the_second_time`, which runs the message's command.

**Cost.** None.
