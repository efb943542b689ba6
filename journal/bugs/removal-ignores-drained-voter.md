# A removal counted a voter that was about to stop

**Found by** an independent model tester, beside [a related bug](remove-beside-nearly-full-voter.md), whose file has more.

**How it showed.** `drain 3` and `remove 2` both passed, and the chain halted when 3 stopped.

**Cause.** Only a drain looked at other drains.

**Fix.** Every change counts a draining voter as stopped.

**Test.** `a_removal_counts_a_draining_voter_…`.

**Cost.** Such a removal is refused until that voter is back in service.
