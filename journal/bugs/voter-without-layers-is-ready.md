# Voters that lacked the holders' layers were ready, and the last follower with them could go

**Found by** reading, as a lead that [an earlier fix](former-archive-sheds-needed-layers.md) had left. The test below shows it on real servers. Rank 1.

**How it showed.** An open fork kept the holders from folding, while two archives folded on. Those replaced two of three voters, and were ready. With the third voter down, a follower had the only layers between the floor and their fold, and nothing checked that before its removal.

**Cause.** Readiness did not look at layers, and a removal did so only for a voter.

**Fix.** On a spread base, a voter that has folded past the floor is not ready until the holders have folded as far, so the floor then rises without waiting for a batch of blocks. A follower goes only if another member that answers has those layers.

`admin lost` is left as it is. It deletes nothing: a named voter that returns still has its layers, and its removal or replacement is checked as ever. To refuse it would only keep the chain halted, and with it the floor, whose rise is what ends the lack.

**Test.** `cli::last_copies::voters_without_the_holders_layers_are_not_ready_and_do_not_let_a_follower_go`.
