# Voters that had gone back stopped a follower of the true chain

**Found by** an independent model tester, [beside another bug](earlier-voters-stop-a-later-one.md).

**How it showed.** Three of four voters came back as the machines of when they were three. A follower of the true chain found a majority against it, stopped, and was marked never to start again.

**Cause.** Only voters ignored a peer whose voters are earlier. A follower could not, since it might have taken that peer's entries.

**Fix.** A follower takes no entries and no read index from such a peer, and does not count it when it compares chains. It keeps its data, and gives no tip until it reaches the true voters.

**Cost.** A follower also turns from a relay that merely lags behind a change of voters. One of a second chain that has changed its voters later than the true one stays unready, and does not exit.

**Test.** `replica::later_voters::founders_that_are_a_majority_stop_no_follower_of_the_true_chain`.
