# The first voter of a grown cluster led a second chain, and seldom stopped

**Found by** an independent model tester, with the script `new-machine-founds-second-chain`.

**How it showed.** A cluster grew from one voter to three. Voter 1 got a new machine and was founded again, while the others were
paused. It acknowledged a second block 1, and still served it 15 s after it had heard the true leader.

**Cause.** The growth made a whole earlier cluster a minority. And the voter compared its chain only with the voters that it had
applied, which was itself.

**Fix.** [That growth is refused](../earlier-voters.md). Where it has happened already, a voter that hears of later voters checks
whether it has gone back in time, and a client that has seen them is not served by it.

**Tests.** The script's second `add-voter` is now refused, so it gives no verdict. In its place:

- `replica::former_voters::one_voter_grows_to_three_and_one_that_is_restored_with_its_voters_file_waits`, and the same for seven. No minority gives a tip.
- `replica::later_voters`, on clusters that 0.3.0 grew. The founders stop once they hear the others.
- `cli::former_voters`, on real processes, and `former-voters.test.ts`. A client that has seen later voters is refused.

Each of the three failed without its part of the fix.
