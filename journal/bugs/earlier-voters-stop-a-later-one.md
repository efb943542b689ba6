# Voters that had gone back stopped a sound one

**Found by** an independent model tester.

**How it showed.** Three of five voters came back as the machines of when they were three, and led a second chain. When the other two woke, the three stopped, as they should. But so did voter 4, which had the true chain, and it was marked never to start again.

**Cause.** It compared chains before the three had given way, and found a majority against it.

**Fix.** A voter does not count a differing peer whose voters are earlier than its own and lack it. That peer gives way when it is probed.

**Test.** `replica::later_voters::founders_that_have_yet_to_give_way_stop_no_later_voter`. A first version gave the founders the longer chain, and passed without the fix: such founders stop without asking anyone.

**What stands.** A follower of the true chain still stops if such voters are a majority, since it could take entries from them.
